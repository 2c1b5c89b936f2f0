package replicate

import (
	"context"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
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
)

// sender offers the local feed and answers requests and fetches.
type sender struct {
	*session
	// cursors is nil until the peer subscribes.
	cursors []store.Cursor
	watcher *store.Watcher
	// feedHandle is the handle that cursors scan.
	feedHandle *store.Handle
	// scanNeeded tells that the feed may hold entries after cursors.
	scanNeeded bool
	// scanTimer, if not nil, sets scanNeeded when the scan limiter's delay after scanTime has passed.
	scanTimer <-chan time.Time
	scanTime  time.Time
	// feedStage, unless 0, is the pullStage from which the feed is scanned. editStage is the last one that followPull has handled.
	feedStage, editStage pullStage
	// peerBuckets is replaced by filter before the first page.
	peerBuckets []uint64
	filter      *bucketFilter
	// peerOrigins has the store.Entry.Origin of each epoch of the peer.
	peerOrigins []uint64
	// knownDigests holds states that the peer has, or that this session has pushed ahead of the feed.
	knownDigests map[string]uint64

	unsentPage *outgoingPage
	// unscannedCount estimates the offers beyond cursors.
	unscannedCount int
	offeredBytes   int

	// push is nil if the peer takes only offers. isPushing tells that it lacks most of what the feed holds after cursors.
	push             *protocol.PushRequest
	isPushing        bool
	skipped          skippedStates
	hintTime         time.Time
	pushedPages      []pushedPage
	pushedEntryCount uint64
	resentPages      []*outgoingPage

	unansweredPages   [][]pageEntry
	sentPageCount     uint64
	lastOfferingPage  uint64 // the number of the last page that had offers
	firstCompletePage uint64 // the number of the first page that reached the end of the feed
	acknowledgement   protocol.Acknowledgement
	repliedSinceOffer bool
	delayedPage       *outgoingPage
	delayTimer        <-chan time.Time

	requests                     [][]store.TransferRequest
	queuedFrames                 []queuedFrame
	segmentCount, requestedCount int

	window sendWindow
	// receiptOffset is the number of bytes that had been read at the last receipt, or when the window was last empty.
	receiptOffset int64
	fetches       [protocol.StreamCount][]*outgoingFetch
	lastStream    uint64
	// chunkCredit is the number of bytes that chunks may send ahead of waiting documents.
	chunkCredit int
	// peerGroup names what the store keeps for the peer. It is empty until it is needed.
	peerGroup string
	// sentStagedTransfers maps each stored staged transfer to the position of its last chunk in the connection.
	sentStagedTransfers map[store.StagedKey]int64

	// closing is set once a client has seen both directions settled.
	closing bool
}

func newSender(s *session) *sender { return &sender{session: s} }

func (s *sender) run(ctx context.Context) error {
	defer s.releaseResources()
	if s.isClient && !s.isHelloSent {
		if err := s.connection.writeAndFlush(s.clientHello); err != nil {
			return err
		}
	}
	if err := waitUntilClosed(ctx, s.senderStart); err != nil {
		return err
	}
	defer s.connection.startHeartbeats()()
	for {
		if err := s.runStep(ctx); err != nil {
			return err
		}
	}
}

func (s *sender) releaseResources() {
	if s.watcher != nil {
		s.watcher.Close()
	}
	for _, fetches := range s.fetches {
		if len(fetches) > 0 {
			s.retainStagedTransfer(fetches[0])
			s.finishFetch(fetches[0])
		}
	}
}

// runStep does one unit of work. Control messages go before documents and chunks.
func (s *sender) runStep(ctx context.Context) error {
	if byteCount := s.unsentReceipt.Swap(0); byteCount > 0 {
		return s.connection.writeMessage(&protocol.Receipt{ByteCount: uint64(byteCount), Counts: s.getPullCounts()})
	}
	select {
	case message := <-s.outbox:
		return s.forwardMessage(message)
	case message := <-s.senderMailbox:
		return s.handleMessage(message)
	case <-s.getChanges():
		s.requestScan()
	case <-s.scanTimer:
		s.scanNeeded, s.scanTimer = true, nil
	case <-ctx.Done():
		return context.Cause(ctx)
	default:
	}
	if receipt := s.latestReceipt.Swap(nil); receipt != nil {
		s.receiptOffset = s.connection.bytesRead.Load()
		s.window.recordReceipt(int64(receipt.ByteCount))
		s.releaseStagedTransfers(int64(receipt.ByteCount))
	}
	if acknowledgement := s.latestAcknowledgement.Swap(nil); acknowledgement != nil {
		if err := s.handleAcknowledgement(acknowledgement); err != nil {
			return err
		}
	}
	if err := s.followPull(ctx); err != nil {
		return err
	}
	if s.canScan() {
		return s.scanFeed(ctx)
	}
	if s.unsentPage != nil && !s.unsentPage.isPushed && s.canOffer() {
		return s.sendOffers()
	}
	if hasSent, err := s.sendBulk(ctx); hasSent {
		return err
	}
	if advanced, err := s.advanceClient(); advanced || err != nil {
		return err
	}
	if len(s.outbox)+len(s.senderMailbox) == 0 {
		if err := s.connection.flush(); err != nil {
			return err
		}
	}
	select {
	case message := <-s.outbox:
		return s.forwardMessage(message)
	case message := <-s.senderMailbox:
		return s.handleMessage(message)
	case <-s.getChanges():
		s.requestScan()
	case <-s.scanTimer:
		s.scanNeeded, s.scanTimer = true, nil
	case <-s.delayTimer:
		s.unsentPage, s.delayedPage, s.delayTimer = s.delayedPage, nil, nil
	case <-s.senderWake:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	return nil
}

// forwardMessage writes a message of the receiver.
func (s *sender) forwardMessage(message protocol.Message) error {
	if acknowledgement, isAcknowledgement := message.(*protocol.Acknowledgement); isAcknowledgement && s.canResume() {
		acknowledgement.Counts = new(s.getPullCounts())
	}
	return s.connection.writeMessage(message)
}

// sendBulk sends one frame of documents or one chunk, unless none waits or the window is full.
func (s *sender) sendBulk(ctx context.Context) (hasSent bool, err error) {
	windowBytes := s.getTransferLimits().windowBytes
	if !s.isResumed {
		// Receipts may be queued behind all the peer's documents, so chunks keep up with those.
		windowBytes += int(s.connection.bytesRead.Load() - s.receiptOffset)
	}
	isOpen := s.window.isOpen(windowBytes)
	hasDocuments := (len(s.requests)+len(s.queuedFrames) > 0 || s.selectPushedPage() != nil) && (isOpen || !s.isResumed)
	// A receiver with many downloads answers no page, so chunks yield only while a receipt is due.
	expectsDocuments := s.isResumed && s.connection.bytesWritten.Load() < startBytes && len(s.unansweredPages) > 0 &&
		s.window.unconfirmedBytes >= s.getTransferLimits().receiptBytes
	switch stream, hasFetches := s.selectStream(); {
	case isOpen && len(s.fetches[smallStream]) > 0:
		return true, s.sendChunk(ctx, smallStream)
	case isOpen && hasFetches && (s.chunkCredit >= 0 || !hasDocuments && !expectsDocuments):
		return true, s.sendChunk(ctx, stream)
	case hasDocuments:
		return true, s.sendDocuments(ctx)
	}
	return false, nil
}

// writeBulkFrame counts frame against the window if the peer will confirm it with a receipt.
func (s *sender) writeBulkFrame(frame *protocol.Buffer, isConfirmed bool) error {
	if isConfirmed {
		if s.window.unconfirmedBytes == 0 {
			s.receiptOffset = s.connection.bytesRead.Load()
		}
		s.window.recordWrite(s.connection.bytesWritten.Load(), len(frame.Data))
	}
	s.connection.monitor.expectAnswer()
	if err := s.connection.writeFrame(frame, false); err != nil || !s.isResumed {
		return err
	}
	return s.connection.flush() // A TLS record that is cut off is lost whole.
}

func (s *sender) getChanges() <-chan struct{} {
	if s.watcher == nil || s.scanTimer != nil {
		return nil
	}
	return s.watcher.C
}

func (s *sender) requestScan() {
	if delay := s.engine.scanLimiter.computeDelay(time.Now(), s.scanTime); delay > 0 {
		s.scanTimer = time.After(delay)
	} else {
		s.scanNeeded = true
	}
}

// advanceClient runs when the sender has nothing to do. Once both directions are settled, a
// continuous client goes idle. A one-shot client scans once more, to move the server's
// checkpoint past what it pulled, and waits for an acknowledgement only if that scan had offers.
func (s *sender) advanceClient() (advanced bool, err error) {
	if !s.isClient || s.stale.isPending.Load() {
		return false, nil
	}
	if s.closing {
		acknowledged := s.lastOfferingPage <= s.acknowledgement.PageCount && s.acknowledgement.Settled
		if !s.local.Continuous && (!s.local.Sends || acknowledged && !s.scanNeeded && !s.hasUnsentPage()) {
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
	if len(s.outbox) > 0 {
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
	s.scanNeeded = s.local.Sends && s.local.Receives
	return true, nil
}

func (s *sender) handleMessage(message protocol.Message) error {
	switch m := message.(type) {
	case *protocol.Subscribe:
		return s.handleSubscribe(m)
	case *protocol.Resend:
		return s.handleResend(m)
	case *protocol.Request:
		return s.handleRequest(m)
	case *protocol.Fetch:
		return s.handleFetch(m)
	}
	return newUnexpectedError(message)
}

func (s *sender) handleAcknowledgement(m *protocol.Acknowledgement) error {
	if m.PageCount < s.acknowledgement.PageCount || m.PageCount > s.sentPageCount {
		return newUnexpectedError(m)
	}
	if s.acknowledgement.PageCount < s.firstCompletePage && s.firstCompletePage <= m.PageCount {
		s.recordFeedEnd()
	}
	if s.acknowledgement.PageCount < min(m.PageCount, s.lastOfferingPage) && (s.canResume() || m.DeferredCount <= protocol.MaxStoredDeferred) {
		s.hasAdvanced.Store(true)
	}
	if _, hasFetches := s.selectStream(); m.Settled && !hasFetches {
		s.releasePeerContent()
	}
	if m.Settled && s.push != nil {
		s.push.OmitsPaths = false // The peer may get a stock peer of its own during a long session.
	}
	s.acknowledgement = *m
	s.pushedPages = slices.DeleteFunc(s.pushedPages, func(page pushedPage) bool { return page.number <= m.PageCount })
	unsentCount := s.unscannedCount
	if s.unsentPage != nil {
		unsentCount += len(s.unsentPage.entries)
	}
	s.updateProgress(func(p *Progress) {
		s.deliveries.recordDelivery(&s.deliveries.push, &p.Push, s.inferDelivery(m))
		p.Push.Changed = int64(m.ChangedCount)
		p.Push.Settled = m.Settled && m.PageCount >= s.lastOfferingPage
		if m.Counts == nil {
			p.Push.estimateCounts(s.requestedCount, unsentCount)
		}
		p.Push.Deferred, p.Push.DeferredCount = ConvertDeferred(m.Deferred), int(min(m.DeferredCount, maxDeferred))
	})
	// What the peer now holds may allow this node to drop documents.
	notify.Send(s.receiverWake)
	return nil
}
