package legacy

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/routing"
)

func addRootLeaf(t rapid.TB, state *revtree.State, isDeleted bool, channels []string) {
	id, err := revtree.ParseRevisionID(fmt.Sprintf("1-%032x", state.LeafCount()))
	if err == nil {
		leaf := revtree.Leaf{ID: id, Deleted: isDeleted, Body: []byte("{}"), Channels: channels}
		_, err = state.AddPath(leaf, []revtree.RevisionID{id}, revtree.Options{DocumentID: "a", Writer: 1})
	}
	if err != nil {
		t.Fatalf("add a leaf: %v", err)
	}
}

func TestOldTabletDerivesEveryAssignmentAndDeleteConflict(t *testing.T) {
	channelLists := rapid.SampledFrom([][]string{nil, {"a"}, {"b"}, {"c"}, {"a", "b"}})
	names := rapid.SampledFrom([]string{"a", "b", "c", entryNoChannel, entryForced, entryDeleteConflict, entryFormerPrefix + "a", entryRankPrefix + "3/a", entryRankPrefix + "4/b"})
	rapid.Check(t, func(t *rapid.T) {
		state := new(revtree.State)
		for range rapid.IntRange(1, 5).Draw(t, "changeCount") {
			leafChannels := channelLists.Draw(t, "leafChannels")
			addRootLeaf(t, state, rapid.Bool().Draw(t, "isDeleted"), leafChannels)
			for _, name := range rapid.SliceOfN(names, 0, 3).Draw(t, "receivedNames") {
				state.RaiseReservedNumber(name, rapid.Uint64Range(1, 8).Draw(t, "receivedNumber"))
			}
			current := routing.Assignment{Number: rapid.Uint64Range(0, 4).Draw(t, "number"), Channels: state.Leaves()[rapid.IntRange(0, state.LeafCount()-1).Draw(t, "leafIndex")].Channels}
			hasDeleteConflict := rapid.Bool().Draw(t, "hasDeleteConflict") && state.LiveLeafCount() > 0 && state.LiveLeafCount() < state.LeafCount()
			UpdateRegister(state, current, hasDeleteConflict)

			derived := DeriveRouting(DescribeState(state), nil, false)
			if actual := derived.Current(); actual.Number != current.Number || !slices.Equal(actual.Channels, current.Channels) {
				t.Fatalf("derived assignment = %+v, expected %+v", actual, current)
			}
			state.SetRouting(derived)
			if state.HasDeleteConflict() != hasDeleteConflict {
				t.Fatalf("derived delete conflict = %t, expected %t", !hasDeleteConflict, hasDeleteConflict)
			}
			digest := state.Digest()
			if UpdateRegister(state, current, hasDeleteConflict); state.Digest() != digest {
				t.Fatal("a second UpdateRegister has changed the digest, expected no change")
			}
		}
	})
}

func BenchmarkUpdateRegister(b *testing.B) {
	for _, leafCount := range []int{1, 2000} {
		for _, number := range []uint64{0, routing.HubStep} {
			b.Run(fmt.Sprintf("leaves=%d/number=%d", leafCount, number), func(b *testing.B) {
				state, current := new(revtree.State), routing.Assignment{Number: number, Channels: []string{"crew"}}
				for range leafCount {
					addRootLeaf(b, state, false, current.Channels)
				}
				for b.Loop() {
					UpdateRegister(state, current, false)
				}
			})
		}
	}
}
