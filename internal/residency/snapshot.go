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
	audience, history        []string
	leafCount, liveLeafCount int
	deleteConflictCounter    uint64
}

func takeSnapshot(state *revtree.State) snapshot {
	return snapshot{
		audience: state.Audience(), history: state.ChannelHistory(), leafCount: state.LeafCount(),
		liveLeafCount: state.LiveLeafCount(), deleteConflictCounter: state.DeleteConflictCounter(),
	}
}

// keepAudience reverts the effect of the mutation on the audience of state.
func (s *snapshot) keepAudience(state *revtree.State) { s.reassign(state, s.audience, false) }

// reassign makes channels the audience of state.
func (s *snapshot) reassign(state *revtree.State, channels []string, isServer bool) {
	if !slices.Equal(channels, s.audience) {
		assign(state, channels, isServer)
	} else if !slices.Equal(channels, state.Audience()) {
		assign(state, channels, false)
	}
}

// computeRemainingAudience returns the channels of the live leaves that are within the previous audience.
func (s *snapshot) computeRemainingAudience(state *revtree.State) (channels []string, hasRoutingLeaf bool) {
	if slices.Equal(state.LeafChannels(), s.audience) {
		return s.audience, true
	}
	for _, leaf := range state.Leaves() {
		if !leaf.Deleted && containsAll(s.audience, leaf.Channels) {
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
	if !slices.Equal(state.Audience(), channels) {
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
