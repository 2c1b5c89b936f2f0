package residency

import (
	"testing"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/test/require"
)

// BenchmarkOrdinaryMerge measures what the rules add to the merge of a document that was never reassigned.
func BenchmarkOrdinaryMerge(b *testing.B) {
	state, leaf := new(revtree.State), revtree.Leaf{ID: newRevisionID(1, 1), Channels: []string{"crew-1", "depot-1"}, Body: []byte("{}")}
	require.NoError(b, state.Edit(revtree.RevisionID{}, leaf, revtree.Options{DocumentID: "order", Writer: 1}))
	transfer := encodeTransfer(state)
	b.ReportAllocs()
	for b.Loop() {
		merge, err := BeginMerge(state, transfer, Link{Sender: SenderReader, IsHub: true})
		if err != nil {
			b.Fatal(err)
		}
		merge.Finish(state)
	}
}
