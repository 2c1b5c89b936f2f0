package store

import (
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/portmere/coppice/internal/store/layout"
)

// A StaleReadPolicy makes a Handle of an incomplete database refuse each answer that the missing data could
// change. It always covers the documents for which MayBeDamaged holds, until they are written or
// received again. A document that the database does not hold can be created; see AllowsCreation for the exception.
type StaleReadPolicy struct {
	// Cause is wrapped by every refusal.
	Cause error
	// RefusesAbsence covers every document that the database does not hold.
	RefusesAbsence  bool
	RefusesListings bool
	// AllowsCreation lets an unrecovered document be created, and then serves it; see AddUnrecovered.
	AllowsCreation bool
	// AreHeldDocumentsCurrent tells that only absent documents are covered, so that a query may use an index.
	AreHeldDocumentsCurrent bool

	isCreating bool
}

// WithStaleReadPolicy returns a copy of h that applies guard.
func (h *Handle) WithStaleReadPolicy(staleReadPolicy StaleReadPolicy) *Handle {
	guarded := *h
	guarded.staleReadPolicy = &staleReadPolicy
	return &guarded
}

// ViewBeforeCreation is View for a caller that creates id if it is absent, which no StaleReadPolicy refuses.
func (h *Handle) ViewBeforeCreation(id string, visit func(*Document) error) error {
	if h.staleReadPolicy != nil {
		h = h.WithStaleReadPolicy(*h.staleReadPolicy)
		h.staleReadPolicy.isCreating = true
	}
	return h.View(id, visit)
}

// CheckListing fails if a result that claims to be complete could lack a document.
func (h *Handle) CheckListing() error {
	if h.staleReadPolicy != nil && h.staleReadPolicy.RefusesListings {
		return fmt.Errorf("a listing could be incomplete: %w", h.staleReadPolicy.Cause)
	}
	return nil
}

func (h *Handle) isUnrecovered(id string, sequence uint64) bool {
	set := h.database.settings.Load().Unrecovered
	return h.staleReadPolicy != nil && set.contains(id) && (!h.staleReadPolicy.AllowsCreation || sequence <= set.Sequence)
}

func (h *Handle) isUnrecoveredUpstream(id string) bool {
	hashes := h.database.GetUpstreamUnrecovered()
	_, isFound := slices.BinarySearch(hashes, xxh3.HashString(id))
	return isFound || len(hashes) > 0 && hashes[len(hashes)-1] == AnyIDHash
}

// checkCurrent decides on the state of id that was stored at sequence, which is 0 if there is none.
func (h *Handle) checkCurrent(id string, sequence uint64) error {
	if h.isUnrecovered(id, sequence) || h.staleReadPolicy != nil && h.database.MayBeDamaged(id) && sequence <= h.database.RecoverySequence() {
		return fmt.Errorf("document %q may be out of date or missing here: %w", id, h.staleReadPolicy.Cause)
	}
	return nil
}

func (h *Handle) checkStaleRead(id string, stored *layout.Header) error {
	if h.staleReadPolicy == nil || h.staleReadPolicy.isCreating && !stored.IsVisible() {
		return nil
	}
	if h.staleReadPolicy.RefusesAbsence && !stored.IsHeld() || !stored.Exists() && h.isUnrecoveredUpstream(id) {
		return fmt.Errorf("document %q may exist on a server: %w", id, h.staleReadPolicy.Cause)
	}
	return h.checkCurrent(id, stored.Sequence)
}

func (h *Handle) checkStaleEdit(c *change, edit *Edit) error {
	if h.staleReadPolicy == nil || !c.previous.IsVisible() && (edit.Parent.IsZero() && (h.staleReadPolicy.AllowsCreation || !h.isUnrecovered(c.id, 0)) || edit.Path != nil) {
		return nil
	}
	return h.checkStaleRead(c.id, &c.previous)
}

// checkStaleEntries refuses a whole page, because a reader of the feed must skip no entry.
func (h *Handle) checkStaleEntries(entries []Entry) error {
	for index := 0; h.staleReadPolicy != nil && index < len(entries); index++ {
		if err := h.checkCurrent(entries[index].ID, entries[index].Sequence); err != nil {
			return err
		}
	}
	return nil
}
