package revtree

import "testing"

// Two sessions of one client push the same state, and either may be the one-shot sync.
func TestRepeatedMergeReportsTheLeafThatAFingerprintSuperseded(t *testing.T) {
	hub, tablet, pruned := new(State), new(State), newTestID(2, "trunk")
	addTestPath(t, hub, newTestPath("trunk", 30, 30, 21), Options{Writer: 1})
	addTestPath(t, tablet, newTestPath("trunk", 2, 2, 1), Options{Writer: 2})
	pullState(t, tablet, hub, Options{Writer: 2})
	for mergeIndex := range 2 {
		result, _ := pullState(t, hub, tablet, Options{Writer: 1, WasPruned: func(id RevisionID) bool { return id == pruned }})
		if !result.HasSupersededLeaf || hub.LeafCount() != 1 {
			t.Errorf("merge %d: %+v with the leaves %v, expected HasSupersededLeaf and one leaf", mergeIndex, result, listLeafIDs(hub))
		}
	}
}
