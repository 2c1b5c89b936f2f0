package residency

import (
	"slices"

	"github.com/portmere/coppice/internal/revtree"
)

// The tombstone of a stock peer's resolution counts as a cancellation if it arrives before the winner. These methods follow Finish.

// FollowsState reports whether the state had leafCount and deleteConflictCounter before the write.
func (w *Write) FollowsState(leafCount int, deleteConflictCounter uint64) bool {
	return w.leafCount == leafCount && w.deleteConflictCounter == deleteConflictCounter
}

// IsCancellation reports whether the revision id has deleted the last live leaf that routed state.
func (w *Write) IsCancellation(state *revtree.State, id revtree.RevisionID) bool {
	leaf := state.Leaf(id)
	return leaf != nil && leaf.Deleted && w.author.IsReader && !w.parent.ID.IsZero() && !w.parent.Deleted && w.deleteConflictCounter%2 == 0 &&
		(state.LiveLeafCount() == 0 || state.HasDeleteConflict())
}

// FinishSplitResolution reverts the cancellation by tombstone if a live leaf now routes state, as if that had come first. It reports whether it has.
func (w *Write) FinishSplitResolution(state *revtree.State, tombstone revtree.RevisionID) bool {
	channels, hasLeaf := state.ListLeafChannelsWithin(state.CurrentChannels())
	if !hasLeaf || !w.author.IsReader || state.Leaf(tombstone) == nil || deletesAncestorOfWinner(state, []revtree.RevisionID{tombstone}) {
		return false
	}
	recordRecreation(state)
	if !slices.Equal(channels, state.CurrentChannels()) {
		recordMove(state, channels, w.getMoveKind())
	}
	return true
}
