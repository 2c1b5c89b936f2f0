package store

import (
	"testing"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/test/require"
)

func TestExactNumberReplacesTheCopyThatAStockPeerHasRounded(t *testing.T) {
	const exactBody, roundedBody = `{"serial":1767945600123456789}`, `{"serial":1767945600123456800}`
	for firstIndex := range 2 {
		exact, rounded, tablet := newFixture(t), newFixture(t), newFixture(t)
		revision := exact.apply(Edit{ID: "order", Body: []byte(exactBody)})
		rounded.apply(Edit{ID: "order", Path: []revtree.RevisionID{revision}, Body: []byte(roundedBody)})
		copyDocument(t, rounded.Handle, tablet.Handle, "order", true)
		nodes := []*fixture{exact, rounded, tablet}
		for _, pair := range [][2]int{{firstIndex, 1 - firstIndex}, {1 - firstIndex, firstIndex}, {2, 1}, {1, 2}} {
			copyDocument(t, nodes[pair[0]].Handle, nodes[pair[1]].Handle, "order", false)
		}
		for _, f := range nodes {
			require.NoError(t, f.View("order", func(d *Document) error {
				requireEqual(t, "leaf count", d.State.LeafCount(), 1)
				requireEqual(t, "body", string(d.State.Winner().Body), exactBody)
				return nil
			}))
		}
	}
}
