package residency

import (
	"slices"

	"github.com/portmere/coppice/internal/revtree"
)

// A tombstone names no channel. If the revisions before it are unknown, because it was migrated or follows a move by
// release 0.2.0, the concurrent edits are the only evidence of who held the document last. The edit that forks last from the
// tombstone's path routes the document, whoever uploads it, until a server moves the document.

func listTombstones(leaves []*revtree.Leaf) (tombstones []revtree.RevisionID) {
	for _, leaf := range leaves {
		if leaf.Deleted {
			tombstones = append(tombstones, leaf.ID)
		}
	}
	return tombstones
}

// routeByLatestFork follows the other rules. received is the fork that routes the sender's state, or the zero Fork.
func (s *snapshot) routeByLatestFork(state *revtree.State, received revtree.Fork) {
	deletion := state.VersionVector().ReadUnroutedDeletion()
	if deletion.Number == 0 {
		return
	}
	mergedRank := deletion.ForkRank // Its leaf may have been deleted since.
	// An equal rank counts only if it is this node's own, because the other rules may have overruled a sender that had applied this one.
	if deletion.ForkRank = s.unrouted.ForkRank; deletion.Number != s.unrouted.Number {
		deletion.ForkRank = 0
	}
	fork, current := state.FindLatestFork(s.wasPruned), state.CurrentChannels()
	if fork.Rank <= deletion.ForkRank || fork.Rank < mergedRank {
		return
	}
	if fork.Rank == received.Rank && len(received.Channels) > 0 && containsAll(fork.Channels, received.Channels) {
		fork.Channels = received.Channels // The sender has decided between equal forks.
	}
	isFormer := !fork.IsUnseen && containsAll(revtree.SubtractChannels(s.history, current), fork.Channels)
	if deletion.ForkRank == 0 && isFormer && !fork.IsAtParent {
		fork.Channels = nil // The document may have left those channels, or returned to them.
	}
	if s.liveLeafCount == 0 && state.DeleteConflictCounter() == 0 {
		openDeleteConflict(state)
	}
	deletion.ForkRank = fork.Rank
	state.RaiseForkRank(deletion)
	if !slices.Equal(state.CurrentChannels(), fork.Channels) {
		recordMove(state, fork.Channels, kindDeviceMove)
	}
}

// finishUnroutedDeletion follows the other rules for a write.
func (w *Write) finishUnroutedDeletion(state *revtree.State) {
	if !w.parent.ID.IsZero() && !w.sharesServerMove(state) {
		state.CloseUnroutedDeletion()
	} else if w.parent.ID.IsZero() {
		state.OpenUnroutedDeletion(w.unrecordedTombstones)
		w.routeByLatestFork(state, revtree.Fork{})
	}
}

// finishUnroutedDeletion follows the other rules for a merge.
func (m *Merge) finishUnroutedDeletion(state *revtree.State) {
	if m.keepsCurrentChannels && state.VersionVector().ReadUnroutedDeletion().Number != m.unrouted.Number {
		state.CloseUnroutedDeletion() // An overruled sender opens none.
	}
	if m.sharesServerMove(state) {
		state.OpenUnroutedDeletion(m.unrecordedTombstones)
	}
	if !m.keepsCurrentChannels && len(m.unrecordedChannels) > 0 && !m.transfer.HasLiveLeaf() {
		state.OpenUnroutedDeletion(listTombstones(slices.Collect(m.transfer.Leaves())))
	}
	var received revtree.Fork
	if deletion := m.received.versionVector.ReadUnroutedDeletion(); deletion.ForkRank > 0 && deletion == state.VersionVector().ReadUnroutedDeletion() {
		received = revtree.Fork{Rank: deletion.ForkRank, Channels: m.transfer.CurrentChannels()}
	}
	m.routeByLatestFork(state, received)
}

// hasEarlierFork reports whether the sender's document is routed by an edit that forks before the one that routes the stored document.
func (m *Merge) hasEarlierFork() bool {
	received := m.received.versionVector.ReadUnroutedDeletion()
	return received.Number == m.unrouted.Number && received.ForkRank > 0 && received.ForkRank < m.unrouted.ForkRank
}

// sharesServerMove reports whether the mutation has brought state no move of a server.
func (s *snapshot) sharesServerMove(state *revtree.State) bool {
	merged := readRegister(state.VersionVector(), state.ChannelHistory())
	return merged.sharesServerMove(&s.stored)
}
