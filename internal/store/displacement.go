package store

import (
	"slices"
	"strings"
	"sync"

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
	return slices.ContainsFunc(entries, isDisplaced) && h.mayRequestRepeatedUpload(entries)
}

// mayRequestRepeatedUpload reports whether the sender of h knows Removal.IsDisplaced, and has no record in entries that awaits a verdict.
func (h *Handle) mayRequestRepeatedUpload(entries []pendingEntry) bool {
	isUploaded := func(entry pendingEntry) bool {
		return len(entry.Senders) > 0 && entry.GetLastSender() == h.access.Name && !entry.IsRefused && entry.isOpen()
	}
	return !h.omitsRouting && !slices.ContainsFunc(entries, isUploaded)
}

// displacedForwardSet holds the ids whose forwarded pushes an upstream has answered with Removal.IsDisplaced.
// It is not stored, because their refetch markers stay pending, and so repeat that answer after a restart.
type displacedForwardSet struct {
	mutex sync.Mutex
	// acceptedByID covers the pushes that the hubs have accepted since that answer, which belong to the winning creation.
	acceptedByID map[string]revtree.VersionVector
}

func (s *displacedForwardSet) addID(id string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.acceptedByID == nil {
		s.acceptedByID = make(map[string]revtree.VersionVector)
	}
	if _, isListed := s.acceptedByID[id]; !isListed {
		s.acceptedByID[strings.Clone(id)] = nil
	}
}

func (s *displacedForwardSet) removeID(id string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.acceptedByID, id)
}

func (s *displacedForwardSet) noteAcceptedPush(id string, pushed revtree.VersionVector) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if accepted, isListed := s.acceptedByID[id]; isListed {
		s.acceptedByID[id] = accepted.Union(slices.Clone(pushed))
	}
}

func (s *displacedForwardSet) findAccepted(id string) (_ revtree.VersionVector, isListed bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	accepted, isListed := s.acceptedByID[id]
	return accepted, isListed
}

// noteDisplacedForward follows a Removal.IsDisplaced for c. It has no effect unless this node has only forwarded pushes of c.
func (t *transaction) noteDisplacedForward(c *change) {
	if marker := t.database.refetches.find(c.id); c.state.LeafCount() == 0 && marker.isPending && len(marker.announced) > 0 {
		t.database.refetches.displacedForwards.addID(c.id)
	}
}

// mayHaveForwardedDisplacedState reports whether claimed is that of a push of id that this node has forwarded, and that may be displaced.
// Only a hub can tell, so the repeated push becomes a new record.
func (h *Handle) mayHaveForwardedDisplacedState(id string, claimed revtree.VersionVector) bool {
	d := h.database
	accepted, isListed := d.refetches.displacedForwards.findAccepted(id)
	return isListed && !accepted.Dominates(claimed) && d.refetches.find(id).announced.Dominates(claimed) &&
		h.mayRequestRepeatedUpload(d.pending.listForDocument(id))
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
