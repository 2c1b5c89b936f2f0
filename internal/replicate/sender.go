package replicate

import (
	"context"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/protocol"
)

const (
	// pageWindow bounds the pages that are offered but not acknowledged.
	pageWindow = 8
	// requestWindow bounds the retries that are unanswered.
	requestWindow = 4

	// While both wait, documents get documentWeight times the bytes of large chunks.
	documentWeight = 3
	// In the first startBytes of a resumed session, chunks leave room for documents that are not requested yet.
	startBytes = 32 << 10

	// In a continuous session, a page without offers is delayed by this much, so that a stream
	// of pulled changes does not cost a checkpoint write for each change.
	emptyPageDelay = time.Second
	// A client that saves power sends such pages at least savingEmptyPageInterval apart. Otherwise each
	// edit would cost its hub a further exchange, and a commit, with every member of the crew.
	savingEmptyPageInterval = 30 * time.Second
)

// sender is the event loop of a push: it sends the local feed, and answers requests and fetches. Its
// parts run in turn, and each uses only those declared before it.
type sender struct {
	*session
	writer     *bulkWriter
	pages      *pageQueue
	feed       *feedScanner
	editPusher *editPusher
	encoder    *documentEncoder
	replies    *replyQueue
	pusher     *pagePusher
	retention  *retentionStore
	fetches    *fetchServer
	history    *historySender

	// closing is set once a client has seen both directions settled.
	closing bool
}

func newSender(s *session) *sender {
	writer, pages, retention := &bulkWriter{session: s}, &pageQueue{session: s}, &retentionStore{session: s}
	feed, encoder := &feedScanner{session: s, pages: pages}, &documentEncoder{session: s}
	return &sender{
		session: s, writer: writer, pages: pages, feed: feed, encoder: encoder, retention: retention, history: &historySender{session: s},
		editPusher: &editPusher{session: s, pages: pages, feed: feed},
		replies:    &replyQueue{session: s, pages: pages, encoder: encoder},
		pusher:     &pagePusher{session: s, pages: pages, feed: feed, encoder: encoder},
		fetches:    &fetchServer{session: s, writer: writer, pages: pages, feed: feed, encoder: encoder, retention: retention},
	}
}

func (s *sender) start(ctx context.Context) error {
	if s.isClient && !s.isHelloSent {
		if err := s.connection.writeAndFlush(s.buildWireHello()); err != nil {
			return err
		}
	}
	if err := waitUntilClosed(ctx, s.senderStart); err != nil {
		return err
	}
	s.connection.startHeartbeats()
	return s.history.start()
}

func (s *sender) release() {
	s.connection.heartbeater.stop()
	s.feed.closeWatcher()
	s.stopAcknowledgementTimer()
	// The peer's Close may overtake the handling of its last acknowledgement.
	if m := s.latestAcknowledgement.Load(); m != nil && s.isClient {
		s.releaseAcknowledgedContent(m)
	} else if m != nil {
		_ = s.handleAcknowledgement(m) // The session has ended, and an invalid m changes nothing.
	}
	s.fetches.abandonFetches()
}

func (s *sender) releaseAcknowledgedContent(m *protocol.Acknowledgement) {
	if m.Settled && !s.fetches.hasFetches() {
		s.retention.releasePeerContent()
	}
}

// runStep does one unit of work. Control messages go before documents and chunks.
func (s *sender) runStep(ctx context.Context) error {
	if byteCount := s.unsentReceipt.Swap(0); byteCount > 0 {
		return s.connection.writeMessage(&protocol.Receipt{ByteCount: uint64(byteCount), Counts: s.getPullCounts()})
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if message := s.outbox.takeMessage(); message != nil {
		return s.forwardMessage(message)
	}
	if message := s.senderMailbox.takeMessage(); message != nil {
		return s.handleMessage(ctx, message)
	}
	select {
	case <-s.feed.getChanges():
		s.feed.requestScan()
	case <-s.feed.scanTimer:
		s.feed.endScanDelay()
	default:
	}
	if receipt := s.latestReceipt.Swap(nil); receipt != nil {
		s.writer.recordReceipt(int64(receipt.ByteCount))
		s.retention.releaseStagedTransfers(int64(receipt.ByteCount))
	}
	if acknowledgement := s.latestAcknowledgement.Swap(nil); acknowledgement != nil {
		if err := s.handleAcknowledgement(acknowledgement); err != nil {
			return err
		}
	}
	if s.canQueuePage() {
		if err := s.editPusher.followPull(ctx); err != nil {
			return err
		}
	}
	s.feed.followMerges()
	if s.canScan() {
		return s.feed.scanFeed(ctx)
	}
	if s.pages.unsentPage != nil && !s.pages.unsentPage.isPushed && s.canOffer() {
		return s.pages.sendOffers()
	}
	if hasSent, err := s.sendBulk(ctx); hasSent {
		return err
	}
	if hasRead, err := s.history.sendRecords(ctx); hasRead || err != nil {
		return err
	}
	if advanced, err := s.advanceClient(); advanced || err != nil {
		return err
	}
	if !s.outbox.isEmpty() || !s.senderMailbox.isEmpty() {
		return nil
	}
	if err := s.connection.flush(); err != nil {
		return err
	}
	if s.mayPark() && !s.history.isStarted && s.feed.scanTimer == nil && s.pages.delayTimer == nil && len(s.feed.getChanges()) == 0 {
		return errIdle
	}
	select {
	case <-s.feed.getChanges():
		s.feed.requestScan()
	case <-s.feed.scanTimer:
		s.feed.endScanDelay()
	case <-s.pages.delayTimer:
		s.pages.releaseDelayedPage()
	case <-s.history.timer:
		s.history.timer = nil
	case <-s.history.getChanges():
		s.history.change = nil
	case <-s.senderWake.Signals():
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	return nil
}

// forwardMessage writes a message of the receiver.
func (s *sender) forwardMessage(message protocol.Message) error {
	if acknowledgement, isAcknowledgement := message.(*protocol.Acknowledgement); isAcknowledgement {
		acknowledgement.Counts = new(s.getPullCounts())
	}
	return s.connection.writeMessage(message)
}

// sendBulk sends one frame of documents or one chunk, unless none waits or the window is full.
func (s *sender) sendBulk(ctx context.Context) (hasSent bool, err error) {
	isOpen := s.writer.isWindowOpen()
	hasDocuments := (len(s.replies.requests) > 0 || s.encoder.hasFrames() || s.pusher.selectPushedPage() != nil) && (isOpen || !s.isResumed)
	// A receiver with many downloads answers no page, so chunks yield only while a receipt is due.
	expectsDocuments := s.isResumed && s.connection.bytesWritten.Load() < startBytes && len(s.pages.unansweredPages) > 0 &&
		s.writer.window.unconfirmedBytes >= s.getTransferLimits().receiptBytes
	switch stream, hasFetches := s.fetches.selectStream(); {
	case isOpen && s.fetches.isStreamReady(smallStream):
		return true, s.fetches.sendChunk(ctx, smallStream)
	case isOpen && hasFetches && (s.writer.chunkCredit >= 0 || !hasDocuments && !expectsDocuments):
		return true, s.fetches.sendChunk(ctx, stream)
	case hasDocuments:
		return true, s.sendDocuments(ctx)
	}
	return false, nil
}

// advanceClient runs when the sender has nothing to do. Once both directions are settled, a
// continuous client goes idle. A one-shot client scans once more, to move the server's
// checkpoint past what it pulled, and waits for an acknowledgement only if that scan had offers.
func (s *sender) advanceClient() (advanced bool, err error) {
	if !s.isClient || s.stale.isPending.Load() {
		return false, nil
	}
	if s.closing {
		acknowledged := s.pages.lastOfferingPage <= s.pages.acknowledgement.PageCount && s.pages.acknowledgement.Settled
		hasResults := s.history.isDone() && !s.getProgress().awaitsMerges() || s.options.isOvertaken()
		if !s.local.Continuous && hasResults && (!s.local.Sends || acknowledged && !s.feed.scanNeeded && !s.hasUnsentPage()) {
			if s.options.OnUploaded != nil && s.local.Sends {
				s.options.OnUploaded(s.offeredThrough.Load())
			}
			s.updateProgress(func(p *Progress) { p.Pull.Settled, p.Push.Settled = true, true })
			return true, errFinished
		}
		return false, nil
	}
	// A hub may receive through its own session, and never subscribe to this one.
	if progress := s.getProgress(); !progress.Pull.Settled || !progress.Push.Settled && !s.local.Peer {
		return false, nil
	}
	if !s.outbox.isEmpty() {
		return true, nil
	}
	s.closing = true
	if s.local.Continuous {
		interval := mediumHeartbeatInterval
		if s.options.SavesPower {
			interval = longHeartbeatInterval
		}
		return true, s.connection.writeMessage(&protocol.Heartbeat{IntervalSeconds: uint64(interval / time.Second)})
	}
	// A record is no later change: it may have taken the place of a state that this session has offered.
	s.feed.scanNeeded = s.local.Sends && s.local.Receives && (!s.options.isOvertaken() || s.database.HasPendingRecordAfter(s.feed.endSequence))
	return true, nil
}

func (s *sender) handleMessage(ctx context.Context, message protocol.Message) error {
	switch m := message.(type) {
	case *protocol.Subscribe:
		if s.local.Peer {
			s.watchPeer()
		}
		s.feed.handleSubscribe(m)
		s.editPusher.selectStages()
		return nil
	case *protocol.HistoryPosition:
		return s.history.handlePosition(m)
	case *protocol.Resend:
		return s.pusher.handleResend(m)
	case *protocol.Request:
		return s.replies.handleRequest(ctx, m)
	case *protocol.Fetch:
		return s.fetches.handleFetch(m)
	}
	return newUnexpectedError(message)
}

func (s *sender) handleAcknowledgement(m *protocol.Acknowledgement) error {
	if m.PageCount < s.pages.acknowledgement.PageCount || m.PageCount > s.pages.sentPageCount {
		return newUnexpectedError(m)
	}
	if s.pages.acknowledgement.PageCount < s.pages.firstCompletePage && s.pages.firstCompletePage <= m.PageCount {
		s.recordFeedEnd()
	}
	if s.pages.acknowledgement.PageCount < min(m.PageCount, s.pages.lastOfferingPage) {
		s.hasAdvanced.Store(true)
	}
	s.releaseAcknowledgedContent(m)
	if m.Settled && s.feed.push != nil {
		s.feed.push.Edits = nil
	}
	s.pages.acknowledgement = *m
	s.recordPeerAcknowledgement(m)
	s.pusher.releasePages(m.PageCount)
	unsentCount := s.pages.unscannedCount
	if s.pages.unsentPage != nil {
		unsentCount += len(s.pages.unsentPage.entries)
	}
	s.updateProgress(func(p *Progress) {
		s.deliveries.recordDelivery(&s.deliveries.push, &p.Push, s.pages.inferDelivery(m))
		p.Push.Changed, p.Push.hasSupersededLeaf = int64(m.ChangedCount), m.HasSupersededLeaf && s.local.Receives
		p.Push.Settled = m.Settled && m.PageCount >= s.pages.lastOfferingPage
		if m.Counts == nil {
			p.Push.estimateCounts(s.replies.requestedCount, unsentCount)
		}
		p.Push.Deferred, p.Push.DeferredCount = ConvertDeferred(m.Deferred), int(min(m.DeferredCount, maxDeferred))
	})
	if s.isClient {
		s.receiverWake.Wake() // What the server now holds may allow this node to drop documents.
	}
	return nil
}

// sendDocuments writes the next frame of documents. Replies go before pushed pages, because they complete earlier ones.
func (s *sender) sendDocuments(ctx context.Context) error {
	queue := &s.encoder.replyFrames
	if len(*queue)+len(s.replies.requests) == 0 {
		queue = &s.encoder.pushedFrames
	}
	if len(*queue) == 0 {
		var err error
		if len(s.replies.requests) > 0 {
			err = s.replies.queueReplies(ctx)
		} else {
			err = s.pusher.queueChanges(ctx, s.pusher.selectPushedPage())
		}
		// A client may end the session after these replies, so a notice that they caused goes first.
		for err == nil && !s.outbox.isEmpty() {
			err = s.forwardMessage(s.outbox.takeMessage())
		}
		if err != nil {
			return err
		}
	}
	next := (*queue)[0]
	*queue = slices.Delete(*queue, 0, 1)
	s.writer.chunkCredit = min(s.writer.chunkCredit, 0) + len(next.Data)/documentWeight
	return s.writer.writeBulkFrame(next, s.isResumed)
}

// hasUnsentPage includes queued segments, which a page of offers must not overtake.
func (s *sender) hasUnsentPage() bool {
	return s.pages.unsentPage != nil || s.feed.push != nil && s.encoder.hasFrames()
}

func (s *sender) canQueuePage() bool { return !s.hasUnsentPage() && s.pages.isPageWindowOpen() }

func (s *sender) canScan() bool {
	return s.feed.scanNeeded && s.editPusher.feedStage == 0 && s.canQueuePage() && (!s.pages.awaitsCatchUp() || s.feed.hasUrgentMerges()) && (s.feed.isPushing || s.canOffer())
}

// canOffer keeps few pages ahead of the documents until the first acknowledgement, so that a
// slow link that drops often spends its time on documents.
func (s *sender) canOffer() bool {
	switch {
	case !s.pages.isPageWindowOpen() || len(s.pages.unansweredPages) >= pageWindow:
		return false
	case s.isResumed:
		return s.pages.sentPageCount-s.pages.acknowledgement.PageCount < resumedControlCount
	}
	return s.pages.unsentPage != nil || s.pages.acknowledgement.PageCount > 0 || len(s.pages.unansweredPages) == 0 && (len(s.replies.requests) == 0 || s.pages.repliedSinceOffer)
}
