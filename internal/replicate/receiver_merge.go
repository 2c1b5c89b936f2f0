package replicate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

// resolveDocument matches a solicited reply with the oldest unanswered item, which supplies its ID
// and haveSet.
func (r *receiver) resolveDocument(document *protocol.Document, merge *frameMerge) (haveSet []byte, err error) {
	if !merge.isUnsolicited {
		index := slices.IndexFunc(r.requests[:r.sentRequestCount], (*pendingRequest).awaitsReplies)
		if index < 0 {
			return nil, fmt.Errorf("%w: a document that was not requested", protocol.ErrMalformed)
		}
		request := r.requests[index]
		item := &request.items[request.answeredCount]
		document.ID, haveSet, merge.requests = item.ID, item.HaveSet, append(merge.requests, request)
		request.answeredCount++
	}
	return haveSet, nil
}

func (r *receiver) newMergeBatch() store.MergeBatch {
	return store.MergeBatch{Origin: r.options.Handle.Access().DeriveOrigin(r.peer.GetCurrentEpochID()), FromUpstream: r.fromUpstream}
}

// convertDocument returns false if the reply has nothing to merge.
func (r *receiver) convertDocument(document *protocol.Document) (store.Incoming, bool) {
	if isWithheld := document.Kind == protocol.KindAbsent || document.Kind == protocol.KindRemoval; isWithheld && r.isClient && r.checkpoint.deferred[document.ID] != "" {
		// The document leaves the checkpoint unmerged. It may be in a channel that the server sends again later.
		r.checkpoint.restrictPositions(r.cursors)
	}
	if document.Kind == protocol.KindRemoval {
		return store.Incoming{ID: document.ID, Removal: r.decodeRemoval(document)}, r.local.Subscribed || document.Discarded && followsDiscards(r.local)
	}
	return store.Incoming{ID: document.ID, Transfer: document.Data}, document.Kind == protocol.KindTransfer
}

func (r *receiver) handleDocuments(ctx context.Context, message *protocol.Documents) error {
	count := len(message.Documents)
	merge := &frameMerge{batch: r.newMergeBatch(), isUnsolicited: message.Unsolicited, requests: make([]*pendingRequest, 0, count), haveSets: make([][]byte, 0, count)}
	merge.batch.Documents = make([]store.Incoming, 0, count)
	for i := range message.Documents {
		document := &message.Documents[i]
		haveSet, err := r.resolveDocument(document, merge)
		if err = cmp.Or(err, r.finishMergeOf(document.ID)); err != nil {
			return err
		}
		switch incoming, isMergeable := r.convertDocument(document); {
		case isMergeable && (incoming.Removal == nil || !message.Unsolicited):
			merge.batch.Documents, merge.haveSets = append(merge.batch.Documents, incoming), append(merge.haveSets, haveSet)
		case !message.Unsolicited:
			merge.otherReplies = append(merge.otherReplies, otherReply{document, haveSet, len(merge.haveSets)})
		}
	}
	return r.startMerge(ctx, merge)
}

// otherReply is a reply with nothing to merge. It follows precedingCount documents of its frame's batch.
type otherReply struct {
	*protocol.Document
	haveSet        []byte
	precedingCount int
}

func (r *receiver) handleOtherReply(reply *otherReply) {
	switch reply.Kind {
	case protocol.KindOversized:
		r.fetchState(reply.ID, reply.haveSet, int64(min(reply.Length, protocol.MaxMessageBytes)))
	case protocol.KindFailure:
		r.refuseDocument(reply.ID, (&senderError{string(reply.Data)}).Error())
	default:
		r.finishDocument(reply.ID)
	}
}

// recordResults handles the replies of a frame in their order.
func (r *receiver) recordResults(merge *frameMerge) error {
	if err := r.answerStaleStates(merge); err != nil {
		return err
	}
	hasRemoval := r.followRemovals(merge)
	for _, request := range merge.requests {
		request.mergedCount++
	}
	others := merge.otherReplies
	for i := range len(merge.results) + 1 {
		for ; len(others) > 0 && others[0].precedingCount == i; others = others[1:] {
			r.handleOtherReply(&others[0])
		}
		switch {
		case i == len(merge.results):
		case merge.isUnsolicited:
			r.recordUnsolicited(&merge.batch.Documents[i], &merge.results[i])
		default:
			r.handleResult(&merge.batch.Documents[i], merge.haveSets[i], &merge.results[i])
		}
	}
	if merge.segment != nil {
		r.recordMergedSegment(merge.segment)
	}
	r.countChanges(merge.results)
	if r.retryRequestCount == 0 && (hasRemoval || len(r.checkpoint.deferred) > 0) {
		r.retrySoon()
	}
	r.publishCounts()
	return nil
}

func (r *receiver) countChanges(results []store.MergeResult) {
	r.checkpoint.hasNewContent = r.checkpoint.hasNewContent || len(results) > 0
	for i := range results {
		if results[i].Changed || results[i].Dropped {
			r.position.ChangedCount++
			r.dirty = true
		}
	}
	if r.position.ChangedCount > 0 {
		r.hasAdvanced.Store(true)
	}
}

// recordUnsolicited leaves a document that failed to its offer, which follows.
func (r *receiver) recordUnsolicited(document *store.Incoming, result *store.MergeResult) {
	if result.Err == nil {
		r.handleResult(document, nil, result)
	}
}

func (r *receiver) handleResult(incoming *store.Incoming, haveSet []byte, result *store.MergeResult) {
	switch {
	case result.IsIncomplete:
		r.deferTransfer(incoming, haveSet, result)
	case result.Err != nil:
		r.handleRefusal(incoming.ID, result.Err)
	default:
		r.finishDocument(incoming.ID)
	}
}

func (r *receiver) handleRefusal(id string, err error) {
	switch previous := r.checkpoint.deferred[id]; {
	case errors.Is(err, revtree.ErrStaleHaveSet):
		r.retryNow(id, reasonStaleHaveSet, func(a *attempt) { a.staleHaveSetCount++ })
	case errors.Is(err, store.ErrForbidden) && r.attempts[id].count == 0 && (previous == "" || previous == reasonIncomplete):
		r.retryNow(id, err.Error(), nil) // A hub verifies attestations only for a document that is deferred.
	default:
		r.refuseDocument(id, err.Error())
	}
}

// refuseDocument sets a document aside until the next round of retries.
func (r *receiver) refuseDocument(id, reason string) {
	r.deferred(id, reason)
	r.checkpoint.setStagedState(id, 0)
	r.checkpoint.delivery.removePending(id)
	r.doneCount++
}

func (r *receiver) finishDocument(id string) {
	r.clearDeferred(id)
	r.doneCount++
	delete(r.attempts, id)
}
