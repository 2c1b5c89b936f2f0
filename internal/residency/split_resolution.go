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

// FinishRecordedResolution is FinishSplitResolution for the tombstone that state records as offered together with the new revision id.
func (w *Write) FinishRecordedResolution(state *revtree.State, id revtree.RevisionID) {
	if w.leafCount == 0 || w.liveLeafCount > 0 && w.deleteConflictCounter%2 == 0 || !state.HasDeleteConflict() {
		return
	}
	if tombstone := state.FindOfferedTombstone(w.getCancellation(), id); !tombstone.IsZero() {
		w.FinishSplitResolution(state, tombstone)
	}
}

func (s *snapshot) getCancellation() revtree.Cancellation {
	return revtree.Cancellation{LeafCount: s.leafCount, DeleteConflictCounter: s.deleteConflictCounter}
}

// joinsSplitResolution reports whether one side was deleted by the tombstone of a resolution, whose winner is the only live leaf
// of state, and is within the current channels of both sides.
func (m *Merge) joinsSplitResolution(state *revtree.State) bool {
	if state.LiveLeafCount() != 1 || state.HasDeleteConflict() || m.liveLeafCount > 0 && m.transfer.HasLiveLeaf() ||
		m.deleteConflictCounter%2 == 1 || m.transfer.HasDeleteConflict() {
		return false
	}
	cancellation := m.transfer.GetCancellation()
	if m.liveLeafCount == 0 {
		cancellation = m.getCancellation()
	}
	winner := state.Winner()
	tombstone := state.FindOfferedTombstone(cancellation, winner.ID)
	return !tombstone.IsZero() && containsAll(m.currentChannels, winner.Channels) && containsAll(m.transfer.CurrentChannels(), winner.Channels) &&
		!deletesAncestorOfWinner(state, []revtree.RevisionID{tombstone})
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
