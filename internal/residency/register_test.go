package residency

import (
	"slices"
	"testing"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/test/require"
)

func TestMovesHoldBeyondTheLargestEntry(t *testing.T) {
	// Each case starts shortly before a number that fills an entry.
	for _, start := range []uint64{1<<24 - 1024, 1<<25 - 1024, 1<<40 - 1024} {
		state, channels := new(revtree.State), [][]string{{"a"}, {"b"}}
		for index, leafChannels := range channels {
			id := newRevisionID(1, uint64(index))
			_, err := state.AddPath(revtree.Leaf{ID: id, Channels: leafChannels, Body: []byte("{}")}, []revtree.RevisionID{id}, revtree.Options{Writer: 1})
			require.NoError(t, err)
		}
		state.Assign(revtree.Assignment{Number: start, Channels: channels[1]})
		for index := range 10 {
			stale, expected := state.Clone(), channels[index%2]
			recordMove(state, expected, kindHubMove)
			recordMove(stale, channels[(index+1)%2], kindDeviceMove)
			transfer := encodeTransfer(stale)
			merge, err := BeginMerge(state, transfer, Link{Sender: SenderReader, IsHub: true})
			require.NoError(t, err)
			_, err = state.MergeTransfer(transfer, revtree.Options{Writer: 1})
			require.NoError(t, err)
			merge.Finish(state)
			if actual := state.CurrentChannels(); !slices.Equal(actual, expected) {
				t.Fatalf("after move %d from number %d the channels are %v, expected %v", index, start, actual, expected)
			}
		}
		if entries := state.ListWriterEntries(); len(entries) != 1 {
			t.Errorf("the writer entries are %v, expected one", entries)
		}
	}
}
