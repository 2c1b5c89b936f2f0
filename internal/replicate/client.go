package replicate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/rawconn"
	"github.com/portmere/coppice/internal/replicate/transport"
)

// Server is one candidate of a Client.
type Server struct {
	// Name appears in errors and must hold no secret.
	Name string
	// Connect may run concurrently with itself and with a session. It reports the server's first
	// packet to the httptrace hook ConnectDone, if further handshakes follow.
	Connect func(ctx context.Context) (transport.Connection, error)
	// OnUpgrade, if set, reports the stream of each session, or why it has none.
	OnUpgrade func(net.Conn, error)
	// IsInProcess tells that a connection cannot break silently.
	IsInProcess bool
}

// Wakeups carries events that make waiting pointless. Neither overrides a Retry-After header. A
// channel has a buffer of one, or is nil.
type Wakeups struct {
	// Edits ends a backoff.
	Edits chan struct{}
	// Checks also replaces a connection that no longer works.
	Checks chan struct{}
}

// Client runs one session at a time, with the first of its servers that works. It is not safe for
// concurrent use.
type Client struct {
	Engine  *Engine
	Servers []Server
	// FirstServerIndexes lists the servers that RunOnce tries before the others.
	FirstServerIndexes []int
	// Prepare returns the options of the next session, and also precedes OnFailure for a failed dial. An error is final.
	Prepare func(server Server) (ClientOptions, error)
	// MaxBackoff bounds the delay between passes over the servers. OnFailure may change it.
	MaxBackoff time.Duration
	// Random provides the jitter.
	Random *rand.Rand
	// OnFailure, if set, reports each failed session.
	OnFailure func(error)
	// OnRoundEnd, if set, reports that every server was tried and none was complete. It tells
	// whether one of them delivered the channels that it holds.
	OnRoundEnd func(partial bool)
	// CheckRecovery, if set, follows each successful session of RunOnce. After an error the next server is tried, and the check is repeated after OnRoundEnd.
	CheckRecovery func() error
	// NewStandbyClient, if set, returns a Client with only the server at serverIndex, whose RunOnce may run beside a session of this one.
	NewStandbyClient func(serverIndex int) *Client

	Wakeups Wakeups

	// total is the state of the latest session, with the counts of the earlier ones.
	total  Progress
	marker *resumeFlag
	// serverStates parallels Servers, and lasts for one run.
	serverStates []serverState
	dialer       dialer
	standby      *standbySlot
	// isStandbySync marks a result of NewStandbyClient. prefersCheckpoint then is that of its sessions.
	isStandbySync, prefersCheckpoint bool
	failoverState
}

// serverState is what a Client carries from one session with a server to the next.
type serverState struct {
	// deliveries is valid for the server's epoch.
	deliveries *deliveries
	epoch      uint64
	// initialPosition is that of the latest session which reached the end of the server's feed, or nil.
	initialPosition *initialPosition
	// pushPosition is the server's checkpoint of this node's feed when the last session began.
	pushPosition uint64
	// hasUnansweredHistory is set while a History message is in flight.
	hasUnansweredHistory atomic.Bool
	// hintWaitCount counts the consecutive resumed sessions from a hint.
	hintWaitCount int
	// hasWrongHint lasts until a session settles. A full disk keeps the hint in the stored list of sources.
	hasWrongHint bool
	// syncedSequence, unless 0, is the first local sequence that the checkpoints with the server may not cover.
	syncedSequence uint64
}

// beginRun returns the function that ends the run.
func (c *Client) beginRun() (end func()) {
	c.serverStates, c.failoverState = make([]serverState, len(c.Servers)), failoverState{}
	c.standby = &standbySlot{suspicions: make(chan struct{}, 1)}
	c.dialer = dialer{servers: c.Servers, standby: c.standby, deferrals: make([]deferral, len(c.Servers)), roundTrip: c.dialer.roundTrip}
	return func() {
		c.replacement.close()
		c.standby.close()
		c.standby.readers.Wait()
	}
}

// runSession runs a session on the connection of dial, or reports its failure.
func (c *Client) runSession(ctx context.Context, dial dialResult, options ClientOptions) (result Result, err error) {
	options.StallTimeout, options.OnHello = c.dialer.computeTimeout(), c.postponePartialServer(dial.serverIndex, options)
	if options.Continuous && c.total.Pull.Settled && (c.total.Push.Settled || options.Peer) {
		c.total = Progress{}
	}
	if onProgress, earlier := options.OnProgress, c.total; onProgress != nil {
		options.OnProgress = func(p Progress) { onProgress(p.addEarlier(&earlier)) }
	}
	result, err = c.upgradeAndRun(ctx, dial, options)
	// The next session with the server avoids each of these errors.
	for _, avoidable := range []error{ErrSubscriptionChanged, errWrongHint} {
		if !errors.Is(err, avoidable) {
			continue
		}
		first := result.Progress
		for dial = range c.dialer.iterateResults(ctx, []int{dial.serverIndex}, firstDial, c.Wakeups) {
			result, err = c.upgradeAndRun(ctx, dial, options)
			result.Progress = result.addEarlier(&first)
		}
	}
	if errors.Is(err, errPostponed) {
		c.untried, c.postponed, c.repeatCount = append(c.untried, dial.serverIndex), append(c.postponed, dial.serverIndex), 0
		return Result{}, err
	}
	c.total = result.addEarlier(&c.total)
	result.Progress = c.total
	c.recordOutcome(dial, result, err)
	if err != nil {
		err = fmt.Errorf("sync with %s: %w", c.Servers[dial.serverIndex].Name, err)
		if c.OnFailure != nil && ctx.Err() == nil {
			c.OnFailure(err)
		}
	}
	return result, err
}

func (c *Client) upgradeAndRun(ctx context.Context, dial dialResult, options ClientOptions) (result Result, err error) {
	s, serverIndex := c.Engine.newClientSession(options), dial.serverIndex
	result.Progress = s.getProgress()
	if dial.err != nil {
		return result, dial.err
	}
	c.standby.close() // It was opened for another session.
	if c.marker == nil {
		c.marker = loadResumeFlag(c.Servers, &options)
	}
	s.isResumed = c.marker.isSet(serverIndex)
	s.local.Resumed, s.server = s.isResumed, &c.serverStates[serverIndex]
	s.prefersCheckpoint = c.prefersCheckpoint || s.hasRecentCheckpoint(s.server)
	earlyData, err := s.buildEarlyData(ctx, c.Servers[serverIndex].Name)
	if err == nil && c.isStandbySync {
		var mark []byte
		mark, err = c.Engine.framer.AppendFrame(nil, &protocol.Standby{Kind: protocol.StandbyPromote}, false)
		earlyData.Preface = append(mark, earlyData.Preface...)
	}
	if err != nil {
		dial.close()
		return result, err
	}

	watched, stopWatchdog := c.startWatchdog(ctx, s, serverIndex)
	defer stopWatchdog()
	conn, err := s.upgrade(watched, dial.connection, earlyData, c.Servers[serverIndex].OnUpgrade)
	if err != nil {
		return result, err
	}
	// Unlike the end of ctx, the end of conn lets the receiver store what has arrived.
	defer context.AfterFunc(watched, func() {
		if errors.Is(context.Cause(watched), ErrStalled) {
			_ = conn.Close()
		}
	})()
	finish := c.marker.watchSession(s, serverIndex)
	result, err = s.run(ctx, conn)
	if cause := context.Cause(watched); err != nil && errors.Is(cause, ErrStalled) {
		err = cause
	}
	finish(err, ctx.Err() != nil)
	s.server.hasWrongHint = s.server.hasWrongHint && !result.hasSettled || errors.Is(err, errWrongHint)
	if options.Continuous && result.hasSettled {
		s.server.syncedSequence = s.offeredThrough.Load() + 1
	}
	result.reconnectWindow = s.connection.monitor.getReconnectWindow()
	return result, err
}

// startWatchdog returns a context that ends with ErrStalled when the connection of s is found dead.
func (c *Client) startWatchdog(ctx context.Context, s *session, serverIndex int) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	s.connection.monitor = newSilenceMonitor(c.standby.suspicions)
	var running sync.WaitGroup
	if s.options.Continuous && s.options.Linked && !s.options.Peer && len(c.Servers) > 1 {
		s.acknowledgementTimer.Store(&acknowledgementTimer{
			margin: clientAcknowledgementMargin, maxTimeout: idleTimeout, onLate: func() { notify.Send(c.standby.suspicions) }, onTimely: func() {},
		})
		delayIndex, jitterFraction := c.standby.countRecentMoves(), c.Random.Float64()
		running.Go(func() { c.maintainStandby(ctx, s, serverIndex, delayIndex, jitterFraction) })
	}
	if w := (&watchdog{client: c, session: s, serverIndex: serverIndex}); !c.Servers[serverIndex].IsInProcess {
		running.Go(func() { cancel(w.run(ctx)) })
	}
	return ctx, func() {
		cancel(nil)
		running.Wait()
	}
}

func (s *session) upgrade(ctx context.Context, connection transport.Connection, earlyData transport.EarlyData, onUpgrade func(net.Conn, error)) (net.Conn, error) {
	ctx, timer := limitHandshake(ctx, s.options.StallTimeout)
	defer timer.Stop()
	startTime := time.Now()
	conn, err := connection.Upgrade(ctx, earlyData)
	if onUpgrade != nil {
		onUpgrade(conn, err)
	}
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	var responseDelay time.Duration
	s.isHelloSent = connection.DeliversHello || transport.HasSentEarlyData(conn)
	if s.isHelloSent {
		s.connection.bytesWritten.Add(int64(len(earlyData.Hello)))
		responseDelay = time.Since(startTime)
	}
	m := s.connection.monitor
	m.update(func() { m.raw, m.waitTime, m.responseDelay = rawconn.Find(conn), time.Now(), responseDelay })
	return conn, nil
}
