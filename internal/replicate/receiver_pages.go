package replicate

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/delta"
	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/protocol"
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

// pageReceiver turns the pages of the peer's feed, offered or pushed, into merges and requests.
type pageReceiver struct {
	*session
	checkpoint   *checkpointer
	merges       *mergePipeline
	retries      *retryQueue
	acknowledger *acknowledger
	requests     *requestQueue

	pushed            incomingChanges
	receivedPageCount uint64
	// unofferedCount is the peer's estimate of the rest of its feed, if hasTotal.
	unofferedCount uint64
	hasTotal       bool
}

// incomingChanges follows the segments of pushed pages from their arrival until the checkpoint has passed them.
type incomingChanges struct {
	decoder  delta.Decoder
	segments []*incomingSegment
	// entryCount numbers the entries of all pages. pageItemCount counts the entries and offers of the unfinished page.
	entryCount               uint64
	pageItemCount            int
	isInPage, followsFeedEnd bool
	// acceptsReferences is as this node requested.
	acceptsReferences bool
	// startTime, unless zero, is the arrival of the first segment since the last end of the feed.
	startTime time.Time

	// unresolvedNumbers lists the entries that the next Resend names.
	unresolvedNumbers                    []uint64
	sentResendCount, answeredResendCount int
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
func (r *pageReceiver) admitSegment(m *protocol.Changes, itemCount int) error {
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

func (r *pageReceiver) handleChanges(ctx context.Context, m *protocol.Changes) error {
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
		if err := r.merges.finishMerges(); err != nil {
			return err
		}
	}
	c.followsFeedEnd = m.Complete
	if segment.deferredIDs, err = r.resolveRemovals(ctx, m.RemovalHashes); err != nil {
		return err
	}
	items, err := r.requests.selectRequestItems(ctx, m.Offers)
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
	return r.merges.startMerge(ctx, merge, !m.Complete || r.requests.awaitsReplies())
}

// expandEntries returns the transfers that it could rebuild, and notes the other entries in segment.
func (r *pageReceiver) expandEntries(ctx context.Context, entries []delta.Entry, segment *incomingSegment) ([]store.Incoming, error) {
	c := &r.pushed
	if slices.ContainsFunc(entries, func(entry delta.Entry) bool { return len(entry.ID) > document.MaxIDBytes }) {
		return nil, errLongID
	}
	if len(entries) == 0 {
		return nil, nil
	}
	minPartLength := 64
	// Each part would need the index of references, and entries that need no record are only copied.
	if slices.ContainsFunc(entries, func(entry delta.Entry) bool { return entry.ID == "" }) ||
		!slices.ContainsFunc(entries, func(entry delta.Entry) bool { return entry.NeedsLocal() }) {
		minPartLength = len(entries)
	}
	expanded, err := scheduleParts(ctx, r.session, entries, minPartLength, func(entries []delta.Entry) ([]store.Incoming, error) {
		return r.options.Handle.ExpandDeltas(entries)
	})
	if err != nil {
		return nil, err
	}
	documents := expanded[:0]
	for index, incoming := range expanded {
		switch err := r.merges.finishMergeOf(incoming.ID); {
		case err != nil:
			return nil, err
		case incoming.ID == "" && (segment.IsResent || !c.acceptsReferences):
			return nil, fmt.Errorf("%w: an entry without a document ID", protocol.ErrMalformed)
		case incoming.ID == "":
			c.unresolvedNumbers, segment.resendNumber = append(c.unresolvedNumbers, c.entryCount+uint64(index)), c.sentResendCount+1
		case incoming.Transfer == nil:
			r.checkpoint.recordMention(incoming.ID, 0)
			r.countEvent(EventFailedDelta)
			segment.deferredIDs = append(segment.deferredIDs, incoming.ID)
		default:
			r.checkpoint.recordMention(incoming.ID, uint64(incoming.Digest))
			documents = append(documents, incoming)
			if entries[index].ID == "" {
				r.countEvent(EventReference)
			}
			if entries[index].IsWindow() {
				r.countEvent(EventWideDelta)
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
func (r *pageReceiver) recordMergedSegment(segment *incomingSegment) {
	for _, id := range segment.deferredIDs {
		r.retries.deferDocument(id)
	}
	r.retries.urgentIDs, segment.isMerged = append(r.retries.urgentIDs, segment.deferredIDs...), true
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

func (r *pageReceiver) sendResend() error {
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
func (r *pageReceiver) completeSegments() error {
	c := &r.pushed
	for len(c.segments) > 0 && c.segments[0].isMerged && c.segments[0].resendNumber <= c.answeredResendCount {
		segment := c.segments[0]
		if r.checkpoint.hint != nil && segment.Complete {
			if err := r.checkpoint.verifyHint(segment.SkippedSum); err != nil {
				return err // The segment stays, so that nothing completes after it.
			}
		}
		c.segments[0], c.segments = nil, c.segments[1:]
		if !slices.ContainsFunc(r.requests.pending, (*pendingRequest).holdsPosition) {
			r.checkpoint.movePosition(segment.Through, segment.HighWatermark)
		}
		if len(segment.Hints) > 0 {
			r.checkpoint.peerHints = segment.Hints
		}
		if segment.EndsPage {
			r.requests.queuePageEnd(&protocol.Offers{Through: segment.Through, HighWatermark: segment.HighWatermark, Complete: segment.Complete})
		}
	}
	return nil
}

// admitPage counts a page whose last message has arrived.
func (r *pageReceiver) admitPage(through uint64, isComplete bool) error {
	r.receivedPageCount++
	if r.receivedPageCount-r.acknowledger.sent.PageCount > pageWindow {
		return errWindow
	}
	if isComplete {
		// The peer scanned a pushed page before its first segment, which may be long before its last.
		r.deliveries.recordFeedEnd(&r.deliveries.pull, through, cmp.Or(r.pushed.startTime, r.contact.getTime()))
		r.pushed.startTime = time.Time{}
	}
	return nil
}

func (r *pageReceiver) handleOffers(ctx context.Context, page *protocol.Offers) error {
	if len(r.pushed.segments) > 0 {
		// Pages are acknowledged in order.
		if err := cmp.Or(r.merges.finishMerges(), r.completeSegments()); err != nil {
			return err
		}
	}
	if !r.pushed.isIdle() || r.checkpoint.hint != nil {
		return newUnexpectedError(page)
	}
	if err := r.admitPage(page.Through, page.Complete); err != nil {
		return err
	}
	r.checkpoint.hasNewContent = r.checkpoint.hasNewContent || len(page.Offers) > 0
	r.unofferedCount = min(page.RemainingCount, math.MaxInt32)
	r.hasTotal = r.hasTotal || page.Complete || page.RemainingCount > 0 || r.local.Peer
	items, err := r.requests.selectRequestItems(ctx, page.Offers)
	if err != nil {
		return err
	}
	page.Offers = nil
	r.requests.queueRequests(pendingRequest{page: page}, items)
	r.raisePullStage(conflictsMerged)
	return nil
}
