package residency

import (
	"slices"

	"github.com/portmere/coppice/internal/revtree"
)

// serverIncrement divides an assignment number. A server's reassignment takes the next multiple of
// it, and any other assignment adds 1. So a server outranks what a tablet has done offline.
const serverIncrement = 256

// A snapshot holds the properties of a state before a mutation. Its slices are immutable.
type snapshot struct {
	currentChannels, history []string
	leafCount, liveLeafCount int
	deleteConflictCounter    uint64
}

func takeSnapshot(state *revtree.State) snapshot {
	return snapshot{
		currentChannels: state.CurrentChannels(), history: state.ChannelHistory(), leafCount: state.LeafCount(),
		liveLeafCount: state.LiveLeafCount(), deleteConflictCounter: state.DeleteConflictCounter(),
	}
}

// keepCurrentChannels reverts the effect of the mutation on the current channel set of state.
func (s *snapshot) keepCurrentChannels(state *revtree.State) {
	s.reassign(state, s.currentChannels, false)
}

// reassign makes channels the current channel set of state.
func (s *snapshot) reassign(state *revtree.State, channels []string, isServer bool) {
	if !slices.Equal(channels, s.currentChannels) {
		assign(state, channels, isServer)
	} else if !slices.Equal(channels, state.CurrentChannels()) {
		assign(state, channels, false)
	}
}

// computeRemainingCurrentChannels returns the channels of the live leaves that are within the previous current channel set.
func (s *snapshot) computeRemainingCurrentChannels(state *revtree.State) (channels []string, hasRoutingLeaf bool) {
	if slices.Equal(state.LeafChannels(), s.currentChannels) {
		return s.currentChannels, true
	}
	for _, leaf := range state.Leaves() {
		if !leaf.Deleted && containsAll(s.currentChannels, leaf.Channels) {
			channels, hasRoutingLeaf = revtree.UnionChannels(channels, leaf.Channels), true
		}
	}
	return channels, hasRoutingLeaf
}

func assign(state *revtree.State, channels []string, isServer bool) {
	previous := state.Assignment().Number
	assignment := revtree.Assignment{Number: previous + 1, Channels: channels}
	if isServer {
		assignment.Number = (previous/serverIncrement + 1) * serverIncrement
	}
	state.Assign(assignment)
	if !slices.Equal(state.CurrentChannels(), channels) {
		assignment.IsForced = true
		state.Assign(assignment)
	}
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
