package store

import (
	"slices"
	"strings"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/routing"
)

// A server that replaces its state with another creation of the id has already acknowledged that state to its clients.
// Removal.IsDisplaced makes each that may not read the other creation upload it again, so that it lists the refusal.

// holdsLosingCreation reports whether r has a state of this node, or on a hub of any hub, that has lost to another creation.
func (r *PendingRecord) holdsLosingCreation() bool {
	return len(r.Senders) == 0 && strings.Contains(r.Reason, routing.ReasonOtherCreation.String())
}

// mayHoldDisplacedState reports whether this node has a record of its own displaced state of id, and awaits no verdict for the sender of h.
func (h *Handle) mayHoldDisplacedState(id string) bool {
	entries := h.database.pending.listForDocument(id)
	isDisplaced := func(entry pendingEntry) bool { return entry.holdsLosingCreation() && !entry.isAccepted }
	isUploaded := func(entry pendingEntry) bool {
		return len(entry.Senders) > 0 && entry.GetLastSender() == h.access.Name && !entry.IsRefused && entry.isOpen()
	}
	return !h.omitsRouting && slices.ContainsFunc(entries, isDisplaced) && !slices.ContainsFunc(entries, isUploaded)
}

// isOtherCreationAnnounced reports whether removal is news of a document that shares no writer with c. A hub that has lost c
// with its disk has no record from which to set Removal.IsDisplaced.
func (t *transaction) isOtherCreationAnnounced(c *change, removal *Removal) bool {
	sharesWriter := slices.ContainsFunc(c.state.ListWriterEntries(), func(entry revtree.Dot) bool { return removal.VersionVector.Counter(entry.Writer) > 0 })
	return !sharesWriter && !t.database.refetches.find(c.id).announced.Dominates(removal.VersionVector)
}

// repeatUpload enters c into the feed again, unless its upload is still due or refused.
func (t *transaction) repeatUpload(c *change, result *MergeResult) {
	if c.state.LeafCount() > 0 && !t.database.MayBeUnacknowledged(c.id, c.previous.Sequence) {
		c.isModified, c.origin, result.Changed = true, 0, true
	}
}
