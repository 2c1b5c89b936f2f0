// Package index defines the JSON indexes of queries: their keys, and their form in design documents. It performs no I/O.
package index

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/zeebo/xxh3"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/selector"
)

const (
	// MaxFieldCount limits the fields of an index and of a sort.
	MaxFieldCount = 16
	// MaxStoredKeyBytes bounds the part of a field's sort key that orders an index entry, and maxFieldKeyBytes
	// the part that orders a row, which a bookmark repeats. A hash stands for the rest.
	MaxStoredKeyBytes = 2048
	maxFieldKeyBytes  = 1 << 20
	// nameVersion stands for selector.CollationVersion in Definition.NameHash.
	nameVersion = "1/6.2.0/23"
)

// Errors of Parse and ParseFields.
var (
	ErrInvalid        = errors.New("invalid index or sort")
	ErrMixedDirection = fmt.Errorf("%w: all fields must have the same direction", ErrInvalid)
)

// A Field is one column of an index or of a sort.
type Field struct {
	Name         string
	Path         selector.Path
	IsDescending bool
}

// MarshalJSON returns {"name":"asc"} or {"name":"desc"}.
func (f Field) MarshalJSON() ([]byte, error) {
	direction := `:"asc"}`
	if f.IsDescending {
		direction = `:"desc"}`
	}
	return append(document.AppendString([]byte("{"), f.Name), direction...), nil
}

// ParseFields parses a validated array of names and of objects with one member, "asc" or "desc".
func ParseFields(text jsontext.Value) ([]Field, error) {
	if text.Kind() != '[' {
		return nil, fmt.Errorf("%w: %.200s is not an array of fields", ErrInvalid, text)
	}
	fields := []Field{}
	for element := range document.IterateElements(text) {
		field, err := parseField(element)
		switch {
		case err != nil:
			return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
		case len(fields) > 0 && field.IsDescending != fields[0].IsDescending:
			return nil, ErrMixedDirection
		case len(fields) == MaxFieldCount:
			return nil, fmt.Errorf("%w: more than %d fields", ErrInvalid, MaxFieldCount)
		}
		fields = append(fields, field)
	}
	return fields, nil
}

// NewFields is ParseFields for names with one direction.
func NewFields(names []string, isDescending bool) ([]Field, error) {
	fields := make([]Field, len(names))
	for number, name := range names {
		if _, err := selector.ParsePath(name); err != nil { // Encoding would replace invalid UTF-8.
			return nil, err
		}
		fields[number] = Field{Name: name, IsDescending: isDescending}
	}
	text, _ := json.Marshal(fields) // cannot fail
	return ParseFields(text)
}

func parseField(text jsontext.Value) (field Field, err error) {
	var directions map[string]string
	if text.Kind() == '"' {
		directions = map[string]string{string(document.DecodeString(text)): "asc"}
	} else if json.Unmarshal(text, &directions) != nil || len(directions) != 1 {
		return field, fmt.Errorf(`field %.200s is neither a name nor {"name":"asc"} or {"name":"desc"}`, text)
	}
	for name, direction := range directions {
		if direction != "asc" && direction != "desc" {
			return field, fmt.Errorf("direction of field %.200q is %.20q, expected asc or desc", name, direction)
		}
		field.Name, field.IsDescending = name, direction == "desc"
	}
	field.Path, err = selector.ParsePath(field.Name)
	return field, err
}

// An ID identifies the entries of an index. Equal definitions have one ID on every node.
type ID uint64

// A Definition is an immutable index. It orders the documents that have all of its fields and match its filter.
type Definition struct {
	ID ID
	// NameHash identifies the definition under every collation, for the default name of the index.
	NameHash uint64
	Fields   []Field
	// Filter is nil unless the index is partial.
	Filter *selector.Selector
	// ParseError is set for a stored partial index that this version cannot evaluate. Its Filter then matches nothing,
	// and a query that names it must fail. text is its definition.
	ParseError error
	text       jsontext.Value
}

// New returns the index of fields. filter may be nil.
func New(fields []Field, filter *selector.Selector) *Definition {
	d := &Definition{Fields: fields}
	var identity []byte
	for _, field := range fields {
		identity = fmt.Appendf(identity, "%q", field.Path)
	}
	if filter != nil && string(filter.Text()) != "{}" {
		d.Filter, identity = filter, append(identity, filter.Text()...)
	}
	hashIdentity := func(version string) uint64 {
		digest := sha256.Sum256(append([]byte(version), identity...))
		return binary.BigEndian.Uint64(digest[:])
	}
	d.ID, d.NameHash = ID(hashIdentity(selector.CollationVersion)), hashIdentity(nameVersion)
	return d
}

// GetFilterText returns the filter of a partial index as it was defined.
func (d *Definition) GetFilterText() jsontext.Value {
	if d.ParseError != nil {
		return findFilter(d.text)
	}
	return d.Filter.Text()
}

// findFilter returns nil unless the definition in text has a filter with a condition.
func findFilter(text []byte) jsontext.Value {
	var parsed definitionJSON[jsontext.Value]
	if json.Unmarshal(text, &parsed) == nil {
		for _, filter := range []jsontext.Value{parsed.Filter, parsed.Selector} {
			if len(document.SplitMembers(filter)) > 0 {
				return filter
			}
		}
	}
	return nil
}

// MayFilterConflicts reports whether the filter may test _conflicts, which the documents of stored entries lack.
func (d *Definition) MayFilterConflicts() bool {
	return d.Filter != nil && bytes.Contains(bytes.ReplaceAll(d.Filter.Text(), []byte(`\`), nil), []byte("_conflicts"))
}

// definitionJSON is the "index" of CouchDB's POST /{db}/_index.
type definitionJSON[F any] struct {
	Fields F              `json:"fields"`
	Filter jsontext.Value `json:"partial_filter_selector,omitzero"`
	// Selector is CouchDB's earlier name of Filter.
	Selector jsontext.Value `json:"selector,omitzero"`
}

// Parse is the inverse of MarshalJSON.
func Parse(text []byte) (*Definition, error) {
	var parsed definitionJSON[jsontext.Value]
	if json.Unmarshal(text, &parsed, json.RejectUnknownMembers(true)) != nil || parsed.Fields == nil {
		return nil, fmt.Errorf("%w: an index must be an object with fields and, optionally, partial_filter_selector", ErrInvalid)
	}
	fields, err := ParseFields(parsed.Fields)
	if parsed.Filter == nil {
		parsed.Filter = parsed.Selector
	}
	var filter *selector.Selector
	if err == nil && parsed.Filter != nil {
		filter, err = selector.Parse(parsed.Filter)
	}
	if err != nil {
		return nil, err
	}
	return New(fields, filter), nil
}

// ParseStored is Parse for a definition that another database may have accepted. Ignoring a partial index would change the
// result of a query that names it, so an invalid one is returned with a ParseError.
func ParseStored(text []byte) (*Definition, error) {
	definition, err := Parse(text)
	if err == nil {
		return definition, nil
	}
	if findFilter(text) == nil {
		return nil, err
	}
	fields, fieldError := ParseFields(document.SplitMembers(text)["fields"])
	if fieldError != nil {
		fields = []Field{{Name: "_id", Path: selector.IDPath}}
	}
	emptyFilter, _ := selector.Parse([]byte(`{"_id":{"$exists":false}}`)) // valid
	definition = New(fields, emptyFilter)
	definition.ParseError, definition.text = err, bytes.Clone(text)
	return definition, nil
}

// MarshalJSON returns {"fields":[...],"partial_filter_selector":{...}}.
func (d *Definition) MarshalJSON() ([]byte, error) {
	if d.ParseError != nil {
		return bytes.Clone(d.text), nil
	}
	encoded := definitionJSON[[]Field]{Fields: d.Fields}
	if d.Filter != nil {
		encoded.Filter = d.Filter.Text()
	}
	return json.Marshal(encoded)
}

// Values holds the JSON text of each field of an index in one document. It is nil if the index omits the document.
type Values [][]byte

// FindValues returns the values in a validated document with its special members. They alias it.
func (d *Definition) FindValues(document []byte) Values {
	if len(document) == 0 || d.Filter != nil && !d.Filter.Matches(document) {
		return nil
	}
	values := make(Values, len(d.Fields))
	for column, field := range d.Fields {
		if values[column] = field.Path.Find(document); values[column] == nil {
			return nil
		}
	}
	return values
}

// Equal is true only if both have the same position, or none.
func (v Values) Equal(other Values) bool {
	return (v == nil) == (other == nil) && slices.EqualFunc(v, other, bytes.Equal)
}

// AppendPosition appends the key by which d orders the document id: the keys of values, then id.
func (d *Definition) AppendPosition(dst []byte, values Values, id string) []byte {
	return d.appendKeys(dst, values, id, maxFieldKeyBytes)
}

// VisitTruncatedKeys calls visit for each field whose key AppendPosition truncates. prefixHash identifies the position before the
// truncation, and restHash the whole key. Two positions with one prefixHash and different values of restHash have an arbitrary order.
func (d *Definition) VisitTruncatedKeys(position []byte, values Values, visit func(field string, prefixHash, restHash uint64)) {
	if len(position) <= maxFieldKeyBytes {
		return
	}
	end := 0
	for column, value := range values {
		keyLength := len(appendFieldKey(nil, d.Fields[column].Path, value, maxFieldKeyBytes))
		if end += keyLength; keyLength > maxFieldKeyBytes {
			visit(d.Fields[column].Name, xxh3.Hash(position[:end-8]), binary.BigEndian.Uint64(position[end-8:]))
		}
	}
}

// AppendStoredPosition appends the key of an index entry. Its first MaxStoredKeyBytes are those of AppendPosition.
func (d *Definition) AppendStoredPosition(dst []byte, values Values, id string) []byte {
	return d.appendKeys(dst, values, id, MaxStoredKeyBytes)
}

func (d *Definition) appendKeys(dst []byte, values Values, id string, maxKeyBytes int) []byte {
	for column, value := range values {
		dst = appendFieldKey(dst, d.Fields[column].Path, value, maxKeyBytes)
	}
	return append(dst, id...)
}

func appendFieldKey(dst []byte, path selector.Path, value []byte, maxKeyBytes int) []byte {
	start := len(dst)
	if dst = path.GetCollation()(dst, value); len(dst)-start > maxKeyBytes {
		return binary.BigEndian.AppendUint64(dst[:start+maxKeyBytes], xxh3.Hash(dst[start:]))
	}
	return dst
}
