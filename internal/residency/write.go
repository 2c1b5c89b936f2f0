package residency

import (
	"slices"

	"github.com/portmere/coppice/internal/revtree"
)

// An Author describes who writes a revision.
type Author struct {
	// IsReader is set if the credential may read the stored document.
	IsReader bool
	// IsServer is set for a write that originates on a hub or depot.
	IsServer bool
	// IsHub is set if that server is a hub.
	IsHub bool
}

// A Write applies the rules to the addition of one revision, or to one resolution.
type Write struct {
	snapshot
	author Author
	// parent is the leaf that the write extends. Its ID is zero if the write starts a branch.
	parent revtree.Leaf
}

// BeginWrite precedes the mutation of state. ancestors lists the known ancestors of the new revision, newest first.
func BeginWrite(state *revtree.State, author Author, ancestors []revtree.RevisionID) Write {
	w := Write{snapshot: takeSnapshot(state), author: author}
	for _, id := range ancestors {
		if leaf := state.Leaf(id); leaf != nil {
			w.parent = *leaf
			break
		}
	}
	return w
}

// SetPrunedLookup lets the rules find the fork of a replicated revision among the pruned ids.
func (w *Write) SetPrunedLookup(wasPruned func(revtree.RevisionID) bool) { w.wasPruned = wasPruned }

func (w *Write) getMoveKind() assignmentKind {
	switch {
	case !w.author.IsServer:
		return kindDeviceMove
	case w.author.IsHub:
		return kindHubMove
	default:
		return kindServerMove
	}
}

// DetectDeleteConflict follows the addition of a revision that a stock peer has replicated, and
// precedes Finish. The caller omits this for a document that the same commit creates. isChangedByBatch tells that an
// earlier commit of the peer's batch has changed the document, and so may have created it.
func (w *Write) DetectDeleteConflict(state *revtree.State, id revtree.RevisionID, wasDeleted, isChangedByBatch bool) {
	leaf := state.Leaf(id)
	if leaf == nil || !w.parent.ID.IsZero() || state.LiveLeafCount() == 0 || state.HasDeleteConflict() || isChangedByBatch && !hasSupersededEdit(state) {
		return
	}
	if leaf.Deleted && w.deletesCommonAncestor(state, id) || !leaf.Deleted && state.LiveLeafCount() == 1 &&
		(wasDeleted && hasSupersededEdit(state) || deletesAncestorOfWinner(state, listTombstones(state.Leaves()))) {
		openDeleteConflict(state)
	}
}

// deletesCommonAncestor reports whether the parent of tombstone is an ancestor of every live leaf. A pruned
// parent counts as one of each leaf whose path starts above it.
func (w *Write) deletesCommonAncestor(state *revtree.State, tombstone revtree.RevisionID) bool {
	path := state.Path(tombstone)
	if len(path) < 2 {
		return false
	}
	parent := path[1]
	isUnrelated := func(leaf *revtree.Leaf) bool {
		livePath := state.Path(leaf.ID)
		if parent.Generation() < livePath[len(livePath)-1].Generation() {
			return w.wasPruned == nil || !w.wasPruned(parent)
		}
		return !slices.Contains(livePath, parent)
	}
	return !isUnrelated(state.Winner()) && !slices.ContainsFunc(state.Leaves()[1:state.LiveLeafCount()], isUnrelated)
}

// deletesAncestorOfWinner reports whether the parent of one of tombstones is on the winner's path. That of a resolved conflict is not.
func deletesAncestorOfWinner(state *revtree.State, tombstones []revtree.RevisionID) bool {
	winnerPath := state.Path(state.Winner().ID)
	return slices.ContainsFunc(tombstones, func(id revtree.RevisionID) bool {
		path := state.Path(id)
		return len(path) > 1 && slices.Contains(winnerPath, path[1])
	})
}

// hasSupersededEdit is false for a document whose leaves were only imported, and so for one that was never live.
func hasSupersededEdit(state *revtree.State) bool {
	var editCount uint64
	for _, entry := range state.ListWriterEntries() {
		editCount += entry.Ordinal()
	}
	return editCount > uint64(state.LeafCount())
}

// Finish follows the addition of the revision id to state.
func (w *Write) Finish(state *revtree.State, id revtree.RevisionID) {
	leaf := state.Leaf(id)
	if leaf == nil || w.leafCount == 0 {
		return
	}
	hasParent, hasLiveLeaf := !w.parent.ID.IsZero(), state.LiveLeafCount() > 0
	if w.author.IsReader && !hasLiveLeaf {
		closeDeleteConflict(state)
	}
	switch {
	case !w.author.IsReader:
		if w.liveLeafCount == 0 && hasLiveLeaf {
			openDeleteConflict(state)
		}
		w.keepCurrentChannels(state)
	case !hasParent:
		w.routeNewBranch(state, leaf)
	case leaf.Deleted && hasLiveLeaf:
		w.routeRemainingLeaves(state)
	case !leaf.Deleted && w.liveLeafCount == 0:
		recordRecreation(state)
		w.reassign(state, leaf.Channels, w.getMoveKind())
	case slices.Equal(leaf.Channels, w.parent.Channels), leaf.Deleted && len(leaf.Channels) == 0:
		w.keepCurrentChannels(state)
	default:
		w.reassign(state, leaf.Channels, w.getMoveKind())
	}
	w.recordAssigningRevision(state, leaf)
	w.finishUnroutedDeletion(state)
	markUnassignedChannels(state, w.listNewChannels(state))
}

// FinishHidden replaces Finish for a hidden document. The author has not seen its state, and so routes nothing.
// A tombstone id without a parent deletes the document, which its author could not name otherwise.
func (w *Write) FinishHidden(state *revtree.State, id revtree.RevisionID) {
	if leaf := state.Leaf(id); leaf != nil && leaf.Deleted && id.Generation() == 1 && state.LiveLeafCount() > 0 {
		openDeleteConflict(state)
	}
	markUnassignedChannels(state, w.listNewChannels(state))
}

// FinishResolution replaces Finish after a reader has extended a live leaf with the revision id, and deleted all others.
func (w *Write) FinishResolution(state *revtree.State, id revtree.RevisionID) {
	closeDeleteConflict(state)
	if leaf := state.Leaf(id); leaf.Deleted && len(leaf.Channels) == 0 {
		w.keepCurrentChannels(state)
	} else {
		w.reassign(state, leaf.Channels, w.getMoveKind())
	}
	w.recordAssigningRevision(state, state.Leaf(id))
	w.finishUnroutedDeletion(state)
}

// recordAssigningRevision lets a later merge tell an old node's move from a stale leaf.
func (w *Write) recordAssigningRevision(state *revtree.State, leaf *revtree.Leaf) {
	if leaf.Deleted || w.parent.ID.IsZero() || slices.Equal(leaf.Channels, w.parent.Channels) {
		return
	}
	if assigned := readRegister(state.VersionVector(), state.ChannelHistory()); w.author.IsReader && slices.Equal(leaf.Channels, assigned.Channels) && assigned.rank > 0 {
		state.RecordAssigningRevision(leaf.ID, assigned.rank)
	}
}

// routeNewBranch handles a revision from a stock peer, which does not tell whether its branch has
// changed channels. A channel that is new to the document joins the current channel set; a former one does not.
func (w *Write) routeNewBranch(state *revtree.State, leaf *revtree.Leaf) {
	switch {
	case w.unrouted.Number > 0 && state.FindLatestFork(nil).Rank > 0:
		w.keepCurrentChannels(state) // finishUnroutedDeletion decides.
	case w.liveLeafCount == 0 && state.IsRoutedByWinner():
		w.reassign(state, leaf.Channels, w.getMoveKind())
	case containsAll(w.history, leaf.Channels), leaf.Deleted && state.LiveLeafCount() > 0:
		w.keepCurrentChannels(state)
	default:
		w.reassign(state, revtree.UnionChannels(w.currentChannels, leaf.Channels), w.getMoveKind())
	}
}

// routeRemainingLeaves handles the deletion of one leaf of a conflict, which is how a stock client
// resolves it. If only leaves outside the current channel set remain, it is a cancellation that they conflict with.
// It closes no delete conflict, which a stock client cannot see.
func (w *Write) routeRemainingLeaves(state *revtree.State) {
	channels, hasRoutingLeaf := w.computeRemainingCurrentChannels(state)
	switch {
	case w.parent.Deleted:
		w.keepCurrentChannels(state)
	case hasRoutingLeaf:
		w.reassign(state, channels, w.getMoveKind())
	default:
		openDeleteConflict(state)
		w.keepCurrentChannels(state)
	}
}

// recordRecreation outranks a delete conflict that another node opens for the former tombstones.
func recordRecreation(state *revtree.State) {
	openDeleteConflict(state)
	closeDeleteConflict(state)
}
