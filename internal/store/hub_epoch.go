package store

import (
	"slices"
	"sync"
	"sync/atomic"
)

// The only hub may lose a state that it has confirmed, and it then has a new epoch. So a depot stores that epoch with each
// single-copy confirmation. In any other epoch the confirmation is unverified: it covers no push, and no backup completes it.
// See journal/bug-1090-depot-confirms-a-lost-edit.md.

// hubEpochsKey holds hubEpochs.idsByShard.
const hubEpochsKey = "link/only-hub-epochs"

type hubEpochs struct {
	mutex      sync.Mutex
	idsByShard map[string]uint64
	// combinedID is the XOR of idsByShard.
	combinedID atomic.Uint64
	// hasProbed is set from NoteRemovalProbe until ReleaseAfterProbe.
	hasProbed atomic.Bool
}

// initialize takes the stored value of hubEpochsKey.
func (e *hubEpochs) initialize(idsByShard map[string]uint64) {
	var combinedID uint64
	for _, id := range idsByShard {
		combinedID ^= id
	}
	e.idsByShard = idsByShard
	e.combinedID.Store(combinedID)
}

// GetHubEpochID returns the epoch of the only hub as the upstreams have last reported it, or 0 in a fleet with two hubs.
func (d *Database) GetHubEpochID() uint64 { return d.backups.hubEpochs.combinedID.Load() }

// SetHubEpochID takes the report of an upstream for the shard with shardName.
func (d *Database) SetHubEpochID(shardName string, epochID uint64) {
	epochs := &d.backups.hubEpochs
	epochs.mutex.Lock()
	defer epochs.mutex.Unlock()
	if epochs.idsByShard[shardName] == epochID {
		return
	}
	epochs.combinedID.Store(epochs.combinedID.Load() ^ epochs.idsByShard[shardName] ^ epochID)
	epochs.idsByShard[shardName] = epochID
	_ = d.PutMetadataLazily(EncodeMetadata(hubEpochsKey, epochs.idsByShard)) // After a restart, the first report sets it again.
	d.AnnounceReplicaLoss()
}

// hasUnverifiedMarker reports whether the loaded document c is an eviction marker that only an earlier epoch of the only hub has confirmed.
func (t *transaction) hasUnverifiedMarker(c *change) bool {
	return len(c.evictedVersion) > 0 && !c.isEvictedVersionReplicated && c.hubEpochID != t.database.GetHubEpochID()
}

// A repeatedPushError refuses a push that an unverified eviction marker covers, which therefore becomes a pending record.
type repeatedPushError struct{ error }

func (e repeatedPushError) Unwrap() error { return e.error }

// HasForwardedPush reports whether this node has an unrefused record of id from the sender of h, which need not upload id again.
func (h *Handle) HasForwardedPush(id string) bool {
	return slices.ContainsFunc(h.listOwnRecords(id), func(entry pendingEntry) bool { return !entry.IsRefused && !entry.IsDiscarded })
}

// HasOwnRecord reports whether this node has a record of id from the sender of h.
func (h *Handle) HasOwnRecord(id string) bool { return len(h.listOwnRecords(id)) > 0 }

// listOwnRecords returns the records of id whose last sender is that of h.
func (h *Handle) listOwnRecords(id string) []pendingEntry {
	return slices.DeleteFunc(h.database.pending.listForDocument(id), func(entry pendingEntry) bool {
		return len(entry.Senders) == 0 || entry.GetLastSender() != h.getSenderName()
	})
}

// VerifyRemoval requests id from an upstream once, whose answer replaces an unverified confirmation.
func (d *Database) VerifyRemoval(id string) { d.refetches.queries.addQuery(id) }

// NoteRemovalProbe precedes the request of one hidden or retained document.
func (d *Database) NoteRemovalProbe() { d.backups.hubEpochs.hasProbed.Store(true) }

// ReleaseAfterProbe follows an unverified removal, and makes the other hidden and retained documents due. It returns how many were not.
// It does so once for each probe, because their answers may be unverified again.
func (h *Handle) ReleaseAfterProbe() int {
	if !h.database.backups.hubEpochs.hasProbed.Swap(false) {
		return 0
	}
	return h.ReleaseUnconfirmedRemovals() + h.database.ReleaseRetainedDocuments()
}

// repeatUnverifiedUpload uploads the hidden document c again if removal shows that the hub may have lost it. An unverified
// removal counts only as the answer to a probe, which has left its queue, because an upstream also answers each upload with one.
func (t *transaction) repeatUnverifiedUpload(c *change, removal *Removal, origin uint64, covers bool, result *MergeResult) {
	refetches := &t.database.refetches
	marker := refetches.find(c.id)
	isProbed := c.isHidden && !refetches.retained.contains(c.id, 0) && !refetches.unconfirmed.findQueue(c.id).contains(c.id, origin)
	if covers && removal.IsUnverified && isProbed || !covers && marker.retainedAt != 0 && !removal.VersionVector.Dominates(marker.announced) {
		t.repeatUpload(c, result)
	}
}
