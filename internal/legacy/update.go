package legacy

import (
	"slices"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/routing"
)

// maxRegisterWrites bounds the entries that one UpdateRegister adds. Only forged entries cause a second write.
const maxRegisterWrites = 16

// UpdateRegister raises reserved numbers of state until release 0.4.0 derives current and hasDeleteConflict from it. A server calls it
// after each change. The result depends only on the arguments, so servers that agree on them write the same entries.
func UpdateRegister(state *revtree.State, current routing.Assignment, hasDeleteConflict bool) {
	// Release 0.4.0 reads the register only for the channels of the history, and no leaf need name an assigned one.
	state.ExtendChannelHistory(current.Channels)
	if tree := DescribeState(state); state.LiveLeafCount() > 0 && tree.hasOddDeleteCounter() != hasDeleteConflict {
		state.RaiseReservedNumber(entryDeleteConflict, tree.getDeleteCounter()+1)
	}
	if current.Number == 0 && hasOneChannelAndNoRegister(state, current.Channels) {
		return
	}
	rank := tabletIncrement * current.Number
	// Each repetition takes a higher number, and follows an entry that another node has written for the previous one.
	for range maxRegisterWrites {
		tree := DescribeState(state)
		r := tree.readRegister()
		// Two concurrent moves with one number unite in the register, although the leaves may hide that for now.
		isUnited := r.number > 0 && !current.IsDerived() && !slices.Equal(r.channels, current.Channels)
		if !isUnited && tree.derivesAssignment(r, current) {
			break
		}
		number := writeRegister(state, max(r.number, tree.VersionVector.GetReservedNumber(entryForced)), rank, current.Channels)
		if tree = DescribeState(state); !tree.derivesAssignment(tree.readRegister(), current) {
			state.RaiseReservedNumber(entryForced, number)
		}
	}
	if r := DescribeState(state).readRegister(); r.number%tabletIncrement != 0 {
		state.RaiseReservedNumber(entryMarked, r.number)
		for _, channel := range state.ChannelHistory() {
			if entry := state.VersionVector().GetReservedNumber(channel); entry%tabletIncrement == 0 && entry > r.rank {
				state.RaiseReservedNumber(entryJudgedPrefix+channel, entry)
			}
		}
	}
	for _, name := range listEntryNames(current.Channels) {
		if !current.IsDerived() && rank > 0 && DescribeState(state).getIssuedRank(name) < rank {
			state.RaiseReservedNumber(entryIssuedPrefix+name, rank)
		}
	}
}

// hasOneChannelAndNoRegister reports, without a pass over the leaves, that release 0.4.0 derives channels for a document that nobody has moved.
func hasOneChannelAndNoRegister(state *revtree.State, channels []string) bool {
	tree := Tree{VersionVector: state.VersionVector(), History: state.ChannelHistory()}
	return len(channels) == 1 && slices.Equal(tree.History, channels) && slices.Equal(state.Winner().Channels, channels) && tree.readRegister().number == 0
}

// derivesAssignment reports whether release 0.4.0 derives the number and the channels of expected from t, whose register is r.
func (t Tree) derivesAssignment(r register, expected routing.Assignment) bool {
	return r.getAssignmentNumber() == expected.Number && slices.Equal(t.deriveChannels(r), expected.Channels)
}

// writeRegister makes channels the register of state, with rank and a number above previousNumber, which it returns.
func writeRegister(state *revtree.State, previousNumber, rank uint64, channels []string) uint64 {
	r := register{number: rank, channels: channels}
	if rank <= previousNumber {
		r.number = (max(previousNumber, unassignedNumber) + 1) | 1
		state.RaiseReservedNumber(r.formatRankName(), rank+1)
	}
	for _, name := range listEntryNames(channels) {
		state.RaiseReservedNumber(name, r.number)
	}
	return r.number
}

// maxRegisterIncrease is the increase of the register in 2,048 moves on a hub.
const maxRegisterIncrease = 2048 * tabletIncrement * routing.HubStep

// IsRegisterInflated reports whether a merge of received would raise the register of stored by more than maxRegisterIncrease.
// UpdateRegister cannot overrule a register at revtree.MaxAssignmentNumber, so a server merges no such push of a device.
func IsRegisterInflated(stored, received Tree) bool {
	if !received.VersionVector.HasWideReservedNumber() && !stored.VersionVector.HasWideReservedNumber() {
		return false
	}
	getHighestNumber := func(t Tree) uint64 {
		return max(t.readRegister().number, t.VersionVector.GetReservedNumber(entryForced))
	}
	merged := Tree{VersionVector: stored.VersionVector.Union(received.VersionVector), History: revtree.UnionChannels(stored.History, received.History)}
	return getHighestNumber(merged) > getHighestNumber(stored)+maxRegisterIncrease
}
