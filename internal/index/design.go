package index

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/document"
)

// queryLanguage marks a design document whose views are JSON indexes.
const queryLanguage = `"query"`

// A Named is an index with the design document and the name under which it is defined.
type Named struct {
	// DesignID is empty for an index that only this node defines.
	DesignID, Name string
	*Definition
}

// A Design is the body of a design document in CouchDB's format for JSON indexes.
type Design struct{ members, views map[string]jsontext.Value }

// NewDesign returns a design without indexes.
func NewDesign() *Design {
	return &Design{map[string]jsontext.Value{"language": jsontext.Value(queryLanguage)}, map[string]jsontext.Value{}}
}

// ParseDesign returns nil unless the validated body is in the query language. The result does not alias body.
func ParseDesign(body []byte) *Design {
	members := document.SplitMembers(bytes.Clone(body))
	if string(members["language"]) != queryLanguage {
		return nil
	}
	d := &Design{members, map[string]jsontext.Value{}}
	maps.Copy(d.views, document.SplitMembers(members["views"]))
	return d
}

// ListIndexes returns the valid indexes by name. Like CouchDB, it ignores other views.
func (d *Design) ListIndexes(designID string) []Named {
	var indexes []Named
	for _, name := range slices.Sorted(maps.Keys(d.views)) {
		if definition := d.FindIndex(name); definition != nil {
			indexes = append(indexes, Named{designID, name, definition})
		}
	}
	return indexes
}

// FindIndex returns the index called name, or nil.
func (d *Design) FindIndex(name string) *Definition {
	options := document.SplitMembers(d.views[name])["options"]
	definition, _ := ParseStored(document.SplitMembers(options)["def"]) // an invalid view is no index
	return definition
}

// SetIndex adds or replaces the index called name.
func (d *Design) SetIndex(name string, definition *Definition) {
	var directions [][]byte
	for _, field := range definition.Fields {
		member, _ := field.MarshalJSON() // cannot fail
		directions = append(directions, member[1:len(member)-1])
	}
	var conditions [][]byte
	if definition.Filter != nil {
		for name, condition := range document.IterateMembers(definition.Filter.Text()) {
			if condition[0] != '{' && name[0] != '$' { // CouchDB spells out the operator
				condition = fmt.Appendf(nil, `{"$eq":%s}`, condition)
			}
			conditions = append(conditions, fmt.Appendf(document.AppendString(nil, string(name)), ":%s", condition))
		}
	}
	text, _ := definition.MarshalJSON() // cannot fail
	d.views[name] = fmt.Appendf(nil, `{"map":{"fields":{%s},"partial_filter_selector":{%s}},"reduce":"_count","options":{"def":%s}}`,
		bytes.Join(directions, []byte(",")), bytes.Join(conditions, []byte(",")), text)
}

// HasIndex reports whether the index called name is definition, with the same spelling and directions.
func (d *Design) HasIndex(name string, definition *Definition) bool {
	stored := d.FindIndex(name)
	return stored != nil && stored.ParseError == nil && stored.ID == definition.ID && slices.EqualFunc(stored.Fields, definition.Fields, func(a, b Field) bool {
		return a.Name == b.Name && a.IsDescending == b.IsDescending
	})
}

// DeleteIndex removes the index called name.
func (d *Design) DeleteIndex(name string) { delete(d.views, name) }

// IsEmpty reports whether the design has no views.
func (d *Design) IsEmpty() bool { return len(d.views) == 0 }

// SetChannels routes the design document to channels.
func (d *Design) SetChannels(channels []string) (err error) {
	d.members["channels"], err = json.Marshal(channels)
	return err
}

// Encode returns the body.
func (d *Design) Encode() (body []byte, err error) {
	if d.members["views"], err = json.Marshal(d.views, json.Deterministic(true)); err == nil {
		body, err = json.Marshal(d.members, json.Deterministic(true))
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return body, nil
}
