package store

import (
	"slices"

	"github.com/portmere/coppice/internal/legacy"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/routing"
	"github.com/portmere/coppice/internal/store/layout"
)

// This file has every call of package legacy.

// migrateRouting gives state the routing of its record h, if an earlier format has stored none. The next change stores it.
func (d *Database) migrateRouting(id string, state *revtree.State, h *layout.Header) {
	if !state.HasRouting() && !IsPendingRecordID(id) {
		state.SetRouting(legacy.DeriveRouting(legacy.DescribeState(state), h.Channels.GetCurrentChannels(), !d.isTablet() && !d.isDownstream()))
	}
}

// migrateTransfer is migrateRouting for a transfer of release 0.4.0, or of a record that has not changed since.
func migrateTransfer(transfer *revtree.Transfer, batch *MergeBatch) {
	if !transfer.HasRouting() && transfer.Digest() != 0 {
		transfer.SetRouting(legacy.DeriveRouting(legacy.DescribeTransfer(transfer), nil, batch.FromHub))
	}
}

func describeSides(c *change, transfer *revtree.Transfer) (stored, received legacy.Side) {
	return legacy.Side{Tree: legacy.DescribeState(c.state), Routing: c.state.Routing()}, legacy.Side{Tree: legacy.DescribeTransfer(transfer), Routing: transfer.Routing()}
}

// reconcilePush returns push with the routing of transfer, less the migrated assignments that c has overruled for a sender with access.
// It returns push unchanged if transfer is nil.
func (h *Handle) reconcilePush(c *change, push routing.Push, transfer *revtree.Transfer, access Access) routing.Push {
	if transfer != nil && legacy.HasMigratedAssignment(transfer.Routing()) {
		stored, received := describeSides(c, transfer)
		push.State = legacy.ReconcilePush(received, stored, access.buildRoutingAccess(), !h.database.isDownstream(), push.HasEveryEdit)
		if h.replay.isRelease { // The sender may hold the document only by a channel that this hub has never assigned.
			push.State.History = revtree.UnionChannels(push.State.History, received.Routing.History)
		}
		if h.replay.acceptsMove && !slices.Equal(push.State.Channels(), received.Routing.Channels()) { // The administrator accepts a claim that has lost.
			push.State.Assignments, push.State.Requests = received.Routing.Assignments, received.Routing.Requests
		}
	}
	return push
}

// reconcilePull returns the routing of c without the migrated assignments that transfer has overruled.
func reconcilePull(c *change, transfer *revtree.Transfer) routing.State {
	if !legacy.HasMigratedAssignment(c.state.Routing()) {
		return c.state.Routing()
	}
	stored, received := describeSides(c, transfer)
	return legacy.ReconcilePull(stored, received, routing.Access{WriteAll: true})
}

// hasExportedRegister reports whether h merges the register of edit. Release 0.4.0 writes none into a discard file.
func (h *Handle) hasExportedRegister(edit *Edit) bool {
	return edit.Routing.State == nil && h.trustsLeaves() && (len(edit.Routing.ChannelNumbers) > 0 || legacy.HasRegister(edit.Routing, edit.Channels))
}

// routeOldExport is the editRouter of a leaf that release 0.4.0 has exported. mergeExportedRegister follows it.
func (h *Handle) routeOldExport(t *transaction, c *change, edit *Edit, added *revtree.Leaf) (routing.State, error) {
	switch {
	case h.hasExportedRegister(edit):
		return c.state.Routing(), validateChannels(revtree.UnionChannels(edit.Routing.ListHistory(), c.state.ChannelHistory()))
	case added != nil && legacy.HasRegister(edit.Routing, edit.Channels):
		return routing.State{}, errRoutingRefused
	}
	return h.routeStockEdit(t, c, edit, added)
}

func (h *Handle) mergeExportedRegister(t *transaction, c *change, edit *Edit) {
	if d, ancestry := h.database, edit.Routing.Ancestry; h.hasExportedRegister(edit) {
		lacksLeaves := ancestry != nil && !ancestry.AppliesTo(ancestry.DocumentID, c.state, t.buildPrunedLookup(c))
		legacy.MergeExport(c.state, edit.Path[0], edit.Routing, !d.isTablet() && !d.isDownstream(), lacksLeaves)
	}
}

// isDerivedFromOlderTree reports whether both have only migrated assignments, and c includes the tree of transfer, which then adds nothing.
func isDerivedFromOlderTree(c *change, transfer *revtree.Transfer) bool {
	return transfer.RoutingDigest() == 0 && c.state.RoutingDigest() == 0 && transfer.Routing().IsAssigned() && len(transfer.Routing().Requests) == 0 &&
		c.state.VersionVector().Dominates(transfer.VersionVector())
}

// The rest of this file serves only nodes that still run 0.4.0.

// updateRegister lets a node of 0.4.0 derive the routing of c, before a server stores it.
func (d *Database) updateRegister(c *change) {
	if !c.isModified || d.isTablet() || !c.state.Routing().IsAssigned() {
		return
	}
	previousDigest := c.state.Digest()
	legacy.UpdateRegister(c.state, c.state.Routing().Current(), c.state.HasDeleteConflict())
	if c.state.Digest() != previousDigest {
		c.origin = 0
	}
}

// hasUnverifiedRegister reports whether the register of transfer, from a sender without the assign grant, keeps it from being merged into c.
func (h *Handle) hasUnverifiedRegister(c *change, transfer *revtree.Transfer) bool {
	stored, received := describeSides(c, transfer)
	return !h.access.buildRoutingAccess().CanAssign && (legacy.IsRegisterInflated(stored.Tree, received.Tree) || legacy.HasUnknownHubMove(received, stored))
}

// WithoutRouting returns a Handle for a session with release 0.4.0. Its transfers, deltas and digests omit the routing state.
func (h *Handle) WithoutRouting() *Handle {
	extended := *h
	extended.omitsRouting = true
	return &extended
}

// convertDigest returns digest, which includes routingDigest, as the peer of h computes it.
func (h *Handle) convertDigest(digest, routingDigest revtree.Digest) revtree.Digest {
	if h.omitsRouting {
		return digest - routingDigest
	}
	return digest
}
