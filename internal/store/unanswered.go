package store

import (
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// requestCheckKey holds a requestCheck.
const requestCheckKey = "link/request-check"

// A requestCheck is the progress of RefetchUnansweredRequests.
type requestCheck struct {
	// Checked is the sequence up to which the feed has been searched.
	Checked uint64 `json:"checked"`
	// Uploaded is the sequence of SetUploadedSequence at the previous call.
	Uploaded uint64 `json:"uploaded"`
}

// RefetchUnansweredRequests marks for refetch the documents whose creation or move an upstream had already acknowledged at
// the previous call, and has not answered. The answer normally arrives in the feed between two calls. It does not if the
// server has the revision from another sender, and no channel of the document's history is in the subscription.
func (d *Database) RefetchUnansweredRequests() error {
	firstUnacknowledged := d.firstUnacknowledged.Load()
	if !d.isTablet() || *d.subscription.Load() == nil || firstUnacknowledged == 0 {
		return nil
	}
	var previous requestCheck
	_, _ = d.DecodeMetadata(requestCheckKey, &previous) // The zero value repeats the search.
	next := requestCheck{Checked: min(previous.Uploaded, firstUnacknowledged-1), Uploaded: firstUnacknowledged - 1}
	if next == previous {
		return nil
	}
	if previous.Checked < next.Checked {
		bounds := kv.Range{Lower: d.space.AppendChannelKey(nil, nil, previous.Checked+1), Upper: d.space.AppendChannelKey(nil, nil, next.Checked+1)}
		if err := d.scanPaged(bounds, func(key, value []byte) error {
			header, id, _, err := layout.DecodeEntry(key, value)
			// A hidden document has had its removal.
			if err != nil || header.Flags&layout.FlagUnanswered == 0 || header.IsHidden() {
				return err
			}
			return d.markPending(string(id))
		}); err != nil {
			return err
		}
	}
	return d.PutMetadataLazily(EncodeMetadata(requestCheckKey, next))
}
