package selector

import (
	"bytes"
	"cmp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/text/collate"
	"golang.org/x/text/language"
)

// valueKind is a JSON type. The constants are in CouchDB's collation order.
type valueKind int

const (
	kindNull valueKind = iota
	kindBoolean
	kindNumber
	kindString
	kindArray
	kindObject
)

var kindNames = []string{"null", "boolean", "number", "string", "array", "object"}

// value is decoded JSON. Objects keep their member order, on which their collation depends.
type value struct {
	kind     valueKind
	number   float64 // a number, or 0 or 1 for a boolean
	text     string  // a string, or the text of a number
	names    []string
	elements []value // array elements, or the member values parallel to names
}

func decodeValue(data []byte) (value, error) {
	return readValue(jsontext.NewDecoder(bytes.NewBuffer(data)))
}

func readValue(decoder *jsontext.Decoder) (value, error) {
	token, err := decoder.ReadToken()
	if err != nil {
		return value{}, err
	}
	switch token.Kind() {
	case 'n':
		return value{kind: kindNull}, nil
	case 'f':
		return value{kind: kindBoolean}, nil
	case 't':
		return value{kind: kindBoolean, number: 1}, nil
	case '"':
		return value{kind: kindString, text: token.String()}, nil
	case '0':
		number, _ := strconv.ParseFloat(token.String(), 64) // out of range gives an infinity
		return value{kind: kindNumber, number: number, text: token.String()}, nil
	case '[':
		return readContainer(decoder, kindArray, ']')
	default:
		return readContainer(decoder, kindObject, '}')
	}
}

func readContainer(decoder *jsontext.Decoder, kind valueKind, closing jsontext.Kind) (value, error) {
	container := value{kind: kind}
	for decoder.PeekKind() != closing {
		if kind == kindObject {
			name, err := decoder.ReadToken()
			if err != nil {
				return value{}, err
			}
			container.names = append(container.names, name.String())
		}
		element, err := readValue(decoder)
		if err != nil {
			return value{}, err
		}
		container.elements = append(container.elements, element)
	}
	_, err := decoder.ReadToken()
	return container, err
}

// getInteger returns a number that is written as an integer and fits in 64 bits.
func (v value) getInteger() (integer int64, ok bool) {
	if v.kind != kindNumber {
		return 0, false
	}
	integer, err := strconv.ParseInt(v.text, 10, 64)
	return integer, err == nil
}

type lookupResult int

const (
	lookupFound   lookupResult = iota
	lookupMissing              // an object on the path lacks the member
	lookupInvalid              // the path enters a scalar or leaves an array's bounds
)

func (v value) lookupPath(path []string) (value, lookupResult) {
	for _, name := range path {
		switch v.kind {
		case kindObject:
			index := slices.Index(v.names, name)
			if index < 0 {
				return value{}, lookupMissing
			}
			v = v.elements[index]
		case kindArray:
			index, err := strconv.Atoi(name)
			if err != nil || index < 0 || index >= len(v.elements) {
				return value{}, lookupInvalid
			}
			v = v.elements[index]
		default:
			return value{}, lookupInvalid
		}
	}
	return v, lookupFound
}

var collatorPool = sync.Pool{New: func() any { return collate.New(language.Und) }}

// compareStrings uses the Unicode Collation Algorithm, as CouchDB does.
func compareStrings(a, b string) int {
	if a == b {
		return 0
	}
	collator := collatorPool.Get().(*collate.Collator)
	defer collatorPool.Put(collator)
	return collator.CompareString(a, b)
}

func compareValues(a, b value) int {
	if a.kind != b.kind {
		return cmp.Compare(a.kind, b.kind)
	}
	switch a.kind {
	case kindString:
		return compareStrings(a.text, b.text)
	case kindArray, kindObject:
		for index := range min(len(a.elements), len(b.elements)) {
			if a.kind == kindObject {
				if order := compareStrings(a.names[index], b.names[index]); order != 0 {
					return order
				}
			}
			if order := compareValues(a.elements[index], b.elements[index]); order != 0 {
				return order
			}
		}
		return cmp.Compare(len(a.elements), len(b.elements))
	default:
		if a.number == b.number && a.number != 0 && a.isInteger() && b.isInteger() {
			// Distinct integers above 2^53 can round to one float64. They have the same sign.
			return cmp.Compare(a.number, 0) * cmp.Or(cmp.Compare(len(a.text), len(b.text)), cmp.Compare(a.text, b.text))
		}
		return cmp.Compare(a.number, b.number)
	}
}

// isInteger reports whether v is a number without a fraction or an exponent.
func (v value) isInteger() bool {
	return v.kind == kindNumber && !strings.ContainsAny(v.text, ".eE")
}

func containsValue(list []value, target value) bool {
	return slices.ContainsFunc(list, func(element value) bool { return compareValues(element, target) == 0 })
}
