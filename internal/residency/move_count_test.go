package residency

import (
	"testing"

	"github.com/portmere/coppice/internal/revtree"
)

func TestServerMovesOutlastTheMultiplesOfTheIncrement(t *testing.T) {
	const moveCount = 70_000
	state, channels := new(revtree.State), [][]string{{"a"}, {"b"}}
	for index, leafChannels := range channels {
		id := newRevisionID(1, uint64(index))
		if _, err := state.AddPath(revtree.Leaf{ID: id, Channels: leafChannels, Body: []byte("{}")}, []revtree.RevisionID{id}, revtree.Options{Writer: 1}); err != nil {
			t.Fatal(err)
		}
	}
	for index := range moveCount {
		recordMove(state, channels[index%2], kindHubMove)
		if actual := state.CurrentChannels(); len(actual) != 1 || actual[0] != channels[index%2][0] {
			t.Fatalf("after move %d the channels are %v, expected %v", index, actual, channels[index%2])
		}
	}
}
