package replicate

import (
	"cmp"
	"context"
	"time"

	"github.com/portmere/coppice/internal/protocol"
)

const (
	// maxHaveSetBytes bounds the have sets of one request. With the windows, it keeps a correct peer
	// below maxQueuedBytes.
	maxHaveSetBytes = 2560 << 10
	maxQueuedBytes  = 64 << 20
	// revisionBytes is an upper bound of the memory of a decoded revision ID.
	revisionBytes = 192
	// minDispatchInterval bounds how often a batch of pushed segments is decompressed from its start.
	minDispatchInterval = 5 * time.Millisecond
)

// readMessages dispatches messages until the peer ends the session. The receiver reports that
// end, after it has handled the messages that came before.
func (s *session) readMessages(ctx context.Context) error {
	var err error
	r := &reader{session: s}
	handle := func(message protocol.Message, isLarge bool) error { return r.handleFrame(ctx, message, isLarge) }
	for err == nil {
		err = s.connection.readMessage(ctx, handle)
	}
	s.peerEnd = cmp.Or(r.dispatchSegments(ctx), err)
	s.announceMessage()
	close(s.receiverMailbox)
	return nil
}

// readHandshake reads the peer's Hello, which a client's Proposal may precede.
func (s *session) readHandshake(ctx context.Context) (err error) {
	var proposal *protocol.Proposal
	for err == nil && s.peer == nil {
		var message protocol.Message
		if message, err = s.readHandshakeMessage(ctx); err != nil {
			return err
		}
		if m, isProposal := message.(*protocol.Proposal); isProposal && proposal == nil && !s.isClient {
			proposal = m
		} else {
			err = s.acceptHello(ctx, message, proposal)
		}
	}
	return err
}

// reader joins segments, so that a fast link merges whole batches, and confirms bulk data.
type reader struct {
	*session
	segments protocol.SegmentDecoder
	// segmentTime is the arrival of the oldest pending segment.
	segmentTime    time.Time
	dispatchTime   time.Time
	confirmedBytes int64
}

func (r *reader) handleFrame(ctx context.Context, message protocol.Message, isLarge bool) error {
	// The peer sends at least two heartbeats within the timeout.
	now := time.Now()
	r.contact.recordArrival(now, r.connection.peerClock.computeDelay(now), time.Duration(r.connection.readTimeout.Load())/2)
	switch m := message.(type) {
	case *protocol.Segment:
		if !r.segments.HasPending() {
			r.segmentTime = time.Now()
		}
		if err := r.segments.AddSegment(m); err != nil {
			return err
		}
		if r.isResumed || time.Since(r.segmentTime) >= flushInterval {
			defer r.queueReceipt()
		} else if !m.IsLast && !r.segments.IsIncremental() && (!m.HasChanges || time.Since(r.dispatchTime) < minDispatchInterval) {
			return nil
		}
		return r.dispatchSegments(ctx)
	case *protocol.Chunk:
		defer r.queueReceipt()
	case *protocol.Documents, *protocol.Changes:
		if r.isResumed {
			defer r.queueReceipt()
		}
	}
	if err := r.dispatchSegments(ctx); err != nil {
		return err
	}
	return r.dispatch(ctx, message, isLarge)
}

func (r *reader) dispatchSegments(ctx context.Context) error {
	if !r.segments.HasPending() {
		return nil
	}
	messages, err := r.segments.DecodePending(&r.engine.framer)
	for index := 0; index < len(messages) && err == nil; index++ {
		err = r.dispatch(ctx, messages[index], false)
	}
	r.dispatchTime = time.Now()
	return err
}

func (r *reader) queueReceipt() {
	if byteCount := r.connection.bytesRead.Load(); byteCount-r.confirmedBytes >= int64(r.getTransferLimits().receiptBytes) {
		r.confirmedBytes = byteCount
		r.unsentReceipt.Store(byteCount)
		r.senderWake.Wake()
	}
}

func (s *session) dispatch(ctx context.Context, message protocol.Message, isLarge bool) error {
	switch m := message.(type) {
	case *protocol.Close:
		return (*peerCloseError)(m)
	case *protocol.Notice:
		return s.handleNotice(m)
	case *protocol.Heartbeat:
		s.handleHeartbeat(m)
		return nil
	case *protocol.Standby:
		return s.handleLoadMessage(m)
	case *protocol.Offers, *protocol.Changes, *protocol.Attestations, *protocol.Documents, *protocol.Chunk, *protocol.History:
		if s.local.Receives {
			if err := s.passToReceiver(ctx, message); err != nil || !isLarge {
				return err
			}
			return s.waitForReceiver(ctx)
		}
	default:
		if s.local.Sends {
			return s.passToSender(ctx, message)
		}
	}
	return newUnexpectedError(message)
}

// announceMessage precedes each use of receiverMailbox.
func (s *session) announceMessage() {
	s.announcedCount.Add(1)
	if s.mayPark() {
		s.receiverWake.Wake()
	}
}

func (s *session) passToReceiver(ctx context.Context, message protocol.Message) error {
	s.announceMessage()
	select {
	case s.receiverMailbox <- message:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// waitForReceiver returns once the receiver has handled everything passed to it. Its mailbox is
// unbuffered: the first nil message makes it finish its merges, and only then it takes the second.
func (s *session) waitForReceiver(ctx context.Context) error {
	return cmp.Or(s.passToReceiver(ctx, nil), s.passToReceiver(ctx, nil))
}

func (s *session) queueSubscribe(m *protocol.Subscribe) error {
	if s.subscribed.Swap(true) {
		return newUnexpectedError(m)
	}
	s.reportSubscribe(m)
	if s.server != nil && len(m.Cursors) > 0 {
		// A reset may have lost every report of the progress that this position shows.
		if position := m.Cursors[0].After; position > s.server.pushPosition && s.server.pushPosition > 0 {
			s.hasAdvanced.Store(true)
		}
		s.server.pushPosition = m.Cursors[0].After
	}
	return tryEnqueue(s.senderMailbox, m)
}

func (s *session) passToSender(ctx context.Context, message protocol.Message) error {
	switch m := message.(type) {
	case *protocol.Acknowledgement:
		if m.Through > s.offeredThrough.Load() {
			return newUnexpectedError(m)
		}
		if err := s.omitRefusedDownloads(ctx, m); err != nil {
			return err
		}
		s.noteWholeIDs(m.NeedsWholeIDs)
		s.acknowledgementTimer.Load().recordAcknowledgement(m)
		s.awaitMerges(m.MergedSequence)
		if s.options.OnAcknowledgement != nil {
			s.options.OnAcknowledgement(m)
		}
		if m.Counts != nil {
			s.recordPushCounts(m.Counts)
		}
		s.latestAcknowledgement.Store(m)
		s.senderWake.Wake()
		return nil
	case *protocol.Receipt:
		s.recordPushCounts(&m.Counts)
		s.updateProgress(func(*Progress) {})
		s.latestReceipt.Store(m)
		s.senderWake.Wake()
		return nil
	case *protocol.Subscribe:
		// The offline edits that a client before 0.3.0 sends ahead are merged first, so that the offers include the results.
		if !s.isClient && !s.local.Peer && m.Push == nil {
			if err := s.waitForReceiver(ctx); err != nil {
				return err
			}
		}
		return s.queueSubscribe(m)
	case *protocol.Filter:
		return s.acceptFilter(s.peer, m)
	case *protocol.HistoryPosition:
		s.awaitMerges(m.MergedSequence)
	case *protocol.Resend:
	case *protocol.Request:
		for _, item := range m.Items {
			s.queuedBytes.Add(int64(len(item.HaveSet)))
		}
	case *protocol.Fetch:
		s.queuedBytes.Add(measureFetch(m))
	default:
		return newUnexpectedError(message)
	}
	if s.queuedBytes.Load() > maxQueuedBytes {
		return errWindow
	}
	return tryEnqueue(s.senderMailbox, message)
}
