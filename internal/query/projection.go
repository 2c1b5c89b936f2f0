package query

import (
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/selector"
)

// maxProjectedNameCount limits the path components of all fields of a Projection.
const maxProjectedNameCount = 1024

// A Projection keeps some fields of a document. As in CouchDB, an array index in a path becomes a member name.
type Projection struct {
	// Fields is set in the root.
	Fields   []string
	name     selector.Path
	children []*Projection
	isWhole  bool
}

func parseProjection(text jsontext.Value) (*Projection, error) {
	var fields []string
	if text != nil && string(text) != `"all_fields"` && json.Unmarshal(text, &fields) != nil {
		return nil, newError("invalid_fields", "fields is %.200s, expected an array of strings", text)
	}
	return NewProjection(fields)
}

// NewProjection returns nil if fields is empty.
func NewProjection(fields []string) (*Projection, error) {
	if len(fields) == 0 {
		return nil, nil
	}
	root, nameCount := &Projection{Fields: fields}, 0
	for _, field := range fields {
		path, err := selector.ParsePath(field)
		if err != nil {
			return nil, convertError("invalid_field", err)
		}
		if nameCount += len(path); nameCount > maxProjectedNameCount {
			return nil, newError("invalid_fields", "fields has more than %d names", maxProjectedNameCount)
		}
		node := root
		for _, name := range path {
			node = node.ensureChild(name)
		}
		node.isWhole = true
	}
	return root, nil
}

func (p *Projection) ensureChild(name string) *Projection {
	for _, child := range p.children {
		if child.name[0] == name {
			return child
		}
	}
	p.children = append(p.children, &Projection{name: selector.Path{name}})
	return p.children[len(p.children)-1]
}

// Append appends the fields that a validated document has. A nil Projection appends all of it.
func (p *Projection) Append(dst, value []byte) []byte {
	if p == nil || p.isWhole {
		return append(dst, value...)
	}
	dst = append(dst, '{')
	start := len(dst)
	for _, child := range p.children {
		member := child.name.Find(value)
		if member == nil {
			continue
		}
		end := len(dst)
		if end > start {
			dst = append(dst, ',')
		}
		dst = append(document.AppendString(dst, child.name[0]), ':')
		valueStart := len(dst)
		if dst = child.Append(dst, member); !child.isWhole && string(dst[valueStart:]) == "{}" {
			dst = dst[:end]
		}
	}
	return append(dst, '}')
}
