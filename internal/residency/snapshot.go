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

// listNewChannels returns the channels that the mutation has added to the history of state.
func (s *snapshot) listNewChannels(state *revtree.State) []string {
	if len(state.ChannelHistory()) == len(s.history) {
		return nil
	}
	return revtree.SubtractChannels(state.ChannelHistory(), s.history)
}

// keepAudience reverts the effect of the mutation on the audience of state.
func (s *snapshot) keepAudience(state *revtree.State) {
	if !slices.Equal(state.Audience(), s.audience) {
		assign(state, s.audience, false)
	}
	// Otherwise the next node would take these channels for a reassignment by an older version.
	state.MarkUnassigned(s.listNewChannels(state))
}

// reassign makes channels the audience of state.
func (s *snapshot) reassign(state *revtree.State, channels []string, isServer bool) {
	if slices.Equal(channels, s.audience) {
		s.keepAudience(state)
		return
	}
	assign(state, channels, isServer)
	state.MarkUnassigned(s.listNewChannels(state))
}

func assign(state *revtree.State, channels []string, isServer bool) {
	previous := state.Assignment().Number
	assignment := revtree.Assignment{Number: max(previous+1, revtree.MinAssignmentNumber), Channels: channels}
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
