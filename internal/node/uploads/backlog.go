package uploads

import (
	"slices"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/store"
)

// Backlog describes the documents whose state no server is known to hold.
type Backlog struct {
	// Count includes Refusals. It counts twice a document that changed again after a server left it
	// out of a truncated list.
	Count    int
	Refusals Refusals
}

// resolveNewest is GetNewest with the refusals of earlier servers among the relayed ones, as long as only foreign depots have
// acknowledged those states since. Such a depot acknowledges what it only forwards, so its word counts once the hubs confirm it.
func (l Ledger) resolveNewest(handle *store.Handle) Record {
	newest := l.GetNewest()
	var confirmations []protocol.Replicas
	for later := newest; later.IsForeign; {
		confirmations = append(confirmations, later.Confirmed)
		l = slices.DeleteFunc(slices.Clone(l), func(r Record) bool { return r.Epoch == later.Epoch })
		earlier := l.GetNewest()
		refused := slices.DeleteFunc(slices.Concat(earlier.Unmerged, earlier.Relayed.Listed), func(deferral replicate.Deferral) bool {
			if deferral.IsPending() || slices.ContainsFunc(confirmations, func(r protocol.Replicas) bool { return r.Covers(deferral.ID, earlier.Through) }) {
				return true
			}
			entry, err := findLatestEntry(handle, deferral.ID) // After an error, the refusal stays.
			return err == nil && entry.Sequence > earlier.Through
		})
		newest.Relayed.Listed = slices.Concat(newest.Relayed.Listed, refused)
		if !slices.ContainsFunc(confirmations, func(r protocol.Replicas) bool { return r.Sequence >= earlier.Through }) {
			newest.Relayed.UnlistedCount = max(newest.Relayed.UnlistedCount, earlier.UnlistedRefusalCount+earlier.Relayed.UnlistedCount-newest.UnlistedRefusalCount)
		}
		later = earlier
	}
	return newest
}

// ListRefusals returns the refusals of the newest record, direct and relayed, without those of
// documents that handle does not hold. Some may concern an earlier state.
func (l Ledger) ListRefusals(handle *store.Handle) (Refusals, error) {
	return listRefusals(l.resolveNewest(handle), handle)
}

func listRefusals(newest Record, handle *store.Handle) (Refusals, error) {
	refusals := newest.Relayed
	refusals.Listed, refusals.UnlistedCount = nil, refusals.UnlistedCount+newest.UnlistedRefusalCount
	entries := slices.DeleteFunc(slices.Concat(newest.Unmerged, newest.Relayed.Listed), replicate.Deferral.IsPending)
	if len(entries) == 0 {
		return refusals, nil
	}
	offers := make([]store.Offer, len(entries))
	for i, entry := range entries {
		offers[i].ID = entry.ID
	}
	comparisons, err := handle.CompareOffers(offers)
	isListed := map[string]bool{}
	for i, comparison := range comparisons {
		if comparison.Held && !isListed[entries[i].ID] {
			refusals.Listed, isListed[entries[i].ID] = append(refusals.Listed, entries[i]), true
		}
	}
	return refusals, err
}

// MeasureBacklog scans the feed of channels, or the whole feed if channels is nil, from the newest
// acknowledgement on.
func (l Ledger) MeasureBacklog(handle *store.Handle, channels []string) (Backlog, error) {
	newest, isCounted := l.resolveNewest(handle), map[string]bool{}
	refusals, err := listRefusals(newest, handle)
	for _, entry := range refusals.Listed {
		isCounted[entry.ID] = true
	}
	for _, entry := range newest.Unmerged {
		if entry.IsPending() && !l.isRedundantTransfer(handle, entry, newest.Epoch) {
			isCounted[entry.ID] = true
		}
	}
	backlog := Backlog{len(isCounted) + newest.UnmergedCount - len(newest.Unmerged) + newest.Relayed.countUnlisted(), refusals}
	backlog.Refusals.UnlistedPendingCount = 0

	isUnanswered := map[string]bool{}
	cursors := make([]store.Cursor, max(1, len(channels)))
	for i, channel := range channels {
		cursors[i].Channel = channel
	}
	for page := (store.Page{Through: newest.Through}); err == nil && !page.Complete; {
		for i := range cursors {
			cursors[i].After = page.Through
		}
		page, err = handle.Scan(store.ScanOptions{Cursors: cursors, Limit: protocol.MaxPageOffers, SyncOnly: true})
		for _, entry := range page.Entries {
			switch {
			case entry.Dropped || l.IsFromServer(entry):
			case isCounted[entry.ID]:
				isUnanswered[entry.ID] = true
			default:
				backlog.Count++
			}
		}
	}
	backlog.Refusals.Listed = slices.DeleteFunc(backlog.Refusals.Listed, func(entry replicate.Deferral) bool {
		return isUnanswered[entry.ID] || entry.IsUndecided()
	})
	return backlog, err
}
