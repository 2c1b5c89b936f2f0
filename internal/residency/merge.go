package residency

import (
	"errors"
	"slices"
	"strings"

	"github.com/portmere/coppice/internal/revtree"
)

// ErrUnprovenAssignment refuses a state that the receiver can neither follow nor overrule.
var ErrUnprovenAssignment = errors.New("the document was reassigned by a server, and this one has neither that change nor an attestation of it")

// A Sender is the authority of a transfer.
type Sender uint8

const (
	// SenderUpstream is a server of this depot or tablet. It decides the routing.
	SenderUpstream Sender = iota
	// SenderHub is a hub or an administrator.
	SenderHub
	// SenderReader may read the stored document, or has the attestation of a credential that may.
	SenderReader
	// SenderForeignDepot and SenderForeignDevice may write the stored document, but not read it.
	SenderForeignDepot
	SenderForeignDevice
)

// A Link describes the two ends of a merge.
type Link struct {
	Sender Sender
	// IsOldDevice and IsOldServer are set if the sender has a release without the register.
	IsOldDevice, IsOldServer bool
	// IsEarlierRelease is set if the sender has release 0.3.0 or older, which may join a deletion and an edit without a trace.
	IsEarlierRelease bool
	// IsHub is set if the receiver is a hub.
	IsHub bool
	// IsSenderDepot, IsSenderHub and IsSenderTablet give the sender's role, whether it is the client or the upstream.
	IsSenderDepot, IsSenderHub, IsSenderTablet bool
	// IsLocalCreation is set if no upstream or hub has sent the receiver any of its state.
	IsLocalCreation bool
	// WasPruned is revtree.Options.WasPruned.
	WasPruned func(revtree.RevisionID) bool
}

// A Merge applies the rules to the merge of one transfer.
type Merge struct {
	snapshot
	transfer *revtree.Transfer
	received register
	// prevailing, if not nil, has the channels and the rank of the result, whichever side has the higher number.
	prevailing *register
	// creations decides between two creations of the id, and creationChannels are then the channels of the result.
	creations        creationOutcome
	creationChannels []string
	// relatedLeaves are the sender's leaves that may have the same first revision as the stored ones.
	relatedLeaves []*revtree.Leaf
	// unrecordedChannels are those of a move that the sender's register lacks.
	unrecordedChannels []string
	// recordsFirstState is set if the receiver lacks the document, and the sender is a tablet without the register.
	recordsFirstState bool
	// keepsCurrentChannels is set if the transfer must route nothing.
	keepsCurrentChannels bool
	// derivesRouting is set if both registers are equal, so that only the leaves can tell of a
	// reassignment by a node that does not maintain the register.
	derivesRouting                       bool
	isUpstream, isRelated, addsTombstone bool
	// mayHideDeletion is set if the sender may have joined the only one of newTombstones with an edit. Several may be of resolutions.
	mayHideDeletion bool
	newTombstones   []revtree.RevisionID
	// isResolutionRepeated is the result of detectRepeatedResolution.
	isResolutionRepeated bool
	// concurrentDeletions are the tombstones of a deleted side that the other side lacks.
	concurrentDeletions []revtree.RevisionID
	// disputedTombstones are those that may have opened a delete conflict which only one side has.
	disputedTombstones []revtree.RevisionID
	// resolvedTombstones is revtree.HashTombstones of the side that is live and has no delete conflict, if the other has concurrentDeletions.
	resolvedTombstones uint64
	winner             revtree.RevisionID
	// staleLeaves holds the sender's leaves that state has, or has an ancestor of, outside the current channels.
	staleLeaves map[revtree.RevisionID]bool
	// assignedLeaves holds the stored live leaves within the current channels, if a tombstone may cancel them.
	assignedLeaves map[revtree.RevisionID]bool
}

// MayReroute reports whether transfer has an assignment or a channel that state lacks.
func MayReroute(state *revtree.State, transfer *revtree.Transfer) bool {
	return HasNewAssignment(state, transfer) || !containsAll(state.ChannelHistory(), transfer.ChannelHistory())
}

// HasNewAssignment reports whether the assignment of transfer would join or replace that of state.
func HasNewAssignment(state *revtree.State, transfer *revtree.Transfer) bool {
	stored, received := readRegister(state.VersionVector(), state.ChannelHistory()), readRegister(transfer.VersionVector(), transfer.ChannelHistory())
	if received.Number >= stored.Number && !stored.versionVector.IncludesAssignment(received.Assignment) {
		return true
	}
	prevailing := findPrevailing(side{&stored, state.Leaves()}, side{&received, slices.Collect(transfer.Leaves())})
	return prevailing != nil && !slices.Equal(prevailing.Channels, stored.Channels)
}

// BeginMerge follows State.CompleteTransfer, and precedes the merge of transfer into state. Its error is ErrUnprovenAssignment.
func BeginMerge(state *revtree.State, transfer *revtree.Transfer, link Link) (Merge, error) {
	if state.LeafCount() == 0 {
		return Merge{recordsFirstState: link.IsOldDevice && link.Sender != SenderUpstream}, nil
	}
	sender, isHub := link.Sender, link.IsHub
	if sender <= SenderReader && hasSalvagedSubset(state, transfer) {
		return Merge{}, nil
	}
	m := Merge{snapshot: takeSnapshot(state), transfer: transfer, isUpstream: sender == SenderUpstream, isRelated: state.IsRelated(transfer)}
	m.wasPruned = link.WasPruned
	m.received, m.relatedLeaves = readRegister(transfer.VersionVector(), transfer.ChannelHistory()), listRelatedLeaves(state, transfer, link)
	if !isEqualAssignment(m.stored.Assignment, m.received.Assignment) {
		m.prevailing = findPrevailing(side{&m.stored, state.Leaves()}, side{&m.received, slices.Collect(transfer.Leaves())})
	}
	m.winner, m.concurrentDeletions = state.Winner().ID, listConcurrentDeletions(state, transfer)
	for leaf := range transfer.Leaves() {
		if leaf.Deleted && state.Leaf(leaf.ID) == nil {
			m.addsTombstone, m.newTombstones = true, append(m.newTombstones, leaf.ID)
		}
	}
	m.disputedTombstones = listDisputedTombstones(state, transfer)
	switch {
	case len(m.concurrentDeletions) == 0:
	case m.liveLeafCount > 0 && !state.HasDeleteConflict():
		m.resolvedTombstones = revtree.HashTombstones(slices.Values(state.Leaves()))
	case transfer.HasLiveLeaf() && !transfer.HasDeleteConflict() && !link.IsEarlierRelease:
		m.resolvedTombstones = revtree.HashTombstones(transfer.Leaves())
	}
	m.isResolutionRepeated = m.detectRepeatedResolution(state)
	m.mayHideDeletion = link.IsEarlierRelease && len(m.newTombstones) == 1
	m.decideCreations(state, link)
	m.keepsCurrentChannels = m.creations == creationStoredHolds || m.hasEarlierFork()
	m.unrecordedChannels = m.listUnrecordedChannels(state, link)
	if m.isUpstream {
		return m, nil
	}
	stored, received := m.stored.Assignment, m.received.Assignment
	m.derivesRouting = m.stored.isSameMove(&m.received) || m.lacksOnlyRecord(state)
	if m.derivesRouting && stored.Number > 0 {
		m.staleLeaves = m.findStaleLeaves(state)
	}
	if m.derivesRouting && m.addsTombstone && stored.Number > 0 {
		m.assignedLeaves = m.findAssignedLeaves(state)
	}
	switch {
	case m.keepsCurrentChannels, sender == SenderHub, sender == SenderReader, m.supersedesContent(state):
	case sender == SenderForeignDepot && m.relaysHoldersMove(state):
	case sender == SenderForeignDepot && !isHub && received.Number >= max(stored.Number, 1):
		// Two depots that are each other's clients would overrule each other without end.
	case m.received.rank/serverIncrement <= m.stored.rank/serverIncrement, m.stored.hasSeen(&m.received), m.isConcurrentWithServer(sender):
		m.keepsCurrentChannels = true
	case sender == SenderForeignDevice && received.Number/serverIncrement <= stored.Number/serverIncrement:
		m.keepsCurrentChannels = true // It may follow a server's move that was overruled, and that no node will ever attest.
	case sender == SenderForeignDevice:
		// This node may be stale, and overruling the sender would then revert a server's reassignment.
		return m, ErrUnprovenAssignment
	}
	if m.keepsCurrentChannels && received.Number == revtree.MaxAssignmentNumber && stored.Number < received.Number {
		return m, ErrUnprovenAssignment
	}
	return m, nil
}

// lacksOnlyRecord reports whether the sender has every leaf of the stored assignment, and lacks only its number,
// which a server has added afterwards.
func (m *Merge) lacksOnlyRecord(state *revtree.State) bool {
	if m.received.Number >= m.stored.Number || m.stored.IsForced || !m.stored.sharesServerMove(&m.received) {
		return false
	}
	return !slices.ContainsFunc(state.Leaves(), func(leaf *revtree.Leaf) bool {
		return !leaf.Deleted && containsAll(m.currentChannels, leaf.Channels) && !m.received.versionVector.CoversAny(leaf.Dots)
	})
}

// supersedesContent reports whether the sender has seen every edit of state, and has extended the leaves that route it.
func (m *Merge) supersedesContent(state *revtree.State) bool {
	transfer, isRoutedByLeaves := m.transfer, m.liveLeafCount > 0 && !m.stored.IsForced && !state.HasDeleteConflict()
	for leaf := range transfer.Leaves() {
		switch held := state.Leaf(leaf.ID); {
		case held == nil, held.Deleted && m.liveLeafCount > 0:
		case !isRoutedByLeaves || containsAll(m.currentChannels, held.Channels):
			return false
		}
	}
	return transfer.VersionVector().Dominates(state.ListWriterEntries())
}

// isConcurrentWithServer reports whether the sender has not seen the server's move that the stored assignment is or follows.
// A tablet's move yields to a later one of a hub, and a tablet is refused instead of overruled, so it is not concurrent with those.
func (m *Merge) isConcurrentWithServer(sender Sender) bool {
	switch rank := m.stored.rank; {
	case rank < serverIncrement || m.stored.lacksRank() || m.received.hasSeen(&m.stored):
		return false
	case rank%serverIncrement == 0:
		return true
	default:
		return sender == SenderForeignDepot && m.received.versionVector.GetHubMoveNumber() < rank && m.received.lacksServerMoveOf(&m.stored)
	}
}

// listConcurrentDeletions includes the tombstones of an open delete conflict, which the other side's
// resolution of a different one would otherwise close.
func listConcurrentDeletions(state *revtree.State, transfer *revtree.Transfer) (deletions []revtree.RevisionID) {
	if state.LiveLeafCount() == 0 || state.HasDeleteConflict() {
		for _, leaf := range state.Leaves() {
			if leaf.Deleted && !transfer.VersionVector().CoversLeaf(leaf.Dots) {
				deletions = append(deletions, leaf.ID)
			}
		}
	}
	if !transfer.HasLiveLeaf() || transfer.HasDeleteConflict() {
		for leaf := range transfer.Leaves() {
			if leaf.Deleted && (state.Leaf(leaf.ID) == nil || !state.VersionVector().CoversLeaf(leaf.Dots)) {
				deletions = append(deletions, leaf.ID)
			}
		}
	}
	return deletions
}

// Finish follows a merge that has changed state. It adds nothing to a state that an upstream has sent as it is.
func (m *Merge) Finish(state *revtree.State) {
	if m.recordsFirstState {
		recordFirstState(state)
	}
	if m.leafCount == 0 || m.isUpstream && m.received.versionVector.Dominates(state.VersionVector()) {
		return
	}
	m.restoreInflatedEntries(state)
	m.updateDeleteConflict(state)
	m.routeMergedState(state)
	m.recordWinnersMove(state)
	m.recordStoredMove(state)
	m.finishUnroutedDeletion(state)
	if m.isRelated || !isEqualAssignment(state.Assignment(), m.received.Assignment) && m.creations != creationReceivedHolds {
		// Otherwise the new channels are the former ones of the creation that holds.
		markUnassignedChannels(state, m.listNewChannels(state))
	}
	markUnassignedChannels(state, revtree.SubtractChannels(m.currentChannels, m.received.history))
	state.MarkUnrecordedChannels()
}

func (m *Merge) routeMergedState(state *revtree.State) {
	switch {
	case m.keepsCurrentChannels:
		if _, hasRoutingLeaf := m.computeRemainingCurrentChannels(state); m.addsTombstone && !hasRoutingLeaf && state.LiveLeafCount() > 0 {
			openDeleteConflict(state)
		}
		m.keepCurrentChannels(state)
	case m.creations == creationReceivedHolds:
		if !slices.Equal(state.CurrentChannels(), m.creationChannels) {
			assign(state, m.creationChannels, kindRestatement, &m.received)
		}
	case m.creations == creationBothHold:
		m.uniteCreations(state)
	case len(m.unrecordedChannels) > 0:
		recordMove(state, m.unrecordedChannels, kindDeviceMove)
	case m.prevailing != nil && !m.prevailing.isRegisterOf(state):
		channels, hasLeaf := state.ListLeafChannelsWithin(m.prevailing.Channels)
		if !hasLeaf || m.prevailing.IsForced {
			channels = m.prevailing.Channels
		}
		m.prevailing.reinstate(state, channels)
	case !isEqualAssignment(state.Assignment(), m.stored.Assignment) && !m.stored.isSameMove(&m.received):
		if m.hasMissedCancellation(state) {
			openDeleteConflict(state)
		}
	case m.cancelsAssignedLeaves(state):
		openDeleteConflict(state)
		m.keepCurrentChannels(state)
	case m.isUpstream, state.IsRoutedByWinner():
	// Only the channel histories differ, or every channel is adopted.
	case m.stored.Number == 0 && m.liveLeafCount+state.LiveLeafCount() == 0 && (!m.addsTombstone || state.VersionVector().ReadUnroutedDeletion().Number > 0):
	case m.derivesRouting:
		m.deriveRouting(state)
	default:
		m.preventWidening(state)
	}
}

// preventWidening is keepCurrentChannels, except that it lets go of the channels which the live leaves have left.
func (m *Merge) preventWidening(state *revtree.State) {
	if slices.Equal(state.CurrentChannels(), m.currentChannels) {
		return
	}
	channels, hasRoutingLeaf := m.computeRemainingCurrentChannels(state)
	if !hasRoutingLeaf || state.LiveLeafCount() == 0 || state.HasDeleteConflict() {
		m.keepCurrentChannels(state)
	} else if !slices.Equal(state.CurrentChannels(), channels) {
		assign(state, channels, kindRestatement, &m.stored)
	}
}

// restoreInflatedEntries changes nothing unless a defective device has overwritten an entry of the register.
func (m *Merge) restoreInflatedEntries(state *revtree.State) {
	for _, assignment := range [...]revtree.Assignment{m.stored.Assignment, m.received.Assignment} {
		if assignment.Number > 0 {
			state.Assign(assignment)
		}
	}
	state.RaiseDeleteConflictCounter(m.deleteConflictCounter)
}

func (m *Merge) updateDeleteConflict(state *revtree.State) {
	isLeaf := func(id revtree.RevisionID) bool { return state.Leaf(id) != nil }
	// A sender that maintains the counter has raised it if it has merged or resolved this conflict.
	isUnrecorded := !m.isUpstream && m.liveLeafCount == 0 && state.DeleteConflictCounter() == m.deleteConflictCounter
	switch {
	case m.isResolutionRepeated && state.LiveLeafCount() > 0:
		closeDeleteConflict(state)
	case m.joinsSplitResolution(state):
		recordRecreation(state)
	case state.LiveLeafCount() > 0 && (slices.ContainsFunc(m.concurrentDeletions, isLeaf) || isUnrecorded && isLeaf(m.winner)):
		openDeleteConflict(state)
		state.RecordResolvedTombstones(m.resolvedTombstones)
	case m.mayHideDeletion && isLeaf(m.newTombstones[0]) && state.LiveLeafCount() == 1 && state.DeleteConflictCounter() == m.deleteConflictCounter &&
		deletesAncestorOfWinner(state, m.newTombstones):
		openDeleteConflict(state)
	case len(m.disputedTombstones) > 0 && !slices.ContainsFunc(m.disputedTombstones, isLeaf):
		closeDeleteConflict(state) // The other side has extended them, which the first could not see in a pruned path.
	}
	if state.HasDeleteConflict() && state.HasOnlyResolvedTombstones() {
		closeDeleteConflict(state)
	}
}

// listDisputedTombstones returns nil unless exactly one side has a delete conflict. It then returns the tombstones that only that side has.
func listDisputedTombstones(state *revtree.State, transfer *revtree.Transfer) []revtree.RevisionID {
	if state.LiveLeafCount() == 0 || !transfer.HasLiveLeaf() || state.HasDeleteConflict() == transfer.HasDeleteConflict() {
		return nil
	}
	tombstones, others := listTombstones(state.Leaves()), listTombstones(slices.Collect(transfer.Leaves()))
	if transfer.HasDeleteConflict() {
		tombstones, others = others, tombstones
	}
	slices.SortFunc(others, revtree.RevisionID.Compare)
	return slices.DeleteFunc(tombstones, func(id revtree.RevisionID) bool {
		_, isShared := slices.BinarySearchFunc(others, id, revtree.RevisionID.Compare)
		return isShared
	})
}

// cancelsAssignedLeaves reports whether deletions have left only stale leaves, unknown to their writers: those
// of a sender that does not maintain the register, or concurrent ones of different leaves.
func (m *Merge) cancelsAssignedLeaves(state *revtree.State) bool {
	if !m.addsTombstone || m.stored.Number == 0 || m.stored.IsForced || m.received.IsForced || !m.transfer.HasLiveLeaf() || m.transfer.HasDeleteConflict() {
		return false
	}
	if _, hasAssignedLeaf := m.listMovedChannels(state, m.currentChannels); !hasAssignedLeaf {
		return m.derivesRouting && !slices.ContainsFunc(m.listNewChannels(state), m.isUnrecorded) && !m.extendsAssignedLeaf(state)
	}
	_, hasRoutingLeaf := m.computeRemainingCurrentChannels(state)
	return !hasRoutingLeaf && state.LiveLeafCount() > 0
}

func (m *Merge) findAssignedLeaves(state *revtree.State) map[revtree.RevisionID]bool {
	assigned := map[revtree.RevisionID]bool{}
	for _, leaf := range state.Leaves()[:state.LiveLeafCount()] {
		if containsAll(m.currentChannels, leaf.Channels) {
			assigned[leaf.ID] = true
		}
	}
	return assigned
}

// findStaleLeaves takes a leaf with the channels of a stale one that the sender has superseded for its descendant.
func (m *Merge) findStaleLeaves(state *revtree.State) map[revtree.RevisionID]bool {
	if m.liveLeafCount < 2 {
		return nil
	}
	isHeld, stale := map[revtree.RevisionID]bool{}, map[revtree.RevisionID]bool{}
	for _, leaf := range m.relatedLeaves {
		isHeld[leaf.ID] = true
	}
	isSuperseded := map[string]bool{}
	for _, leaf := range state.Leaves()[:m.liveLeafCount] {
		if !containsAll(m.currentChannels, leaf.Channels) {
			stale[leaf.ID] = true
			if !isHeld[leaf.ID] && m.received.versionVector.CoversAny(leaf.Dots) {
				isSuperseded[strings.Join(leaf.Channels, "\xff")] = true
			}
		}
	}
	for _, leaf := range m.relatedLeaves {
		stale[leaf.ID] = stale[leaf.ID] || len(isSuperseded) > 0 && isSuperseded[strings.Join(leaf.Channels, "\xff")]
	}
	return stale
}

// extendsAssignedLeaf reports whether the only live leaf descends from an assigned one, which was then moved and not deleted.
func (m *Merge) extendsAssignedLeaf(state *revtree.State) bool {
	return state.LiveLeafCount() == 1 &&
		slices.ContainsFunc(state.Path(state.Winner().ID)[1:], func(id revtree.RevisionID) bool { return m.assignedLeaves[id] })
}

// hasMissedCancellation reports whether the transfer has brought a reassignment together with the
// deletion of its leaves, so that the remaining leaf would keep the document in the stale current channel set.
func (m *Merge) hasMissedCancellation(state *revtree.State) bool {
	if m.isUpstream || !m.addsTombstone || m.liveLeafCount == 0 || state.LiveLeafCount() != 1 || !state.IsRoutedByWinner() {
		return false
	}
	channels := state.Winner().Channels
	return containsAll(m.currentChannels, channels) && !containsAll(state.Assignment().Channels, channels)
}

// deriveRouting routes a conflict of two states with one register. A sender that does not maintain
// it has moved the document if none of its live leaves is still in the assigned channels.
func (m *Merge) deriveRouting(state *revtree.State) {
	assigned, hasLocalMove := m.stored.Channels, !slices.Equal(m.currentChannels, m.stored.Channels)
	if m.stored.Number == 0 {
		assigned, hasLocalMove = m.currentChannels, !containsAll(m.transfer.ChannelHistory(), m.history)
	}
	moved, hasAssignedLeaf := m.listMovedChannels(state, assigned)
	isExplained := hasAssignedLeaf || m.stored.IsForced || m.received.IsForced || state.HasDeleteConflict() || m.transfer.HasDeleteConflict()
	switch {
	case len(moved) == 0, isExplained && m.stored.Number > 0:
		m.preventWidening(state)
	case hasAssignedLeaf, hasLocalMove:
		m.reassign(state, revtree.UnionChannels(m.currentChannels, moved), kindDeviceMove)
	default:
		m.reassign(state, moved, kindDeviceMove)
	}
}

// listMovedChannels returns the channels to which the sender may have moved the document, and whether it has a live leaf within assigned.
func (m *Merge) listMovedChannels(state *revtree.State, assigned []string) (moved []string, hasAssignedLeaf bool) {
	newChannels := m.listNewChannels(state)
	if state.LiveLeafCount() == 0 && len(newChannels) > 0 && m.stored.Number == 0 {
		// A tombstone does not name the last channels. One with an entry was adopted or substituted.
		return slices.DeleteFunc(newChannels, func(channel string) bool { return !m.isUnrecorded(channel) }), true
	}
	for _, leaf := range m.relatedLeaves {
		switch {
		case leaf.Deleted:
		case containsAll(assigned, leaf.Channels):
			hasAssignedLeaf = true
		case state.Leaf(leaf.ID) == nil, m.staleLeaves[leaf.ID]:
		// Without a register, a former channel is more likely that of a stale edit.
		case !containsAll(m.history, leaf.Channels), len(newChannels) == 0 && m.stored.Number > 0:
			moved = revtree.UnionChannels(moved, leaf.Channels)
		}
	}
	return moved, hasAssignedLeaf
}
