package residency

import (
	"maps"
	"slices"

	"github.com/portmere/coppice/internal/revtree"
)

// Releases up to 0.2.0 change channels without writing the register. This file finds such a move, and records it as a tablet's.

// listUnrecordedChannels returns the channels of a move that one side of the merge has not recorded, and that must hold.
func (m *Merge) listUnrecordedChannels(state *revtree.State, link Link) []string {
	isOldDevice := link.IsOldDevice
	if !m.isUpstream && (isOldDevice || link.IsOldServer) && m.stored.isSameMove(&m.received) && m.received.Number <= m.stored.Number {
		if moved := m.listHoldersChannels(state); len(moved) > 0 {
			return moved
		}
	}
	switch {
	case !m.isRelated:
		return nil
	case m.isUpstream && m.hasUnsentMove(state):
		return m.currentChannels
	case !m.isUpstream && isOldDevice && m.findMovedSoleLeaf(state) != nil:
		return m.findMovedSoleLeaf(state).Channels
	case !m.isUpstream && (m.received.Number == 0 || isOldDevice):
		return m.listMovedLeafChannels(state, isOldDevice)
	case m.transfer.HasUnrecordedMove() && m.received.rank >= m.stored.rank && m.received.hasSeen(&m.stored) && !m.mayHaveSecondCreation(state):
		// An old server may have stored a former holder's change of channels, so the assigned leaves keep theirs.
		return m.transfer.CurrentChannels()
	default:
		return nil
	}
}

// listHoldersChannels returns the channels of the sender's new leaves that have left the assigned channels after they
// were assigned. Only a holder of the assigning revision, or of a later one, can have written such a leaf.
func (m *Merge) listHoldersChannels(state *revtree.State) (moved []string) {
	// No former holder has a server's assigning revision, and without a restatement no branch from it was overruled.
	isServerMove := m.stored.Number%serverIncrement == 0
	if m.stored.Number == 0 || m.liveLeafCount == 0 && (!isServerMove || m.leafCount > 1) {
		return nil // Tombstones do not tell which of them ends the assigned branch.
	}
	var assignedLeaves []revtree.RevisionID
	if m.liveLeafCount == 0 {
		assignedLeaves = []revtree.RevisionID{m.winner}
	}
	for _, leaf := range m.relatedLeaves {
		if leaf.Deleted || containsAll(m.currentChannels, leaf.Channels) || state.Contains(leaf.ID) {
			continue
		}
		if assignedLeaves == nil {
			assignedLeaves = slices.Collect(maps.Keys(m.findAssignedLeaves(state)))
		}
		path := m.transfer.GetPath(leaf.ID)
		index := slices.IndexFunc(path, state.Contains)
		if index < 0 || len(assignedLeaves) == 0 {
			continue
		}
		fork := path[index]
		followsAssignment := state.FindAssigningGeneration(fork, m.stored.rank) > 0
		isAssigned := followsAssignment || m.liveLeafCount > 0 && state.Leaf(fork) != nil
		hasFork := func(id revtree.RevisionID) bool { return slices.Contains(state.Path(id), fork) }
		// A former holder may have moved its own branch to the same channels, so every assigned leaf must descend from the fork.
		if isAssigned && !slices.ContainsFunc(assignedLeaves, func(id revtree.RevisionID) bool { return !hasFork(id) }) ||
			isServerMove && followsAssignment && slices.ContainsFunc(assignedLeaves, hasFork) {
			moved = revtree.UnionChannels(moved, leaf.Channels)
		}
	}
	return moved
}

// relaysHoldersMove reports whether the sender has recorded a tablet's move, which that tablet could not attest, as the next one.
func (m *Merge) relaysHoldersMove(state *revtree.State) bool {
	return m.received.Number == (m.stored.Number|1)+1 && m.received.sharesServerMove(&m.stored) && m.received.hasSeen(&m.stored) &&
		len(m.received.Channels) > 0 && slices.Equal(m.listHoldersChannels(state), m.received.Channels)
}

// precedesServerMove reports whether leaf of the sender forks before the revision with which a server has assigned the current channels.
func (m *Merge) precedesServerMove(state *revtree.State, leaf *revtree.Leaf) bool {
	generation := state.FindSharedGeneration(m.transfer.GetPath(leaf.ID))
	return m.stored.rank%serverIncrement == 0 && generation > 0 && slices.ContainsFunc(state.Leaves()[:m.liveLeafCount], func(stored *revtree.Leaf) bool {
		return generation < state.FindAssigningGeneration(stored.ID, m.stored.rank)
	})
}

// hasUnsentMove reports whether the only live leaf has left the assigned channels, and the sender has neither that leaf nor a later move.
func (m *Merge) hasUnsentMove(state *revtree.State) bool {
	return m.stored.Number > 0 && m.liveLeafCount == 1 && state.IsRoutedByWinner() && !slices.Equal(m.currentChannels, m.stored.Channels) &&
		m.received.rank <= m.stored.rank && !m.received.versionVector.CoversAny(state.Winner().Dots)
}

// findMovedSoleLeaf returns the sender's only live leaf, if it has replaced that of state with other channels while
// the register routes the document. A node that maintains the register changes it with every such write.
func (m *Merge) findMovedSoleLeaf(state *revtree.State) (moved *revtree.Leaf) {
	if !m.isSoleLeafOverridden || m.addsTombstone || !isEqualAssignment(m.stored.Assignment, m.received.Assignment) ||
		!m.received.versionVector.CoversAny(state.Winner().Dots) {
		return nil
	}
	for leaf := range m.transfer.Leaves() {
		if leaf.Deleted {
			continue
		}
		if moved != nil || slices.Equal(leaf.Channels, m.soleLeafChannels) || slices.Equal(leaf.Channels, m.currentChannels) {
			return nil
		}
		moved = leaf
	}
	return moved
}

// mayHaveSecondCreation reports whether a leaf of the sender has a first revision that state lacks.
func (m *Merge) mayHaveSecondCreation(state *revtree.State) bool {
	for leaf := range m.transfer.Leaves() {
		if root := state.FindRoot(m.transfer, leaf.ID); root.Generation() == 1 && !state.Contains(root) {
			return true
		}
	}
	return false
}

// listMovedLeafChannels returns the channels of each live leaf that has moved to a channel which state never had, or that
// an old tablet has taken a channel from. It returns none if a server's move is known to only one side.
func (m *Merge) listMovedLeafChannels(state *revtree.State, isOldDevice bool) (moved []string) {
	if !m.stored.sharesServerMove(&m.received) || !containsAll(m.received.history, m.currentChannels) {
		return nil
	}
	mayRemoveChannel := isOldDevice && len(m.currentChannels) > 1 && isEqualAssignment(m.stored.Assignment, m.received.Assignment) &&
		!m.stored.IsForced && !m.transfer.HasDeleteConflict() && m.hasUniformLeaves(state)
	// After a recorded move, a leaf with fewer channels may precede it, unless it routes the sender's state.
	if mayRemoveChannel && m.stored.Number > 0 {
		mayRemoveChannel = len(m.transfer.CurrentChannels()) < len(m.currentChannels)
	}
	for _, leaf := range m.relatedLeaves {
		hasRemovedChannel := mayRemoveChannel && len(leaf.Channels) < len(m.currentChannels) && containsAll(m.currentChannels, leaf.Channels) &&
			!m.stored.versionVector.CoversAny(leaf.Dots)
		if !leaf.Deleted && (hasRemovedChannel || slices.ContainsFunc(revtree.SubtractChannels(leaf.Channels, m.history), m.isUnrecorded)) &&
			!m.precedesServerMove(state, leaf) {
			moved = revtree.UnionChannels(moved, leaf.Channels)
		}
	}
	return moved
}

// hasUniformLeaves is false if the current channels are a union, of which each leaf has a part.
func (m *Merge) hasUniformLeaves(state *revtree.State) bool {
	return !slices.ContainsFunc(state.Leaves()[:m.liveLeafCount], func(leaf *revtree.Leaf) bool {
		return containsAll(m.currentChannels, leaf.Channels) && len(leaf.Channels) < len(m.currentChannels)
	})
}

func (m *Merge) isUnrecorded(channel string) bool {
	return m.received.versionVector.GetChannelNumber(channel) == 0
}

// recordWinnersMove enters the move of a client that does not maintain the register, before a conflict can hide it.
func (m *Merge) recordWinnersMove(state *revtree.State) {
	if m.isUpstream || state.LiveLeafCount() == 0 || !state.IsRoutedByWinner() {
		return
	}
	channels := state.Winner().Channels
	if assignment := state.Assignment(); !slices.Equal(channels, m.currentChannels) && (assignment.Number == 0 || !slices.Equal(channels, assignment.Channels)) {
		recordMove(state, channels, kindDeviceMove)
	}
}

// recordStoredMove enters a move that state had before the merge, unless the sender has a later one. Finish then marks all other channels.
func (m *Merge) recordStoredMove(state *revtree.State) {
	if m.received.rank <= m.stored.rank && state.HasUnrecordedMove() && containsAll(m.currentChannels, state.CurrentChannels()) {
		recordMove(state, state.CurrentChannels(), kindDeviceMove)
	}
}

// recordFirstState enters an old tablet's move in a document that is new to its server. The next server could not tell who made it.
func recordFirstState(state *revtree.State) {
	if assignment := state.Assignment(); assignment.Number > 0 && state.LiveLeafCount() == 1 && state.IsRoutedByWinner() {
		if channels := state.Winner().Channels; !slices.Equal(channels, assignment.Channels) {
			recordMove(state, channels, kindDeviceMove)
		}
	}
	if !state.HasUnrecordedMove() {
		return
	}
	var moved []string
	current, assigned := state.CurrentChannels(), state.Assignment().Channels
	for _, leaf := range state.Leaves()[:state.LiveLeafCount()] {
		if containsAll(current, leaf.Channels) && !containsAll(assigned, leaf.Channels) {
			moved = revtree.UnionChannels(moved, leaf.Channels)
		}
	}
	if len(moved) > 0 {
		recordMove(state, moved, kindDeviceMove)
	}
}

// KeepOldRouting is for a hub that has routed state by all its leaves until its upgrade. If the register may predate a move by such
// a hub, it assigns every channel that may be the current one, so that the crew which holds the document keeps it.
func KeepOldRouting(state *revtree.State) (isChanged bool) {
	channels := state.ListPossibleChannels()
	if isChanged = len(channels) > 0 && !slices.Equal(channels, state.CurrentChannels()); isChanged {
		recordMove(state, channels, kindDeviceMove)
	}
	return isChanged
}
