package residency

import (
	"slices"

	"github.com/portmere/coppice/internal/revtree"
)

// A depot takes an id that it lacks for a new document, so two crews can create the same one. A hub's
// creation holds, and between two hubs both do. Any other node decides for the time until a hub answers: for a state that it
// has from an upstream, or else for the one with the later move, or else for the server's.

// A creationOutcome tells whose channels route a document that both sides have created.
type creationOutcome uint8

const (
	// creationNone: the sides route the same creation, or the ranks decide.
	creationNone creationOutcome = iota
	creationStoredHolds
	creationReceivedHolds
	creationBothHold
)

// decideCreations sets m.creations and m.creationChannels.
func (m *Merge) decideCreations(state *revtree.State, link Link) {
	// Two depots that are each other's clients would overrule each other without end, so they stop once the client has both.
	isJoined := containsAll(m.received.history, m.currentChannels)
	if link.Sender == SenderUpstream {
		isJoined = containsAll(m.history, m.received.Channels)
	}
	if link.IsSenderDepot && !link.IsHub && m.isRelated && isJoined || !m.routesOtherCreation(state, link.Sender) {
		return
	}
	switch {
	case link.Sender == SenderHub:
		stored, _ := state.ListLeafChannelsWithin(m.currentChannels)
		received, _ := listChannelsWithin(slices.Collect(m.transfer.Leaves()), m.transfer.CurrentChannels())
		if m.creationChannels = revtree.UnionChannels(stored, received); len(m.creationChannels) > 0 {
			m.creations = creationBothHold
		}
	case link.Sender == SenderUpstream && (!link.IsSenderDepot || link.IsLocalCreation && m.received.rank >= m.stored.rank):
		m.creations, m.creationChannels = creationReceivedHolds, m.transfer.CurrentChannels()
	case link.Sender == SenderUpstream, link.IsHub, !link.IsLocalCreation, m.stored.rank >= m.received.rank:
		m.creations = creationStoredHolds
	}
}

// routesOtherCreation reports whether the sender's channels are those of another creation than the stored ones.
func (m *Merge) routesOtherCreation(state *revtree.State, sender Sender) bool {
	stored, received := &m.stored, &m.received
	switch {
	case !m.isRelated:
		return true
	case isEqualAssignment(stored.Assignment, received.Assignment):
		return false
	case stored.Number > 0 && received.Number > 0 && stored.rank == 0 && received.rank == 0:
		return !slices.Equal(stored.Channels, received.Channels) // Neither side has moved the document.
	}
	// One side has joined the two, so they share writers. Without a register, any channel may be the first one.
	storedChannels := revtree.UnionChannels(m.currentChannels, stored.Channels)
	if stored.Number == 0 {
		storedChannels = m.history
	}
	switch {
	case sender == SenderUpstream:
		return received.Number > 0 && !stored.hasHeldAny(received.Channels) && (received.rank == 0 || m.hasDistinctRoots(state))
	case sender != SenderHub && received.Number > 0 && !received.hasHeldAny(storedChannels):
		return stored.rank == 0 || m.hasDistinctRoots(state)
	default:
		hasOverruled := received.Number%2 == 1 && received.Number > stored.Number && received.hasSeen(stored)
		return hasOverruled && m.hasDistinctRoots(state)
	}
}

// hasDistinctRoots reports whether the paths prove that the leaves which route the two sides share no first revision.
func (m *Merge) hasDistinctRoots(state *revtree.State) bool {
	// A document can be routed by a later root, and then still has the channel of the first without an entry.
	if slices.ContainsFunc(m.history, func(channel string) bool {
		return m.stored.getChannelOrder(channel) == 1 && m.received.getChannelOrder(channel) == 1
	}) {
		return false
	}
	listRoots := func(leaves []*revtree.Leaf, channels []string) (roots []revtree.RevisionID) {
		for _, leaf := range leaves {
			if !leaf.Deleted && containsAll(channels, leaf.Channels) {
				roots = append(roots, state.FindRoot(m.transfer, leaf.ID))
			}
		}
		return roots
	}
	storedRoots, receivedRoots := listRoots(state.Leaves(), m.currentChannels), listRoots(slices.Collect(m.transfer.Leaves()), m.received.Channels)
	if len(storedRoots) == 0 {
		storedRoots = append(storedRoots, state.FindRoot(m.transfer, m.winner))
	}
	isStored := make(map[revtree.RevisionID]bool, len(storedRoots))
	for _, root := range storedRoots {
		isStored[root] = true
	}
	isPruned := func(root revtree.RevisionID) bool { return root.Generation() != 1 }
	return len(receivedRoots) > 0 && !slices.ContainsFunc(storedRoots, isPruned) &&
		!slices.ContainsFunc(receivedRoots, func(root revtree.RevisionID) bool { return isPruned(root) || isStored[root] })
}

// uniteCreations assigns the channels of both hubs that still have a leaf. That is no move, so a concurrent one supersedes it.
func (m *Merge) uniteCreations(state *revtree.State) {
	previous := &m.stored
	if m.received.rank > previous.rank {
		previous = &m.received
	}
	channels, hasLeaf := state.ListLeafChannelsWithin(m.creationChannels)
	if !hasLeaf {
		channels = m.creationChannels
	}
	if !slices.Equal(channels, state.CurrentChannels()) || state.Assignment().Number == 0 && len(state.ChannelHistory()) > len(m.history) {
		assign(state, channels, kindRestatement, previous)
	}
}

// listChannelsWithin is State.ListLeafChannelsWithin for leaves.
func listChannelsWithin(leaves []*revtree.Leaf, allowed []string) (channels []string, hasLeaf bool) {
	for _, leaf := range leaves {
		if !leaf.Deleted && containsAll(allowed, leaf.Channels) {
			channels, hasLeaf = revtree.UnionChannels(channels, leaf.Channels), true
		}
	}
	return channels, hasLeaf
}
