package selector

import (
	"fmt"
	"slices"
	"strconv"
	"unicode/utf8"

	"github.com/portmere/coppice/internal/document"
)

// valueKind is a JSON type. The constants are in CouchDB's collation order, and each starts a sort key.
type valueKind byte

const (
	kindNull valueKind = iota + 1
	kindBoolean
	kindNumber
	kindString
	kindArray
	kindObject
)

var kindNames = []string{kindNull: "null", "boolean", "number", "string", "array", "object"}

// A value is validated JSON text. Only the parts that a selector names are ever decoded.
type value = []byte

func getKind(v value) valueKind {
	if len(v) == 0 {
		return kindNull
	}
	switch v[0] {
	case 'n':
		return kindNull
	case 't', 'f':
		return kindBoolean
	case '"':
		return kindString
	case '[':
		return kindArray
	case '{':
		return kindObject
	}
	return kindNumber
}

// parseInteger returns a number that is written as an integer and fits in 64 bits.
func parseInteger(v value) (integer int64, ok bool) {
	if getKind(v) != kindNumber {
		return 0, false
	}
	integer, err := strconv.ParseInt(string(v), 10, 64)
	return integer, err == nil
}

func listElements(v value) []value { return slices.Collect(document.IterateElements(v)) }

func containsElement(v value, test func(value) bool) bool {
	for element := range document.IterateElements(v) {
		if test(element) {
			return true
		}
	}
	return false
}

// A Path names a field by its member names and array indexes, outermost first.
type Path []string

// ParsePath splits name at each dot that no backslash precedes.
func ParsePath(name string) (Path, error) {
	if !utf8.ValidString(name) {
		return nil, fmt.Errorf("field name %.200q is not valid UTF-8", name)
	}
	var path Path
	var component []byte
	for offset := 0; offset < len(name); offset++ {
		switch {
		case name[offset] == '.':
			path, component = append(path, string(component)), nil
		case name[offset] == '\\' && offset+1 < len(name):
			offset++
			fallthrough
		default:
			component = append(component, name[offset])
		}
	}
	if path = append(path, string(component)); slices.Contains(path, "") {
		return nil, fmt.Errorf("field name %.200q has an empty component", name)
	}
	return path, nil
}

type lookupResult int

const (
	lookupFound   lookupResult = iota
	lookupMissing              // an object on the path lacks the member
	lookupInvalid              // the path enters a scalar or leaves an array's bounds
)

// Find returns the JSON text of the field in a validated document, or nil.
func (p Path) Find(document []byte) []byte {
	field, _ := p.lookUp(document)
	return field
}

func (p Path) lookUp(v value) (value, lookupResult) {
	for _, name := range p {
		isObject := getKind(v) == kindObject
		if v = findChild(v, name); v == nil && isObject {
			return nil, lookupMissing
		} else if v == nil {
			return nil, lookupInvalid
		}
	}
	return v, lookupFound
}

func findChild(parent value, name string) value {
	for memberName, member := range document.IterateMembers(parent) {
		if string(memberName) == name {
			return member
		}
	}
	if getKind(parent) != kindArray {
		return nil
	}
	index, err := strconv.Atoi(name)
	for element := range document.IterateElements(parent) {
		if index == 0 && err == nil {
			return element
		}
		index--
	}
	return nil
}
