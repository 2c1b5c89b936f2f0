package replicate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptrace"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/replicate/transport"
	"github.com/portmere/coppice/internal/store"
)

// ErrIncomplete tells that a sync moved all that it could, but has not caught up.
var ErrIncomplete = errors.New("sync is incomplete")

var (
	errPartialServer = errors.New("the server holds too few channels to complete the sync")
	errFailBack      = errors.New("returning to the preferred server")
)

const (
	// With another server to turn to, silence is noticed early. The timeout doubles each time
	// it expires, so that a slow link or an overloaded server is still usable.
	failoverTimeout = 3 * time.Second
	singleTimeout   = 12 * time.Second

	minBackoff = 200 * time.Millisecond

	// A one-shot sync gives up after maxFailedRounds passes over its servers without progress.
	maxFailedRounds = 4

	// After one to two times failBackDelay on a later or a partial server, the list is tried again
	// from its start, so that a fleet spreads out again after an outage.
	failBackDelay = 3 * time.Minute
	// A partial server leaves the client behind, so there the delay starts at minFallbackDelay and doubles.
	minFallbackDelay = 2 * time.Second
)

// Server is one candidate of a Client.
type Server struct {
	// Name appears in errors and must hold no secret.
	Name string
	// Dial passes earlyData to transport.DialWebSocket, or ignores it.
	Dial func(ctx context.Context, earlyData transport.EarlyData) (net.Conn, error)
}

// Client runs sessions against the first of its servers that works. It is not safe for
// concurrent use.
type Client struct {
	Engine  *Engine
	Servers []Server
	// Prepare returns the options of the next session. An error is final.
	Prepare func(server Server) (ClientOptions, error)
	// MaxBackoff bounds the delay between passes over the servers.
	MaxBackoff time.Duration
	// Random provides the jitter.
	Random *rand.Rand
	// OnFailure, if set, reports each failed session.
	OnFailure func(error)
	// OnRoundEnd, if set, reports that every server was tried and none was complete. It tells
	// whether one of them delivered the channels that it holds.
	OnRoundEnd func(partial bool)

	// total is the state of the latest session, with the counts of the earlier ones.
	total  Progress
	marker *interruptionMarker
	// serverStates parallels Servers, and lasts for one run.
	serverStates []serverState
	// repeatCount is the number of sessions that the current server still gets.
	repeatCount   int
	timeoutCount  int
	fallbackCount int // sessions on a partial server since the last complete one
}

// serverState is what a Client carries from one session with a server to the next.
type serverState struct {
	// deliveries is valid for the server's epoch.
	deliveries *deliveries
	epoch      uint64
	// pushPosition is the server's checkpoint of this node's feed when the last session began.
	pushPosition uint64
	// needsChannelLists tells that the server lacks CapabilityChannelDigest.
	needsChannelLists bool
}

// RunOnce returns when the changes that preceded the call are durable on both sides. It resumes interrupted sessions.
func (c *Client) RunOnce(ctx context.Context) (Result, error) {
	startTime := time.Now()
	var total Result
	c.total, c.serverStates = Progress{}, make([]serverState, len(c.Servers))
	for failedRounds := 0; ; {
		var failures []error
		var partial *Result
		progressed, retryable := false, false
		for _, server := range c.iterateServers(ctx) {
			options, err := c.Prepare(server)
			if err != nil {
				return total, err
			}
			result, err := c.runSession(ctx, server, options)
			total = extendDuration(result, startTime)
			switch {
			case ctx.Err() != nil:
				return total, context.Cause(ctx)
			case err == nil && !result.needsOtherServer():
				return total, checkComplete(total)
			case err == nil:
				partial = new(total)
			default:
				failures = append(failures, err)
				retryable = retryable || !IsRefusal(err)
				progressed = progressed || hasProgressed(result, err)
			}
		}
		c.reportRoundEnd(partial != nil)
		if failedRounds++; progressed {
			failedRounds = 0
		}
		if partial != nil && !progressed {
			return *partial, errors.Join(append(failures, checkComplete(*partial))...)
		}
		if !retryable || failedRounds >= maxFailedRounds {
			return total, errors.Join(failures...)
		}
		if err := c.backOff(ctx, failedRounds); err != nil {
			return total, err
		}
	}
}

// RunContinuously returns only when ctx ends or Prepare fails.
func (c *Client) RunContinuously(ctx context.Context) error {
	c.serverStates = make([]serverState, len(c.Servers))
	for failedRounds := 0; ; failedRounds++ {
		worked, err := c.runRound(ctx)
		if worked {
			failedRounds = 0
		}
		if err == nil {
			err = c.backOff(ctx, failedRounds)
		}
		if err != nil {
			return err
		}
	}
}

// runRound uses each server in turn for as long as it works. If none is complete, it falls back
// to the first that delivered anything.
func (c *Client) runRound(ctx context.Context) (worked bool, err error) {
	var fallback *Server
	for i, server := range c.iterateServers(ctx) {
		options, err := c.Prepare(server)
		if err != nil {
			return worked, err
		}
		result, err := c.runUntilIncomplete(ctx, server, options, i > 0)
		switch {
		case ctx.Err() != nil:
			return worked, context.Cause(ctx)
		case errors.Is(err, errFailBack):
			c.fallbackCount = 0
			return true, nil
		case errors.Is(err, errPartialServer):
			fallback = cmp.Or(fallback, &c.Servers[i])
		case result.Pull.Settled && result.Push.Settled:
			// The failures of earlier servers are as old as this session, so they justify no fallback.
			worked, fallback, c.fallbackCount = true, nil, 0
		default:
			worked = worked || hasProgressed(result, err)
		}
	}
	c.reportRoundEnd(fallback != nil)
	if fallback == nil {
		return worked, nil
	}
	options, err := c.Prepare(*fallback)
	if err == nil {
		ctx, cancel := c.limitToFailBack(ctx, min(minFallbackDelay<<min(c.fallbackCount, 16), failBackDelay))
		defer cancel()
		c.fallbackCount++
		_, _ = c.runSession(ctx, *fallback, options)
	}
	return worked, err
}

// iterateServers yields each server in turn, and repeats one whose catch-up is advancing between
// resets: the next one would have to compare again everything that has arrived.
func (c *Client) iterateServers(ctx context.Context) iter.Seq2[int, Server] {
	return func(yield func(int, Server) bool) {
		for index, server := range c.Servers {
			for c.repeatCount = 0; ; _ = c.backOff(ctx, 0) {
				if !yield(index, server) {
					return
				} else if c.repeatCount <= 0 {
					break
				}
			}
		}
	}
}

// updateRepeatCount lets one connection be too short for progress before the server is left.
func (c *Client) updateRepeatCount(result Result, err error) {
	switch {
	case err == nil, result.Seconds == 0, result.hasSettled, result.needsOtherServer(), errors.Is(err, ErrStalled), errors.As(err, new(*peerCloseError)):
		c.repeatCount = 0
	case hasProgressed(result, err):
		c.repeatCount = 2
	default:
		c.repeatCount--
	}
}

func (c *Client) limitToFailBack(ctx context.Context, delay time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(ctx, delay+time.Duration(c.Random.Int64N(int64(delay))), errFailBack)
}

// runUntilIncomplete ends a session that has settled but needs another server, if there are
// other servers to try.
func (c *Client) runUntilIncomplete(ctx context.Context, server Server, options ClientOptions, failsBack bool) (Result, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	onProgress := options.OnProgress
	options.OnProgress = func(p Progress) {
		if onProgress != nil {
			onProgress(p)
		}
		if p.Pull.Settled && p.Push.Settled && p.needsOtherServer() {
			if len(c.Servers) > 1 {
				cancel(errPartialServer)
			} else if len(p.MissingChannels) > 0 { // Otherwise the session has delivered, and keeps doing so.
				c.reportRoundEnd(true)
			}
		}
	}
	if failsBack {
		limited, stop := c.limitToFailBack(ctx, failBackDelay)
		defer stop()
		ctx = limited
	}
	return c.runSession(ctx, server, options)
}

func (c *Client) runSession(ctx context.Context, server Server, options ClientOptions) (result Result, err error) {
	timeout := singleTimeout
	if len(c.Servers) > 1 {
		timeout = failoverTimeout
	}
	options.StallTimeout = min(timeout<<min(c.timeoutCount, 5), idleTimeout)
	if options.Continuous && c.total.Pull.Settled && (c.total.Push.Settled || options.Peer) {
		c.total = Progress{}
	}
	if onProgress, earlier := options.OnProgress, c.total; onProgress != nil {
		options.OnProgress = func(p Progress) { onProgress(p.addEarlier(&earlier)) }
	}
	result, err = c.dialAndRun(ctx, server, options)
	if errors.Is(err, errWrongHint) {
		first := result.Progress
		result, err = c.dialAndRun(ctx, server, options)
		result.Progress = result.addEarlier(&first)
	}
	c.total = result.addEarlier(&c.total)
	result.Progress = c.total
	c.updateRepeatCount(result, err)
	if result.Pull.Settled && result.Push.Settled {
		c.timeoutCount = 0
	} else if errors.Is(err, ErrStalled) {
		c.timeoutCount++
	}
	if err != nil {
		err = fmt.Errorf("sync with %s: %w", server.Name, err)
		if c.OnFailure != nil && ctx.Err() == nil {
			c.OnFailure(err)
		}
	}
	return result, err
}

func (c *Client) dialAndRun(ctx context.Context, server Server, options ClientOptions) (Result, error) {
	s := c.Engine.newClientSession(options)
	if c.marker == nil {
		c.marker = loadInterruptionMarker(c.Servers, &options)
	}
	serverIndex := slices.IndexFunc(c.Servers, func(candidate Server) bool { return candidate.Name == server.Name })
	s.isResumed = c.marker.isSet(serverIndex)
	s.local.Resumed, s.server = s.isResumed, &c.serverStates[serverIndex]
	earlyData, err := s.buildEarlyData(ctx, server.Name)
	if err != nil {
		return Result{}, err
	}
	conn, err := dialServer(ctx, server, earlyData, options.StallTimeout)
	if err != nil {
		return Result{Progress: s.getProgress()}, err
	}
	if s.isHelloSent = transport.HasSentEarlyData(conn); s.isHelloSent {
		s.connection.bytesWritten.Add(int64(len(earlyData.Hello)))
	}
	finish := c.marker.watchSession(s, serverIndex)
	result, err := s.run(ctx, conn)
	finish(err)
	if errors.Is(err, errChannelDigest) {
		s.server.needsChannelLists = true
		return c.dialAndRun(ctx, server, options)
	}
	return result, err
}

// dialServer applies timeout to each of the TCP, TLS and HTTP handshakes.
func dialServer(ctx context.Context, server Server, earlyData transport.EarlyData, timeout time.Duration) (net.Conn, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(timeout, func() { cancel(fmt.Errorf("%w: no handshake within %v", ErrStalled, timeout)) })
	defer timer.Stop()
	conn, err := server.Dial(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		TLSHandshakeStart: func() { timer.Reset(timeout) },
		GotConn:           func(httptrace.GotConnInfo) { timer.Reset(timeout) },
	}), earlyData)
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	return conn, nil
}

func (c *Client) reportRoundEnd(partial bool) {
	if c.OnRoundEnd != nil {
		c.OnRoundEnd(partial)
	}
}

func (c *Client) backOff(ctx context.Context, failedRounds int) error {
	limit := min(minBackoff<<min(failedRounds, 16), c.MaxBackoff)
	select {
	case <-time.After(limit/4 + time.Duration(c.Random.Int64N(int64(limit-limit/4)))):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// IsRefusal tells whether a server rejected the request itself, so that repeating it is futile.
func IsRefusal(err error) bool {
	status := remote.GetStatusCode(err)
	return IsIncompatible(err) ||
		status != 0 && status < http.StatusInternalServerError && status != http.StatusTooManyRequests && status != http.StatusRequestTimeout
}

// IsNotReady tells whether a server answered that it is catching up itself.
func IsNotReady(err error) bool {
	var reason *peerCloseError
	return remote.GetStatusCode(err) == http.StatusServiceUnavailable ||
		errors.As(err, &reason) && reason.Code == protocol.CloseNotReady
}

// hasProgressed tells whether a session was cut off after it had done work that the next one need not repeat.
func hasProgressed(result Result, err error) bool {
	var reason *peerCloseError
	if errors.As(err, &reason) || errors.Is(err, store.ErrDiskFull) {
		return false
	}
	return result.hasAdvanced
}

// extendDuration makes the times of the latest session count from startTime.
func extendDuration(latest Result, startTime time.Time) Result {
	elapsed := time.Since(startTime).Seconds()
	latest.Seconds, latest.FeedSeconds = elapsed, elapsed-latest.Seconds+latest.FeedSeconds
	return latest
}

func checkComplete(result Result) error {
	if len(result.MissingChannels) > 0 {
		return fmt.Errorf("%w: no server holds and grants channels %q", ErrIncomplete, result.MissingChannels)
	}
	pushed, pushCount := result.Push.ListFailures()
	pulled, pullCount := result.Pull.ListFailures()
	if pushCount+pullCount == 0 {
		return nil
	}
	example := ""
	if listed := slices.Concat(pushed, pulled); len(listed) > 0 {
		example = fmt.Sprintf(", such as %q: %s", listed[0].ID, listed[0].Reason)
	}
	return fmt.Errorf("%w: %d documents are set aside%s", ErrIncomplete, pushCount+pullCount, example)
}
