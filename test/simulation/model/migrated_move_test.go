package model

import (
	"slices"
	"testing"
)

func TestMigratedMoveLeavesOnlyTheChannelsOfItsAuthor(t *testing.T) {
	for name, test := range map[string]struct {
		move     Assignment
		expected string
	}{
		"its author holds the channel": {Assignment{Author: "depot", Source: []string{"a", "c"}}, "b"},
		"its author holds others":      {Assignment{Author: "depot", Source: []string{"b", "c"}}, "a"},
		"it names no author":           {Assignment{}, "b"},
		"a hub has issued it":          {Assignment{Author: "depot", Source: []string{"c"}, IsFinal: true}, "b"},
	} {
		for _, number := range []uint64{129, 256} {
			move := test.move
			move.Number, move.Channels, move.IsMigrated = number, []string{"b"}, true
			r := Routing{Assignments: []Assignment{{Number: 128, Channels: []string{"a"}, IsFinal: true, IsMigrated: true}, move}}
			if actual := r.deriveChannels(nil); !slices.Equal(actual, []string{test.expected}) {
				t.Errorf("%s: move %d gives the channels %v, expected [%s]", name, number, actual, test.expected)
			}
		}
	}
}
