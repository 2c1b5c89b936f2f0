package replicate

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

// resolveDocuments matches solicited replies with the oldest unanswered requests, which supply
// their IDs, and unpacks the compressed transfers.
func (r *receiver) resolveDocuments(message *protocol.Documents, merge *frameMerge) (err error) {
	next := 0
	for i := range message.Documents {
		document := &message.Documents[i]
		var basis []byte
		if !message.Unsolicited {
			for next < len(r.requests) && len(r.requests[next].items) == 0 {
				next++
			}
			if next == len(r.requests) {
				return fmt.Errorf("%w: a document that was not requested", protocol.ErrMalformed)
			}
			request := r.requests[next]
			if !slices.Contains(merge.requests, request) {
				merge.requests = append(merge.requests, request)
				request.mergeCount++
			}
			document.ID, basis, request.items = request.items[0].ID, request.items[0].Basis, request.items[1:]
		}
		if document.Kind == protocol.KindCompressedTransfer {
			if document.Data, err = revtree.UnpackTransfer(revtree.PackedTransfer{Structure: document.Data, Verbatim: document.Verbatim}, basis); err != nil {
				return fmt.Errorf("%w: document %q: %w", protocol.ErrMalformed, document.ID, err)
			}
		}
	}
	return nil
}

func (r *receiver) handleDocuments(ctx context.Context, message *protocol.Documents) error {
	merge := &frameMerge{isUnsolicited: message.Unsolicited, replyCount: int64(len(message.Documents))}
	if err := r.resolveDocuments(message, merge); err != nil {
		return err
	}
	batch := store.MergeBatch{Origin: getCurrentEpoch(r.peer), FromUpstream: r.fromUpstream}
	batch.Documents = make([]store.Incoming, 0, len(message.Documents))
	expandedBytes := 0
	for i := range message.Documents {
		document := &message.Documents[i]
		if err := r.finishMergeOf(document.ID); err != nil {
			return err
		}
		switch {
		case document.Kind == protocol.KindTransfer, document.Kind == protocol.KindCompressedTransfer:
			book, err := r.resolveCodebook(document, &expandedBytes)
			if err != nil {
				return err
			}
			batch.Documents = append(batch.Documents, store.Incoming{ID: document.ID, Transfer: document.Data, Codebook: book})
		case message.Unsolicited:
		case document.Kind == protocol.KindFailure:
			r.setAside(document.ID, "the sender cannot read it: "+string(document.Data))
		case document.Kind == protocol.KindRemoval && r.local.Subscribed:
			batch.Documents = append(batch.Documents, store.Incoming{ID: document.ID, Removal: r.decodeRemoval(document)})
		default:
			r.finishDocument(document.ID)
		}
	}
	merge.batch = batch
	return r.startMerge(ctx, merge)
}

func (r *receiver) recordResults(merge *frameMerge) {
	r.checkpoint.hasNewContent = true
	for _, request := range merge.requests {
		request.mergeCount--
	}
	batch, results := &merge.batch, merge.results
	var changedCount int64
	for i := range results {
		if results[i].Changed || results[i].Dropped {
			changedCount++
		}
		if merge.isUnsolicited {
			r.recordUnsolicited(&batch.Documents[i], &results[i])
		} else {
			r.handleResult(batch.Documents[i].ID, &results[i])
		}
	}
	if changedCount > 0 {
		r.position.ChangedCount += uint64(changedCount)
		r.dirty = true
	}
	r.updateProgress(func(p *Progress) {
		if merge.isUnsolicited {
			p.Pull.Total += merge.replyCount
		}
		p.Pull.Done += merge.replyCount
		p.Pull.Changed += changedCount
	})
	if r.retryRequestCount == 0 {
		r.retrySoon()
	}
}

// recordUnsolicited avoids the lookup when the same state is offered later. A document that
// failed is handled then.
func (r *receiver) recordUnsolicited(document *store.Incoming, result *store.MergeResult) {
	if result.Err != nil || result.IsIncomplete || len(r.mergedDigests) >= maxOfflineEdits {
		return
	}
	if transfer, err := revtree.DecodeTransfer(document.Transfer); err == nil {
		if r.mergedDigests == nil {
			r.mergedDigests = make(map[string]uint64)
		}
		r.mergedDigests[document.ID] = uint64(transfer.Digest())
		r.finishDocument(document.ID)
	}
}

func (r *receiver) handleResult(id string, result *store.MergeResult) {
	switch {
	case result.IsIncomplete:
		r.setAside(id, "its attachments or bodies are being transferred")
		r.queueDownload(id, result)
	case errors.Is(result.Err, revtree.ErrStaleBasis):
		r.setAside(id, "it changed while it was being transferred")
		r.retryNow(id, func(a *attempt) { a.staleBasisCount++ })
	case result.Err != nil:
		r.setAside(id, result.Err.Error())
		if errors.Is(result.Err, store.ErrForbidden) && r.attempts[id].count == 0 {
			r.retryNow(id, func(*attempt) {}) // A hub verifies attestations only after a refusal.
		}
	default:
		r.finishDocument(id)
	}
}

func (r *receiver) finishDocument(id string) {
	r.clearSetAside(id)
	r.releasePins(id)
	delete(r.attempts, id)
}
