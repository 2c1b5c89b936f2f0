package store

import (
	"errors"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/routing"
)

// routeTransfer returns the routing state that the loaded document c has after the merge of transfer.
// It returns errCovered instead of refusing a transfer that adds nothing.
func (h *Handle) routeTransfer(c *change, transfer *revtree.Transfer, batch *MergeBatch) (admission routing.Admission, err error) {
	migrateTransfer(transfer, batch)
	switch d := h.database; {
	case batch.FromUpstream && d.isDownstream() && (d.isTablet() || len(transfer.Routing().Requests) == 0):
		return d.routePull(c, transfer), nil
	case d.isTablet():
		admission, err = d.routePull(c, transfer), h.checkTabletChange(c, transfer.ChannelHistory())
		if err == nil && admission.DisplacesStored {
			err = &RefusalError{routing.ReasonOtherCreation}
		}
	default:
		push := routing.Push{Kind: routing.KindNative, State: transfer.Routing()}
		if len(push.State.Requests) > 0 || push.State.IsAhead(c.state.Routing()) {
			push.HasEveryEdit = c.state.HasEveryEdit(func(leaf *revtree.Leaf) bool { return transfer.VersionVector().CoversAny(leaf.Dots) })
		}
		push.State = h.reconcilePush(c, transfer, push.HasEveryEdit)
		admission, err = h.admitChange(d.describeServer(c), c, push)
	}
	if errors.Is(err, ErrForbidden) && h.isTransferCovered(c, transfer) {
		err = errCovered
	}
	return admission, err
}

// routePull applies routing.Pull. A tablet that syncs with another carries its requests to a server, unless it has its own.
func (d *Database) routePull(c *change, transfer *revtree.Transfer) routing.Admission {
	local, served := reconcilePull(c, transfer), transfer.Routing()
	if !c.state.HasRouting() {
		return routing.Admission{State: served}
	}
	isServedTombstone, isLocalTombstone := revtree.BuildTombstoneLookup(transfer.Leaves()), revtree.BuildTombstoneLookup(c.state.AllLeaves())
	isTreeCovered := transfer.VersionVector().Dominates(c.state.VersionVector())
	// State.SetRouting removes the marks of the tombstones that the merge supersedes.
	isTombstone := func(revision routing.Revision) bool {
		return isServedTombstone(revision) || !isTreeCovered && isLocalTombstone(revision)
	}
	if len(local.Requests) == 0 || isTreeCovered && len(served.Requests) > 0 {
		local.Requests = served.Requests
	}
	// The store does not know the grants of its link, so it merges a local creation with a document that the link may read.
	merged, displacesLocal := routing.Pull(local, served, routing.Access{WriteAll: true}, isTreeCovered, isTombstone)
	return routing.Admission{State: merged, DisplacesStored: displacesLocal}
}

// isTransferCovered reports whether this node has, or has dropped, everything in transfer.
func (h *Handle) isTransferCovered(c *change, transfer *revtree.Transfer) bool {
	required := transfer.ListWriterEntries()
	if c.state.LeafCount() == 0 {
		return len(required) > 0 && c.evictedVersion.Proves(c.id, required)
	}
	// After an import without a version vector, a reader has entries that no node can bring here.
	isReadOnly := !h.access.WriteAll && len(h.write) == 0
	isTreeCovered := len(required) > 0 && c.state.VersionVector().Proves(c.id, required) || isReadOnly && transfer.HasLeavesOf(c.state)
	return isTreeCovered && c.state.Routing().Covers(transfer.Routing(), revtree.BuildTombstoneLookup(c.state.AllLeaves()))
}

// replaceCreation empties the working copy of c, which a pending record now holds. restore undoes that.
func (t *transaction) replaceCreation(c *change) (restore func()) {
	state, isReplaced := c.state, c.isReplaced
	t.database.writers.retireWriter(c.id, state.VersionVector())
	c.state, c.isReplaced = new(revtree.State), true
	return func() { c.state, c.isReplaced = state, isReplaced }
}
