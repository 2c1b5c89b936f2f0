package replicate

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

// maxInlineHaveSetBytes holds a sketch. A resumed session sends a larger have set in parts, with a Fetch.
const maxInlineHaveSetBytes = 1536

// requestQueue sends requests, and moves the checkpoint past those that are answered and merged.
type requestQueue struct {
	*session
	checkpoint *checkpointer
	merges     *mergePipeline
	retries    *retryQueue
	downloads  *downloadManager

	// pending holds the unfinished requests in the order of their replies. The first sentCount are sent.
	pending   []*pendingRequest
	sentCount int
	// retryCount counts the pending requests that belong to no page.
	retryCount     int
	requestedBytes int
	// listsShortPaths is set until the database has no document for queueShortPaths. shortPathPosition is the last one that is merged, unless stored.
	listsShortPaths   bool
	shortPathPosition string
}

// pendingRequest is a request that is not fully answered and merged.
type pendingRequest struct {
	// page is nil for a retry. Its offers are released. The first request for a page answers it,
	// and the last one completes it.
	page                       *protocol.Offers
	answersPage, completesPage bool
	// isPushed marks the end of a pushed page, which has no items.
	isPushed bool
	// roundPrefix is set if the request is part of a round of retries.
	roundPrefix string
	// extendsPaths marks a request of queueShortPaths.
	extendsPaths bool
	// isFetched marks one item with a large have set. It is not sent, and becomes a download in its turn.
	isFetched bool

	// Each of items has its ID. The first answeredCount are answered, and the first mergedCount merged.
	items                      []protocol.RequestItem
	answeredCount, mergedCount int
	byteCount                  int
}

func (p *pendingRequest) awaitsReplies() bool { return !p.isFetched && p.answeredCount < len(p.items) }

// holdsPosition tells that the checkpoint must not pass the request's page before the request is complete.
func (p *pendingRequest) holdsPosition() bool { return p.page != nil && !p.isPushed }

// queueRequests queues requests for items that are like template. A resumed session makes them
// small, and only the first names documents by their index in the page.
func (q *requestQueue) queueRequests(template pendingRequest, items []protocol.RequestItem) {
	addRequest := func() *pendingRequest {
		q.pending = append(q.pending, new(template))
		if template.page == nil {
			q.retryCount++
		}
		return q.pending[len(q.pending)-1]
	}
	last := addRequest()
	last.answersPage = template.page != nil
	if !q.isResumed {
		last.items, items = items, nil
	}
	for _, item := range items {
		isFetched := len(item.HaveSet) > maxInlineHaveSetBytes
		if isFetched || last.isFetched || last.byteCount >= computeControlBytes(q.requestedBytes) {
			last = addRequest()
		}
		last.items, last.isFetched, last.byteCount = append(last.items, item), isFetched, last.byteCount+len(item.HaveSet)
		if !last.answersPage {
			last.byteCount += len(item.ID)
		}
	}
	last.completesPage = template.page != nil
}

// sendRequests sends the queued requests that the windows admit.
func (q *requestQueue) sendRequests() error {
	for unansweredBytes, index := 0, 0; index < len(q.pending); index++ {
		request := q.pending[index]
		isWindowFull := unansweredBytes >= resumedControlCount*computeControlBytes(q.requestedBytes) ||
			index >= pageWindow+requestWindow || q.downloads.isFull()
		if index == q.sentCount && (!q.isResumed || !isWindowFull) {
			if err := q.sendRequest(request); err != nil {
				return err
			}
		}
		if request.awaitsReplies() {
			unansweredBytes += request.byteCount
		}
	}
	return nil
}

func (q *requestQueue) sendRequest(request *pendingRequest) error {
	// An empty have set is always correct; it only makes the reply larger.
	haveSetBytes := 0
	for i := range request.items {
		if size := len(request.items[i].HaveSet); haveSetBytes+size > maxHaveSetBytes {
			request.items[i].HaveSet = nil
		} else {
			haveSetBytes += size
		}
	}
	q.sentCount++
	if !request.answersPage && !request.awaitsReplies() {
		return nil
	}
	return tryEnqueue(q.outbox, &protocol.Request{ForPage: request.answersPage, Items: request.items})
}

// completeRequests moves the checkpoint past the leading items that are merged.
func (q *requestQueue) completeRequests() {
	for q.sentCount > 0 {
		request := q.pending[0]
		if request.isFetched {
			q.downloads.fetchState(request.items[0].ID, request.items[0].HaveSet, int64(len(request.items[0].HaveSet)))
			request.mergedCount = 1
		}
		q.recordMergedItems(request)
		if request.mergedCount < len(request.items) {
			break
		}
		q.pending[0], q.pending = nil, q.pending[1:]
		q.sentCount, q.requestedBytes = q.sentCount-1, q.requestedBytes+min(request.byteCount, computeControlBytes(q.requestedBytes))
		if page := request.page; page == nil {
			q.retryCount--
		} else if request.completesPage {
			q.checkpoint.completePage(page)
		}
	}
	if q.checkpoint.feedComplete {
		q.checkpoint.finishPull()
	}
}

// recordMergedItems requires that every earlier request is complete.
func (q *requestQueue) recordMergedItems(request *pendingRequest) {
	if request.mergedCount == 0 {
		return
	}
	last, c := &request.items[request.mergedCount-1], q.checkpoint
	if request.page != nil && len(request.page.Sequences) > 0 {
		q.checkpoint.movePosition(request.page.Sequences[last.Index], request.page.HighWatermark)
	} else if request.extendsPaths {
		q.shortPathPosition = last.ID
		q.hasAdvanced.Store(true)
	} else if request.roundPrefix != "" && q.isResumed && c.retryPosition < request.roundPrefix+last.ID {
		c.retryPosition, c.retryTime, c.isChanged = request.roundPrefix+last.ID, time.Now(), true
	}
}

// compareOffers looks up the local states of offers.
func (s *session) compareOffers(ctx context.Context, offers []store.Offer) ([]store.OfferComparison, error) {
	const minPartOffers = 128
	return scheduleParts(ctx, s, offers, minPartOffers, s.options.Handle.CompareOffers)
}

// selectRequestItems returns an item for each of offers that this node does not hold.
func (q *requestQueue) selectRequestItems(ctx context.Context, offers []protocol.Offer) ([]protocol.RequestItem, error) {
	compared := make([]store.Offer, len(offers))
	for i, offer := range offers {
		if len(offer.ID) > document.MaxIDBytes {
			return nil, errLongID
		}
		if err := q.merges.finishMergeOf(offer.ID); err != nil {
			return nil, err
		}
		q.checkpoint.recordMention(offer.ID, offer.Digest)
		compared[i] = store.Offer{ID: offer.ID, Digest: revtree.Digest(offer.Digest)}
	}
	if err := q.disputeRemovals(offers); err != nil {
		return nil, err
	}
	comparisons, err := q.compareOffers(ctx, compared)
	if err != nil {
		return nil, err
	}
	var items []protocol.RequestItem
	getRequestedIDs := sync.OnceValue(q.listRequestedIDs)
	isRequested := func(id string) bool {
		_, found := getRequestedIDs()[id]
		return found
	}
	for i, comparison := range comparisons {
		id := offers[i].ID
		// A subscriber may still have the state of a removal that it offers.
		switch isRemovalOfAbsent := offers[i].Digest == 0 && !q.servesSubscriber() && !comparison.Held && !isRequested(id); {
		case comparison.HasGap && q.mayCloseGaps() && q.checkpoint.deferred[id].code == "" && !isRequested(id):
			q.retries.requestFingerprints(id, nil)
		case comparison.Equal || isRemovalOfAbsent:
			q.downloads.clearDeferred(id)
		case q.checkpoint.delivery.isPending(id) && getRequestedIDs()[id]:
			// An earlier reply that is still being merged could complete the document.
			if err := q.merges.finishMerges(); err != nil {
				return nil, err
			}
			q.retries.deferDocument(id)
		default:
			items = append(items, protocol.RequestItem{Index: uint64(i), ID: id, HaveSet: comparison.HaveSet})
		}
	}
	return items, nil
}

// queuePageEnd completes a pushed page after the requests that are queued.
func (q *requestQueue) queuePageEnd(page *protocol.Offers) {
	q.pending = append(q.pending, &pendingRequest{page: page, completesPage: true, isPushed: true})
}

func (q *requestQueue) awaitsReplies() bool {
	return slices.ContainsFunc(q.pending, (*pendingRequest).awaitsReplies)
}

// listRequestedIDs returns the documents whose replies are not merged. Each may be older than a removal that is offered now.
// A value of true marks an unanswered retry, which also answers an offer that has arrived: a sender
// scans only while no reply is queued, so it reads that reply after the scan.
func (q *requestQueue) listRequestedIDs() map[string]bool {
	ids := make(map[string]bool)
	for _, request := range q.pending {
		isRetry := request.page == nil && request.awaitsReplies()
		for index := request.mergedCount; index < len(request.items); index++ {
			id := request.items[index].ID
			ids[id] = ids[id] || isRetry && index >= request.answeredCount
		}
	}
	return ids
}

// resolveDocument matches a solicited reply with the oldest unanswered item, which supplies its ID
// and haveSet.
func (q *requestQueue) resolveDocument(document *protocol.Document, merge *frameMerge) (haveSet []byte, err error) {
	if !merge.isUnsolicited {
		index := slices.IndexFunc(q.pending[:q.sentCount], (*pendingRequest).awaitsReplies)
		if index < 0 {
			return nil, fmt.Errorf("%w: a document that was not requested", protocol.ErrMalformed)
		}
		request := q.pending[index]
		item := &request.items[request.answeredCount]
		document.ID, haveSet, merge.requests = item.ID, item.HaveSet, append(merge.requests, request)
		request.answeredCount++
	}
	return haveSet, nil
}

// isRoundInProgress tells that a document of the current round has not been answered.
func (q *requestQueue) isRoundInProgress() bool {
	return len(q.retries.roundIDs) > 0 || q.retries.listsRefetches || slices.ContainsFunc(q.pending, func(p *pendingRequest) bool { return p.roundPrefix != "" })
}

// queueRetries keeps few requests queued, so that they take turns with the pages of the feed.
func (q *requestQueue) queueRetries(ctx context.Context) error {
	batchSize, window := retryBatchSize, requestWindow
	if q.isResumed {
		batchSize, window = resumedRetryBatchSize*computeControlBytes(q.requestedBytes)/resumedControlBytes, requestWindow/2
	}
	for q.retryCount < window && q.retries.hasQueuedRetries() && !q.downloads.isFull() {
		queue, template := &q.retries.urgentIDs, pendingRequest{}
		if len(*queue) == 0 {
			queue, template.roundPrefix = &q.retries.roundIDs, q.retries.roundPrefix
		}
		if len(*queue) == 0 {
			ids, err := q.options.Handle.ListDueRefetches(q.peer.GetCurrentEpochID(), q.retries.refetchPosition, retryBatchSize)
			if err != nil {
				return err
			}
			q.retries.listsRefetches = len(ids) == retryBatchSize
			if len(ids) > 0 {
				q.retries.roundIDs, q.retries.roundPrefix, q.retries.refetchPosition = ids, refetchPrefix, ids[len(ids)-1]
				q.retries.roundSize += len(ids)
			}
			continue
		}
		count := min(len(*queue), batchSize, retryBatchSize)
		ids := (*queue)[:count:count]
		*queue = (*queue)[count:]
		if err := q.requestByID(ctx, template, ids); err != nil {
			return err
		}
	}
	return nil
}

func (q *requestQueue) requestByID(ctx context.Context, template pendingRequest, ids []string) error {
	offers := make([]store.Offer, len(ids))
	for i, id := range ids {
		offers[i].ID = id
	}
	comparisons, err := q.compareOffers(ctx, offers)
	if err != nil {
		return err
	}
	items := make([]protocol.RequestItem, len(ids))
	for i, id := range ids {
		haveSet, previous := comparisons[i].HaveSet, q.retries.attempts[id]
		if previous.staleHaveSetCount >= maxStaleHaveSets {
			haveSet = nil
		} else if !comparisons[i].Held && previous.count == 0 && q.hasUpstreamPeer() {
			haveSet = q.database.BuildForwardedHaveSet(id)
		} else if comparisons[i].ForwardedHaveSet != nil && previous.count == 0 && q.hasUpstreamPeer() {
			haveSet = comparisons[i].ForwardedHaveSet
		} else if revtree.IsSketch(haveSet) && q.retries.needsLeafHaveSet(id) {
			if err := q.schedule(ctx, func() (err error) {
				haveSet, err = q.options.Handle.ReadLeafHaveSet(id)
				return err
			}); err != nil {
				return err
			}
		}
		if previous.staged != nil {
			haveSet = revtree.AppendStagedHaveSet(nil, haveSet, previous.staged)
		}
		if q.retries.needsFingerprints(id) {
			if err := q.schedule(ctx, func() (err error) {
				haveSet, err = q.buildFingerprintRequest(id, haveSet, previous.refusedTransfer)
				return err
			}); err != nil {
				return err
			}
		}
		items[i] = protocol.RequestItem{ID: id, HaveSet: haveSet}
	}
	q.queueRequests(template, items)
	return nil
}
