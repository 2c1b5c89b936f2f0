package legacy

import (
	"slices"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/routing"
)

// DeriveRouting returns a state with the channels and the delete conflict that release 0.4.0 shows for tree. isFinal is set for a hub's record.
// indexedChannels are the current channels in the header of a stored record, and nil for a transfer.
func DeriveRouting(tree Tree, indexedChannels []string, isFinal bool) routing.State {
	r := tree.readRegister()
	live, tombstones := tree.splitLeaves()
	channels := tree.deriveChannels(r)
	if len(live) > 1 && slices.Equal(indexedChannels, uniteLeafChannels(live)) {
		channels = revtree.UnionChannels(channels, tree.listPossibleMoves(r, live))
	}
	creation := routing.Assignment{Channels: channels, IsFinal: isFinal, IsMigrated: true}
	state := routing.State{History: tree.History, Assignments: []routing.Assignment{creation}}
	if number := r.getAssignmentNumber(); number > 0 {
		state.Assignments = append(state.Assignments, routing.Assignment{Number: number, Channels: channels, IsFinal: isFinal, IsMigrated: true})
	}
	// The counter does not tell which tombstones it concerns.
	isOpen := len(live) == 0 || tree.hasOddDeleteCounter()
	if isOpen || tree.getDeleteCounter() > 0 {
		for _, tombstone := range tombstones {
			state.Deletions = append(state.Deletions, routing.Deletion{Revision: tombstone.ID.RoutingRevision(), IsOverridden: !isOpen})
		}
	}
	return routing.Normalize(state)
}

// listPossibleMoves returns the channels to which a server of 0.2.0 may have moved a document after r, an assignment of 0.3.0,
// which marks no former channels. The channels without an entry are those of the creation, unless a live leaf has only a part of them.
func (t Tree) listPossibleMoves(r register, live []*revtree.Leaf) []string {
	channels, hasMarks := t.listChannelsWithoutEntry(r)
	if r.number == 0 || hasMarks || slices.ContainsFunc(live, func(leaf *revtree.Leaf) bool { return containsAll(leaf.Channels, channels) }) {
		return nil
	}
	return uniteLeafChannels(filterLeaves(live, func(leaf *revtree.Leaf) bool { return containsAny(channels, leaf.Channels) }))
}
