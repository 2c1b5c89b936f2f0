package store

import (
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/routing"
)

// The author of the current assignment may correct it without a read grant, and reads the document afterwards. It can learn the
// revision ids and counters of later edits, so naming them proves nothing. The functions of this file compute routing.Push.HasEveryEdit
// such that a correction neither follows another's edit nor leaves content that its sender may never have had.
// See journal/admission-review.md.

// isAssignedRevision reports whether leaf has asked for the current assignment of state, whose author therefore has its content.
func isAssignedRevision(state *revtree.State, leaf *revtree.Leaf) bool {
	revision := state.Routing().Current().Revision
	return revision == leaf.ID.RoutingRevision() || revision == routing.Revision{} && leaf.ID.Generation() == 1 && state.LeafCount() == 1
}

// hasEditEveryLeaf is HasEveryEdit for edit, which extends the leaves that isExtended selects. A stub would copy their attachments.
func (h *Handle) hasEditEveryLeaf(c *change, edit *Edit, isExtended func(*revtree.Leaf) bool) bool {
	return !h.hasUnreadableEdit(c) && c.state.HasEveryEdit(func(leaf *revtree.Leaf) bool {
		return isExtended(leaf) && (len(edit.AttachmentStubs) == 0 || h.mayKnowContent(c, leaf))
	})
}

// hasTransferEveryLeaf is HasEveryEdit for transfer. A merge keeps a leaf that the sender lists too, or that only its counters cover.
func (h *Handle) hasTransferEveryLeaf(c *change, transfer *revtree.Transfer) bool {
	return !h.hasUnreadableEdit(c) && c.state.HasEveryEdit(func(leaf *revtree.Leaf) bool {
		return transfer.VersionVector().CoversAny(leaf.Dots) && (h.mayKnowContent(c, leaf) || transfer.HasAncestor(leaf.ID))
	})
}

// mayKnowContent applies to the author of the current assignment of c, or of one that its push has just made.
// An unlisted forwarder only claims to act for that author.
func (h *Handle) mayKnowContent(c *change, leaf *revtree.Leaf) bool {
	isForwarderUnlisted := routing.GetClientName(h.access.Name) != h.access.Name
	return h.read.MeetsCurrentChannels(c.previous.Channels) || !isForwarderUnlisted && isAssignedRevision(c.state, leaf)
}

// isNonReadingAuthor reports whether h may correct the current assignment of state only as its author.
func (h *Handle) isNonReadingAuthor(state routing.State) bool {
	return !h.access.ReadAll && h.access.buildRoutingAccess().IsNonReadingAuthor(state.Current())
}

// hasUnreadableEdit reports whether another sender has edited c since h has assigned it to channels that h does not read.
func (h *Handle) hasUnreadableEdit(c *change) bool {
	stored := c.state.Routing()
	return h.isNonReadingAuthor(stored) && !stored.Current().HasOnlyAuthorEdits(c.state.SumLeaves())
}

// sumAuthorLeaves precedes a change of the tree of c, and returns the argument previousLeafSum of setRouting.
func (h *Handle) sumAuthorLeaves(c *change) (leafSum routing.Revision) {
	if h.isNonReadingAuthor(c.state.Routing()) {
		leafSum = c.state.SumLeaves()
	}
	return leafSum
}

// setRouting follows a change of the tree of c by h, and reports whether admitted changes the routing state.
func (h *Handle) setRouting(c *change, admitted routing.State, previousLeafSum routing.Revision) (isChanged bool) {
	if h.isNonReadingAuthor(admitted) {
		admitted = admitted.RecordAuthorLeaves(c.state.SumLeaves(), c.state.Routing(), previousLeafSum)
	}
	return c.state.SetRouting(admitted)
}
