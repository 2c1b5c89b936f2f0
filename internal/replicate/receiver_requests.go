package replicate

import (
	"cmp"
	"time"

	"github.com/portmere/coppice/internal/protocol"
)

// maxInlineHaveSetBytes holds a sketch. A resumed session sends a larger have set in parts, with a Fetch.
const maxInlineHaveSetBytes = 1536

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
func (r *receiver) queueRequests(template pendingRequest, items []protocol.RequestItem) {
	addRequest := func() *pendingRequest {
		r.requests = append(r.requests, new(template))
		if template.page == nil {
			r.retryRequestCount++
		}
		return r.requests[len(r.requests)-1]
	}
	last := addRequest()
	last.answersPage = template.page != nil
	if !r.isResumed {
		last.items, items = items, nil
	}
	for _, item := range items {
		isFetched := len(item.HaveSet) > maxInlineHaveSetBytes && r.canResume()
		if isFetched || last.isFetched || last.byteCount >= computeControlBytes(r.requestedBytes) {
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
func (r *receiver) sendRequests() error {
	for unansweredBytes, index := 0, 0; index < len(r.requests); index++ {
		request := r.requests[index]
		isWindowFull := unansweredBytes >= resumedControlCount*computeControlBytes(r.requestedBytes) ||
			index >= pageWindow+requestWindow || r.isDownloadQueueFull()
		if index == r.sentRequestCount && (!r.isResumed || !isWindowFull) {
			if err := r.sendRequest(request); err != nil {
				return err
			}
		}
		if request.awaitsReplies() {
			unansweredBytes += request.byteCount
		}
	}
	return nil
}

func (r *receiver) sendRequest(request *pendingRequest) error {
	// An empty have set is always correct; it only makes the reply larger.
	haveSetBytes := 0
	for i := range request.items {
		if size := len(request.items[i].HaveSet); haveSetBytes+size > maxHaveSetBytes {
			request.items[i].HaveSet = nil
		} else {
			haveSetBytes += size
		}
	}
	r.sentRequestCount++
	if !request.answersPage && !request.awaitsReplies() {
		return nil
	}
	return tryEnqueue(r.outbox, &protocol.Request{ForPage: request.answersPage, Items: request.items})
}

// completeRequests moves the checkpoint past the leading items that are merged.
func (r *receiver) completeRequests() {
	for r.sentRequestCount > 0 {
		request := r.requests[0]
		if request.isFetched {
			r.fetchState(request.items[0].ID, request.items[0].HaveSet, int64(len(request.items[0].HaveSet)))
			request.mergedCount = 1
		}
		r.recordMergedItems(request)
		if request.mergedCount < len(request.items) {
			break
		}
		r.requests[0], r.requests = nil, r.requests[1:]
		r.sentRequestCount, r.requestedBytes = r.sentRequestCount-1, r.requestedBytes+min(request.byteCount, computeControlBytes(r.requestedBytes))
		if page := request.page; page == nil {
			r.retryRequestCount--
		} else if request.completesPage {
			r.movePosition(page.Through, page.HighWatermark)
			r.position.PageCount++
			r.position.Through, r.feedComplete = page.Through, page.Complete
			if page.Complete {
				r.checkpoint.delivery.feedEnd = page.Through
				r.firstFeedEnd = cmp.Or(r.firstFeedEnd, &page.Through)
			}
		}
	}
	if r.feedComplete {
		r.finishPull()
	}
}

// recordMergedItems requires that every earlier request is complete.
func (r *receiver) recordMergedItems(request *pendingRequest) {
	if request.mergedCount == 0 {
		return
	}
	last, c := &request.items[request.mergedCount-1], r.checkpoint
	if request.page != nil && len(request.page.Sequences) > 0 {
		r.movePosition(request.page.Sequences[last.Index], request.page.HighWatermark)
	} else if request.roundPrefix != "" && r.isResumed && c.retryPosition < request.roundPrefix+last.ID {
		c.retryPosition, c.retryTime, c.isChanged = request.roundPrefix+last.ID, time.Now(), true
	}
}

// movePosition takes the high watermark of the scan that covered through, even if through is inside its page.
func (r *receiver) movePosition(through, highWatermark uint64) {
	c := r.checkpoint
	if r.hint != nil {
		r.moveHint(through)
		return
	}
	advanceCursors(r.cursors, through)
	for _, cursor := range r.cursors {
		c.isChanged = c.isChanged || c.positions[cursor.Channel] != cursor.After
		c.positions[cursor.Channel] = cursor.After
	}
	c.highWatermark = max(c.highWatermark, highWatermark)
}
