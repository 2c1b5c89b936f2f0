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

// listRelatedLeaves returns the sender's leaves that may have the same first revision as the stored ones. A depot of an
// earlier release joins two creations without a trace, so a leaf of its conflict needs an ancestor that this node knows.
func listRelatedLeaves(state *revtree.State, transfer *revtree.Transfer, link Link) []*revtree.Leaf {
	leaves := slices.Collect(state.RelatedLeaves(transfer))
	if !link.IsEarlierRelease || !link.IsSenderDepot || link.Sender == SenderUpstream || link.WasPruned == nil || len(leaves) < 2 {
		return leaves
	}
	return slices.DeleteFunc(leaves, func(leaf *revtree.Leaf) bool {
		path := transfer.GetPath(leaf.ID)
		return len(path) > 0 && state.FindSharedGeneration(path) == 0 && !link.WasPruned(path[len(path)-1]) &&
			len(revtree.SubtractChannels(leaf.Channels, state.ChannelHistory())) == len(leaf.Channels)
	})
}

// getCreationAuthority returns the Sender that decides between two creations. An ad hoc session has an administrator's
// authority whoever has created the document, so the roles of its ends decide as on a link.
func (m *Merge) getCreationAuthority(link Link) Sender {
	switch {
	case link.Sender != SenderHub:
		return link.Sender
	case link.IsHub && (!link.IsSenderDepot && !link.IsSenderTablet || m.hasSeenDecision()):
		// A depot or tablet that contradicts this hub follows another one, and the two would overrule each other through it without end.
		return SenderHub
	case link.IsSenderHub:
		return SenderUpstream
	default:
		return SenderReader
	}
}

// decideCreations sets m.creations and m.creationChannels.
func (m *Merge) decideCreations(state *revtree.State, link Link) {
	link.Sender = m.getCreationAuthority(link)
	if m.isRelated && (lacksAllChannels(state) || m.hasDecidedBefore(link) || !m.routesOtherCreation(state, link.Sender) && !m.hasUnitedCreations(state, link)) {
		return
	}
	// Without a hub on the link, a state that has passed through one, or has the later move, is the likelier first creation.
	isStoredFirst := !link.IsLocalCreation && m.received.versionVector.GetHubMoveNumber() <= m.stored.versionVector.GetHubMoveNumber()
	switch {
	case link.Sender == SenderHub:
		stored, _ := state.ListLeafChannelsWithin(m.currentChannels)
		received, _ := listChannelsWithin(slices.Collect(m.transfer.Leaves()), m.transfer.CurrentChannels())
		if !m.isRelated && len(stored) > 0 && containsAll(m.history, received) {
			m.creations = creationStoredHolds // As with a stock peer's branch, a former channel does not return.
		} else if m.creationChannels = revtree.UnionChannels(stored, received); len(m.creationChannels) > 0 {
			m.creations = creationBothHold
		}
	case link.Sender != SenderUpstream:
		if link.IsHub || isStoredFirst || m.stored.rank >= m.received.rank {
			m.creations = creationStoredHolds
		}
	case !link.IsSenderDepot, !isStoredFirst && m.received.rank >= m.stored.rank:
		m.creations, m.creationChannels = creationReceivedHolds, m.transfer.CurrentChannels()
	case !m.isRelated:
		m.creations = creationStoredHolds
	}
}

// hasDecidedBefore is never true on a hub. Two other nodes would overrule each other without end, so they stop
// once a depot that is the client has both creations, or once any client has seen the server's decision.
func (m *Merge) hasDecidedBefore(link Link) bool {
	switch {
	case link.IsHub:
		return false
	case link.Sender == SenderUpstream:
		return link.IsSenderDepot && containsAll(m.history, m.received.Channels)
	default:
		return link.IsSenderDepot && containsAll(m.received.history, m.currentChannels) || m.hasSeenDecision()
	}
}

// hasSeenDecision reports whether the stored state has an assignment that the sender has merged.
func (m *Merge) hasSeenDecision() bool {
	return m.stored.Number > 0 && m.received.versionVector.IncludesAssignment(m.stored.Assignment)
}

// routesOtherCreation reports whether the sender's channels are those of another creation than the stored ones,
// although the two sides share writers because one has joined both.
func (m *Merge) routesOtherCreation(state *revtree.State, sender Sender) bool {
	stored, received := &m.stored, &m.received
	switch {
	case received.Number == 0, isEqualAssignment(stored.Assignment, received.Assignment):
		return false
	case sender != SenderUpstream && m.hasMovedStoredLeaves(state):
		return false
	case stored.Number > 0 && stored.rank == 0 && received.rank == 0:
		return !slices.Equal(stored.Channels, received.Channels) // Neither side has moved the document.
	case sender == SenderUpstream:
		return !stored.hasHeldAny(received.Channels) && (received.rank == 0 || received.hasFirstChannelOutside(m.history) || m.hasDistinctRoots(state))
	}
	storedChannels := revtree.UnionChannels(m.currentChannels, stored.Channels)
	if stored.Number == 0 {
		storedChannels = m.history // Any of them may be the first.
	}
	hasHeld := received.hasHeldAny(storedChannels)
	hasOverruled := received.Number%2 == 1 && received.Number > stored.Number && received.hasSeen(stored)
	switch {
	case sender == SenderHub:
		return hasOverruled && (!hasHeld && received.rank == 0 || (!hasHeld || received.rank <= stored.rank) && m.hasDistinctRoots(state))
	case received.versionVector.GetHubMoveNumber() > stored.versionVector.GetHubMoveNumber():
		return false
	case hasHeld:
		return hasOverruled && m.hasDistinctRoots(state)
	default:
		// A former channel can be marked as never assigned too, so a mark alone does not overrule a move.
		isUnknown := len(revtree.SubtractChannels(storedChannels, received.history)) == len(storedChannels)
		return stored.rank == 0 && (isUnknown || received.rank == 0) || isUnknown && stored.hasFirstChannelOutside(received.history) || m.hasDistinctRoots(state)
	}
}

// hasUnitedCreations reports whether a depot of an earlier release has assigned the current channels together with
// channels that were never current here, and that only the leaves of another creation name.
func (m *Merge) hasUnitedCreations(state *revtree.State, link Link) bool {
	if !link.IsEarlierRelease || !link.IsSenderDepot || !link.IsHub || !containsAll(m.received.Channels, m.currentChannels) ||
		m.received.versionVector.GetHubMoveNumber() > m.stored.versionVector.GetHubMoveNumber() {
		return false
	}
	added := revtree.SubtractChannels(m.received.Channels, m.currentChannels)
	_, hasLeaf := listChannelsWithin(slices.Collect(m.transfer.Leaves()), added)
	_, hasRelatedLeaf := listChannelsWithin(m.relatedLeaves, added)
	return hasLeaf && !m.stored.hasHeldAny(added) && (!hasRelatedLeaf || m.hasDistinctRootsWithin(state, added))
}

// hasMovedStoredLeaves reports whether the sender has extended every leaf that routes state, and none of its leaves is a new tombstone or within the current channels.
func (m *Merge) hasMovedStoredLeaves(state *revtree.State) bool {
	_, hasLeaf := listChannelsWithin(slices.Collect(m.transfer.Leaves()), m.currentChannels)
	_, hadLeaf := state.ListLeafChannelsWithin(m.currentChannels)
	return hadLeaf && !hasLeaf && !m.addsTombstone && !slices.ContainsFunc(state.Leaves()[:m.liveLeafCount], func(leaf *revtree.Leaf) bool {
		return containsAll(m.currentChannels, leaf.Channels) && !m.received.versionVector.CoversAny(leaf.Dots)
	})
}

// hasDistinctRoots reports whether the paths prove that the leaves which route the two sides share no first revision.
func (m *Merge) hasDistinctRoots(state *revtree.State) bool {
	// A document can be routed by a later root, and then still has the channel of the first without an entry.
	return !slices.ContainsFunc(m.history, func(channel string) bool {
		return m.stored.getChannelOrder(channel) == 1 && m.received.getChannelOrder(channel) == 1
	}) && m.hasDistinctRootsWithin(state, m.received.Channels)
}

// hasDistinctRootsWithin compares the leaves that route state with the sender's leaves within receivedChannels.
func (m *Merge) hasDistinctRootsWithin(state *revtree.State, receivedChannels []string) bool {
	listRoots := func(leaves []*revtree.Leaf, channels []string) (roots []revtree.RevisionID) {
		for _, leaf := range leaves {
			if !leaf.Deleted && containsAll(channels, leaf.Channels) {
				roots = append(roots, state.FindRoot(m.transfer, leaf.ID))
			}
		}
		return roots
	}
	storedRoots, receivedRoots := listRoots(state.Leaves(), m.currentChannels), listRoots(slices.Collect(m.transfer.Leaves()), receivedChannels)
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
	if !slices.Equal(channels, state.CurrentChannels()) || !slices.Equal(channels, state.Assignment().Channels) && len(state.ChannelHistory()) > len(m.history) {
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
