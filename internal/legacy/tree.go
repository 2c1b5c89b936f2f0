package legacy

import (
	"iter"
	"slices"

	"github.com/portmere/coppice/internal/revtree"
)

// A Tree is the part of a state or a transfer from which release 0.4.0 derives its routing.
type Tree struct {
	VersionVector revtree.VersionVector
	// History is the sorted channel history.
	History []string
	// Leaves yields every leaf, in any order.
	Leaves iter.Seq[*revtree.Leaf]
}

// DescribeState returns a Tree that is valid until state changes.
func DescribeState(state *revtree.State) Tree {
	return Tree{state.VersionVector(), state.ChannelHistory(), state.AllLeaves()}
}

// DescribeTransfer returns the sender's Tree. It requires revtree.State.CompleteTransfer.
func DescribeTransfer(transfer *revtree.Transfer) Tree {
	return Tree{transfer.VersionVector(), transfer.ChannelHistory(), transfer.Leaves()}
}

func (t Tree) splitLeaves() (live, tombstones []*revtree.Leaf) {
	for leaf := range t.Leaves {
		if leaf.Deleted {
			tombstones = append(tombstones, leaf)
		} else {
			live = append(live, leaf)
		}
	}
	return live, tombstones
}

func (t Tree) getDeleteCounter() uint64 {
	return t.VersionVector.GetReservedNumber(entryDeleteConflict)
}

func (t Tree) hasOddDeleteCounter() bool { return t.getDeleteCounter()%2 == 1 }

// deriveChannels returns the current channels as release 0.4.0 computes them. r is the register of t.
func (t Tree) deriveChannels(r register) []string {
	if r.number == 0 && t.hasLiveLeafOfWholeHistory() { // A server calls this on each commit, also of a wide document.
		return t.History
	}
	live, tombstones := t.splitLeaves()
	dependsOnLeaves := len(live) > 0 && !r.isForced && !t.hasOddDeleteCounter()
	switch {
	case dependsOnLeaves && len(live) == 1:
		return live[0].Channels
	case !r.isForced && len(live) == 0 && len(tombstones) == 1 && len(tombstones[0].Channels) > 0:
		return tombstones[0].Channels
	case r.number == 0 && len(live) == 0:
		return t.deriveTombstoneChannels(tombstones)
	case r.number == 0:
		return uniteLeafChannels(live)
	}
	assigned := filterLeaves(live, func(leaf *revtree.Leaf) bool { return containsAll(r.channels, leaf.Channels) })
	if unrecorded, hasMarks := t.listChannelsWithoutEntry(r); hasMarks && len(unrecorded) > 0 {
		if len(live) == 0 {
			return unrecorded
		}
		if moved := filterLeaves(live, func(leaf *revtree.Leaf) bool { return containsAny(unrecorded, leaf.Channels) }); len(moved) > 0 {
			return uniteLeafChannels(append(moved, assigned...))
		}
	}
	leafChannels := uniteLeafChannels(live)
	switch {
	case !dependsOnLeaves || containsAll(leafChannels, r.channels):
		return r.channels
	case len(assigned) > 0:
		return uniteLeafChannels(assigned)
	default:
		return leafChannels
	}
}

func (t Tree) hasLiveLeafOfWholeHistory() bool {
	for leaf := range t.Leaves {
		if !leaf.Deleted && slices.Equal(leaf.Channels, t.History) {
			return true
		}
	}
	return false
}

// deriveTombstoneChannels returns the channels of a deleted document without a register. A tombstone without channels stands for the
// history. An unassigned channel counts only if there is no other.
func (t Tree) deriveTombstoneChannels(tombstones []*revtree.Leaf) []string {
	channels := t.History
	if !slices.ContainsFunc(tombstones, func(leaf *revtree.Leaf) bool { return len(leaf.Channels) == 0 }) {
		channels = uniteLeafChannels(tombstones)
	}
	isUnassigned := func(channel string) bool { return t.VersionVector.GetReservedNumber(channel) == unassignedNumber }
	if assigned := slices.DeleteFunc(slices.Clone(channels), isUnassigned); len(assigned) > 0 {
		return assigned
	}
	return channels
}

// listChannelsWithoutEntry returns the channels with neither an entry nor a mark. Release 0.4.0 marks the former channels at each
// assignment. So if r hasMarks, release 0.1.0 or 0.2.0, which have no register, added the result after r.
func (t Tree) listChannelsWithoutEntry(r register) (channels []string, hasMarks bool) {
	for _, channel := range t.History {
		mark := t.VersionVector.GetReservedNumber(entryFormerPrefix + channel)
		if hasMarks = hasMarks || mark == r.number; mark == 0 && t.VersionVector.GetReservedNumber(channel) == 0 {
			channels = append(channels, channel)
		}
	}
	return channels, hasMarks
}

func filterLeaves(leaves []*revtree.Leaf, isIncluded func(*revtree.Leaf) bool) []*revtree.Leaf {
	return slices.DeleteFunc(slices.Clone(leaves), func(leaf *revtree.Leaf) bool { return !isIncluded(leaf) })
}

func uniteLeafChannels(leaves []*revtree.Leaf) (channels []string) {
	for _, leaf := range leaves {
		if !containsAll(channels, leaf.Channels) {
			channels = revtree.UnionChannels(channels, leaf.Channels)
		}
	}
	return channels
}

func containsAll(sorted, channels []string) bool {
	return !slices.ContainsFunc(channels, func(channel string) bool {
		_, isFound := slices.BinarySearch(sorted, channel)
		return !isFound
	})
}

func containsAny(sorted, channels []string) bool {
	return len(revtree.SubtractChannels(channels, sorted)) < len(channels)
}
