package store

import (
	"errors"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/routing"
)

// A stock device that creates and deletes a document offline pushes only a tombstone without channels. So does one that
// deletes a document which has not reached this hub yet. The tombstone cannot create the document, because nothing tells
// its channels. A hub acknowledges it, and keeps it as a record with AwaitsDocument, which is outside the quarantine.
// A depot cannot tell the two apart, so it deletes no such record. Until a hub has answered, those have a quota of their own.

const maxForwardedTombstones = serverQuotaFactor * MaxPendingRecords

// hasOnlyTombstones is false with attachments, which count against the ordinary quota.
func (p *pendingPush) hasOnlyTombstones() bool {
	return p != nil && p.Transfer == nil && len(p.blobs) == 0 && !slices.ContainsFunc(p.Edits, func(edit Edit) bool { return !edit.Deleted })
}

// hasForwardingQuota reports whether r counts against maxForwardedTombstones instead of MaxPendingRecords.
func (r *PendingRecord) hasForwardingQuota() bool {
	return (r.HasOnlyTombstones || r.IsRepeated) && !r.IsRefused
}

// setVerdict takes a hub's refusal of the push in r.
func (r *PendingRecord) setVerdict(refusal error, push *pendingPush) {
	typed, isTyped := errors.AsType[*RefusalError](refusal)
	r.AwaitsDocument = isTyped && typed.Reason == routing.ReasonUnknownDocument && push.hasOnlyTombstones()
	r.Reason, r.IsRefused = describeRefusal(refusal), !r.AwaitsDocument
}

// awaitedDocumentTimeout is how long a hub keeps the tombstone of a document that it has never had.
const awaitedDocumentTimeout = 30 * 24 * time.Hour

// isExpired reports whether r has awaited its document for awaitedDocumentTimeout.
func (r *PendingRecord) isExpired() bool {
	return r.AwaitsDocument && time.Since(r.ReceivedAt) >= awaitedDocumentTimeout
}

// deleteOldestTombstones leaves the sender of h at most maxCount records that await a document.
func (h *Handle) deleteOldestTombstones(maxCount int) error {
	entries := slices.DeleteFunc(h.database.pending.listForSender(h.getSenderName()), func(entry pendingEntry) bool {
		return !entry.AwaitsDocument || entry.isAccepted
	})
	for _, entry := range entries[:max(0, len(entries)-maxCount)] {
		if err := h.database.deleteRecord(&entry); err != nil {
			return err
		}
	}
	return nil
}
