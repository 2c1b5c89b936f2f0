package store

import (
	"iter"
	"slices"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/routing"
)

// inferStockDeletions returns the deletion marks that the replicated edit, which adds a leaf to the loaded document c, proves.
// It uses the stored tree and its fingerprints: once every offered leaf has arrived,
// a new tombstone is a deletion if its parent is an ancestor of each live leaf of the sender.
func (h *Handle) inferStockDeletions(t *transaction, c *change, edit *Edit) (deletions []routing.Deletion) {
	if edit.IsDeletedAtSource {
		return []routing.Deletion{{Revision: edit.Path[0].RoutingRevision()}}
	}
	isAwaited := func(id revtree.RevisionID) bool {
		return !isOnPath(edit.Path, id) && !c.state.Contains(id) && !t.wasPruned(c, id)
	}
	if slices.ContainsFunc(edit.OfferedLeaves, isAwaited) {
		if edit.Deleted {
			h.database.offeredLeaves.updateOffer(offerKey{h.access.Name, c.id, edit.Path[0]}, func(offer *leafOffer) { offer.isDeferred = true })
		}
		return nil
	}
	for _, path := range h.listUnjudgedTombstones(c, edit) {
		if t.isParentShared(c, path, iterateLivePaths(c.state, edit)) {
			deletions = append(deletions, routing.Deletion{Revision: path[0].RoutingRevision()})
		}
	}
	return deletions
}

// listUnjudgedTombstones returns the paths of the tombstone in edit, and of the stored ones that have waited for edit.
func (h *Handle) listUnjudgedTombstones(c *change, edit *Edit) (paths [][]revtree.RevisionID) {
	if edit.Deleted {
		paths = append(paths, edit.Path)
	}
	// A document with neither a live leaf nor a deletion still waits for a leaf, even if its offer is lost.
	isWaiting := c.state.LiveLeafCount() == 0 && len(c.state.Routing().Deletions) == 0
	if !isWaiting && len(edit.OfferedLeaves) < 2 {
		return paths
	}
	for leaf := range c.state.AllLeaves() {
		if leaf.Deleted && (isWaiting || slices.Contains(edit.OfferedLeaves, leaf.ID) &&
			h.database.offeredLeaves.findOffer(offerKey{h.access.Name, c.id, leaf.ID}).isDeferred) {
			paths = append(paths, c.state.Path(leaf.ID))
		}
	}
	return paths
}

// iterateLivePaths yields the paths of the live leaves that the sender of edit has. Those are its offered leaves
// except the known tombstones or, without an offer, the live leaves of state after edit.
func iterateLivePaths(state *revtree.State, edit *Edit) iter.Seq[[]revtree.RevisionID] {
	return func(yield func([]revtree.RevisionID) bool) {
		if !edit.Deleted && !yield(edit.Path) {
			return
		}
		if edit.OfferedLeaves == nil {
			for leaf := range state.AllLeaves() {
				if !leaf.Deleted && !isOnPath(edit.Path, leaf.ID) && !yield(state.Path(leaf.ID)) {
					return
				}
			}
		}
		for _, id := range edit.OfferedLeaves {
			if leaf := state.Leaf(id); leaf != nil && leaf.Deleted || isOnPath(edit.Path, id) {
				continue
			}
			path := state.Path(id)
			if path == nil {
				path = []revtree.RevisionID{id}
			}
			if !yield(path) {
				return
			}
		}
	}
}

// isParentShared reports whether the parent of tombstonePath[0] is on each of paths, or was pruned from it.
func (t *transaction) isParentShared(c *change, tombstonePath []revtree.RevisionID, paths iter.Seq[[]revtree.RevisionID]) bool {
	for path := range paths {
		if len(tombstonePath) < 2 {
			return false
		}
		parent := tombstonePath[1]
		if !isOnPath(path, parent) && (parent.Generation() >= path[len(path)-1].Generation() || !t.wasPruned(c, parent)) {
			return false
		}
	}
	return true
}
