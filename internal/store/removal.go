package store

import (
	"slices"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/layout"
)

// applyRemoval hides c if removal is complete and covers it, and drops c if that is also confirmed. origin is the sender's epoch.
func (t *transaction) applyRemoval(c *change, removal *Removal, origin uint64, result *MergeResult) error {
	defer func() {
		if result.Changed {
			t.database.refetches.repeated.remove(c.id)
		}
	}()
	if removal.IsDiscarded {
		return t.applyDiscard(c, removal, result)
	}
	if removal.IsDisplaced {
		t.noteDisplacedForward(c)
		if t.repeatUpload(c, result); len(removal.VersionVector) == 0 {
			return nil
		}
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
	// Reserved entries are derived from the routing state, and a server does not merge them from a push that it covers.
	covers, isComplete := removal.VersionVector.Dominates(c.state.ListWriterEntries()) && !t.mustUploadFirst(c, removal), removal.IsComplete || removal.Confirmed
	if covers && removal.Confirmed && !c.mustRetain(removal) {
		result.Changed, result.Dropped, result.HasDroppedUpload = true, true, !c.isPulledOnly()
		t.storeRemoval(c, removal, origin)
		return nil
	}
	t.repeatUnverifiedUpload(c, removal, origin, covers, result)
	if marker := t.database.refetches.find(c.id); !covers && marker.retainedAt != 0 && !marker.isPending && !c.isModified &&
		removal.Confirmed && removal.VersionVector.Dominates(marker.announced) {
		// Only the sequence that the retention has issued is unacknowledged. A pending marker would issue another, without end.
		return nil
	}
	if !covers && t.isOtherCreationAnnounced(c, removal) {
		t.repeatUpload(c, result)
	}
	c.markForRefetch(removal.VersionVector)
	result.Changed = c.setHidden(c.isHidden || covers && isComplete, origin) || result.Changed
	// The echo of a have set without the forwarded edits leaves the marker pending, for a request with OfferComparison.ForwardedHaveSet.
	if covers && removal.Confirmed && t.omitsForwardedEdits(c, removal) {
		return nil
	}
	if covers && removal.Confirmed {
		// A client whose edit this node has only forwarded needs the removal again, perhaps in a channel that the state never had.
		// So does one whose edit has taken another route. A backup that covers the former sequence may lack that edit.
		marker, hubEpochID := t.database.refetches.find(c.id), t.database.GetHubEpochID()
		if (marker.isPending || marker.hubEpochID != hubEpochID || !marker.announced.Dominates(removal.VersionVector)) && !c.state.VersionVector().Dominates(removal.VersionVector) {
			c.isModified, c.origin, c.removedHistory, result.Changed = true, origin, sortChannels(removal.Channels), true
		}
		c.refetch.action, c.refetch.announced, c.refetch.hubEpochID = refetchRetain, removal.VersionVector, hubEpochID
		t.database.refetches.retained.add(c.id, 0)
		if t.database.refetches.find(c.id).retainedAt == 0 {
			t.database.refetches.unconfirmed.findQueue(c.id).releaseAll()
		}
	} else if covers && isComplete {
		t.database.refetches.unconfirmed.findQueue(c.id).add(c.id, origin)
	}
	return nil
}

// omitsForwardedEdits reports whether removal lacks an edit that the hubs have accepted from this node, and that the next request of c names.
func (t *transaction) omitsForwardedEdits(c *change, removal *Removal) bool {
	d := t.database
	return !d.subscription.Load().MeetsHistory(c.previous.Channels) && d.hasAcceptedRecord(c.id) && !removal.VersionVector.Dominates(d.refetches.find(c.id).announced)
}

// updateStub records removal in an eviction marker or a corrupt record, for this node's clients. A document that
// the node has never held leaves no record, except after QueryRemovals or requestRemoval.
func (t *transaction) updateStub(c *change, removal *Removal, origin uint64) (isChanged bool) {
	switch isForwarded := len(t.database.refetches.find(c.id).announced) > 0; {
	case len(removal.VersionVector) == 0:
	case !c.previous.Exists() && isForwarded && !removal.Confirmed:
	case !c.previous.Exists() && removal.Confirmed && (isForwarded || len(removal.Channels) > 0 && t.database.refetches.queries.hasQuery(c.id)):
		t.storeRemoval(c, removal, origin)
		return true
	case !c.previous.Exists():
		c.refetch.action = refetchClear
	case c.loadError == nil && c.evictedVersion.Dominates(removal.VersionVector) && (!removal.Confirmed || !t.hasUnverifiedMarker(c)):
		t.updateRemovalRequest(c)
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
	if t.hasUnverifiedMarker(c) {
		c.evictedVersion = nil
	}
	c.hubEpochID = t.database.GetHubEpochID()
	c.isEvictedVersionReplicated = !removal.IsSingleCopy && (c.isEvictedVersionReplicated || removal.VersionVector.Dominates(c.evictedVersion))
	c.evictedVersion = c.evictedVersion.Union(removal.VersionVector)
	if len(removal.Channels) == 0 {
		// The upstream may have echoed only this state, and a client may still hold one that this node forwarded earlier.
		c.evictedVersion = c.evictedVersion.Union(t.database.refetches.find(c.id).dropped)
	}
	t.updateRemovalRequest(c)
	t.replaceWithEvictionMarker(c)
	c.origin, c.removedHistory = origin, sortChannels(removal.Channels)
}

// updateRemovalRequest ends the request for the eviction marker c once that covers every announced edit. No feed brings
// a later removal to a node that has dropped the document, and the author of a forwarded edit needs one to drop it too.
// A tablet that drops a state ends it anyway: a restore may have lost the announced version, and a stale upstream would return the state.
func (t *transaction) updateRemovalRequest(c *change) {
	c.refetch.action = refetchClear
	isTabletDrop := t.database.isTablet() && c.state.LeafCount() > 0
	if marker := t.database.refetches.find(c.id); marker.isPending && !isTabletDrop && !c.evictedVersion.Dominates(marker.announced) {
		c.refetch.action = refetchMark
	}
}

// replaceWithEvictionMarker deletes the state of c, if it has one.
func (t *transaction) replaceWithEvictionMarker(c *change) {
	if c.state.LeafCount() > 0 {
		t.database.writers.retireWriter(c.id, c.state.VersionVector())
		c.state, c.isReplaced = new(revtree.State), true
		t.database.collector.reclaimer.noteDrop(t.database)
	}
	t.database.refetches.unconfirmed.findQueue(c.id).remove(c.id)
	t.database.refetches.retained.remove(c.id)
	c.isModified, c.isHidden, c.origin = true, false, 0
}

// mustRetain reports whether a restore of the only hub could still need the state of c. Neither time nor a full disk
// ends that: a refused write is reported, and a lost edit is not.
func (c *change) mustRetain(removal *Removal) bool { return removal.IsSingleCopy && !c.isPulledOnly() }

// isPulledOnly reports whether every edit in the state of c came from an upstream.
func (c *change) isPulledOnly() bool {
	return !c.hasOwnEdit && (!c.previous.IsHeld() || c.previous.Flags&layout.FlagPulledOnly != 0)
}

// computeRemovalFlags returns the flags of the next header that concern dropping.
func (c *change) computeRemovalFlags(tracksPulledOnly bool) (flags uint64) {
	isHeld := c.state.LeafCount() > 0
	if isHeld && (c.isHidden || IsPendingRecordID(c.id)) {
		flags |= layout.FlagHidden
	}
	if isHeld && tracksPulledOnly && c.isPulledOnly() {
		flags |= layout.FlagPulledOnly
	}
	if isHeld && len(c.state.Routing().Requests) > 0 && !IsPendingRecordID(c.id) {
		flags |= layout.FlagUnanswered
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
	if pointer.IsHidden() {
		removal.HubEpochID = d.refetches.find(id).hubEpochID
	}
	if marker := d.refetches.find(id); pointer.IsHidden() && !marker.isPending {
		// A client may hold edits that the upstream has, and the retained state lacks.
		removal.VersionVector = removal.VersionVector.Union(marker.announced)
	}
}

// isRemovedBySingleCopy reports whether id is dropped or retained without a second hub's confirmation.
func (d *Database) isRemovedBySingleCopy(id string, pointer *layout.Header) bool {
	return pointer.IsEvicted() && pointer.Flags&layout.FlagReplicated == 0 || pointer.IsHidden() && d.refetches.find(id).retainedAt != 0
}

// OmitDownloadsOutside removes from entries, in place, the visible states without an edit of this node
// that are in none of channels, and for which isOmittable returns true.
func (d *Database) OmitDownloadsOutside(entries []Entry, channels []string, isOmittable func(Entry) bool) ([]Entry, error) {
	set, isOutside := layout.NewChannelSet(channels, false), map[string]bool{}
	err := d.readHeaders(len(entries), func(index int) string { return entries[index].ID }, func(_ *reader, index int, pointer *layout.Header) error {
		isOutside[entries[index].ID] = pointer.Sequence == entries[index].Sequence && pointer.IsVisible() &&
			pointer.Flags&layout.FlagPulledOnly != 0 && !set.MeetsCurrentChannels(pointer.Channels)
		return nil
	})
	return slices.DeleteFunc(entries, func(entry Entry) bool { return isOutside[entry.ID] && isOmittable(entry) }), err
}
