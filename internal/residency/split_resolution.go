package residency

import (
	"slices"

	"github.com/portmere/coppice/internal/revtree"
)

// The tombstone of a stock peer's resolution counts as a cancellation if it arrives before the winner. These methods follow Finish.

// IsCancellation reports whether the revision id has deleted the last live leaf that routed state.
func (w *Write) IsCancellation(state *revtree.State, id revtree.RevisionID) bool {
	leaf := state.Leaf(id)
	return leaf != nil && leaf.Deleted && w.author.IsReader && !w.parent.ID.IsZero() && !w.parent.Deleted && w.deleteConflictCounter%2 == 0 &&
		(state.LiveLeafCount() == 0 || state.HasDeleteConflict())
}

// RecordReplicatedCancellation follows a stock peer's revision id. It gives detectRepeatedResolution its evidence.
func (w *Write) RecordReplicatedCancellation(state *revtree.State, id revtree.RevisionID) {
	if state.LiveLeafCount() > 0 && w.IsCancellation(state, id) {
		for _, dot := range state.Leaf(id).Dots {
			state.MarkReplicatedDot(dot)
		}
	}
}

// FinishRecordedResolution is FinishSplitResolution for the tombstone that state records as offered together with the new revision id.
func (w *Write) FinishRecordedResolution(state *revtree.State, id revtree.RevisionID) {
	if !w.author.IsReader || w.leafCount == 0 || w.liveLeafCount > 0 && w.deleteConflictCounter%2 == 0 || !state.HasDeleteConflict() {
		return
	}
	if tombstone := state.FindOfferedTombstone(w.getCancellation(), id); !tombstone.IsZero() {
		w.FinishSplitResolution(state, tombstone, state.CurrentChannels())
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

// FinishSplitResolution reverts the cancellation by tombstone if a live leaf is within allowed, as if that had come first. It reports whether it has.
func (w *Write) FinishSplitResolution(state *revtree.State, tombstone revtree.RevisionID, allowed []string) bool {
	channels, hasLeaf := state.ListLeafChannelsWithin(allowed)
	if !hasLeaf || state.Leaf(tombstone) == nil || deletesAncestorOfWinner(state, []revtree.RevisionID{tombstone}) {
		return false
	}
	recordRecreation(state)
	if !slices.Equal(channels, state.CurrentChannels()) {
		recordMove(state, channels, w.getMoveKind())
	}
	return true
}

// detectRepeatedResolution reports whether one side has a delete conflict only because a stock peer has brought it the other
// side's resolution. One that keeps a former holder's leaf is a move, but its revisions alone are an edit and a cancellation.
func (m *Merge) detectRepeatedResolution(state *revtree.State) bool {
	if m.liveLeafCount == 0 || !m.transfer.HasLiveLeaf() || state.HasDeleteConflict() == m.transfer.HasDeleteConflict() || len(m.disputedTombstones) > 0 {
		return false
	}
	cancelled, resolved := side{&m.received, slices.Collect(m.transfer.Leaves())}, side{&m.stored, state.Leaves()}
	getResolvedPath := state.Path
	if state.HasDeleteConflict() {
		cancelled, resolved, getResolvedPath = resolved, cancelled, m.transfer.GetPath
	}
	live := slices.DeleteFunc(slices.Clone(cancelled.leaves), func(leaf *revtree.Leaf) bool { return leaf.Deleted })
	if len(live) != 1 || !cancelled.isSupersededBy(resolved.register) || containsAll(cancelled.Channels, live[0].Channels) {
		return false
	}
	winner, hasRepeatedTombstone := live[0], false
	for _, leaf := range cancelled.leaves {
		for _, dot := range leaf.Dots {
			if !leaf.Deleted || resolved.versionVector.Covers(dot) {
				continue
			}
			// A node that has written the tombstone itself, or without the winner, has deleted the document.
			if !cancelled.versionVector.IsReplicatedDot(dot) || !slices.ContainsFunc(winner.Dots, func(first revtree.Dot) bool {
				return first.Writer == dot.Writer && first.Ordinal() < dot.Ordinal() && !resolved.versionVector.Covers(first)
			}) {
				return false
			}
			hasRepeatedTombstone = true
		}
	}
	return hasRepeatedTombstone && slices.ContainsFunc(resolved.leaves, func(leaf *revtree.Leaf) bool {
		return !leaf.Deleted && (leaf.ID == winner.ID || slices.Contains(getResolvedPath(leaf.ID), winner.ID))
	})
}
