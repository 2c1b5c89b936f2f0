package index

import (
	"slices"

	"github.com/portmere/coppice/internal/selector"
)

// FindDecidingPrefix returns the shortest run of leading fields whose keys decide both whether a document matches s,
// and its values in groupBy. It returns nil if the fields of d do not suffice.
func (d *Definition) FindDecidingPrefix(s *selector.Selector, groupBy []Field) *Definition {
	paths, isExact := s.ListComparedPaths()
	if !isExact {
		return nil
	}
	for _, field := range groupBy {
		paths = append(paths, field.Path)
	}
	length := 0
	for _, path := range paths {
		column := slices.IndexFunc(d.Fields, func(field Field) bool { return slices.Equal(field.Path, path) })
		if column < 0 {
			return nil
		}
		length = max(length, column+1)
	}
	return &Definition{Fields: d.Fields[:length]}
}
