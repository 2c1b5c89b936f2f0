package residency

import (
	"slices"

	"github.com/portmere/coppice/internal/revtree"
)

// An OfferedPush routes the revisions that a stock peer has offered together as if its tombstones came last, as they do within
// one request. The zero value precedes the first revision.
type OfferedPush struct {
	// tombstone is the revision that has deleted the document or opened its delete conflict, or zero.
	tombstone revtree.RevisionID
	// channels, history and isReader are what they would be without the tombstones so far.
	channels, history []string
	isReader          bool
	// hasTombstone is set after a tombstone, and hasDeletedLeaf after one that has replaced a live leaf.
	hasTombstone, hasDeletedLeaf bool
	// deletedLeaves holds the id and the channels of those leaves, until a live revision extends them too.
	deletedLeaves []revtree.Leaf
	// These describe the state after the last revision. Other values show a concurrent change.
	leafCount                               int
	deleteConflictCounter, assignmentNumber uint64
	currentChannels                         []string
}

// FinishWrite follows w.Finish for the revision id, which is one of offered.
func (p *OfferedPush) FinishWrite(w *Write, state *revtree.State, id revtree.RevisionID, offered []revtree.RevisionID) {
	hasSameLeaves := w.leafCount > 0 && w.leafCount == p.leafCount && w.deleteConflictCounter == p.deleteConflictCounter
	if !hasSameLeaves {
		p.tombstone = revtree.RevisionID{}
	}
	if !hasSameLeaves || w.stored.Number != p.assignmentNumber || !slices.Equal(w.currentChannels, p.currentChannels) {
		*p = OfferedPush{tombstone: p.tombstone, channels: w.currentChannels, history: w.history, isReader: w.author.IsReader}
	}
	switch leaf := state.Leaf(id); {
	case leaf == nil, !p.isReader:
	case leaf.Deleted:
		p.hasTombstone = true
		if !w.parent.ID.IsZero() && !w.parent.Deleted {
			p.hasDeletedLeaf, p.deletedLeaves = true, append(p.deletedLeaves, revtree.Leaf{ID: w.parent.ID, Channels: w.parent.Channels})
		}
		if w.IsCancellation(state, id) {
			p.tombstone = id
			state.RecordOfferedRevisions(id, offered) // The winner may follow a restart, or reach another server.
		}
	default:
		p.routeLiveLeaf(w, state, leaf)
	}
	p.leafCount, p.deleteConflictCounter = state.LeafCount(), state.DeleteConflictCounter()
	p.assignmentNumber, p.currentChannels = state.Assignment().Number, state.CurrentChannels()
}

func (p *OfferedPush) routeLiveLeaf(w *Write, state *revtree.State, leaf *revtree.Leaf) {
	parent := w.parent
	if index := slices.IndexFunc(p.deletedLeaves, func(deleted revtree.Leaf) bool { return slices.Contains(state.Path(leaf.ID), deleted.ID) }); index >= 0 {
		parent = p.deletedLeaves[index]
		p.deletedLeaves = slices.Delete(p.deletedLeaves, index, index+1)
	}
	switch hasParent := !parent.ID.IsZero(); {
	case !p.hasTombstone, state.VersionVector().ReadUnroutedDeletion().Number > 0:
		p.channels = state.CurrentChannels()
	case hasParent && !slices.Equal(leaf.Channels, parent.Channels):
		p.channels = leaf.Channels
	case !hasParent && !containsAll(p.history, leaf.Channels):
		p.channels = revtree.UnionChannels(p.channels, leaf.Channels)
	}
	p.history = revtree.UnionChannels(p.history, leaf.Channels)
	if !p.tombstone.IsZero() && w.FinishSplitResolution(state, p.tombstone, p.channels) {
		p.tombstone = revtree.RevisionID{}
		return
	}
	channels, hasLeaf := state.ListLeafChannelsWithin(p.channels)
	if !hasLeaf || !p.hasDeletedLeaf {
		channels = p.channels
	}
	if !slices.Equal(channels, state.CurrentChannels()) {
		recordMove(state, channels, w.getMoveKind())
	}
}
