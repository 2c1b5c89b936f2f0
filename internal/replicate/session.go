package replicate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/replicate/scheduler"
	"github.com/portmere/coppice/internal/store"
)

const (
	// A catch-up is scheduled by its start time until it has moved, scanned or been active this much.
	// After that each unit of work queues again, so large transfers yield to small ones.
	priorityBytes    = 4 << 20
	priorityEntries  = 4 * protocol.MaxPageOffers
	priorityDuration = time.Minute

	maxPartCount = 6
)

var (
	errFinished = errors.New("session finished")
	errWindow   = fmt.Errorf("%w: the peer exceeded its window", protocol.ErrMalformed)
)

// session runs three tasks: a reader, the receiver, and the sender, which also writes the
// receiver's messages. The reader waits only for the receiver, and the receiver never waits for
// the network, so two nodes cannot block each other's writes.
type session struct {
	engine     *Engine
	connection *connection
	database   *store.Database
	options    ClientOptions
	isClient   bool
	startTime  time.Time
	// isResumed selects the pacing. On a server it is set before established is closed.
	isResumed bool
	// server is what a Client remembers of the peer, or nil. It may replace deliveries before established is closed.
	server     *serverState
	deliveries *deliveries
	contact    *contactClock

	// local and peer are immutable once established is closed.
	local, peer *protocol.Hello
	established chan struct{}
	// A client sets edits and proposal before it dials. proposal may be nil.
	edits    offlineEdits
	proposal *proposal
	// readerSession is set before established is closed, and nil unless this node is a depot whose tablet has no write grant.
	readerSession *readerSession
	// downloadIndex belongs to the reader goroutine.
	downloadIndex downloadIndex
	// filterKey is that of computeFilterKey on a client. documentFilter is nil, or restricts the feed of an ad hoc session.
	filterKey      uint64
	documentFilter *DocumentFilter
	// hasHint tells that the client's pull starts from a hint. It is set before senderStart is closed.
	hasHint bool
	// prefersCheckpoint makes a client propose a checkpoint even if it has a further hint.
	prefersCheckpoint bool
	// clientHello is local as a client sends it. channelLists is what the Hello of this node replaced with a digest, or nil.
	clientHello  *protocol.Hello
	channelLists *stagedItem
	// isHelloSent tells that the dial delivered the client's Hello.
	isHelloSent bool
	// The receiver closes senderStart, after established, when it has queued its Subscribe or
	// needs long to do so. That lets the first messages of both share a flush.
	senderStart chan struct{}

	receiverMailbox chan protocol.Message // closed by the reader when the peer has ended
	senderMailbox   *mailbox
	outbox          *mailbox // from the receiver to the peer
	senderWake      *notify.Waker
	receiverWake    *notify.Waker
	stale           staleStates
	peerEnd         error // written before receiverMailbox is closed
	// announcedCount keeps the receiver from parking while the reader is about to use receiverMailbox.
	announcedCount atomic.Int64

	// queuedBytes measures the requests and fetches that the
	// sender has not answered, and latestAcknowledgement holds what it has not yet seen.
	subscribed            atomic.Bool
	queuedBytes           atomic.Int64
	latestAcknowledgement atomic.Pointer[protocol.Acknowledgement]
	latestReceipt         atomic.Pointer[protocol.Receipt]
	// acknowledgementTimer is nil except in the session of a Client, and between hubs.
	acknowledgementTimer atomic.Pointer[acknowledgementTimer]
	// unsentReceipt is the byte count that the sender must confirm to the peer, or 0.
	unsentReceipt atomic.Int64
	// hasAdvanced tells that the session has done work that the next one need not repeat.
	hasAdvanced       atomic.Bool
	sentDocumentCount atomic.Int64
	scannedEntryCount atomic.Int64
	// slotWaitNanoseconds sums the time for which units of work have waited for the scheduler.
	slotWaitNanoseconds atomic.Int64
	load                sessionLoad
	// offeredThrough bounds what the peer may acknowledge.
	offeredThrough atomic.Uint64
	// mergedSequence is that of the last automatic merge of an upload, and announcedSequence one that is durable and that the peer awaits.
	mergedSequence, announcedSequence atomic.Uint64
	// The receiver raises pullStage, which passes conflicts and then peerDigests to the sender.
	// peerDigests holds the states that a peer without a checkpoint is known to have.
	pullStage   atomic.Int32
	conflicts   idHashes
	peerDigests map[string]uint64

	mutex    sync.Mutex
	progress Progress
	// caughtUp is closed when both directions have first settled.
	caughtUp chan struct{}
	// steady and steadyByteCount belong to updateSteadiness.
	steady          chan struct{}
	steadyByteCount int64
	// feedDuration is the time until the later of the two feeds first reached its end.
	feedDuration time.Duration
}

func newSession(engine *Engine, options ClientOptions) *session {
	contact, senderWake := new(contactClock), notify.NewWaker()
	return &session{
		deliveries:      new(deliveries),
		contact:         contact,
		engine:          engine,
		connection:      newConnection(engine, options.Handle.Database().Blobs(), !options.Uncompressed),
		database:        options.Handle.Database(),
		options:         options,
		local:           engine.buildHello(&options.Options),
		established:     make(chan struct{}),
		senderStart:     make(chan struct{}),
		receiverMailbox: make(chan protocol.Message),
		senderMailbox:   &mailbox{waker: senderWake},
		outbox:          &mailbox{waker: senderWake},
		senderWake:      senderWake,
		receiverWake:    notify.NewWaker(),
		caughtUp:        make(chan struct{}),
		steady:          make(chan struct{}),
		progress:        Progress{Pull: Direction{lacksTotal: true}, Push: Direction{lacksTotal: true}, contact: contact},
	}
}

// describeEnd returns what to tell the peer, or nil if the peer knows or cannot hear it.
func (s *session) describeEnd(parent context.Context, err error) *protocol.Close {
	var refusal *RefusalError
	var reason *peerCloseError
	switch {
	case errors.As(err, &refusal):
		return (*protocol.Close)(refusal)
	case errors.As(err, &reason), errors.Is(err, io.EOF), errors.Is(err, ErrStalled):
		return nil
	case errors.Is(err, errFinished), errors.Is(err, errWrongHint), s.isClient && parent.Err() != nil:
		return &protocol.Close{Code: protocol.CloseNormal}
	}
	return &protocol.Close{Code: protocol.CloseFailure, Reason: err.Error()}
}

// RefusalError is an error with which Options.OnHello chooses the code that the peer receives.
type RefusalError protocol.Close

func (r *RefusalError) Error() string { return r.Reason }

// peerCloseError is the reason that the peer gave for ending the session.
type peerCloseError protocol.Close

func (e *peerCloseError) Error() string { return "peer ended the session: " + e.Reason }

func waitUntilClosed(ctx context.Context, channel <-chan struct{}) error {
	select {
	case <-channel:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func newUnexpectedError(message protocol.Message) error {
	return fmt.Errorf("%w: unexpected %T", protocol.ErrMalformed, message)
}

// schedule runs work, which must not wait for the network, in a scheduler slot.
// Sessions between hubs bypass the queue, because every other node depends on them.
func (s *session) schedule(ctx context.Context, work func() error) error {
	if s.local.Peer {
		return work()
	}
	requestTime := time.Now()
	class, priority := s.computePriority(requestTime)
	if s.load.waiterCount.Load() == 0 {
		s.load.waitStartTime.Store(&requestTime)
	}
	s.load.waiterCount.Add(1)
	err := s.engine.scheduler.Acquire(ctx, class, priority)
	s.load.waiterCount.Add(-1)
	if err != nil {
		return err
	}
	s.load.isAdmitted.Store(true)
	admissionTime := time.Now()
	defer func() { s.engine.scheduler.ReleaseUnit(class, time.Since(admissionTime)) }()
	s.slotWaitNanoseconds.Add(int64(admissionTime.Sub(requestTime)))
	return work()
}

func (s *session) computePriority(now time.Time) (scheduler.Class, time.Time) {
	select {
	case <-s.caughtUp:
		return scheduler.Live, now
	default:
	}
	class := scheduler.CatchUp
	if s.servesEmptyTablet() {
		class = scheduler.FirstSync
	}
	movedBytes := s.connection.bytesRead.Load() + s.connection.bytesWritten.Load()
	if movedBytes < priorityBytes && s.scannedEntryCount.Load() < priorityEntries && s.measureActiveDuration(now) < priorityDuration {
		return class, s.startTime
	}
	return class, now
}

// measureActiveDuration returns the session's age, less its waits for the scheduler. Concurrent waits may make it negative.
func (s *session) measureActiveDuration(now time.Time) time.Duration {
	return now.Sub(s.startTime) - time.Duration(s.slotWaitNanoseconds.Load())
}

// computePartLimit returns the number of processors that the session may use now.
func (s *session) computePartLimit() int {
	processorCount := s.engine.scheduler.CountFreeSlots() - 1
	if s.local.Peer {
		// One session carries the edits of all of the other hub's clients.
		processorCount = max(processorCount, runtime.GOMAXPROCS(0)/2)
	}
	return max(1, min(maxPartCount, processorCount))
}

// scheduleParts maps inputs to one output each, and splits many inputs over idle processors.
func scheduleParts[I, O any](ctx context.Context, s *session, inputs []I, minPartLength int, work func([]I) ([]O, error)) ([]O, error) {
	if len(inputs) == 0 {
		return nil, nil
	}
	partCount := max(1, min(len(inputs)/minPartLength, s.computePartLimit()))
	outputs := make([]O, len(inputs))
	runPart := func(index int) error {
		start, end := index*len(inputs)/partCount, (index+1)*len(inputs)/partCount
		return s.schedule(ctx, func() error {
			part, err := work(inputs[start:end])
			copy(outputs[start:], part)
			return err
		})
	}
	var group errgroup.Group
	for index := 1; index < partCount; index++ {
		group.Go(func() error { return runPart(index) })
	}
	err := runPart(0)
	return outputs, cmp.Or(group.Wait(), err)
}

func (s *session) updateProgress(update func(*Progress)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	p := &s.progress
	update(p)
	p.Pull.Settled = p.Pull.Settled && !p.awaitsMerges()
	p.BytesReceived, p.BytesSent = s.connection.bytesRead.Load(), s.connection.bytesWritten.Load()
	p.updateCaughtUp()
	p.isPeer, p.oneShotStartTime = s.local.Peer, time.Time{}
	if !s.local.Continuous {
		p.oneShotStartTime = s.startTime.Round(0)
	}
	// A hub may receive through its own session, and never subscribe to this one.
	if p.Pull.Settled && (p.Push.Settled || p.isPeer && !s.subscribed.Load()) {
		p.settledWork = p.Pull.measureDone() + p.Push.measureDone()
		if !p.hasSettled {
			p.hasSettled = true
			close(s.caughtUp)
			s.wakeToPark()
		}
	}
	s.updateSteadiness(p)
	if s.options.OnProgress != nil {
		s.options.OnProgress(*p)
	}
}

func (s *session) getProgress() Progress {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	progress := s.progress
	progress.BytesReceived, progress.BytesSent = s.connection.bytesRead.Load(), s.connection.bytesWritten.Load()
	return progress
}

func (s *session) recordFeedEnd() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.feedDuration = time.Since(s.startTime)
}

func (s *session) startSender() {
	if !notify.IsClosed(s.senderStart) {
		close(s.senderStart)
	}
}

// hasUpstreamPeer tells that the peer may answer refetches and confirm removals.
func (s *session) hasUpstreamPeer() bool { return s.options.Linked || s.local.Peer }
