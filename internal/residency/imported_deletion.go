package residency

import (
	"slices"

	"github.com/portmere/coppice/internal/revtree"
)

// DetectImportedDeletion follows the import of a new tombstone and of its ancestry. If the exported document was
// deleted, a live leaf that remains beside all of its tombstones is an edit that it has not seen.
func DetectImportedDeletion(documentID string, state *revtree.State, routing *revtree.Routing) {
	ancestry := routing.Ancestry
	if !ancestry.AppliesTo(documentID, state) || !ancestry.IsDeleted || state.LiveLeafCount() == 0 {
		return
	}
	// A tombstone that is no leaf was extended by a later creation, which has seen the deletion.
	if !slices.ContainsFunc(ancestry.Leaves, func(id revtree.RevisionID) bool { return state.Leaf(id) == nil }) {
		openDeleteConflict(state)
	}
}

// DetectUnlinkedDeletion follows the addition of a tombstone from a source that has no live leaf, and precedes Finish.
// If it has replaced no leaf, a live one here is either a pruned ancestor of it or a concurrent edit.
func (w *Write) DetectUnlinkedDeletion(state *revtree.State) {
	if w.parent.ID.IsZero() && state.LiveLeafCount() > 0 {
		openDeleteConflict(state)
	}
}
