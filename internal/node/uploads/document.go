package uploads

import (
	"errors"
	"slices"

	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/store"
)

// A State tells where the current state of one document is.
type State string

// The values of State.
const (
	// StatePending means that no server is known to hold it.
	StatePending  State = "pending"
	StateUploaded State = "uploaded"
	StateRefused  State = "refused"
)

// A DocumentStatus is the Backlog of one document.
type DocumentStatus struct {
	State State `json:"state"`
	// Reason is set for StateRefused, and for StatePending if the document waits for free space, or for an attachment that cannot move yet.
	Reason string `json:"reason,omitempty"`
}

// GetDocumentStatus returns store.ErrNotFound unless handle holds id. While a server's list of unmerged
// documents is truncated, it calls only the documents uploaded that came from a server.
func (l Ledger) GetDocumentStatus(handle *store.Handle, id string) (DocumentStatus, error) {
	entry, err := findLatestEntry(handle, id)
	if err != nil {
		return DocumentStatus{}, err
	}
	newest := l.resolveNewest(handle)
	status := DocumentStatus{State: StateUploaded}
	isAcknowledged := entry.Sequence <= newest.Through && newest.UnmergedCount == len(newest.Unmerged) && newest.Relayed.countUnlisted() == 0
	if !isAcknowledged && !l.IsFromServer(entry) {
		status.State = StatePending
	}
	for _, deferral := range slices.Concat(newest.Unmerged, newest.Relayed.Listed) {
		switch {
		case deferral.ID != id, l.isRedundantTransfer(handle, deferral, newest.Epoch):
		case deferral.IsInTransfer():
			status.State = StatePending
		case deferral.IsPending():
			status = DocumentStatus{StatePending, deferral.Reason}
		case l.IsUnanswered(entry) || deferral.IsUndecided():
			status.State = StatePending
		default:
			return DocumentStatus{StateRefused, deferral.Reason}, nil
		}
	}
	return status, nil
}

// SelectRecipient returns the newest record of a server to which the document id was offered, or that has sent it.
func (l Ledger) SelectRecipient(handle *store.Handle, id string) (Record, error) {
	if newest := l.GetNewest(); !newest.IsForeign {
		return newest, nil
	}
	entry, err := findLatestEntry(handle, id)
	if errors.Is(err, store.ErrNotFound) {
		return l.GetNewest(), nil
	}
	recipients := slices.DeleteFunc(slices.Clone(l), func(r Record) bool {
		if !r.IsForeign || err != nil {
			return false
		}
		var offered []store.Entry
		offered, err = handle.Database().OmitDownloadsOutside([]store.Entry{entry}, r.ServedChannels, l.IsFromServer)
		return len(offered) == 0
	})
	return recipients.GetNewest(), err
}

// IsFromServer reports whether a server that is not known to have lost data has sent the state of entry.
func (l Ledger) IsFromServer(entry store.Entry) bool {
	return entry.Origin != 0 && slices.ContainsFunc(l, func(r Record) bool { return r.Epoch == entry.Origin || slices.Contains(r.EarlierEpochs, entry.Origin) })
}

// isRedundantTransfer reports whether the server of epoch is still receiving a state that another server, a hub, has sent or acknowledged.
func (l Ledger) isRedundantTransfer(handle *store.Handle, deferral replicate.Deferral, epoch uint64) bool {
	return deferral.IsInTransfer() && slices.ContainsFunc(l, func(r Record) bool {
		if r.Epoch == epoch || !r.IsHub || r.IsUnverified || r.PrecedesRefusal {
			return false
		}
		entry, err := findLatestEntry(handle, deferral.ID) // After an error, the document stays pending.
		return err == nil && (Ledger{r}.IsFromServer(entry) || entry.Sequence <= r.Through && r.UnmergedCount == 0)
	})
}

// IsUnanswered tells that entry is a change that no server has seen. A refusal of its document concerns an earlier state.
func (l Ledger) IsUnanswered(entry store.Entry) bool {
	return !l.IsFromServer(entry) && !slices.ContainsFunc(l, func(r Record) bool { return entry.Sequence <= r.Through })
}

// findLatestEntry returns an entry without an origin if the document changes meanwhile.
func findLatestEntry(handle *store.Handle, id string) (entry store.Entry, err error) {
	if err := handle.ViewWinner(id, func(d *store.Document) error {
		entry.Sequence = d.Sequence
		return nil
	}); err != nil {
		return entry, err
	}
	page, err := handle.Scan(store.ScanOptions{Cursors: []store.Cursor{{After: entry.Sequence - 1}}, Limit: 1, SyncOnly: true})
	if len(page.Entries) > 0 && page.Entries[0].Sequence == entry.Sequence {
		return page.Entries[0], err
	}
	return store.Entry{Sequence: page.HighWatermark}, err
}
