package store

import (
	"context"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/selector"
)

// MatchSelector reports whether any of leaves matches. A filter selects whole documents, so that
// the target sees the same winner and conflicts as the source.
func (d *Document) MatchSelector(ctx context.Context, filter *selector.Selector, leaves []*revtree.Leaf) (bool, error) {
	var text []byte
	for _, leaf := range leaves {
		leaf, err := d.LoadLeaf(leaf)
		if err != nil {
			return false, err
		}
		text = document.AppendJSON(text[:0], d.ID, leaf, document.RenderOptions{})
		if isMatch, err := filter.MatchesContext(ctx, text); isMatch || err != nil {
			return isMatch, err
		}
	}
	return false, nil
}
