package store

import (
	"iter"
	"slices"

	"github.com/portmere/coppice/internal/revhistory"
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
	if t.awaitsOfferedLeaf(c, edit) {
		if edit.Deleted {
			h.database.offeredLeaves.deferTombstone(h.access.Name, offerKey{c.id, edit.Path[0]})
		}
		return nil
	}
	tombstonePaths, livePaths := h.listUnjudgedTombstones(c, edit), iterateLivePaths(c.state, edit)
	if len(tombstonePaths) > 1 {
		livePaths = slices.Values(slices.Collect(livePaths))
	}
	// The verdict depends only on the parent, which is zero if the path has none.
	verdicts := map[revtree.RevisionID]bool{}
	for _, path := range tombstonePaths {
		c.judgedTombstones = append(c.judgedTombstones, path[0])
		if t.isMergeTombstone(c, edit, path[0]) {
			continue
		}
		var parent revtree.RevisionID
		if len(path) > 1 {
			parent = path[1]
		}
		if _, found := verdicts[parent]; !found {
			verdicts[parent] = t.isParentShared(c, path, livePaths)
		}
		if verdicts[parent] {
			deletions = append(deletions, routing.Deletion{Revision: path[0].RoutingRevision()})
		} else if t.mayServersMerge() && t.isParentPrunedAncestor(c, parent, livePaths) {
			// The sender has deleted a false conflict, and keeps its descendant. The mark keeps that from undoing an automatic merge.
			deletions = append(deletions, routing.Deletion{Revision: path[0].RoutingRevision(), IsOverridden: true, IsPresumed: true})
		}
	}
	return deletions
}

// mayServersMerge reports whether the policy may have auto_merge. A tablet knows only whether its upstream keeps history.
func (t *transaction) mayServersMerge() bool {
	return t.keepsHistory && (t.database.isTablet() || t.database.Policy().AutoMerge)
}

// isParentPrunedAncestor reports whether parent was pruned, and precedes one of paths.
func (t *transaction) isParentPrunedAncestor(c *change, parent revtree.RevisionID, paths iter.Seq[[]revtree.RevisionID]) bool {
	if parent.IsZero() || !t.wasPruned(c, parent) {
		return false
	}
	for path := range paths {
		if parent.Generation() < path[len(path)-1].Generation() {
			return true
		}
	}
	return false
}

// isMergeTombstone reports whether the tombstone id, which is that of edit or a stored leaf, names a merge.
// Its parent may be an ancestor of a later winner, but nobody has deleted the document.
func (t *transaction) isMergeTombstone(c *change, edit *Edit, id revtree.RevisionID) bool {
	if id == edit.Path[0] {
		return revhistory.IsMergeTombstone(&revtree.Leaf{Deleted: true, Body: edit.Body})
	}
	leaf, err := (&Document{ID: c.id, reader: t.reader}).LoadLeaf(c.state.Leaf(id))
	return err == nil && revhistory.IsMergeTombstone(leaf)
}

// awaitsOfferedLeaf reports whether a leaf of the offer of edit has yet to arrive. Each search resumes
// where the previous one ended, so that all leaves of a wide offer together take linear time.
func (t *transaction) awaitsOfferedLeaf(c *change, edit *Edit) bool {
	for offset := range edit.OfferedLeaves {
		index := (c.awaitedLeafIndex + offset) % len(edit.OfferedLeaves)
		if id := edit.OfferedLeaves[index]; !isOnPath(edit.Path, id) && !c.state.Contains(id) && !t.wasPruned(c, id) {
			c.awaitedLeafIndex = index
			return true
		}
	}
	return false
}

// listUnjudgedTombstones returns the paths of the tombstone in edit, and of the stored ones that have waited for edit.
func (h *Handle) listUnjudgedTombstones(c *change, edit *Edit) (paths [][]revtree.RevisionID) {
	if edit.Deleted {
		paths = append(paths, edit.Path)
	}
	// A document with neither a live leaf nor a deletion still waits for a leaf, even if its offer is lost.
	if c.state.LiveLeafCount() == 0 && len(c.state.Routing().Deletions) == 0 {
		for leaf := range c.state.AllLeaves() {
			paths = append(paths, c.state.Path(leaf.ID))
		}
		return paths
	}
	for _, id := range edit.OfferedLeaves {
		if leaf := c.state.Leaf(id); leaf != nil && leaf.Deleted {
			if _, isDeferred := h.database.offeredLeaves.findOffer(h.access.Name, offerKey{c.id, id}); isDeferred {
				paths = append(paths, c.state.Path(id))
			}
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
