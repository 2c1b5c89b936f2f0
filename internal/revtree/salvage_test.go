package revtree

import (
	"testing"

	"github.com/portmere/coppice/test/knownbug"
)

func TestSalvageDiscardsALeafWhoseDescendantHasPrunedIt(t *testing.T) {
	knownbug.ExpectFailure(t, 6, "the salvaged state has 2 leaves")
	var state State
	var assembler Assembler
	for _, generation := range []uint64{2, 5} {
		addTestPath(t, &state, newTestPath("trunk", generation, 1, 1), Options{Writer: 1, RevsLimit: 1})
		if assembler.AddState(&state); state.LeafCount() != 1 {
			t.Fatalf("leaves = %v, expected one", listLeafIDs(&state))
		}
	}
	if salvaged := assembler.BuildSalvagedState(Salvage{Writer: 2}); salvaged.LeafCount() != 1 {
		t.Errorf("the salvaged state has %d leaves, expected 1", salvaged.LeafCount())
	}
}
