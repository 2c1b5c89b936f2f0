package replicate

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/portmere/coppice/internal/delta"
	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

const (
	// resendWindow bounds the Resend messages that are unanswered.
	resendWindow = 16
	// maxQueuedRetries is the length of the retry queue above which pages are not acknowledged.
	maxQueuedRetries = protocol.MaxPageOffers
)

// errLongID bounds the memory of the documents that are deferred.
var errLongID = fmt.Errorf("%w: a document ID exceeds the limit of %d bytes", protocol.ErrMalformed, document.MaxIDBytes)

// incomingChanges follows the segments of pushed pages from their arrival until the checkpoint has passed them.
type incomingChanges struct {
	decoder  delta.Decoder
	segments []*incomingSegment
	// entryCount numbers the entries of all pages. pageItemCount counts the entries and offers of the unfinished page.
	entryCount               uint64
	pageItemCount            int
	isInPage, followsFeedEnd bool
	// acceptsReferences and omitsPaths are as this node requested.
	acceptsReferences, omitsPaths bool
	// startTime, unless zero, is the arrival of the first segment since the last end of the feed.
	startTime time.Time

	// unresolvedNumbers lists the entries that the next Resend names.
	unresolvedNumbers                    []uint64
	sentResendCount, answeredResendCount int

	// hints belongs to the latest page that reached the end of the feed.
	hints []protocol.Source
}

// incomingSegment is a Changes message without its content.
type incomingSegment struct {
	protocol.Changes
	itemCount int
	// deferredIDs lists the documents that must be requested.
	deferredIDs []string
	isMerged    bool
	// resendNumber, unless 0, counts up to the Resend whose answer completes the segment.
	resendNumber int
}

func (c *incomingChanges) isIdle() bool { return len(c.segments) == 0 && !c.isInPage }

func (c *incomingChanges) countPendingItems() (count int) {
	for _, segment := range c.segments {
		if !segment.isMerged {
			count += segment.itemCount
		}
	}
	return count
}

// admitSegment enforces the windows.
func (r *receiver) admitSegment(m *protocol.Changes, itemCount int) error {
	c := &r.pushed
	if m.IsResent {
		if c.answeredResendCount == c.sentResendCount {
			return newUnexpectedError(m)
		}
		return nil
	}
	// An empty segment counts as one item, which bounds the segments of a page.
	c.pageItemCount += max(1, itemCount)
	if c.pageItemCount > protocol.MaxPageOffers {
		return errWindow
	}
	if c.startTime.IsZero() {
		c.startTime = r.contact.getTime()
	}
	r.unofferedCount, r.hasTotal = min(m.RemainingCount, math.MaxInt32), true
	c.isInPage = !m.EndsPage
	if c.isInPage {
		return nil
	}
	c.pageItemCount = 0
	return r.admitPage(m.Through, m.Complete)
}

func (r *receiver) handleChanges(ctx context.Context, m *protocol.Changes) error {
	c := &r.pushed
	entries, err := c.decoder.Decode(m.Block)
	if err != nil {
		return fmt.Errorf("%w: %w", protocol.ErrMalformed, err)
	}
	segment := &incomingSegment{Changes: *m, itemCount: len(entries) + len(m.Offers) + len(m.RemovalHashes)}
	segment.Block, segment.Offers, segment.RemovalHashes = delta.Block{}, nil, nil
	if err := r.admitSegment(m, segment.itemCount); err != nil {
		return err
	}
	r.checkpoint.hasNewContent = r.checkpoint.hasNewContent || segment.itemCount > 0
	if c.followsFeedEnd {
		// These deltas may build on states that are still being merged.
		if err := r.finishMerges(); err != nil {
			return err
		}
	}
	c.followsFeedEnd, r.requestsAll = m.Complete, false
	if segment.deferredIDs, err = r.resolveRemovals(ctx, m.RemovalHashes); err != nil {
		return err
	}
	items, err := r.selectRequestItems(ctx, m.Offers, r.compareOffers)
	if err != nil {
		return err
	}
	for _, item := range items {
		segment.deferredIDs = append(segment.deferredIDs, item.ID)
	}
	merge := &frameMerge{batch: r.newMergeBatch(), segment: segment}
	if merge.batch.Documents, err = r.expandEntries(ctx, entries, segment); err != nil {
		return err
	}
	merge.haveSets = make([][]byte, len(merge.batch.Documents))
	if !m.IsResent {
		c.segments = append(c.segments, segment)
	}
	return r.startMerge(ctx, merge)
}

// expandEntries returns the transfers that it could rebuild, and notes the other entries in segment.
func (r *receiver) expandEntries(ctx context.Context, entries []delta.Entry, segment *incomingSegment) ([]store.Incoming, error) {
	c := &r.pushed
	if slices.ContainsFunc(entries, func(entry delta.Entry) bool { return len(entry.ID) > document.MaxIDBytes }) {
		return nil, errLongID
	}
	expanded, err := scheduleParts(ctx, r.session, entries, max(1, len(entries)), func(entries []delta.Entry) ([]store.Incoming, error) {
		return r.options.Handle.ExpandDeltas(entries, c.omitsPaths)
	})
	if err != nil {
		return nil, err
	}
	documents := expanded[:0]
	for index, incoming := range expanded {
		switch err := r.finishMergeOf(incoming.ID); {
		case err != nil:
			return nil, err
		case incoming.ID == "" && (segment.IsResent || !c.acceptsReferences):
			return nil, fmt.Errorf("%w: an entry without a document ID", protocol.ErrMalformed)
		case incoming.ID == "":
			c.unresolvedNumbers, segment.resendNumber = append(c.unresolvedNumbers, c.entryCount+uint64(index)), c.sentResendCount+1
		case incoming.Transfer == nil:
			r.recordMention(incoming.ID, 0)
			r.countEvent(EventFailedDelta)
			segment.deferredIDs = append(segment.deferredIDs, incoming.ID)
		default:
			r.recordMention(incoming.ID, uint64(incoming.Digest))
			documents = append(documents, incoming)
			if entries[index].ID == "" {
				r.countEvent(EventReference)
			}
		}
	}
	if !segment.IsResent {
		c.entryCount += uint64(len(entries))
	}
	return documents, nil
}

// recordMergedSegment follows the results of the segment's merge. What it could not deliver is set
// aside, so that the checkpoint moves on although the replies queue behind the rest of the page.
func (r *receiver) recordMergedSegment(segment *incomingSegment) {
	for _, id := range segment.deferredIDs {
		r.deferDocument(id)
	}
	r.retryQueue, segment.isMerged = append(r.retryQueue, segment.deferredIDs...), true
	if segment.IsResent && segment.EndsPage {
		r.pushed.answeredResendCount++
	}
	if r.pullStage.Load() == 0 {
		r.conflicts = slices.Sorted(slices.Values(segment.Conflicts))
	}
	if segment.HasMoreConflicts {
		r.raisePullStage(pullStarted)
	} else {
		r.raisePullStage(conflictsMerged)
	}
}

// deferDocument lets the checkpoint pass a change of id that a retry will bring. No earlier state completes id.
func (r *receiver) deferDocument(id string) {
	r.checkpoint.markPending(id)
	r.deferred(id, reasonIncomplete)
	r.checkpoint.setStagedState(id, 0)
}

func (r *receiver) sendResend() error {
	c := &r.pushed
	if len(c.unresolvedNumbers) == 0 || c.sentResendCount-c.answeredResendCount >= resendWindow {
		return nil
	}
	message := &protocol.Resend{EntryNumbers: c.unresolvedNumbers}
	c.unresolvedNumbers = nil
	c.sentResendCount++
	return tryEnqueue(r.outbox, message)
}

// completeSegments moves the checkpoint past the leading segments that are merged. The end of a page
// joins the requests, so that its acknowledgement follows the replies for what the page deferred.
func (r *receiver) completeSegments() error {
	c := &r.pushed
	for len(c.segments) > 0 && c.segments[0].isMerged && c.segments[0].resendNumber <= c.answeredResendCount {
		segment := c.segments[0]
		if r.hint != nil && segment.Complete {
			if err := r.verifyHint(segment.SkippedSum); err != nil {
				return err // The segment stays, so that nothing completes after it.
			}
		}
		c.segments[0], c.segments = nil, c.segments[1:]
		if !slices.ContainsFunc(r.requests, (*pendingRequest).holdsPosition) {
			r.movePosition(segment.Through, segment.HighWatermark)
		}
		if len(segment.Hints) > 0 {
			c.hints = segment.Hints
		}
		if segment.EndsPage {
			page := &protocol.Offers{Through: segment.Through, HighWatermark: segment.HighWatermark, Complete: segment.Complete}
			r.requests = append(r.requests, &pendingRequest{page: page, completesPage: true, isPushed: true})
		}
	}
	return nil
}

// compareFunc compares offers with the local states.
type compareFunc func(context.Context, []store.Offer) ([]store.OfferComparison, error)

// selectRequestItems returns an item for each of offers that this node does not hold.
func (r *receiver) selectRequestItems(ctx context.Context, offers []protocol.Offer, compare compareFunc) ([]protocol.RequestItem, error) {
	compared := make([]store.Offer, len(offers))
	for i, offer := range offers {
		if len(offer.ID) > document.MaxIDBytes {
			return nil, errLongID
		}
		if err := r.finishMergeOf(offer.ID); err != nil {
			return nil, err
		}
		r.recordMention(offer.ID, offer.Digest)
		compared[i] = store.Offer{ID: offer.ID, Digest: revtree.Digest(offer.Digest)}
	}
	comparisons, err := compare(ctx, compared)
	if err != nil {
		return nil, err
	}
	var items []protocol.RequestItem
	getRequestedIDs, getRetriedIDs := sync.OnceValue(r.listRequestedIDs), sync.OnceValue(r.listRetriedIDs)
	for i, comparison := range comparisons {
		id := offers[i].ID
		switch isRemovalOfAbsent := offers[i].Digest == 0 && !comparison.Held && !r.requestsAll && !getRequestedIDs()[id]; {
		case comparison.Equal || isRemovalOfAbsent:
			r.clearDeferred(id)
		case r.checkpoint.delivery.isPending(id) && getRetriedIDs()[id]:
			// An earlier reply that is still being merged could complete the document.
			if err := r.finishMerges(); err != nil {
				return nil, err
			}
			r.deferDocument(id)
		default:
			items = append(items, protocol.RequestItem{Index: uint64(i), ID: id, HaveSet: comparison.HaveSet})
		}
	}
	return items, nil
}

// listRetriedIDs returns the documents whose unanswered retry also answers an offer that has arrived.
// A sender with CapabilityChanges scans only while no reply is queued, so it reads that reply after the scan.
func (r *receiver) listRetriedIDs() map[string]bool {
	ids := make(map[string]bool)
	for _, request := range r.requests {
		if request.page == nil && request.awaitsReplies() && r.hasCapability(protocol.CapabilityChanges) {
			for _, item := range request.items[request.answeredCount:] {
				ids[item.ID] = true
			}
		}
	}
	return ids
}
