package replicate

import (
	"cmp"
	"context"
	"errors"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

// replyHandler merges documents, and finishes, downloads or defers each according to its result.
type replyHandler struct {
	*session
	checkpoint *checkpointer
	merges     *mergePipeline
	retries    *retryQueue
	removals   *removalRepeater
	downloads  *downloadManager
	requests   *requestQueue
	pages      *pageReceiver
}

func (h *replyHandler) handleDocuments(ctx context.Context, message *protocol.Documents) error {
	count := len(message.Documents)
	merge := &frameMerge{batch: h.newMergeBatch(), isUnsolicited: message.Unsolicited, requests: make([]*pendingRequest, 0, count), haveSets: make([][]byte, 0, count)}
	merge.batch.Documents = make([]store.Incoming, 0, count)
	for i := range message.Documents {
		document := &message.Documents[i]
		haveSet, err := h.requests.resolveDocument(document, merge)
		if err = cmp.Or(err, h.merges.finishMergeOf(document.ID)); err != nil {
			return err
		}
		switch incoming, isMergeable := h.checkpoint.convertDocument(document); {
		case isMergeable && (incoming.Removal == nil || !message.Unsolicited):
			incoming.Transfer = revtree.RestoreOmittedState(incoming.Transfer, h.retries.attempts[incoming.ID].refusedTransfer)
			merge.batch.Documents, merge.haveSets = append(merge.batch.Documents, incoming), append(merge.haveSets, haveSet)
		case !message.Unsolicited:
			merge.otherReplies = append(merge.otherReplies, otherReply{document, haveSet, len(merge.haveSets)})
		}
	}
	return h.merges.startMerge(ctx, merge, h.requests.awaitsReplies())
}

// otherReply is a reply with nothing to merge. It follows precedingCount documents of its frame's batch.
type otherReply struct {
	*protocol.Document
	haveSet        []byte
	precedingCount int
}

func (h *replyHandler) handleOtherReply(reply *otherReply) {
	switch reply.Kind {
	case protocol.KindOversized:
		h.downloads.fetchState(reply.ID, reply.haveSet, int64(min(reply.Length, protocol.MaxMessageBytes)))
	case protocol.KindFailure:
		h.retries.refuseDocument(reply.ID, &senderError{reason: string(reply.Data)})
	default:
		h.downloads.finishDocument(reply.ID)
	}
}

// recordResults handles the replies of a frame in their order.
func (h *replyHandler) recordResults(merge *frameMerge) error {
	if err := h.removals.answerStaleStates(merge); err != nil {
		return err
	}
	hasRemoval := h.retries.followRemovals(merge)
	for _, request := range merge.requests {
		request.mergedCount++
	}
	others := merge.otherReplies
	for i := range len(merge.results) + 1 {
		for ; len(others) > 0 && others[0].precedingCount == i; others = others[1:] {
			h.handleOtherReply(&others[0])
		}
		switch {
		case i == len(merge.results):
		case merge.isUnsolicited:
			h.recordUnsolicited(&merge.batch.Documents[i], &merge.results[i])
		default:
			h.handleResult(&merge.batch.Documents[i], merge.haveSets[i], &merge.results[i])
		}
	}
	if merge.segment != nil {
		h.pages.recordMergedSegment(merge.segment)
	}
	h.checkpoint.countChanges(merge.results)
	if h.requests.retryCount == 0 && (hasRemoval || len(h.checkpoint.deferred) > 0) {
		h.retries.retrySoon()
	}
	return nil
}

// recordUnsolicited leaves a document that failed to its offer, which follows.
func (h *replyHandler) recordUnsolicited(document *store.Incoming, result *store.MergeResult) {
	if result.Err == nil {
		h.handleResult(document, nil, result)
	}
}

func (h *replyHandler) handleResult(incoming *store.Incoming, haveSet []byte, result *store.MergeResult) {
	switch {
	case result.IsIncomplete:
		h.downloads.deferTransfer(incoming, haveSet, result)
	case errors.Is(result.Err, revtree.ErrFingerprintsOmitted):
		h.retries.requestFingerprints(incoming.ID, incoming.Transfer)
	case result.Err != nil:
		h.retries.handleRefusal(incoming.ID, result.Err)
	default:
		h.downloads.finishDocument(incoming.ID)
	}
}
