package residency

import (
	"slices"

	"github.com/portmere/coppice/internal/revtree"
)

// An assignmentKind decides which number an assignment takes.
type assignmentKind uint8

const (
	// kindRestatement assigns the current channels again, to overrule a change. It takes the next odd number.
	kindRestatement assignmentKind = iota
	// kindDeviceMove takes the next even number.
	kindDeviceMove
	// kindServerMove takes the next multiple of serverIncrement, and so outranks what a tablet has done offline.
	kindServerMove
)

const serverIncrement = 256

func assign(state *revtree.State, channels []string, kind assignmentKind) {
	assignment, previous := revtree.Assignment{Channels: channels}, state.Assignment().Number
	switch kind {
	case kindRestatement:
		assignment.Number = (max(previous, revtree.UnassignedNumber) + 1) | 1
	case kindDeviceMove:
		assignment.Number = (previous | 1) + 1
	case kindServerMove:
		assignment.Number = (previous/serverIncrement + 1) * serverIncrement
	}
	state.Assign(assignment)
	if !slices.Equal(state.CurrentChannels(), channels) {
		assignment.IsForced = true
		state.Assign(assignment)
	}
}

func isEqualAssignment(first, second revtree.Assignment) bool {
	return first.Number == second.Number && slices.Equal(first.Channels, second.Channels)
}

// A register is the assignment of one side of a merge, with the earlier ones that the side knows.
type register struct {
	revtree.Assignment
	versionVector revtree.VersionVector
	history       []string
}

// getRank orders the channels of r by their latest assignment. It is 1 for those of the creation, and 0 for one that was never current.
func (r *register) getRank(channel string) uint64 {
	number := r.versionVector.GetChannelNumber(channel)
	if _, isKnown := slices.BinarySearch(r.history, channel); !isKnown || number == revtree.UnassignedNumber {
		return 0
	}
	return max(number, 1)
}

// sharesServerMove reports whether no server's move separates r from other.
func (r *register) sharesServerMove(other *register) bool {
	return r.Number/serverIncrement == other.Number/serverIncrement
}

// isSupersededBy reports whether r only restates channels from which other has moved the document since.
// Its number may be the higher one, because it had to exceed that of the change which it overruled.
func (r *register) isSupersededBy(other *register) bool {
	if r.Number%2 == 0 || !r.sharesServerMove(other) ||
		r.versionVector.IncludesAssignment(other.Assignment) || slices.Equal(r.Channels, other.Channels) {
		return false
	}
	addedRank, isOverruled := uint64(0), false
	for _, channel := range revtree.SubtractChannels(other.Channels, r.Channels) {
		addedRank = max(addedRank, r.getRank(channel))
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
	return !slices.ContainsFunc(left, func(channel string) bool { return other.getRank(channel) <= addedRank })
}
