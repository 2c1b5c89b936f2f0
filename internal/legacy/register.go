package legacy

import (
	"slices"
	"strconv"
	"strings"

	"github.com/portmere/coppice/internal/routing"
)

// Releases 0.3.0 and 0.4.0 keep their routing in reserved numbers of the version vector. Each channel's is the number of its
// latest assignment, and the channels with the highest number are the register. The other names are not valid UTF-8, and so are no channels.
const (
	entryNoChannel = "\xffnone"
	// entryForced is the number of the latest register that holds whatever the leaves name.
	entryForced = "\xffforced"
	// entryDeleteConflict is odd from the merge of a deletion with a concurrent edit until its resolution.
	entryDeleteConflict = "\xffdelete"
	// entryFormerPrefix precedes a channel that had no entry at an assignment, whose number is the value.
	entryFormerPrefix = "\xffformer/"
	entryRankPrefix   = "\xferank/"
	// entryIssuedPrefix precedes a channel; see Tree.getIssuedRank. Earlier releases only carry it.
	entryIssuedPrefix = "\xfeissued/"
	// entryJudgedPrefix precedes a channel, and has the entry of a move to it that a server has overruled.
	entryJudgedPrefix = "\xfejudged/"
	// entryMarked is the number of the latest restatement whose server has written those marks.
	entryMarked = "\xfemarked"

	// unassignedNumber is the entry of a channel that a leaf has named without being assigned it.
	unassignedNumber = 1
	// A tablet's move takes the next multiple of tabletIncrement, and a server's that of serverIncrement.
	tabletIncrement = 2
	serverIncrement = 256
)

// A register is the latest assignment in a version vector.
type register struct {
	// number is 0 if the document was never reassigned. It is odd for a restatement, which repeats an assignment to overrule another.
	number uint64
	// rank is number without the moves that were overruled.
	rank     uint64
	channels []string
	isForced bool
}

func (t Tree) readRegister() register {
	r := register{number: t.VersionVector.GetReservedNumber(entryNoChannel)}
	for _, channel := range t.History {
		switch number := t.VersionVector.GetReservedNumber(channel); {
		case number < max(r.number, unassignedNumber+1):
		case number > r.number:
			r.number, r.channels = number, []string{channel}
		default:
			r.channels = append(r.channels, channel)
		}
	}
	if r.number == 0 {
		return r
	}
	r.rank, r.isForced = r.number, t.VersionVector.GetReservedNumber(entryForced) == r.number
	if value := t.VersionVector.GetReservedNumber(r.formatRankName()); value > 0 && value <= r.number {
		r.rank = value - 1
	}
	return r
}

func (r register) formatRankName() string {
	return entryRankPrefix + strconv.FormatUint(r.number, 10) + "/" + strings.Join(r.channels, "\xff")
}

// getAssignmentNumber returns the routing.Assignment.Number that corresponds to r.
func (r register) getAssignmentNumber() uint64 { return r.rank / tabletIncrement }

// listEntryNames returns the reserved numbers that an assignment of channels raises.
func listEntryNames(channels []string) []string {
	if len(channels) == 0 {
		return []string{entryNoChannel}
	}
	return channels
}

// includesRegister reports whether t has merged an assignment of channels with number or a higher one.
func (t Tree) includesRegister(number uint64, channels []string) bool {
	return !slices.ContainsFunc(listEntryNames(channels), func(name string) bool { return t.VersionVector.GetReservedNumber(name) < number })
}

// getIssuedRank returns the rank of the latest assignment of the entry name that an upgraded server has issued, or 0.
// A write on a hub needs no entry of its own, because no other move takes such a number.
func (t Tree) getIssuedRank(name string) uint64 {
	rank := t.VersionVector.GetReservedNumber(entryIssuedPrefix + name)
	if number := t.VersionVector.GetReservedNumber(name); number%(tabletIncrement*routing.HubStep) == 0 {
		return max(rank, number)
	}
	return rank
}
