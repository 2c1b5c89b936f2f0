package residency

import (
	"errors"
	"slices"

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

// A Merge applies the rules to the merge of one transfer.
type Merge struct {
	snapshot
	transfer         *revtree.Transfer
	stored, received revtree.Assignment
	// keepsAudience is set if the transfer must route nothing.
	keepsAudience bool
	// derivesRouting is set if both registers are equal, so that only the leaves can tell of a
	// reassignment by a node that does not maintain the register.
	derivesRouting bool
	// unregisteredChannels are in the local history only, and have no entry in the register.
	unregisteredChannels  []string
	isUpstream, isRelated bool
	// concurrentDeletions are the tombstones of a side without a live leaf that the other side lacks.
	concurrentDeletions []revtree.RevisionID
	winner              revtree.RevisionID
}

// MayReroute reports whether transfer has an assignment or a channel that state lacks.
func MayReroute(state *revtree.State, transfer *revtree.Transfer) bool {
	stored, received := state.Assignment(), transfer.Assignment()
	return received.Number > stored.Number || received.Number == stored.Number && !containsAll(stored.Channels, received.Channels) ||
		!containsAll(state.ChannelHistory(), transfer.ChannelHistory())
}

// BeginMerge precedes the merge of transfer into state. Its error is ErrUnprovenAssignment.
func BeginMerge(state *revtree.State, transfer *revtree.Transfer, sender Sender) (Merge, error) {
	if state.LeafCount() == 0 {
		return Merge{}, nil
	}
	m := Merge{snapshot: takeSnapshot(state), transfer: transfer, isUpstream: sender == SenderUpstream, isRelated: state.IsRelated(transfer)}
	m.stored, m.received = state.Assignment(), transfer.Assignment()
	m.winner, m.concurrentDeletions = state.Winner().ID, listConcurrentDeletions(state, transfer)
	if len(m.history) > 0 && !containsAll(transfer.ChannelHistory(), m.history) {
		m.unregisteredChannels = listUnregisteredChannels(state.Summary(), revtree.SubtractChannels(m.history, transfer.ChannelHistory()))
	}
	if m.isUpstream {
		return m, nil
	}
	stored, received := m.stored, m.received
	if !transfer.IsWhole() && received.Number == 0 {
		received = stored
	}
	m.derivesRouting = isEqualAssignment(received, stored)
	switch {
	case sender == SenderHub:
	case !m.isRelated:
		m.keepsAudience = len(m.history) > 0 || m.liveLeafCount > 0
	case sender == SenderReader, supersedesContent(transfer, state):
	case received.Number/serverIncrement <= stored.Number/serverIncrement, m.isConcurrentWithServer():
		m.keepsAudience = true
	case sender == SenderForeignDevice:
		// This node may be stale, and overruling the sender would then revert a server's reassignment.
		return m, ErrUnprovenAssignment
	}
	if m.keepsAudience && received.Number == revtree.MaxAssignmentNumber && stored.Number < received.Number {
		return m, ErrUnprovenAssignment
	}
	return m, nil
}

// supersedesContent reports whether the sender has seen all of state, and has extended the leaves that a reader would get.
func supersedesContent(transfer *revtree.Transfer, state *revtree.State) bool {
	for leaf := range transfer.Leaves() {
		if held := state.Leaf(leaf.ID); held != nil && (!held.Deleted || state.LiveLeafCount() == 0) {
			return false
		}
	}
	return transfer.IsWhole() && transfer.Summary().Dominates(state.Summary())
}

// isConcurrentWithServer reports whether the stored assignment is a server's, and the sender has not seen it.
func (m *Merge) isConcurrentWithServer() bool {
	isUnseen := func(channel string) bool { return m.transfer.Summary().GetChannelNumber(channel) < m.stored.Number }
	return m.stored.Number%serverIncrement == 0 && slices.ContainsFunc(m.stored.Channels, isUnseen)
}

func listUnregisteredChannels(summary revtree.Summary, channels []string) []string {
	return slices.DeleteFunc(channels, func(channel string) bool { return summary.GetChannelNumber(channel) > 0 })
}

func listConcurrentDeletions(state *revtree.State, transfer *revtree.Transfer) (deletions []revtree.RevisionID) {
	switch {
	case !transfer.IsWhole():
	case state.LiveLeafCount() == 0:
		for _, leaf := range state.Leaves() {
			if !transfer.Summary().CoversAny(leaf.Dots) {
				deletions = append(deletions, leaf.ID)
			}
		}
	case !transfer.HasLiveLeaf():
		for leaf := range transfer.Leaves() {
			if state.Leaf(leaf.ID) == nil {
				deletions = append(deletions, leaf.ID)
			}
		}
	}
	return deletions
}

// Finish follows a merge that has changed state. isPulledOnly tells that the node has no edit of its
// own in state. It then adds nothing to what its upstream sent, because it may have no write grant.
func (m *Merge) Finish(state *revtree.State, isPulledOnly bool) {
	if m.leafCount == 0 || m.isUpstream && isPulledOnly {
		return
	}
	m.restoreInflatedEntries(state)
	m.updateDeleteConflict(state)
	switch assignment := state.Assignment(); {
	case m.keepsAudience:
		m.keepAudience(state)
	case state.IsRoutedByWinner():
	case assignment.Number > m.stored.Number || m.isUpstream && !m.isRelated:
		// The local leaves have lost, and the next node must not take their channels for a reassignment.
		state.MarkUnassigned(m.unregisteredChannels)
	case m.isUpstream:
	case !isEqualAssignment(assignment, m.stored):
		state.MarkUnassigned(m.listNewChannels(state))
	case m.derivesRouting:
		m.deriveRouting(state)
	default:
		m.keepAudience(state)
	}
}

// restoreInflatedEntries changes nothing unless a defective device has overwritten an entry of the register.
func (m *Merge) restoreInflatedEntries(state *revtree.State) {
	for _, assignment := range [...]revtree.Assignment{m.stored, m.received} {
		if assignment.Number > 0 {
			state.Assign(assignment)
		}
	}
	state.RaiseDeleteConflictCounter(m.deleteConflictCounter)
}

func isEqualAssignment(first, second revtree.Assignment) bool {
	return first.Number == second.Number && slices.Equal(first.Channels, second.Channels)
}

func (m *Merge) updateDeleteConflict(state *revtree.State) {
	isLeaf := func(id revtree.RevisionID) bool { return state.Leaf(id) != nil }
	// A sender that maintains the counter has raised it if it has merged or resolved this conflict.
	isUnrecorded := !m.isUpstream && m.liveLeafCount == 0 && state.DeleteConflictCounter() == m.deleteConflictCounter
	if state.LiveLeafCount() > 0 && (slices.ContainsFunc(m.concurrentDeletions, isLeaf) || isUnrecorded && isLeaf(m.winner)) {
		openDeleteConflict(state)
	}
}

// deriveRouting takes a channel that is in one history only, and not in the register, for a reassignment on that side.
func (m *Merge) deriveRouting(state *revtree.State) {
	received := listUnregisteredChannels(state.Summary(), m.listNewChannels(state))
	if len(received) == 0 {
		if !containsAll(m.audience, state.Audience()) || state.LiveLeafCount() > 0 {
			m.keepAudience(state)
		}
		return
	}
	var channels []string
	for leaf := range m.transfer.Leaves() {
		isCurrent := state.Leaf(leaf.ID) != nil && (!leaf.Deleted || state.LiveLeafCount() == 0)
		if isCurrent && len(revtree.SubtractChannels(leaf.Channels, received)) < len(leaf.Channels) {
			channels = revtree.UnionChannels(channels, leaf.Channels)
		}
	}
	if len(channels) == 0 && state.LiveLeafCount() == 0 {
		channels = revtree.UnionChannels(m.audience, received) // The tombstone does not name the last channels.
	}
	if len(channels) == 0 || len(m.unregisteredChannels) > 0 || !m.isRelated {
		channels = revtree.UnionChannels(m.audience, channels)
	}
	m.reassign(state, channels, false)
}
