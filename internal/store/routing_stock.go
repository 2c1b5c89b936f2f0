package store

import (
	"errors"
	"iter"
	"slices"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/routing"
)

// routeStockEdit is the editRouter of a replicated edit, which carries no assignments.
func (h *Handle) routeStockEdit(t *transaction, c *change, edit *Edit, added *revtree.Leaf) (routing.State, error) {
	stored, push := c.state.Routing(), routing.Push{Kind: routing.KindStock}
	if added != nil {
		leaf := describeLeaf(added, edit.Path)
		leaf.HasFormerChannels = edit.HasFormerChannels
		if h.database.isHub() && h.isTrusted() {
			leaf.ParentChannels = edit.ParentChannels
		}
		push.NewLeaves = []routing.Leaf{leaf}
		push.State.Deletions = h.inferStockDeletions(t, c, edit)
		if !h.read.MeetsHistory(c.previous.Channels) {
			push.SharedGeneration = findSharedGeneration(c.state, edit.Path)
		}
		// Any other leaf neither moves nor re-creates the document, which spares a wide one the list.
		if !edit.Deleted && (len(stored.Deletions) > 0 || !slices.Equal(leaf.Channels, stored.Channels())) {
			for _, other := range c.state.Leaves() {
				push.StoredLeaves = append(push.StoredLeaves, describeLeaf(other, nil))
			}
			push.HasEveryEdit = h.hasEditEveryLeaf(c, edit, func(other *revtree.Leaf) bool { return isOnPath(edit.Path, other.ID) })
		}
	} else {
		push.AncestorChannels = listAncestorChannels(c.state, slices.Values([]*revtree.Leaf{{ID: edit.Path[0], Channels: edit.Channels}}))
	}
	if h.database.isTablet() {
		return routing.ApplyStockPush(stored, push), h.checkTabletChange(c, edit.Channels)
	}
	admission, err := h.admitChange(h.database.describeServer(c), c, push, nil)
	if added == nil && errors.Is(err, ErrForbidden) && !h.replay.mayRetry(push) && h.mayHaveHeldRevision(c, edit.Path[0]) && h.CheckUploadGrant() == nil {
		err = errCovered
	}
	return admission.State, err
}

// listAncestorChannels returns routing.Push.AncestorChannels for the pushed leaves.
func listAncestorChannels(state *revtree.State, leaves iter.Seq[*revtree.Leaf]) (channels []string) {
	if !state.IsCopiedDeletion() {
		return nil
	}
	for leaf := range leaves {
		if !state.Contains(leaf.ID) || state.Leaf(leaf.ID) != nil {
			return nil
		}
		channels = revtree.UnionChannels(channels, leaf.Channels)
	}
	return channels
}

// mayRetry reports whether judgePush, after a refusal under o, must judge push again although it adds no revision.
func (o *replayOptions) mayRetry(push routing.Push) bool {
	return o.forbidsMoves && len(push.AncestorChannels) > 0
}

// mayHaveHeld reports whether h reads a channel that c has had, or c came from a stock peer with ancestors whose channels are unknown.
func (h *Handle) mayHaveHeld(c *change) bool {
	stored := c.state.Routing()
	return h.read.MeetsHistory(c.previous.Channels) || stored.IsAssigned() && stored.Assignments[0].Revision.Generation > 1
}

// mayHaveHeldRevision reports whether h reads a channel that c has had, or revision may be from before an administrator's copy of c.
// Only then does h learn that revision is already stored, which would confirm a guess of its body.
func (h *Handle) mayHaveHeldRevision(c *change, revision revtree.RevisionID) bool {
	return h.read.MeetsHistory(c.previous.Channels) || c.state.Routing().MayPrecedeCopy(revision.Generation())
}

// findSharedGeneration returns routing.Push.SharedGeneration for path, which is newest first.
func findSharedGeneration(state *revtree.State, path []revtree.RevisionID) uint64 {
	if state.LeafCount() == 0 {
		return 0
	}
	if index := slices.IndexFunc(path, state.Contains); index >= 0 {
		return path[index].Generation()
	}
	return 0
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
