package residency

import (
	"slices"

	"github.com/portmere/coppice/internal/revtree"
)

// FinishImport replaces Finish for the revision id of an export, whose routing merges like that of a hub's state.
// The leaves of one document may arrive in any order and in several commits. isNew tells that state lacked id.
func (w *Write) FinishImport(state *revtree.State, id revtree.RevisionID, routing *revtree.Routing, isNew bool) {
	// Only a document with edits of its own can be concurrent with the export, whose routing decides about its own leaves.
	if isNew && w.leafCount > 0 && !routing.Ancestry.HasSeenRivals(state, id) {
		w.DetectDeleteConflict(state, id, w.liveLeafCount == 0, true)
	}
	state.MergeRouting(routing)
	// A higher delete conflict counter of the export has resolved nothing about a deletion that the export lacks.
	if isNew && w.leafCount > 0 && w.liveLeafCount == 0 && state.LiveLeafCount() > 0 && routing.Ancestry.LacksTombstone(state) {
		openDeleteConflict(state)
	}
	if routing.Unrouted != nil {
		state.MarkUnroutedTombstone(id)
	}
	leaf := state.Leaf(id)
	if isNew && leaf != nil && !slices.Equal(leaf.Channels, routing.LeafChannels) && (!leaf.Deleted || len(leaf.Channels) > 0) {
		recordMove(state, leaf.Channels, w.getMoveKind())
	}
}
