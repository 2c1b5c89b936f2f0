package residency

import (
	"slices"

	"github.com/portmere/coppice/internal/revtree"
)

// A side is one of the two states of a merge.
type side struct {
	*register
	leaves []*revtree.Leaf
}

// findPrevailing returns the register that two different ones must merge to, or nil if their numbers decide.
func findPrevailing(first, second side) *register {
	if first.rank > second.rank || first.rank == second.rank && first.Number < second.Number {
		first, second = second, first
	}
	switch {
	case first.isSupersededBy(second.register), first.hasOverruledCopyOf(second):
		return second.register
	case second.isSupersededBy(first.register):
		return first.register
	case first.rank != second.rank || first.lacksRank():
		return nil
	}
	united := *first.register
	united.Channels = revtree.UnionChannels(first.Channels, first.listUnseenChannels(second.register))
	if first.Number == second.Number {
		united.Channels = revtree.UnionChannels(first.Channels, second.Channels)
	}
	return &united
}

// hasOverruledCopyOf reports whether other has moved the document from the channels of s, and s has only overruled
// another node's move to the same channels. Their entries are alike, but their branches differ.
func (s side) hasOverruledCopyOf(other side) bool {
	if s.lacksRank() || other.lacksRank() || other.rank <= s.rank || !other.hasSeen(s.register) || !containsAll(other.history, s.Channels) {
		return false
	}
	isMoved := func(leaf *revtree.Leaf) bool { return !leaf.Deleted && containsAll(other.Channels, leaf.Channels) }
	isCovered := func(leaves []*revtree.Leaf, versionVector revtree.VersionVector) bool {
		return slices.ContainsFunc(leaves, func(leaf *revtree.Leaf) bool { return isMoved(leaf) && versionVector.CoversAny(leaf.Dots) })
	}
	// A tombstone names no channel. It stands for the moved leaf only while s has the overruled one.
	isMoveDeleted := slices.ContainsFunc(s.leaves, isMoved) && slices.ContainsFunc(other.leaves, func(leaf *revtree.Leaf) bool {
		return leaf.Deleted && !s.versionVector.CoversAny(leaf.Dots)
	})
	return (isMoveDeleted || slices.ContainsFunc(other.leaves, isMoved)) && !isCovered(other.leaves, s.versionVector) && !isCovered(s.leaves, other.versionVector)
}

// isRegisterOf reports whether state has the channels of r, and a rank if r has one.
func (r *register) isRegisterOf(state *revtree.State) bool {
	merged := readRegister(state.VersionVector(), state.ChannelHistory())
	return slices.Equal(merged.Channels, r.Channels) && merged.lacksRank() == r.lacksRank()
}

// reinstate assigns channels, which are among those of r, with the rank of r.
func (r *register) reinstate(state *revtree.State, channels []string) {
	if r.lacksRank() {
		recordMove(state, channels, kindDeviceMove)
	} else {
		assign(state, channels, kindRestatement, r)
	}
}
