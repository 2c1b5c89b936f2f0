package residency

import (
	"slices"

	"github.com/portmere/coppice/internal/revtree"
)

// An assignment has a number and a rank. The number must exceed every one in the state, even those that were overruled,
// because a merge selects the highest. The rank counts only the moves that held, and decides between concurrent
// assignments. It is stored only if it differs from the number.

// An assignmentKind decides which number and rank an assignment takes.
type assignmentKind uint8

const (
	// kindRestatement assigns channels again, to overrule a change. It takes the next odd number, and keeps their rank.
	kindRestatement assignmentKind = iota
	// kindDeviceMove takes the next even number. Its rank stays below that of the next server's move.
	kindDeviceMove
	// kindServerMove takes the next multiple of serverIncrement, and so outranks what a tablet has done offline.
	kindServerMove
	// kindHubMove is kindServerMove on a hub.
	kindHubMove
)

const serverIncrement = 256

// assign makes channels the current channel set of state. previous is the register that a move follows, or that is restated.
func assign(state *revtree.State, channels []string, kind assignmentKind, previous *register) {
	highest := state.Assignment().Number
	number := (highest | 1) + 1
	rank := number
	switch {
	case kind == kindRestatement:
		number = (max(highest, revtree.UnassignedNumber) + 1) | 1
		if rank = previous.rank; previous.lacksRank() {
			rank = number
		}
	case kind == kindDeviceMove && number/serverIncrement > previous.rank/serverIncrement:
		rank = min((previous.rank|1)+1, previous.rank/serverIncrement*serverIncrement+serverIncrement-2)
	case kind != kindDeviceMove:
		number = (highest/serverIncrement + 1) * serverIncrement
		rank = number
	}
	assignment := revtree.Assignment{Number: number, Channels: channels}
	state.Assign(assignment)
	state.RecordRank(assignment, rank)
	state.MarkFormerChannels(number)
	if kind == kindHubMove {
		state.RaiseHubMoveNumber(number)
	}
	if !slices.Equal(state.CurrentChannels(), channels) {
		assignment.IsForced = true
		state.Assign(assignment)
	}
}

// recordMove is assign for a move that follows the register of state.
func recordMove(state *revtree.State, channels []string, kind assignmentKind) {
	previous := readRegister(state.VersionVector(), state.ChannelHistory())
	assign(state, channels, kind, &previous)
}

func isEqualAssignment(first, second revtree.Assignment) bool {
	return first.Number == second.Number && slices.Equal(first.Channels, second.Channels)
}

// A register is the assignment of one side of a merge, with the earlier ones that the side knows.
type register struct {
	revtree.Assignment
	rank uint64
	// versionVector is valid until its state changes.
	versionVector revtree.VersionVector
	history       []string
}

func readRegister(versionVector revtree.VersionVector, history []string) register {
	r := register{Assignment: versionVector.ReadAssignment(history), versionVector: versionVector, history: history}
	if r.Number > 0 {
		r.rank = versionVector.GetRank(r.Assignment)
	}
	return r
}

// lacksRank reports whether r is a restatement by release 0.3.0, or follows one. Its number stands in for its rank.
func (r *register) lacksRank() bool { return r.rank%2 == 1 }

// listUnseenChannels returns the channels of other for which r has not merged the move that other makes or restates.
func (r *register) listUnseenChannels(other *register) []string {
	return slices.DeleteFunc(slices.Clone(other.Channels), func(channel string) bool { return r.versionVector.GetChannelNumber(channel) >= other.rank })
}

// hasSeen reports whether r has merged the move that other makes or restates.
func (r *register) hasSeen(other *register) bool {
	return r.versionVector.IncludesAssignment(revtree.Assignment{Number: other.rank, Channels: other.Channels})
}

// lacksServerMoveOf reports whether r has not merged the latest move on a server that other follows.
func (r *register) lacksServerMoveOf(other *register) bool {
	number := other.rank / serverIncrement * serverIncrement
	return r.versionVector.GetHubMoveNumber() < other.versionVector.GetHubMoveNumber() || slices.ContainsFunc(other.history, func(channel string) bool {
		return other.versionVector.GetChannelNumber(channel) == number && r.versionVector.GetChannelNumber(channel) < number
	})
}

// getChannelOrder orders the channels of r by their latest assignment. It is 1 for those of the creation, and 0 for one that was never current.
func (r *register) getChannelOrder(channel string) uint64 {
	number := r.versionVector.GetChannelNumber(channel)
	if _, isKnown := slices.BinarySearch(r.history, channel); !isKnown || number == revtree.UnassignedNumber {
		return 0
	}
	return max(number, 1)
}

// isSameMove reports whether r and other are one assignment, or only restate it.
func (r *register) isSameMove(other *register) bool {
	return isEqualAssignment(r.Assignment, other.Assignment) || r.rank == other.rank && slices.Equal(r.Channels, other.Channels) && r.IsForced == other.IsForced
}

// hasHeldAny reports whether channels is empty, or one of them was ever current on the side of r.
func (r *register) hasHeldAny(channels []string) bool {
	return len(channels) == 0 || slices.ContainsFunc(channels, func(channel string) bool { return r.getChannelOrder(channel) > 0 })
}

// hasFirstChannelOutside reports whether r has channels of its creation that were never assigned again, and history has none of them.
func (r *register) hasFirstChannelOutside(history []string) bool {
	first := slices.DeleteFunc(slices.Clone(r.history), func(channel string) bool { return r.getChannelOrder(channel) != 1 })
	return len(first) > 0 && len(revtree.SubtractChannels(first, history)) == len(first)
}

// sharesServerMove reports whether no server's move separates r from other.
func (r *register) sharesServerMove(other *register) bool {
	return r.rank/serverIncrement == other.rank/serverIncrement
}

// isSupersededBy reports whether other is the later assignment, and r has not overruled it. The number of r may be the higher one.
func (r *register) isSupersededBy(other *register) bool {
	switch {
	case slices.Equal(r.Channels, other.Channels):
		return false
	case r.lacksRank():
		return r.Number/serverIncrement == other.Number/serverIncrement && !r.versionVector.IncludesAssignment(other.Assignment) && r.restatesFormerChannelsOf(other)
	default:
		return !other.lacksRank() && other.rank > r.rank && !r.hasSeen(other)
	}
}

// restatesFormerChannelsOf infers from the entries that other has moved the document from the channels of r.
func (r *register) restatesFormerChannelsOf(other *register) bool {
	addedRank, isOverruled := uint64(0), false
	for _, channel := range revtree.SubtractChannels(other.Channels, r.Channels) {
		addedRank = max(addedRank, r.getChannelOrder(channel))
		isOverruled = isOverruled || r.versionVector.GetChannelNumber(channel) == revtree.UnassignedNumber
	}
	isMove := other.Number%2 == 0
	left := revtree.SubtractChannels(r.Channels, other.Channels)
	if len(left) == 0 {
		// A depot adds the channels of a second creation, which a hub overrules.
		return (isMove || addedRank == 0) && !isOverruled
	}
	if isMove && addedRank == 1 {
		addedRank = 0 // r has the unrecorded leaf of that move.
	}
	return !slices.ContainsFunc(left, func(channel string) bool { return other.getChannelOrder(channel) <= addedRank })
}
