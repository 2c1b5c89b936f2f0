package store

import (
	"time"

	"github.com/portmere/coppice/internal/residency"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/layout"
)

// OwnEditRetention is how long a node keeps a removed document with edits that it uploaded, if only
// one hub holds them. It is the age of the oldest backup whose restore loses none of those edits.
// A full disk does not shorten it: a refused write is reported, and a lost edit is not.
const OwnEditRetention = 30 * 24 * time.Hour

// hasRetentionExpired takes a refetchRequest.retainedAt, which is 0 before the retention has begun.
func hasRetentionExpired(retainedAt int64) bool {
	return retainedAt != 0 && time.Since(time.Unix(retainedAt, 0)) >= OwnEditRetention
}

// applyRemoval follows residency.Location.ApplyRemoval. origin is the sender's epoch.
func (t *transaction) applyRemoval(c *change, removal *Removal, origin uint64, result *MergeResult) error {
	if removal.IsDiscarded {
		return t.applyDiscard(c, removal, result)
	}
	switch isSalvaged, err := t.salvageLeaves(c, removal.VersionVector); {
	case err != nil:
		return err
	case isSalvaged: // The marker stays pending, so the upstream answers again once it has the leaves.
		result.Changed = true
		t.noteOwnEdit(c, revtree.Result{Changed: true})
		return nil
	case *t.database.subscription.Load() == nil:
		return nil
	case c.state.LeafCount() == 0:
		result.Changed = t.updateStub(c, removal, origin)
		return nil
	}
	t.noteOwnEdit(c, c.state.ReissueUnproven(removal.VersionVector, t.buildOptions(c, nil)))
	if len(removal.VersionVector) == 0 {
		if c.isHidden {
			return nil
		}
		return ErrDiscardedUpstream
	}
	covers, isComplete := removal.VersionVector.Dominates(c.listRequiredEntries()) && !t.mustUploadFirst(c, removal), removal.IsComplete || removal.Confirmed
	location := c.getLocation().ApplyRemoval(residency.Removal{
		CoversState: covers, IsComplete: isComplete, IsDurable: removal.Confirmed && !t.mustRetain(c, removal),
	})
	if location == residency.Absent {
		result.Changed, result.Dropped = true, true
		t.storeRemoval(c, removal, origin)
		if len(removal.Channels) == 0 {
			// The upstream may have echoed only this state, and a client may still hold one that this node forwarded earlier.
			c.evictedVersion = c.evictedVersion.Union(t.database.refetches.find(c.id).dropped)
		}
		return nil
	}
	c.markForRefetch(removal.VersionVector)
	result.Changed = c.setHidden(location == residency.Hidden, origin)
	if covers && removal.Confirmed {
		c.refetch.action, c.refetch.announced = refetchRetain, removal.VersionVector
		t.database.ReleaseUnconfirmedRemovals()
	} else if covers && isComplete {
		t.database.refetches.unconfirmed.add(c.id, origin)
	}
	return nil
}

// listRequiredEntries returns what an upstream must have seen before it can take c away. A pulled-only state has
// no reserved entry but its upstreams' and those that it has derived from them, which it may have no grant to upload.
func (c *change) listRequiredEntries() revtree.VersionVector {
	if c.isPulledOnly() {
		return c.state.ListWriterEntries()
	}
	return c.state.VersionVector()
}

func (c *change) getLocation() residency.Location {
	switch {
	case c.state.LeafCount() == 0:
		return residency.Absent
	case c.isHidden:
		return residency.Hidden
	default:
		return residency.Visible
	}
}

// updateStub records removal in an eviction marker or a corrupt record, for this node's clients. A document that
// the node has never held leaves no record, except after QueryRemovals.
func (t *transaction) updateStub(c *change, removal *Removal, origin uint64) (isChanged bool) {
	switch {
	case len(removal.VersionVector) == 0:
	case !c.previous.Exists() && removal.Confirmed && len(removal.Channels) > 0 && t.database.refetches.queries.hasQuery(c.id):
		t.storeRemoval(c, removal, origin)
		c.removedHistory = sortChannels(removal.Channels)
		return true
	case !c.previous.Exists(), c.loadError == nil && c.evictedVersion.Dominates(removal.VersionVector):
		c.refetch.action = refetchClear
	case removal.Confirmed:
		t.storeRemoval(c, removal, origin)
		return true
	default:
		c.markForRefetch(removal.VersionVector)
	}
	return false
}

// storeRemoval replaces c with an eviction marker that passes the confirmed removal on.
func (t *transaction) storeRemoval(c *change, removal *Removal, origin uint64) {
	c.isEvictedVersionReplicated = !removal.IsSingleCopy && (c.isEvictedVersionReplicated || removal.VersionVector.Dominates(c.evictedVersion))
	c.evictedVersion, c.refetch.action = c.evictedVersion.Union(removal.VersionVector), refetchClear
	t.replaceWithEvictionMarker(c)
	c.origin = origin
}

// replaceWithEvictionMarker deletes the state of c, if it has one.
func (t *transaction) replaceWithEvictionMarker(c *change) {
	if c.state.LeafCount() > 0 {
		t.database.writers.retireWriter(c.id, c.state.VersionVector())
		c.state, c.isReplaced = new(revtree.State), true
	}
	t.database.refetches.unconfirmed.remove(c.id)
	c.isModified, c.isHidden, c.origin = true, false, 0
}

// mustRetain reports whether a restore of the only hub could still need the state of c.
func (t *transaction) mustRetain(c *change, removal *Removal) bool {
	return removal.IsSingleCopy && !c.isPulledOnly() && !hasRetentionExpired(t.database.refetches.find(c.id).retainedAt)
}

// isPulledOnly reports whether every edit in the state of c came from an upstream.
func (c *change) isPulledOnly() bool {
	return !c.hasOwnEdit && (!c.previous.IsHeld() || c.previous.Flags&layout.FlagPulledOnly != 0)
}

// computeRemovalFlags returns the flags of the next header that concern dropping.
func (c *change) computeRemovalFlags(subscription layout.ChannelSet) (flags uint64) {
	isHeld := c.state.LeafCount() > 0
	if isHeld && c.isHidden {
		flags |= layout.FlagHidden
	}
	if isHeld && subscription != nil && c.isPulledOnly() {
		flags |= layout.FlagPulledOnly
	}
	if !isHeld && c.isEvictedVersionReplicated {
		flags |= layout.FlagReplicated
	}
	return flags
}

// relayConfirmation passes on the confirmation that this node has received for an eviction marker or a hidden document.
func (d *Database) relayConfirmation(id string, pointer *layout.Header, removal *Removal) {
	removal.IsSingleCopy = len(removal.VersionVector) > 0 && d.isRemovedBySingleCopy(id, pointer)
	removal.Confirmed = removal.IsSingleCopy || len(removal.VersionVector) > 0 && pointer.IsEvicted()
	if marker := d.refetches.find(id); pointer.IsHidden() && !marker.isPending {
		// A client may hold edits that the upstream has, and the retained state lacks.
		removal.VersionVector = removal.VersionVector.Union(marker.announced)
	}
}

// isRemovedBySingleCopy reports whether id is dropped or retained without a second hub's confirmation.
func (d *Database) isRemovedBySingleCopy(id string, pointer *layout.Header) bool {
	return pointer.IsEvicted() && pointer.Flags&layout.FlagReplicated == 0 || pointer.IsHidden() && d.refetches.find(id).retainedAt != 0
}
