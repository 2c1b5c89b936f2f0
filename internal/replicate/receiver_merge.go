package replicate

import (
	"context"
	"errors"
	"fmt"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

// assignIDs matches solicited replies with the oldest unanswered requests.
func (r *receiver) assignIDs(documents []protocol.Document) error {
	next := 0
	for i := range documents {
		for next < len(r.requests) && len(r.requests[next].ids) == 0 {
			next++
		}
		if next == len(r.requests) {
			return fmt.Errorf("%w: a document that was not requested", protocol.ErrMalformed)
		}
		request := r.requests[next]
		documents[i].ID, request.ids = request.ids[0], request.ids[1:]
	}
	return nil
}

func (r *receiver) handleDocuments(ctx context.Context, message *protocol.Documents) error {
	if !message.Unsolicited {
		if err := r.assignIDs(message.Documents); err != nil {
			return err
		}
	}
	batch := store.MergeBatch{Origin: getCurrentEpoch(r.peer), FromUpstream: r.fromUpstream}
	batch.Documents = make([]store.Incoming, 0, len(message.Documents))
	for i := range message.Documents {
		switch document := &message.Documents[i]; {
		case document.Kind == protocol.KindTransfer:
			batch.Documents = append(batch.Documents, store.Incoming{ID: document.ID, Transfer: document.Data})
		case message.Unsolicited:
		case document.Kind == protocol.KindFailure:
			r.setAside(document.ID, "the sender cannot read it: "+string(document.Data))
		case document.Kind == protocol.KindRemoval && r.local.Subscribed:
			removal := &store.Removal{Summary: document.Summary, Channels: document.Channels, Confirmed: document.Confirmed && r.trustsRemovals}
			batch.Documents = append(batch.Documents, store.Incoming{ID: document.ID, Removal: removal})
		default:
			r.finishDocument(document.ID)
		}
	}
	var results []store.MergeResult
	err := r.schedule(ctx, func() (err error) {
		results, err = r.options.Handle.Merge(batch)
		return err
	})
	if err != nil {
		return err
	}
	var changedCount int64
	for i := range results {
		if results[i].Changed || results[i].Dropped {
			changedCount++
		}
		// An unsolicited document that failed is offered later, and handled then.
		if !message.Unsolicited {
			r.handleResult(batch.Documents[i].ID, &results[i])
		}
	}
	if changedCount > 0 {
		r.position.ChangedCount += uint64(changedCount)
		r.dirty = true
	}
	r.updateProgress(func(p *Progress) {
		if message.Unsolicited {
			p.Pull.Total += int64(len(message.Documents))
		}
		p.Pull.Done += int64(len(message.Documents))
		p.Pull.Changed += changedCount
	})
	if r.retryRequestCount == 0 {
		r.retrySoon()
	}
	return nil
}

func (r *receiver) handleResult(id string, result *store.MergeResult) {
	switch {
	case len(result.MissingBodies) > 0 || len(result.MissingBlobs) > 0:
		r.setAside(id, "its attachments or bodies are being transferred")
		r.queueDownload(id, result)
	case errors.Is(result.Err, revtree.ErrStaleBasis):
		r.setAside(id, "it changed while it was being transferred")
		r.retryNow(id, func(a *attempt) { a.staleBasisCount++ })
	case result.Err != nil:
		r.setAside(id, result.Err.Error())
	default:
		r.finishDocument(id)
	}
}

func (r *receiver) finishDocument(id string) {
	r.clearSetAside(id)
	r.releasePins(id)
	delete(r.attempts, id)
}
