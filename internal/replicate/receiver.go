package replicate

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
)

const (
	// maxDeferred bounds the memory of a session whose documents are all refused.
	maxDeferred = protocol.MaxDeferred
	// maxTransfers bounds the documents in transfer, so that a checkpoint has room for them and its inline refusals.
	maxTransfers = maxDeferred - maxInlineRefusalBytes
	// countRefreshInterval bounds the age of the peer's count of pending edits while downloads finish.
	countRefreshInterval = 3 * time.Second
)

// receiver is the event loop of a pull. Its parts run in turn, and each uses only those declared before it.
type receiver struct {
	*session
	checkpoint   *checkpointer
	merges       *mergePipeline
	retries      *retryQueue
	acknowledger *acknowledger
	fetches      *fetchQueue
	downloads    *downloadManager
	requests     *requestQueue
	pages        *pageReceiver
	replies      *replyHandler
	history      *historyReceiver

	flushTimer            <-chan time.Time
	publishedCounts       protocol.Counts
	publishedChangedCount uint64
}

// newReceiver must precede the start of the session's goroutines.
func newReceiver(s *session) *receiver {
	r := &receiver{session: s, checkpoint: &checkpointer{session: s}, history: &historyReceiver{session: s}}
	staging, removals := &stagingArea{session: s, checkpoint: r.checkpoint}, &removalRepeater{session: s}
	r.merges = &mergePipeline{session: s, onMerged: r.recordMerge}
	r.retries = &retryQueue{session: s, checkpoint: r.checkpoint}
	r.acknowledger = &acknowledger{session: s, checkpoint: r.checkpoint}
	r.fetches = &fetchQueue{session: s, checkpoint: r.checkpoint, staging: staging}
	r.downloads = &downloadManager{
		session: s, checkpoint: r.checkpoint, merges: r.merges, retries: r.retries, removals: removals, staging: staging, fetches: r.fetches,
	}
	r.requests = &requestQueue{session: s, checkpoint: r.checkpoint, merges: r.merges, retries: r.retries, downloads: r.downloads}
	r.pages = &pageReceiver{
		session: s, checkpoint: r.checkpoint, merges: r.merges, retries: r.retries, acknowledger: r.acknowledger, requests: r.requests,
	}
	r.replies = &replyHandler{session: s, checkpoint: r.checkpoint, merges: r.merges, retries: r.retries, removals: removals, downloads: r.downloads, requests: r.requests, pages: r.pages}
	return r
}

func (r *receiver) start(ctx context.Context) error {
	if err := waitUntilClosed(ctx, r.established); err != nil {
		return err
	}
	if r.local.Receives && r.local.Peer {
		r.startSender()
		if err := r.waitForReceiveLock(ctx); err != nil {
			return err
		}
	}
	if r.local.Receives {
		if err := r.subscribe(ctx); err != nil {
			return err
		}
	}
	r.startSender()
	return nil
}

func (r *receiver) runStep(ctx context.Context) error {
	if r.mayPark() && ctx.Err() == nil && r.isIdle() {
		return errIdle
	}
	if err := r.waitForEvent(ctx); err != nil {
		return err
	}
	if err := r.advance(ctx); err != nil {
		return err
	}
	return r.history.answerMessage()
}

// isIdle tells that every source of waitForEvent is absent or wakes receiverWake, and that none is ready.
func (r *receiver) isIdle() bool {
	timer := cmp.Or(r.retries.space.pollTimer, r.retries.timer, r.acknowledger.reportTimer, r.acknowledger.rangeTimer, r.fetches.waits.timer, r.downloads.getRestoreSignal(), r.flushTimer)
	return timer == nil && r.history.policyChange == nil && r.history.storeResult == nil && !r.fetches.hasBackgroundFetches() && !r.fetches.hasActiveFetches() && r.merges.getOldestMergeDone() == nil && r.announcedCount.Load() == 0 &&
		!notify.IsClosed(r.retries.lostAttachments) && !r.acknowledger.replicaLoss.isSet()
}

func (r *receiver) release() {
	if r.acknowledger.receiveLock != nil {
		r.engine.releaseReceiveLock(r.getReceiveLockKey())
	}
	_ = r.finishWork() // The session has ended for another reason.
	r.engine.checkpointWriters.removeWriter(r.checkpoint.writer)
	r.fetches.closeUploads()
	r.acknowledger.replicaLoss.stop()
	if stop := r.retries.stopLostAttachmentWake; stop != nil {
		stop()
	}
}

func (r *receiver) getReceiveLockKey() receiveLockKey {
	return receiveLockKey{r.database, r.peer.GetCurrentEpochID()}
}

// waitForReceiveLock also ends when the peer does: before Subscribe it sends the receiver nothing.
func (r *receiver) waitForReceiveLock(ctx context.Context) (err error) {
	r.acknowledger.receiveLock, err = r.engine.acquireReceiveLock(ctx, r.getReceiveLockKey(), r.contact, r.receiverMailbox, func(held *receiveLock) {
		r.updateProgress(func(p *Progress) { p.Pull.Settled, p.pullContact = true, held.contact })
		r.senderWake.Wake()
	})
	if err == nil {
		r.updateProgress(func(p *Progress) { p.Pull.Settled, p.pullContact = false, nil })
	}
	return err
}

func (r *receiver) subscribe(ctx context.Context) error {
	if err := r.checkpoint.registerWriter(ctx); err != nil {
		return err
	}
	r.expireCheckpoints()
	push, err := r.checkpoint.load()
	if err != nil {
		return err
	}
	if r.peer.SentChannels == nil && r.peer.DocumentCount > r.local.DocumentCount && r.isClient {
		r.updateProgress(func(p *Progress) { p.expectedCount = int64(r.peer.DocumentCount - r.local.DocumentCount) })
	}
	if err := r.startFeed(ctx, &protocol.Subscribe{Cursors: r.checkpoint.encodeSubscribeCursors(), Push: push}); err != nil {
		return err
	}
	r.startSender()
	r.downloads.unrestoredIDs, err = r.retries.resumeRound()
	if err := cmp.Or(err, r.requests.startShortPaths(), r.history.sendCheckpoint(), r.downloads.restoreDownloads(ctx)); err != nil {
		return err
	}
	return r.advance(ctx)
}

// startFeed completes message, and sends it unless the server has accepted the Proposal.
func (r *receiver) startFeed(ctx context.Context, message *protocol.Subscribe) (err error) {
	usesManifest := false
	if push := message.Push; push != nil {
		r.pages.pushed.acceptsReferences = push.AcceptsReferences
		if usesManifest, err = r.checkpoint.needsManifest(ctx, push); err != nil {
			return err
		} else if usesManifest {
			push.Hint, push.Base, push.Edits = manifestHint, 0, appendDeferredHashes(r.edits.listHashes(), r.checkpoint.checkpoint)
		}
		if push.Hint > 0 {
			r.hasHint = true
		}
	}
	if r.hasHint || !hasPosition(r.checkpoint.cursors) {
		r.checkpoint.recordsDigests = r.isClient && r.local.Sends && !r.local.Peer && r.local.DocumentCount > 0
		if r.checkpoint.recordsDigests {
			r.peerDigests = make(map[string]uint64)
		}
	}
	switch {
	case r.hasHint && r.isClient:
		message.Manifest, err = r.checkpoint.startVerification(ctx, message.Push, usesManifest)
	case !r.hasHint && !hasPosition(r.checkpoint.cursors) && !r.peer.AcceptsProposal:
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
		r.announcedCount.Add(-1)
		if !open {
			return r.handlePeerEnd()
		}
		return r.handleMessage(ctx, message)
	case <-r.merges.getOldestMergeDone():
		return r.merges.finishOldestMerge()
	case <-r.receiverWake.Signals():
		r.retries.retrySoon()
	case <-r.retries.space.pollTimer:
		r.retries.pollFreeSpace()
	case <-r.retries.lostAttachments:
		r.retries.requestLostAttachments()
	case <-r.retries.timer:
		r.retries.startRound(r.requests.retryCount > 0 || len(r.downloads.unrestoredIDs) > 0, r.downloads.isDownloading)
	case <-r.acknowledger.reportTimer:
		return r.acknowledger.repeatReport()
	case <-r.acknowledger.rangeTimer:
		return r.acknowledger.sendRange()
	case <-r.acknowledger.replicaLoss.done:
		r.acknowledger.reportDelay = 0
		return r.acknowledger.repeatReport()
	case f := <-r.fetches.completions:
		r.fetches.finishBackgroundFetch(f)
	case <-r.fetches.waits.wake:
		return r.fetches.handleWake()
	case <-r.fetches.waits.timer:
		r.fetches.startTakeovers()
	case <-r.downloads.getRestoreSignal():
		return r.downloads.restoreDownloads(ctx)
	case err := <-r.history.storeResult:
		return r.history.finishMessage(err)
	case <-r.history.policyChange:
		return r.history.sendCheckpoint()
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
	_ = r.history.waitForMessage() // The peer sends unanswered records again.
	if err := r.merges.finishMerges(); err != nil || !r.checkpoint.isLoaded() {
		return err
	}
	err := r.pages.completeSegments()
	err = cmp.Or(err, r.requests.sendRequests())
	r.requests.completeRequests()
	return cmp.Or(r.flushProgress(true), err)
}

// flushProgress stores the work that no acknowledgement has covered yet.
func (r *receiver) flushProgress(isFinal bool) error {
	r.flushTimer = nil
	r.fetches.flushFetches()
	if !r.checkpoint.isChanged {
		return nil
	}
	return r.checkpoint.save(isFinal)
}

func (r *receiver) handleMessage(ctx context.Context, message protocol.Message) error {
	switch m := message.(type) {
	case nil:
		return cmp.Or(r.merges.finishMerges(), r.history.waitForMessage())
	case *protocol.Offers:
		return r.pages.handleOffers(ctx, m)
	case *protocol.Changes:
		return r.pages.handleChanges(ctx, m)
	case *protocol.Attestations:
		return nil
	case *protocol.Documents:
		return r.replies.handleDocuments(ctx, m)
	case *protocol.History:
		return r.history.handleHistory(ctx, m)
	case *protocol.Chunk:
		return r.fetches.handleChunk(ctx, m)
	}
	return newUnexpectedError(message)
}

// advance does whatever the last event made possible.
func (r *receiver) advance(ctx context.Context) error {
	if !r.checkpoint.isLoaded() {
		return nil
	}
	for hasWork := true; hasWork; {
		if err := r.downloads.mergeDownloads(ctx); err != nil {
			return err
		}
		if err := cmp.Or(r.requests.requestStaleStates(ctx), r.requests.queueRetries(ctx), r.requests.queueShortPaths(ctx), r.pages.sendResend(), r.pages.completeSegments(), r.requests.sendRequests()); err != nil {
			return err
		}
		requestCount := len(r.requests.pending)
		r.requests.completeRequests()
		if err := r.fetches.startFetches(); err != nil {
			return err
		}
		hasWork = len(r.fetches.fetchedDownloads) > 0 || len(r.requests.pending) < requestCount
	}
	r.publishCounts()
	if len(r.checkpoint.transferIDs) > maxTransfers {
		return fmt.Errorf("%w: more than %d documents are in transfer", store.ErrLimitExceeded, maxTransfers)
	}
	if r.isUnlistedRetryDue() {
		return errUnlistedRefusals
	}
	err := r.reportProgress()
	if r.flushTimer == nil && (r.checkpoint.isChanged && (len(r.requests.pending) > 0 || !r.pages.pushed.isIdle()) || len(r.downloads.byID) > 0) {
		r.flushTimer = time.After(flushInterval)
	}
	return err
}

// reportProgress withholds the acknowledgement, and so further pages, while too many downloads or retries are queued.
func (r *receiver) reportProgress() error {
	settled := r.checkpoint.feedComplete && len(r.requests.pending) == 0 && len(r.downloads.byID)+len(r.downloads.unrestoredIDs) == 0 && !r.retries.hasQueuedRetries() && r.pages.pushed.isIdle()
	if !r.requests.isRoundInProgress() {
		r.retries.hasFinishedRound = true
		r.retries.scheduleRound()
	}
	if settled {
		r.retries.finishRound()
	}
	if r.checkpoint.withheldPosition > 0 {
		r.checkpoint.releasePosition()
	}
	if r.downloads.isFull() || r.checkpoint.isBacklogFull() || len(r.retries.urgentIDs) > maxQueuedRetries {
		return nil
	}
	return r.acknowledger.acknowledge(settled, r.retries.getDelivery())
}

// recordMerge handles the results of each frame, in the order of arrival.
func (r *receiver) recordMerge(merge *frameMerge) error {
	if err := r.replies.recordResults(merge); err != nil {
		return err
	}
	r.publishCounts()
	return nil
}

// publishCounts reports the progress of the pull, if it has changed.
func (r *receiver) publishCounts() {
	pendingCount := len(r.downloads.byID) + len(r.downloads.unrestoredIDs) + len(r.retries.urgentIDs) + len(r.retries.roundIDs)
	mergingCount := r.pages.pushed.countPendingItems()
	pendingCount += mergingCount
	awaitsChanges := mergingCount > 0 || r.pages.pushed.isInPage || len(r.checkpoint.delivery.pending) > 0
	for _, request := range r.requests.pending {
		awaitsChanges = awaitsChanges || request.page != nil && len(request.items) > request.mergedCount
		pendingCount += len(request.items) - request.mergedCount
	}
	counts := protocol.Counts{
		Done: r.checkpoint.doneCount, Total: r.checkpoint.doneCount + uint64(pendingCount) + r.pages.unofferedCount, HasTotal: r.pages.hasTotal,
		DoneBytes: uint64(r.fetches.receivedBytes), TotalBytes: uint64(r.fetches.receivedBytes + r.fetches.remainingBytes),
	}
	if counts != r.publishedCounts || r.checkpoint.position.ChangedCount != r.publishedChangedCount {
		r.publishedCounts, r.publishedChangedCount = counts, r.checkpoint.position.ChangedCount
		r.updateProgress(func(p *Progress) {
			p.Pull.setCounts(&counts)
			p.Pull.Changed, p.Pull.Settled = int64(r.checkpoint.position.ChangedCount), p.Pull.Settled && !awaitsChanges
		})
	}
}
