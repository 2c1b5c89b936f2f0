package store

import (
	"errors"
	"slices"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/routing"
)

// routeStockEdit is the editRouter of a replicated edit, which carries no assignments.
func (h *Handle) routeStockEdit(t *transaction, c *change, edit *Edit, added *revtree.Leaf) (routing.State, error) {
	stored, push := c.state.Routing(), routing.Push{Kind: routing.KindStock}
	if added != nil {
		leaf := describeLeaf(added, edit.Path)
		push.NewLeaves = []routing.Leaf{leaf}
		switch {
		case edit.Deleted && h.isStockDeletion(t, c, edit):
			push.State.Deletions = []routing.Deletion{{Revision: leaf.Revision}}
		case edit.Deleted:
		// Any other leaf neither moves nor re-creates the document, which spares a wide one the list.
		case len(stored.Deletions) > 0 || !slices.Equal(leaf.Channels, stored.Channels()):
			for _, other := range c.state.Leaves() {
				push.StoredLeaves = append(push.StoredLeaves, describeLeaf(other, nil))
			}
			push.HasEveryEdit = c.state.HasEveryEdit(func(other *revtree.Leaf) bool { return isOnPath(edit.Path, other.ID) })
		}
	}
	if h.database.isTablet() {
		return routing.ApplyStockPush(stored, push), h.checkTabletChange(c, edit.Channels)
	}
	admission, err := h.admitChange(h.database.describeServer(c), c, push)
	if added == nil && errors.Is(err, ErrForbidden) && h.read.MeetsHistory(c.previous.Channels) && h.CheckUploadGrant() == nil {
		err = errCovered
	}
	return admission.State, err
}

// describeLeaf takes the path of leaf, newest first, or nil.
func describeLeaf(leaf *revtree.Leaf, path []revtree.RevisionID) routing.Leaf {
	described := routing.Leaf{Revision: leaf.ID.RoutingRevision(), Channels: leaf.Channels, IsDeleted: leaf.Deleted}
	for _, ancestor := range path[min(1, len(path)):] {
		described.Ancestors = append(described.Ancestors, ancestor.RoutingRevision())
	}
	return described
}

func isOnPath(path []revtree.RevisionID, id revtree.RevisionID) bool {
	index := path[0].Generation() - id.Generation()
	return index < uint64(len(path)) && path[index] == id
}

// isStockDeletion reports whether the new tombstone in edit has left its author no live leaf: its parent is then an ancestor
// of each live leaf that it does not replace. Unlike routing.InferDeletions, it also consults the fingerprints.
func (h *Handle) isStockDeletion(t *transaction, c *change, edit *Edit) bool {
	if edit.IsDeletedAtSource {
		return true
	}
	offer := h.database.offeredLeaves.findOffer(offerKey{h.access.Name, c.id}, edit)
	wasPruned := offer.selectPrunedLookup(edit, h.database.RevsLimit(), t.buildPrunedLookup(c))
	for leaf := range c.state.AllLeaves() {
		if leaf.Deleted || isOnPath(edit.Path, leaf.ID) {
			continue
		}
		if len(edit.Path) == 1 {
			return false
		}
		parent, path := edit.Path[1], c.state.Path(leaf.ID)
		mayBePruned := wasPruned != nil && parent.Generation() < path[len(path)-1].Generation()
		if !isOnPath(path, parent) && (!mayBePruned || !wasPruned(parent)) {
			return false
		}
	}
	return true
}
