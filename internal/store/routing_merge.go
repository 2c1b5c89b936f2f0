package store

import (
	"errors"
	"slices"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/routing"
)

// routeTransfer returns the routing state that the loaded document c has after the merge of transfer.
// It returns errCovered instead of refusing a transfer that adds nothing.
func (h *Handle) routeTransfer(t *transaction, c *change, transfer *revtree.Transfer, batch *MergeBatch) (admission routing.Admission, err error) {
	migrateTransfer(transfer, batch)
	switch d := h.database; {
	case IsPendingRecordID(c.id):
		return routing.Admission{}, nil
	case batch.FromUpstream && d.isDownstream() && (d.isTablet() || len(transfer.Routing().Requests) == 0):
		admission = d.routePull(c, transfer)
		// A depot's provisional creation of the id yields to the hubs' document, which this node therefore keeps.
		if admission.DisplacesStored && c.state.Routing().Assignments[0].IsFinal && !admission.State.Assignments[0].IsFinal {
			return routing.Admission{}, errCovered
		}
		return admission, nil
	case d.isTablet():
		admission, err = d.routePull(c, transfer), h.checkTabletChange(c, transfer.ChannelHistory())
		if err == nil && admission.DisplacesStored {
			err = &RefusalError{routing.ReasonOtherCreation}
		}
	case h.hasUnverifiedRegister(c, transfer):
		err = &RefusalError{routing.ReasonUnverifiedAssignment}
	default:
		push := routing.Push{Kind: routing.KindNative, State: transfer.Routing(), AncestorChannels: listAncestorChannels(c.state, transfer.Leaves())}
		if len(push.State.Requests) > 0 || push.State.IsAhead(c.state.Routing()) {
			push.HasEveryEdit = h.hasTransferEveryLeaf(c, transfer)
		}
		admission, err = h.admitChange(d.describeServer(c), c, push, transfer)
	}
	switch {
	case !errors.Is(err, ErrForbidden) || !h.isTransferCovered(t, c, transfer):
		return admission, err
	case t.hasUnverifiedMarker(c) && errors.As(err, new(*RefusalError)): // A sender without a write grant gets no record, and so another error.
		return admission, repeatedPushError{err}
	}
	return admission, errCovered
}

// needsRoutingDot reports whether the version vector must advance when a merge changes the routing state from stored to admitted.
// A client replaces its assignments with those of any state that covers its own, so a hub's earlier state, and a depot's
// state without the provisional assignments that the hub has copied, must not cover the result.
func (d *Database) needsRoutingDot(admitted, stored, received routing.State, isFromHub, isTreeChanged bool) bool {
	if hasIssuedMove(admitted, stored, received) {
		return true
	}
	isProvisional := func(assignment routing.Assignment) bool { return !assignment.IsFinal }
	if !d.isHub() || isTreeChanged && (isFromHub || !slices.ContainsFunc(admitted.Assignments, isProvisional)) {
		return false
	}
	admitted.Deletions, stored.Deletions = nil, nil // They are always joined.
	return admitted.Digest() != stored.Digest()
}

// isIncompleteCopy reports whether a client has the version vector of this hub's state stored, but not all of its assignments.
// A depot makes such a copy from a push, since it issues only the assignments that hold. That copy replaces the whole one on its clients,
// whose checkpoints have passed the hub's state. Only a new dot sends that again.
func (d *Database) isIncompleteCopy(transfer *revtree.Transfer, stored *revtree.State) bool {
	return d.isHub() && transfer.RoutingDigest() != 0 && transfer.Routing().OmitsAssignmentsOf(stored.Routing()) &&
		transfer.VersionVector().Dominates(stored.VersionVector())
}

// hasIssuedMove reports whether the current assignment of admitted is a move that neither input of the merge has.
func hasIssuedMove(admitted, stored, received routing.State) bool {
	current := admitted.Current()
	isCurrent := func(other routing.Assignment) bool {
		return other.Number == current.Number && other.IsFinal == current.IsFinal && other.Time == current.Time
	}
	return current.Number > 0 && !slices.ContainsFunc(stored.Assignments, isCurrent) && !slices.ContainsFunc(received.Assignments, isCurrent)
}

// routePull applies routing.Pull. A tablet that syncs with another carries its requests to a server, as far as they continue its own.
func (d *Database) routePull(c *change, transfer *revtree.Transfer) routing.Admission {
	local, served := reconcilePull(c, transfer), transfer.Routing()
	if !c.state.HasRouting() {
		return routing.Admission{State: served}
	} else if isDerivedFromOlderTree(c, transfer) {
		return routing.Admission{State: c.state.Routing()}
	}
	isServedTombstone, isLocalTombstone := revtree.BuildTombstoneLookup(transfer.Leaves()), revtree.BuildTombstoneLookup(c.state.AllLeaves())
	isTreeCovered := transfer.VersionVector().Dominates(c.state.VersionVector())
	// State.SetRouting removes the marks of the tombstones that the merge supersedes.
	isTombstone := func(revision routing.Revision) bool {
		return isServedTombstone(revision) || !isTreeCovered && isLocalTombstone(revision)
	}
	if len(local.Requests) == 0 || isTreeCovered && len(served.Requests) > 0 {
		local.Requests = served.Requests
	} else {
		local = local.ExtendRequests(served.Requests)
	}
	// An unanswered local creation merges with any document that the link may read. The server judges its push as an edit.
	merged, displacesLocal := routing.Pull(local, served, routing.Access{WriteAll: true}, isTreeCovered, isTombstone)
	return routing.Admission{State: merged, DisplacesStored: displacesLocal}
}

// isTransferCovered reports whether this node has, or has dropped, everything in transfer.
func (h *Handle) isTransferCovered(t *transaction, c *change, transfer *revtree.Transfer) bool {
	required := transfer.ListWriterEntries()
	if c.state.LeafCount() == 0 {
		return len(required) > 0 && c.evictedVersion.Proves(c.id, required)
	}
	// After an import without a version vector, a reader has entries that no node can bring here.
	isReadOnly := !h.access.WriteAll && len(h.write) == 0
	isTreeCovered := len(required) > 0 && c.state.VersionVector().Proves(c.id, required) || isReadOnly && transfer.HasLeavesOf(c.state)
	// An inflated counter proves nothing, but the ids can.
	isUnknown := func(leaf *revtree.Leaf) bool { return !c.state.Contains(leaf.ID) && !t.wasPruned(c, leaf.ID) }
	isTreeCovered = isTreeCovered || len(required) > 0 && c.state.VersionVector().Dominates(required) &&
		!slices.ContainsFunc(slices.Collect(transfer.Leaves()), isUnknown)
	return isTreeCovered && c.state.Routing().Covers(transfer.Routing(), revtree.BuildTombstoneLookup(c.state.AllLeaves()))
}

// replaceCreation empties the working copy of c, which a pending record now holds. restore undoes that.
func (t *transaction) replaceCreation(c *change) (restore func()) {
	state, isReplaced := c.state, c.isReplaced
	t.database.writers.retireWriter(c.id, state.VersionVector())
	c.state, c.isReplaced = new(revtree.State), true
	return func() { c.state, c.isReplaced = state, isReplaced }
}

// isReplay reports whether h repeats the push of a pending record.
func (h *Handle) isReplay() bool { return h.replay.blobs != nil }
