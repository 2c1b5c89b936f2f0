package replicate

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"time"

	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
)

const (
	// maxDeferred bounds the memory of a session whose documents are all refused.
	maxDeferred = protocol.MaxDeferred
	// countRefreshInterval bounds the age of the peer's count of pending edits while downloads finish.
	countRefreshInterval = 3 * time.Second
)

// receiver requests what the peer offers, merges it, and keeps the checkpoint.
type receiver struct {
	*session
	checkpoint  *checkpoint
	cursors     []store.Cursor
	receiveLock *receiveLock
	// fromUpstream tells that the peer may answer refetches and confirm removals.
	fromUpstream bool
	// trustsRemovals is false if the peer lacks a subscribed channel, into which a document
	// that it reports as removed may have moved.
	trustsRemovals bool
	recordsDigests bool
	// requestsAll skips the lookup of offers while the first feed fills an empty database.
	requestsAll bool
	// offerIndex serves the pages from the first large one to the end of the feed.
	offerIndex *store.OfferIndex
	pushed     incomingChanges
	// hint is nil unless the pull started from one that is not verified yet.
	hint         *unverifiedHint
	attestations map[string][]store.Attestation // by document id

	// requests holds the unfinished requests in the order of their replies. The first sentRequestCount are sent.
	requests          []*pendingRequest
	sentRequestCount  int
	requestedBytes    int
	receivedPageCount uint64
	// position describes the last page that is merged together with all before it.
	position protocol.Acknowledgement
	// feedComplete tells that the page at position reached the end of the peer's feed.
	feedComplete, feedAcknowledged bool
	// firstFeedEnd is the position of the first such page of the session, or nil.
	firstFeedEnd *uint64
	// deliveredThrough is the highest delivered position that was acknowledged.
	deliveredThrough uint64
	// sent is the last acknowledgement, and dirty tells that the checkpoint changed since.
	sent     protocol.Acknowledgement
	sendTime time.Time
	dirty    bool

	flushTimer <-chan time.Time

	peerID           uint64
	downloads        map[string]*download
	queuedStateBytes int64
	// unrestoredIDs lists the documents that an earlier session left in transfer.
	unrestoredIDs []string
	// fetchedDownloads lists the downloads that have no fetch left.
	fetchedDownloads []*download
	fetches          fetchQueue

	doneCount, unofferedCount uint64
	hasTotal                  bool
	publishedCounts           protocol.Counts
	publishedChangedCount     uint64

	space spaceWait

	// sentRefusals is the last list that exceeded protocol.MaxReportedDeferred.
	sentRefusals []protocol.Deferral

	mergePipeline
	retries
	replicaReports
}

// newReceiver must precede the start of the session's goroutines.
func newReceiver(s *session) *receiver {
	r := &receiver{session: s}
	s.options.Handle = s.options.Handle.WithAttestations(r.findAttestations)
	return r
}

func (r *receiver) run(ctx context.Context) error {
	if err := waitUntilClosed(ctx, r.established); err != nil {
		return err
	}
	defer r.fetches.closeUploads()
	defer func() { _ = r.finishWork() }() // The session has ended for another reason.
	if r.local.Receives && r.local.Peer {
		r.startSender()
		key := receiveLockKey{r.database, r.peer.GetCurrentEpochID()}
		if err := r.waitForReceiveLock(ctx, key); err != nil {
			return err
		}
		defer r.engine.releaseReceiveLock(key)
	}
	if r.local.Receives {
		if err := r.subscribe(ctx); err != nil {
			return err
		}
	}
	r.startSender()
	for {
		if err := r.waitForEvent(ctx); err != nil {
			return err
		}
		if err := r.advance(ctx); err != nil {
			return err
		}
	}
}

func (r *receiver) startSender() {
	if !notify.IsClosed(r.senderStart) {
		close(r.senderStart)
	}
}

// waitForReceiveLock also ends when the peer does: before Subscribe it sends the receiver nothing.
func (r *receiver) waitForReceiveLock(ctx context.Context, key receiveLockKey) (err error) {
	r.receiveLock, err = r.engine.acquireReceiveLock(ctx, key, r.receiverMailbox, func() {
		r.updateProgress(func(p *Progress) { p.Pull.Settled = true })
		notify.Send(r.senderWake)
	})
	if err == nil {
		r.updateProgress(func(p *Progress) { p.Pull.Settled = false })
	}
	return err
}

func (r *receiver) subscribe(ctx context.Context) (err error) {
	var push *protocol.PushRequest
	if r.checkpoint, push, err = r.selectCheckpoint(); err != nil {
		return err
	}
	r.fromUpstream = r.options.Linked || r.local.Peer
	r.trustsRemovals = len(r.getProgress().MissingChannels) == 0
	if r.peer.SentChannels == nil && r.peer.DocumentCount > r.local.DocumentCount && r.isClient {
		r.updateProgress(func(p *Progress) { p.expectedCount = int64(r.peer.DocumentCount - r.local.DocumentCount) })
	}
	r.cursors = buildCursors(r.peer.SentChannels, r.checkpoint.positions)
	for _, cursor := range r.cursors {
		// A channel that is new to the session has not reached the stored end of the feed.
		r.checkpoint.delivery.feedEnd = min(r.checkpoint.delivery.feedEnd, cursor.After)
	}
	r.peerID = r.computePeerID()
	if err := r.startFeed(ctx, &protocol.Subscribe{Cursors: r.encodeSubscribeCursors(), Push: push}); err != nil {
		return err
	}
	r.startSender()
	if err := cmp.Or(r.resumeRetries(), r.restoreDownloads(ctx)); err != nil {
		return err
	}
	return r.advance(ctx)
}

// startFeed completes message, and sends it unless the server has accepted the Proposal.
func (r *receiver) startFeed(ctx context.Context, message *protocol.Subscribe) (err error) {
	if push := message.Push; push != nil {
		r.pushed.acceptsReferences, r.pushed.omitsPaths = push.AcceptsReferences, push.OmitsPaths
		if push.Hint > 0 {
			r.hasHint = true
		}
	}
	if r.hasHint || !hasPosition(r.cursors) {
		r.requestsAll = r.database.DurableSequence() == 0
		r.recordsDigests = r.isClient && r.local.Sends && !r.local.Peer && r.local.DocumentCount > 0
		if r.recordsDigests {
			r.peerDigests = make(map[string]uint64)
		}
	}
	switch {
	case r.hasHint && r.isClient:
		err = r.startVerification(ctx, message.Push)
	case !r.hasHint && !hasPosition(r.cursors) && !r.peer.AcceptsProposal:
		message.Buckets, err = r.buildReceiverBuckets(ctx)
	}
	if err != nil || r.isClient && r.peer.AcceptsProposal {
		return err
	}
	return tryEnqueue(r.outbox, message)
}

func (r *receiver) waitForEvent(ctx context.Context) error {
	select {
	case message, open := <-r.receiverMailbox:
		if !open {
			return r.handlePeerEnd()
		}
		return r.handleMessage(ctx, message)
	case <-r.getOldestMergeDone():
		return r.finishOldestMerge()
	case <-r.receiverWake:
		r.retrySoon()
	case <-r.space.pollTimer:
		r.pollFreeSpace()
	case <-r.lostAttachments:
		r.requestLostAttachments()
	case <-r.retryTimer:
		r.startRetryRound()
	case <-r.reportTimer:
		return r.repeatReport()
	case <-r.fetches.busyTimer:
		r.fetches.requeueBusyFetches()
	case <-r.getRestoreSignal():
		return r.restoreDownloads(ctx)
	case <-r.flushTimer:
		return r.flushProgress(false)
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	return nil
}

// handlePeerEnd stores the checkpoint before the session reports its end.
func (r *receiver) handlePeerEnd() error { return cmp.Or(r.finishWork(), r.peerEnd) }

// finishWork makes everything that has arrived count for the next session.
func (r *receiver) finishWork() error {
	if err := r.finishMerges(); err != nil || r.checkpoint == nil {
		return err
	}
	err := r.completeSegments()
	err = cmp.Or(err, r.sendRequests())
	r.completeRequests()
	return cmp.Or(r.flushProgress(true), err)
}

// flushProgress stores the work that no acknowledgement has covered yet.
func (r *receiver) flushProgress(isFinal bool) error {
	r.flushTimer = nil
	r.flushFetches()
	if !r.checkpoint.isChanged {
		return nil
	}
	r.recordSources()
	return r.saveCheckpoint(r.checkpoint, isFinal)
}

func (r *receiver) handleMessage(ctx context.Context, message protocol.Message) error {
	switch m := message.(type) {
	case nil:
		return r.finishMerges()
	case *protocol.Offers:
		return r.handleOffers(ctx, m)
	case *protocol.Changes:
		return r.handleChanges(ctx, m)
	case *protocol.Attestations:
		return r.handleAttestations(ctx, m)
	case *protocol.Documents:
		return r.handleDocuments(ctx, m)
	case *protocol.Chunk:
		return r.handleChunk(ctx, m)
	}
	return newUnexpectedError(message)
}

func (r *receiver) compareOffers(ctx context.Context, offers []store.Offer) ([]store.OfferComparison, error) {
	const minPartOffers, minIndexedPartOffers = 128, 1024
	if r.offerIndex != nil && !r.offerIndex.IsEmpty() {
		return scheduleParts(ctx, r.session, offers, minIndexedPartOffers, r.offerIndex.CompareOffers)
	}
	return scheduleParts(ctx, r.session, offers, minPartOffers, r.options.Handle.CompareOffers)
}

// comparePage is compareOffers for a page of the feed.
func (r *receiver) comparePage(ctx context.Context, offers []store.Offer) ([]store.OfferComparison, error) {
	if r.requestsAll {
		return make([]store.OfferComparison, len(offers)), nil
	}
	if r.offerIndex == nil && len(offers) > r.engine.tuning.PageOffers/8 {
		if err := r.schedule(ctx, func() (err error) {
			r.offerIndex, err = r.options.Handle.BuildOfferIndex(offers)
			return err
		}); err != nil {
			return nil, err
		}
	}
	return r.compareOffers(ctx, offers)
}

// admitPage counts a page whose last message has arrived.
func (r *receiver) admitPage(through uint64, isComplete bool) error {
	r.receivedPageCount++
	if r.receivedPageCount-r.sent.PageCount > pageWindow {
		return errWindow
	}
	if isComplete {
		// The peer scanned a pushed page before its first segment, which may be long before its last.
		r.deliveries.recordFeedEnd(&r.deliveries.pull, through, cmp.Or(r.pushed.startTime, r.contact.getTime()))
		r.pushed.startTime = time.Time{}
	}
	return nil
}

func (r *receiver) handleOffers(ctx context.Context, page *protocol.Offers) error {
	if len(r.pushed.segments) > 0 {
		// Pages are acknowledged in order.
		if err := cmp.Or(r.finishMerges(), r.completeSegments()); err != nil {
			return err
		}
	}
	if !r.pushed.isIdle() || r.hint != nil {
		return newUnexpectedError(page)
	}
	if err := r.admitPage(page.Through, page.Complete); err != nil {
		return err
	}
	r.checkpoint.hasNewContent = r.checkpoint.hasNewContent || len(page.Offers) > 0
	r.unofferedCount = min(page.RemainingCount, math.MaxInt32)
	r.hasTotal = r.hasTotal || page.Complete || page.RemainingCount > 0 || !r.canResume() || r.local.Peer
	items, err := r.selectRequestItems(ctx, page.Offers, r.comparePage)
	if err != nil {
		return err
	}
	page.Offers = nil
	if page.Complete {
		r.requestsAll, r.offerIndex = false, nil
	}
	r.queueRequests(pendingRequest{page: page}, items)
	r.raisePullStage(conflictsMerged)
	return nil
}

// advance does whatever the last event made possible.
func (r *receiver) advance(ctx context.Context) error {
	if r.checkpoint == nil {
		return nil
	}
	for hasWork := true; hasWork; {
		if err := r.mergeDownloads(ctx); err != nil {
			return err
		}
		if err := cmp.Or(r.requestStaleStates(ctx), r.queueRetries(ctx), r.sendResend(), r.completeSegments(), r.sendRequests()); err != nil {
			return err
		}
		requestCount := len(r.requests)
		r.completeRequests()
		if err := r.startFetches(); err != nil {
			return err
		}
		hasWork = len(r.fetchedDownloads) > 0 || len(r.requests) < requestCount
	}
	r.publishCounts()
	if len(r.checkpoint.deferred) > maxDeferred {
		return fmt.Errorf("%w: more than %d documents are deferred", store.ErrLimitExceeded, maxDeferred)
	}
	err := r.acknowledge()
	if r.flushTimer == nil && (r.checkpoint.isChanged && (len(r.requests) > 0 || !r.pushed.isIdle()) || len(r.downloads) > 0) {
		r.flushTimer = time.After(flushInterval)
	}
	return err
}

// acknowledge stores the checkpoint and reports it, if a page was completed, the delivered position
// has advanced or the direction has settled. It withholds the acknowledgement, and so further offers, while too many downloads are queued.
func (r *receiver) acknowledge() error {
	settled := r.feedComplete && len(r.requests) == 0 && len(r.downloads)+len(r.unrestoredIDs) == 0 && !r.hasQueuedRetries() && r.pushed.isIdle()
	if !r.isRoundInProgress() {
		r.hasFinishedRound = true
		r.scheduleRetryRound()
	}
	if settled {
		r.finishRetryRound()
	}
	delivery := r.getDelivery()
	// An acknowledgement without a merged page of this session would report no position.
	hasDelivered := delivery != nil && delivery.Through > r.deliveredThrough && r.position.PageCount > 0
	newlySettled := settled && (r.dirty || !r.sent.Settled)
	hasStaleCount := uint64(len(r.checkpoint.deferred)) < r.sent.DeferredCount && time.Since(r.sendTime) >= countRefreshInterval
	if r.position.PageCount == r.sent.PageCount && !newlySettled && !hasStaleCount && !hasDelivered || r.isDownloadQueueFull() || len(r.retryQueue) > maxQueuedRetries {
		return nil
	}
	r.recordSources()
	if err := r.saveCheckpoint(r.checkpoint, false); err != nil {
		return err
	}
	if r.feedComplete && !r.feedAcknowledged {
		r.feedAcknowledged = true
		r.recordFeedEnd()
	}
	message := r.position
	message.Settled = settled
	message.Deferred = r.listReportedDeferred(settled)
	message.DeferredCount = uint64(len(r.checkpoint.deferred))
	r.addReplicaReport(&message)
	if r.hasCapability(protocol.CapabilityDelivery) {
		message.Delivery = delivery
	}
	if hasDelivered {
		r.deliveredThrough = delivery.Through
	}
	hasInitialChanges := delivery != nil && r.firstFeedEnd != nil && delivery.Through >= *r.firstFeedEnd
	r.sent, r.sendTime, r.dirty = message, time.Now(), false
	// The acknowledgement is queued first, because a settled pull lets the sender end the session.
	if err := tryEnqueue(r.outbox, new(message)); err != nil {
		return err
	}
	r.updateProgress(func(p *Progress) {
		p.Pull.Settled, p.Pull.hasInitialChanges, p.Pull.drainTime = settled, hasInitialChanges, time.Now().Add(bufferDrainDelay)
		r.deliveries.recordDelivery(&r.deliveries.pull, &p.Pull, delivery)
		p.Pull.Deferred, p.Pull.DeferredCount = ConvertDeferred(message.Deferred), len(r.checkpoint.deferred)
	})
	if (settled || hasInitialChanges && delivery.RefusedCount == 0) && r.receiveLock != nil {
		r.receiveLock.markCaughtUp()
	}
	notify.Send(r.senderWake)
	return nil
}

// listReportedDeferred keeps the acknowledgements of a resumed session small. Only a settled one is not repeated.
func (r *receiver) listReportedDeferred(isSettled bool) []protocol.Deferral {
	if entries := r.listChangedRefusals(isSettled); entries != nil {
		return entries
	}
	entries, remainingBytes := r.checkpoint.listDeferred(protocol.MaxReportedDeferred), resumedControlBytes/4
	if isSettled {
		remainingBytes = firstSegmentBytes
	}
	for index := 0; index < len(entries) && r.isResumed; index++ {
		// Reasons repeat, so compression leaves little of them.
		remainingBytes -= len(entries[index].ID)
		if remainingBytes < 0 {
			return entries[:index+1]
		}
	}
	return entries
}

// publishCounts reports the progress of the pull, if it has changed.
func (r *receiver) publishCounts() {
	pendingCount := len(r.downloads) + len(r.unrestoredIDs) + len(r.retryQueue) + len(r.roundQueue)
	mergingCount := r.pushed.countPendingItems()
	pendingCount += mergingCount
	awaitsChanges := mergingCount > 0 || r.pushed.isInPage || len(r.checkpoint.delivery.pending) > 0
	for _, request := range r.requests {
		awaitsChanges = awaitsChanges || request.page != nil && len(request.items) > request.mergedCount
		pendingCount += len(request.items) - request.mergedCount
	}
	counts := protocol.Counts{
		Done: r.doneCount, Total: r.doneCount + uint64(pendingCount) + r.unofferedCount, HasTotal: r.hasTotal,
		DoneBytes: uint64(r.fetches.receivedBytes), TotalBytes: uint64(r.fetches.receivedBytes + r.fetches.remainingBytes),
	}
	if counts != r.publishedCounts || r.position.ChangedCount != r.publishedChangedCount {
		r.publishedCounts, r.publishedChangedCount = counts, r.position.ChangedCount
		r.updateProgress(func(p *Progress) {
			p.Pull.setCounts(&counts)
			p.Pull.Changed, p.Pull.Settled = int64(r.position.ChangedCount), p.Pull.Settled && !awaitsChanges
		})
	}
}

func (r *receiver) deferred(id, reason string) {
	const maxReasonBytes = 512
	r.startSpaceWait(reason)
	if reason = reason[:min(len(reason), maxReasonBytes)]; r.checkpoint.deferred[id] != reason {
		r.checkpoint.deferred[id], r.dirty, r.checkpoint.isChanged = reason, true, true
	}
}

func (r *receiver) clearDeferred(id string) {
	if _, found := r.checkpoint.deferred[id]; found {
		delete(r.checkpoint.deferred, id)
		r.checkpoint.delivery.removePending(id)
		r.discardDownload(id)
		r.options.Handle.ReleaseDownloads(id)
		r.dirty, r.checkpoint.isChanged = true, true
	}
}
