package replicate

import (
	"slices"
	"testing"

	"github.com/portmere/coppice/internal/store"
)

func TestSetPositionsKeepsOtherChannelsAndTheirOrder(t *testing.T) {
	type cursors = []store.Cursor
	at := func(channel string, after uint64) store.Cursor { return store.Cursor{Channel: channel, After: after} }
	var c checkpoint
	for _, step := range []struct {
		cursors, expected cursors
		isChanged         bool
	}{
		{cursors{at("b", 0)}, cursors{at("b", 0)}, false},
		{cursors{at("c", 2), at("a", 1)}, cursors{at("a", 1), at("b", 0), at("c", 2)}, true},
		{cursors{at("a", 1), at("b", 0), at("c", 2)}, cursors{at("a", 1), at("b", 0), at("c", 2)}, false},
		{cursors{at("a", 3), at("b", 3), at("c", 3)}, cursors{at("a", 3), at("b", 3), at("c", 3)}, true},
		{cursors{at("b", 3)}, cursors{at("a", 3), at("b", 3), at("c", 3)}, false},
	} {
		isChanged := c.setPositions(step.cursors)
		advanceCursors(step.cursors, 9) // The checkpoint must not share them.
		if isChanged != step.isChanged || !slices.Equal(c.positions, step.expected) {
			t.Fatalf("setPositions() = %v with the positions %v, expected %v and %v", isChanged, c.positions, step.isChanged, step.expected)
		}
	}
}
