package store

import (
	"bytes"
	"context"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/selector"
)

// MatchSelector reports whether any of leaves matches. A filter selects whole documents, so that
// the target sees the same winner and conflicts as the source.
func (d *Document) MatchSelector(ctx context.Context, filter *selector.Selector, leaves []*revtree.Leaf) (bool, error) {
	var text []byte
	// Listing the other leaves in each leaf is quadratic, so it is done only for a selector that may read them.
	needsConflicts := bytes.Contains(filter.Text(), []byte("_conflicts"))
	for _, leaf := range leaves {
		leaf, err := d.LoadLeaf(leaf)
		if err != nil {
			return false, err
		}
		var options document.RenderOptions
		if needsConflicts {
			for _, other := range d.State.Leaves() {
				if !other.Deleted && other.ID != leaf.ID {
					options.Conflicts = append(options.Conflicts, other.ID)
				}
			}
		}
		text = document.AppendJSON(text[:0], d.ID, leaf, options)
		if isMatch, err := filter.MatchesContext(ctx, text); isMatch || err != nil {
			return isMatch, err
		}
	}
	return false, nil
}
