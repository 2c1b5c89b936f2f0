package legacy

import (
	"slices"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/routing"
)

// UpdateRegister raises reserved numbers of state until release 0.4.0 derives current and hasDeleteConflict from it. A server calls it
// after each change. The result depends only on the arguments, so servers that agree on them write the same entries.
func UpdateRegister(state *revtree.State, current routing.Assignment, hasDeleteConflict bool) {
	if tree := DescribeState(state); state.LiveLeafCount() > 0 && tree.hasOddDeleteCounter() != hasDeleteConflict {
		state.RaiseReservedNumber(entryDeleteConflict, tree.getDeleteCounter()+1)
	}
	isDerived := func() bool {
		tree := DescribeState(state)
		r := tree.readRegister()
		return r.getAssignmentNumber() == current.Number && slices.Equal(tree.deriveChannels(r), current.Channels)
	}
	rank := tabletIncrement * current.Number
	// Two concurrent moves with one number unite in the register, although the leaves may hide that for now.
	if r := DescribeState(state).readRegister(); !isDerived() || r.number > 0 && !current.IsDerived() && !slices.Equal(r.channels, current.Channels) {
		number := writeRegister(state, r.number, rank, current.Channels)
		if !isDerived() {
			state.RaiseReservedNumber(entryForced, number)
		}
	}
	for _, name := range listEntryNames(current.Channels) {
		if !current.IsDerived() && rank > 0 && DescribeState(state).getIssuedRank(name) < rank {
			state.RaiseReservedNumber(entryIssuedPrefix+name, rank)
		}
	}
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
