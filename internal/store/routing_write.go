package store

import (
	"fmt"
	"slices"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/routing"
)

// An editRouter returns the routing state that a document has after an edit, or refuses the edit. It runs before the tree
// changes. added is the new leaf, or nil if a replicated edit adds none.
type editRouter func(added *revtree.Leaf) (routing.State, error)

// applyRoutedEdit is applyEdit for a write or a stock peer's revision.
func (h *Handle) applyRoutedEdit(t *transaction, c *change, edit *Edit) (revtree.RevisionID, error) {
	if edit.Path != nil && edit.Routing != nil {
		return h.applyImportedEdit(t, c, edit)
	}
	return h.applyEdit(t, c, edit, func(added *revtree.Leaf) (routing.State, error) {
		if edit.Path != nil {
			return h.routeStockEdit(t, c, edit, added)
		}
		return h.routeWrite(c, edit, describeWrite(c, edit, added))
	})
}

// describeWrite precedes the change of the tree by edit, whose parent is valid.
func describeWrite(c *change, edit *Edit, added *revtree.Leaf) routing.Write {
	write, liveLeafCount := routing.Write{Channels: edit.Channels, IsDeleted: edit.Deleted}, c.state.LiveLeafCount()
	if added != nil {
		write.Revision = added.ID.RoutingRevision()
	}
	if parent, _ := c.resolveParent(edit.Parent); parent != nil {
		write.Parent = &routing.Leaf{Channels: parent.Channels, IsDeleted: parent.Deleted}
		if !parent.Deleted {
			liveLeafCount--
		}
	}
	write.LeavesNoLiveLeaf = edit.Deleted && (liveLeafCount == 0 || c.isHidden)
	return write
}

// routeWrite returns the routing state of the loaded document c after write, which describes edit.
func (h *Handle) routeWrite(c *change, edit *Edit, write routing.Write) (routing.State, error) {
	d, stored := h.database, c.state.Routing()
	if c.isHidden && !d.isTablet() {
		return h.routeUnseenBranch(c, write)
	}
	written, err := routing.ApplyWrite(stored, write)
	if err != nil {
		return routing.State{}, fmt.Errorf("%w: %w", ErrLimitExceeded, err)
	}
	if d.isTablet() {
		return written, h.checkTabletChange(c, write.Channels)
	}
	namesChannels := len(write.Channels) > 0 && (write.Parent == nil || !slices.Equal(write.Channels, write.Parent.Channels))
	// A depot stores and uploads its own writes in any channel. The hub accepts its move from a channel that it does
	// not serve only if that corrects its own. Any other is a former holder's, and so only a listed conflict.
	server, current := d.describeServer(c), stored.Current()
	isUnserved := len(written.Requests) > 0 && !d.isServed(current.Channels)
	if isUnserved && (current.IsFinal || current.Author != "") {
		written.Requests, namesChannels = nil, true
	}
	// Admission checks only the channels of a request.
	if namesChannels && len(written.Requests) == 0 {
		if err := h.checkWriteRules(c.id, &c.previous, write.Channels); err != nil {
			return routing.State{}, err
		}
	}
	server.Access.ReadAll, server.Serves, server.IsDocumentHidden = true, nil, false
	push := routing.Push{Kind: routing.KindWrite, State: written, IsUnserved: isUnserved}
	if len(written.Requests) > 0 && write.Parent != nil {
		parent, _ := c.resolveParent(edit.Parent)
		push.HasEveryEdit = h.hasEditEveryLeaf(c, edit, func(leaf *revtree.Leaf) bool { return leaf.ID == parent.ID })
	}
	admission, err := h.admitChange(server, c, push, nil)
	return admission.State, err
}

// routeUnseenBranch is routeWrite for a new root whose author cannot read the stored document, and so does not move it.
func (h *Handle) routeUnseenBranch(c *change, write routing.Write) (routing.State, error) {
	stored := c.state.Routing()
	if !h.access.buildRoutingAccess().MayEdit(stored) {
		return routing.State{}, &RefusalError{routing.ReasonEditForbidden}
	}
	write.Channels = stored.Channels()
	return routing.ApplyWrite(stored, write)
}
