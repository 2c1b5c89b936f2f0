package revtree

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/portmere/coppice/test/require"
)

// undeletedParts keeps every leaf that was ever set, as a disk does that has lost the deletions.
type undeletedParts struct{ storedParts }

func (*undeletedParts) DeleteLeaf(RevisionID) {}

// salvageLeaves returns the leaves of a salvage from the parts of those that isReadable accepts.
func (p *undeletedParts) salvageLeaves(t *testing.T, isReadable func(RevisionID) bool) []RevisionID {
	var assembler Assembler
	for id, encoded := range p.leaves {
		if isReadable(id) {
			require.NoError(t, assembler.AddLeaf(encoded))
		}
	}
	salvaged := assembler.BuildSalvagedState(Salvage{Writer: 9, LoadBody: func(id RevisionID) []byte { return newTestLeaf(id, false).Body }})
	checkValid(t, salvaged)
	return listLeafIDs(salvaged)
}

// The node edits some branches, and pulls others across a gap. Of each branch, the latest readable leaf must remain.
func TestSalvageKeepsOnlyTheLatestReadableLeafOfEachBranch(t *testing.T) {
	for seed := range uint64(50) {
		random, local, peer := rand.New(rand.NewPCG(seed, 0)), new(State), new(State)
		var branches [][]RevisionID
		for index := range 20 {
			branches = append(branches, []RevisionID{newTestID(1, fmt.Sprint(index))})
			addTestPath(t, peer, branches[index], buildSalvageOptions(1))
		}
		parts := undeletedParts{storedParts{leaves: map[RevisionID][]byte{}, entries: map[WriterID][]byte{}}}
		mergeStates := func(target, source *State) {
			_, err := target.Merge(source, buildSalvageOptions(8))
			require.NoError(t, err)
		}
		mergeStates(local, peer)
		local.FlushParts(nil, &parts)
		for range 30 {
			index := random.IntN(5)
			leaf := branches[index][len(branches[index])-1]
			if index < 2 {
				leaf = extendLeaf(t, local, leaf, fmt.Sprint(index), buildSalvageOptions(2))
			} else {
				for range 1 + random.IntN(3) {
					leaf = extendLeaf(t, peer, leaf, fmt.Sprint(index), buildSalvageOptions(1))
				}
				mergeStates(local, peer)
			}
			branches[index] = append(branches[index], leaf)
			local.FlushParts(nil, &parts)
		}
		isReadable := map[RevisionID]bool{}
		var expected []RevisionID
		for _, leaves := range branches {
			leaves = slices.DeleteFunc(leaves, func(RevisionID) bool { return random.IntN(3) == 0 })
			for _, leaf := range leaves {
				isReadable[leaf] = true
			}
			expected = append(expected, leaves[max(0, len(leaves)-1):]...)
		}
		actual := parts.salvageLeaves(t, func(id RevisionID) bool { return isReadable[id] })
		slices.SortFunc(actual, RevisionID.Compare)
		if slices.SortFunc(expected, RevisionID.Compare); !slices.Equal(actual, expected) {
			t.Fatalf("seed %d: leaves = %v, expected %v", seed, actual, expected)
		}
	}
}

// A superseded leaf returns as a false conflict, and is extended again.
func TestSalvageKeepsBothForksOfOneLeaf(t *testing.T) {
	state, options := new(State), buildSalvageOptions(1)
	for index := range 20 {
		addTestPath(t, state, []RevisionID{newTestID(1, fmt.Sprint(index))}, options)
	}
	parts := undeletedParts{storedParts{leaves: map[RevisionID][]byte{}, entries: map[WriterID][]byte{}}}
	for _, editCount := range []int{1, 3} {
		leaf := newTestID(1, "0")
		addTestPath(t, state, []RevisionID{leaf}, options)
		for range editCount {
			state.FlushParts(nil, &parts)
			leaf = extendLeaf(t, state, leaf, fmt.Sprint(editCount), options)
		}
	}
	state.FlushParts(nil, &parts)
	if actual, expected := parts.salvageLeaves(t, func(RevisionID) bool { return true }), listLeafIDs(state); len(expected) != 21 || !slices.Equal(actual, expected) {
		t.Errorf("leaves = %v, expected %v", actual, expected)
	}
}

func TestSalvageDiscardsALeafThatIsAnAbbreviatedAncestor(t *testing.T) {
	var assembler Assembler
	var state State
	for _, generation := range []uint64{2, 5} {
		addTestPath(t, &state, newTestPath("trunk", generation, 1, 1), Options{Writer: 1})
		state.branches[0].ancestors = state.branches[0].getPath().abbreviate()
		assembler.AddState(&state)
	}
	if actual := listLeafIDs(assembler.BuildSalvagedState(Salvage{Writer: 2})); !slices.Equal(actual, listLeafIDs(&state)) {
		t.Errorf("leaves = %v, expected %v", actual, listLeafIDs(&state))
	}
}
