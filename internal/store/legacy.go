package store

import (
	"github.com/portmere/coppice/internal/legacy"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/routing"
	"github.com/portmere/coppice/internal/store/layout"
)

// This file has every call of package legacy.

// migrateRouting gives state the routing of its record h, if an earlier format has stored none. The next change stores it.
func (d *Database) migrateRouting(state *revtree.State, h *layout.Header) {
	if !state.HasRouting() {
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

// reconcilePush returns the routing of transfer without the migrated assignments that c has overruled.
func (h *Handle) reconcilePush(c *change, transfer *revtree.Transfer, hasEveryEdit bool) routing.State {
	if !legacy.HasMigratedAssignment(transfer.Routing()) {
		return transfer.Routing()
	}
	stored, received := describeSides(c, transfer)
	return legacy.ReconcilePush(received, stored, h.access.buildRoutingAccess(), !h.database.isDownstream(), hasEveryEdit)
}

// reconcilePull returns the routing of c without the migrated assignments that transfer has overruled.
func reconcilePull(c *change, transfer *revtree.Transfer) routing.State {
	if !legacy.HasMigratedAssignment(c.state.Routing()) {
		return c.state.Routing()
	}
	stored, received := describeSides(c, transfer)
	return legacy.ReconcilePull(stored, received, routing.Access{WriteAll: true})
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
