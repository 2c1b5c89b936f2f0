package replicate

import (
	"maps"
	"slices"

	"github.com/portmere/coppice/internal/protocol"
)

// deferralSet holds the deferred documents of a checkpoint. Those that are not in transfer, the refusals, can be
// many and rarely change. So only a change of one of them makes it sort or count them again.
type deferralSet struct {
	// deferred maps a document ID to the reason why it is not merged. Only setDeferral changes it.
	deferred    map[string]deferralReason
	transferIDs map[string]struct{}
	// sortedRefusals is nil after a change of a refusal.
	sortedRefusals []protocol.Deferral
	// version counts all changes, and refusalVersion those of refusals.
	version, refusalVersion uint64
	// refusalBytes measures the IDs and reasons of the refusals. pendingCount counts the entries that are Deferral.IsPending.
	refusalBytes, pendingCount int
}

func newDeferralSet() deferralSet {
	return deferralSet{deferred: map[string]deferralReason{}, transferIDs: map[string]struct{}{}}
}

// setDeferral removes the entry of id if reason is the zero value.
func (d *deferralSet) setDeferral(id string, reason deferralReason) {
	d.countEntry(id, d.deferred[id], -1)
	d.countEntry(id, reason, 1)
	d.version++
	d.deferred[id] = reason
	if reason.code == "" {
		delete(d.deferred, id)
	}
	if (Deferral{Code: reason.code}).IsInTransfer() {
		d.transferIDs[id] = struct{}{}
	} else {
		delete(d.transferIDs, id)
	}
}

// countEntry records that an entry is added, if sign is 1, or removed, if it is -1.
func (d *deferralSet) countEntry(id string, reason deferralReason, sign int) {
	entry := Deferral{Code: reason.code}
	if entry.IsPending() {
		d.pendingCount += sign
	}
	if reason.code != "" && !entry.IsInTransfer() {
		d.refusalBytes += sign * (len(id) + len(reason.text))
		d.sortedRefusals = nil
		d.refusalVersion++
	}
}

func (d *deferralSet) countRefusals() int { return len(d.deferred) - len(d.transferIDs) }

// listDeferred returns the first limit entries, in the order of their IDs.
func (d *deferralSet) listDeferred(limit int) []protocol.Deferral {
	return mergeDeferrals(d.listTransfers(), d.listRefusals(), limit)
}

func (d *deferralSet) listTransfers() []protocol.Deferral {
	return d.sortEntries(slices.Collect(maps.Keys(d.transferIDs)))
}

// listRefusals returns a sorted list that the caller must not change.
func (d *deferralSet) listRefusals() []protocol.Deferral {
	if d.sortedRefusals == nil && d.countRefusals() > 0 {
		ids := make([]string, 0, d.countRefusals())
		for id, reason := range d.deferred {
			if !(Deferral{Code: reason.code}).IsInTransfer() {
				ids = append(ids, id)
			}
		}
		d.sortedRefusals = d.sortEntries(ids)
	}
	return d.sortedRefusals
}

func (d *deferralSet) sortEntries(ids []string) []protocol.Deferral {
	slices.Sort(ids)
	entries := slices.Grow([]protocol.Deferral(nil), len(ids))
	for _, id := range ids {
		reason := d.deferred[id]
		entries = append(entries, protocol.Deferral{ID: id, Reason: reason.text, Code: reason.code})
	}
	return entries
}

// mergeDeferrals returns a new list with the first limit entries of two sorted ones, or nil if it would be empty.
func mergeDeferrals(first, second []protocol.Deferral, limit int) []protocol.Deferral {
	count := max(0, min(limit, len(first)+len(second)))
	merged := slices.Grow([]protocol.Deferral(nil), count)
	for range count {
		if len(first) == 0 || len(second) > 0 && second[0].ID < first[0].ID {
			first, second = second, first
		}
		merged, first = append(merged, first[0]), first[1:]
	}
	return merged
}
