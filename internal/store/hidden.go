package store

import (
	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/layout"
)

// A document is hidden from the moment an upstream reports that a state which covers it has left
// the subscription, until it is safe to drop. Readers and this node's clients see a stub. The state
// stays, with its attachments, and is still uploaded.

// WithHidden returns a Handle that reads hidden documents, for uploading them. Their entries are
// Departed but not Dropped.
func (h *Handle) WithHidden() *Handle {
	extended := *h
	extended.readsHidden = true
	return &extended
}

// isRemoved reports whether h sees document as an eviction marker.
func (h *Handle) isRemoved(document *layout.Header) bool {
	return document.IsEvicted() || document.IsHidden() && !h.readsHidden
}

// setHidden enters a change of visibility into the feed. origin is that of the entry.
func (c *change) setHidden(isHidden bool, origin uint64) (isChanged bool) {
	if c.isHidden == isHidden {
		return false
	}
	c.isHidden, c.isModified, c.origin = isHidden, true, origin
	return true
}

// isRemoved reports whether the loaded document c is hidden, or was dropped after a removal.
func (c *change) isRemoved() bool {
	return c.isHidden || c.state.LeafCount() == 0 && len(c.evictedVersion) > 0
}

// resolveParent is State.ResolveParent, except that a hidden state has no leaf to extend.
func (c *change) resolveParent(parent revtree.RevisionID) (*revtree.Leaf, error) {
	if c.isHidden {
		return new(revtree.State).ResolveParent(parent)
	}
	return c.state.ResolveParent(parent)
}

// addLeaf is State.Edit for the result of resolveParent, and returns the id of the new leaf.
// In a hidden or dropped document, or after an exhausted parent, it starts a new branch.
func (c *change) addLeaf(parent revtree.RevisionID, leaf revtree.Leaf, options revtree.Options) (_ revtree.RevisionID, err error) {
	switch {
	case c.isHidden, c.state.LeafCount() == 0 && c.previous.IsEvicted():
		leaf.ID = document.GenerateBranchID(leaf.ID)
		_, err = c.state.AddPath(leaf, []revtree.RevisionID{leaf.ID}, options)
	case parent.IsExhausted():
		return c.state.RestartBranch(parent, leaf, options)
	default:
		err = c.state.Edit(parent, leaf, options)
	}
	return leaf.ID, err
}
