package replicate

import (
	"cmp"
	"context"
	"fmt"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
)

// replyQueue answers requests in their order.
type replyQueue struct {
	*session
	pages          *pageQueue
	encoder        *documentEncoder
	requests       [][]store.TransferRequest
	requestedCount int
}

func (q *replyQueue) handleRequest(ctx context.Context, m *protocol.Request) error {
	if len(q.requests) >= pageWindow+requestWindow || m.ForPage && len(q.pages.unansweredPages) == 0 {
		return errWindow
	}
	var entries []pageEntry
	if m.ForPage {
		entries, q.pages.unansweredPages[0] = q.pages.unansweredPages[0], nil
		q.pages.unansweredPages = q.pages.unansweredPages[1:]
	}
	if len(m.Items) == 0 {
		return nil
	}
	requests := make([]store.TransferRequest, len(m.Items))
	abbreviatesPaths := q.abbreviatesPaths()
	for i, item := range m.Items {
		switch {
		case !m.ForPage:
			requests[i].ID = item.ID
		case item.Index < uint64(len(entries)):
			requests[i] = store.TransferRequest{ID: entries[item.Index].ID, LocalityKey: entries[item.Index].LocalityKey, Sequence: entries[item.Index].Sequence}
		default:
			return fmt.Errorf("%w: index %d in a page of %d offers", protocol.ErrMalformed, item.Index, len(entries))
		}
		requests[i].HaveSet, requests[i].AbbreviatesTombstones = item.HaveSet, abbreviatesPaths && len(item.HaveSet) == 0
		if err := q.filterRequest(ctx, &requests[i]); err != nil {
			return err
		}
	}
	q.requests = append(q.requests, requests)
	q.requestedCount += len(requests)
	return nil
}

// queueReplies encodes one batch of replies.
func (q *replyQueue) queueReplies(ctx context.Context) error {
	batch := q.encoder.newDocumentBatch(maxTransferBytes)
	defer batch.releaseBuffers(&q.engine.framer)
	if q.connection.compress {
		batch.inlineBytes = q.computeInlineBytes()
	}
	err := q.schedule(ctx, func() error {
		if err := q.encoder.readDocuments(batch, q.requests[0], q.computeBatchBytes()); err != nil {
			return err
		}
		q.sentDocumentCount.Add(int64(len(batch.documents)))
		messages := batch.listSegments()
		if !q.isResumed && !q.connection.compress {
			messages = []protocol.Message{&protocol.Documents{Documents: batch.documents}}
		}
		frames, err := q.encodeSegments(messages, protocol.LevelFast, !q.encoder.isInPushedBatch())
		q.encoder.queueFrames(&q.encoder.replyFrames, frames, len(messages))
		return err
	})
	// A session is cancelled before the subscription changes. What was read after that could be
	// the removal of a channel that the Hello still vouched for.
	if err = cmp.Or(err, context.Cause(ctx)); err != nil {
		return err
	}
	for _, request := range q.requests[0][:len(batch.documents)] {
		q.queuedBytes.Add(-int64(len(request.HaveSet)))
	}
	q.requests[0] = q.requests[0][len(batch.documents):]
	if len(q.requests[0]) == 0 {
		q.requests[0], q.requests = nil, q.requests[1:]
	}
	q.pages.repliedSinceOffer = true
	return nil
}
