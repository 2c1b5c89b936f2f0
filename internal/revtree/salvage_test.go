package revtree

import (
	"slices"
	"testing"

	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

// A salvageFixture has two branches of one writer, at a revs_limit that keeps no ancestor.
type salvageFixture struct {
	*testing.T
	hub        *State
	kept, lost RevisionID
}

func buildSalvageOptions(writer WriterID) Options { return Options{Writer: writer, RevsLimit: 1} }

func newSalvageFixture(t *testing.T) *salvageFixture {
	f := &salvageFixture{T: t, hub: new(State), kept: newTestID(1, "kept"), lost: newTestID(1, "lost")}
	addTestPath(t, f.hub, []RevisionID{f.lost}, buildSalvageOptions(1))
	addTestPath(t, f.hub, []RevisionID{f.kept}, buildSalvageOptions(1))
	return f
}

// salvageState returns what remains of s without the leaf f.lost.
func (f *salvageFixture) salvageState(s *State) *State {
	var assembler Assembler
	assembler.AddState(s)
	assembler.branches = slices.DeleteFunc(assembler.branches, func(b branch) bool { return b.ID == f.lost })
	salvaged := assembler.BuildSalvagedState(Salvage{Writer: 9, Digest: s.Digest()})
	checkValid(f, salvaged)
	return salvaged
}

func (f *salvageFixture) extendTwice(s *State, parent RevisionID, writer WriterID) RevisionID {
	return extendLeaf(f, s, extendLeaf(f, s, parent, "edit", buildSalvageOptions(writer)), "edit", buildSalvageOptions(writer))
}

// requireMergedLeaves merges in each direction.
func (f *salvageFixture) requireMergedLeaves(left, right *State, expected ...RevisionID) {
	f.Helper()
	for _, pair := range [][2]*State{{left.Clone(), right}, {right.Clone(), left}} {
		result, err := pair[0].Merge(pair[1], buildSalvageOptions(8))
		require.NoError(f, err)
		if actual := listLeafIDs(pair[0]); !slices.Equal(actual, expected) || result.ReissuedLeaves > 0 || result.HasInvalidCounter {
			f.Fatalf("the merge has %d leaves %v and the result %+v, expected %v", len(actual), actual, result, expected)
		}
	}
}

func TestSalvagedLeafYieldsToADescendantThatHasPrunedIt(t *testing.T) {
	f := newSalvageFixture(t)
	salvaged := f.salvageState(f.hub)
	f.requireMergedLeaves(salvaged, f.hub, f.extendTwice(f.hub, f.kept, 2), f.lost)
}

func TestDescendantOfASalvagedLeafSupersedesTheOriginal(t *testing.T) {
	f := newSalvageFixture(t)
	salvaged := f.salvageState(f.hub)
	f.requireMergedLeaves(salvaged, f.hub, f.extendTwice(salvaged, f.kept, 2), f.lost)
}

// The dot of the lost leaf is below that of the kept one, whose alias must not cover it.
func TestRepeatedSalvageCoversNoLostLeaf(t *testing.T) {
	f := newSalvageFixture(t)
	salvaged := f.salvageState(f.hub)
	for range 3 {
		var assembler Assembler
		assembler.AddState(salvaged)
		salvaged = assembler.BuildSalvagedState(Salvage{Writer: 9})
		edited := salvaged.Clone()
		f.extendTwice(edited, f.kept, 2)
		if _, err := edited.Merge(f.hub, buildSalvageOptions(8)); err != nil || edited.Leaf(f.lost) == nil {
			t.Fatalf("Merge() = %v with the leaves %v, expected %s among them", err, listLeafIDs(edited), f.lost)
		}
	}
}

func TestSalvageOfAllPartsKeepsTheVersionVector(t *testing.T) {
	f := newSalvageFixture(t)
	tablet, expected := f.hub.Clone(), f.lost
	f.lost = RevisionID{}
	descendant := f.extendTwice(tablet, f.kept, 2)
	f.requireMergedLeaves(f.salvageState(tablet), f.hub, descendant, expected)
}

// The salvage loses a live leaf, whose last copy either leaf of the hub could be.
func TestSalvagedLeafSupersedesAnAncestorThatItHasPruned(t *testing.T) {
	knownbug.ExpectFailure(t, 6, "the merge has 3 leaves")
	f := newSalvageFixture(t)
	tablet := f.hub.Clone()
	descendant := f.extendTwice(tablet, f.kept, 2)
	f.requireMergedLeaves(f.salvageState(tablet), f.hub, descendant, f.lost)
}

// A rebuild joins the readable parts with an earlier state of the document.
func TestSalvageDiscardsALeafWhoseDescendantHasPrunedIt(t *testing.T) {
	var state State
	var assembler Assembler
	pruned := map[uint64]bool{}
	options := Options{Writer: 1, RevsLimit: 1, OnPrune: func(_, fingerprint uint64) { pruned[fingerprint] = true }}
	for _, generation := range []uint64{2, 5} {
		addTestPath(t, &state, newTestPath("trunk", generation, 1, 1), options)
		if assembler.AddState(&state); state.LeafCount() != 1 {
			t.Fatalf("leaves = %v, expected one", listLeafIDs(&state))
		}
	}
	// Another hash means that a live leaf is lost, of which the earlier leaf may be the last copy.
	for hash, expectedCount := range map[uint64]int{state.LiveLeafHash(): 1, state.LiveLeafHash() + 1: 2} {
		salvage := Salvage{Writer: 2, LiveLeafHash: hash, WasPruned: func(id RevisionID) bool { return pruned[id.Fingerprint()] }}
		if salvaged := assembler.BuildSalvagedState(salvage); salvaged.LeafCount() != expectedCount {
			t.Errorf("the salvaged state has %d leaves, expected %d", salvaged.LeafCount(), expectedCount)
		}
	}
}
