package residency

import (
	"slices"

	"github.com/portmere/coppice/internal/revtree"
)

// A snapshot holds the properties of a state before a mutation. Its slices are immutable, except stored.versionVector.
type snapshot struct {
	currentChannels, history []string
	leafCount, liveLeafCount int
	deleteConflictCounter    uint64
	// isSoleLeafOverridden is set if the register routes the only live leaf, whose channels are then soleLeafChannels.
	isSoleLeafOverridden bool
	soleLeafChannels     []string
	stored               register
	unconfirmedChannels  []string
	unrouted             revtree.UnroutedDeletion
	// unrecordedTombstones are the leaves of a document that a node without the register has moved and deleted.
	unrecordedTombstones []revtree.RevisionID
	// wasPruned is revtree.Options.WasPruned, or nil.
	wasPruned func(revtree.RevisionID) bool
}

func takeSnapshot(state *revtree.State) snapshot {
	s := snapshot{
		currentChannels: state.CurrentChannels(), history: state.ChannelHistory(), leafCount: state.LeafCount(),
		liveLeafCount: state.LiveLeafCount(), deleteConflictCounter: state.DeleteConflictCounter(),
		stored: readRegister(state.VersionVector(), state.ChannelHistory()),
	}
	if s.isSoleLeafOverridden = s.liveLeafCount == 1 && s.stored.Number > 0 && !state.IsRoutedByWinner(); s.isSoleLeafOverridden {
		s.soleLeafChannels = state.Winner().Channels
	}
	s.unconfirmedChannels, s.unrouted = state.ListUnconfirmedChannels(), state.VersionVector().ReadUnroutedDeletion()
	if s.liveLeafCount == 0 && state.HasUnrecordedMove() {
		s.unrecordedTombstones = listTombstones(state.Leaves())
	}
	return s
}

// keepCurrentChannels reverts the effect of the mutation on the current channel set of state.
func (s *snapshot) keepCurrentChannels(state *revtree.State) {
	s.reassign(state, s.currentChannels, kindRestatement)
	// Without a restatement, the overruled change would look like an old node's move to the next server.
	if s.isSoleLeafOverridden && state.LiveLeafCount() == 1 && !slices.Equal(state.Winner().Channels, s.soleLeafChannels) &&
		isEqualAssignment(state.Assignment(), s.stored.Assignment) {
		assign(state, s.currentChannels, kindRestatement, &s.stored)
	}
}

// reassign makes channels the current channel set of state.
func (s *snapshot) reassign(state *revtree.State, channels []string, kind assignmentKind) {
	if !slices.Equal(channels, s.currentChannels) {
		recordMove(state, channels, kind)
	} else if !slices.Equal(channels, state.CurrentChannels()) {
		assign(state, channels, kindRestatement, &s.stored)
	}
}

// computeRemainingCurrentChannels returns the channels of the live leaves that are within the previous current channel set.
func (s *snapshot) computeRemainingCurrentChannels(state *revtree.State) (channels []string, hasRoutingLeaf bool) {
	if slices.Equal(state.LeafChannels(), s.currentChannels) {
		return s.currentChannels, true
	}
	return state.ListLeafChannelsWithin(s.currentChannels)
}

// markUnassignedChannels gives each of channels an entry if the document has an assignment. A channel that is
// new to a node, and has no entry, is then the move of a node that does not maintain the register.
func markUnassignedChannels(state *revtree.State, channels []string) {
	if len(channels) > 0 && state.Assignment().Number > 0 {
		state.Assign(revtree.Assignment{Number: revtree.UnassignedNumber, Channels: channels})
	}
}

func (s *snapshot) listNewChannels(state *revtree.State) []string {
	if len(state.ChannelHistory()) == len(s.history) {
		return nil
	}
	return revtree.SubtractChannels(state.ChannelHistory(), s.history)
}

func openDeleteConflict(state *revtree.State) {
	state.RaiseDeleteConflictCounter(state.DeleteConflictCounter() | 1)
}

func closeDeleteConflict(state *revtree.State) {
	if counter := state.DeleteConflictCounter(); counter%2 == 1 {
		state.RaiseDeleteConflictCounter(counter + 1)
	}
}

func containsAll(sorted, channels []string) bool {
	return len(revtree.SubtractChannels(channels, sorted)) == 0
}
