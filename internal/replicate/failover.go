package replicate

import (
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/backoff"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/remote"
)

const (
	minBackoff = 200 * time.Millisecond
	// localRetryInterval bounds the delay after dials that no server has seen.
	localRetryInterval = time.Second

	// maxDeferral bounds a Retry-After header. A one-shot sync waits only for one below maxAwaitedDeferral.
	maxDeferral        = 10 * time.Minute
	maxAwaitedDeferral = 10 * time.Second
)

// failoverState decides which server a Client tries next, and when. A round tries each server once.
type failoverState struct {
	// untried lists the servers that the round has left, without that of the current session.
	untried []int
	// failed lists the servers whose dial or session has failed in this round. One may have restarted since.
	failed []int
	// replacement is the connection with which a watchdog has ended the last session, or nil.
	replacement *dialResult
	// repeatCount is the number of sessions that the current server still gets.
	repeatCount int
	// hasOnlyLocalFailures tells that no packet of the round has reached a server.
	hasOnlyLocalFailures bool
	// hasAvoidedSlowServer tells that the round has tried to leave a slow server during a catch-up.
	hasAvoidedSlowServer bool
	// hasMetHolder tells that a server with every requested channel has left work for another one in this round.
	hasMetHolder bool
	// postponed lists the servers that postponePartialServer has moved to the end of the round.
	postponed []int
	// refusingHolder is the latest server of the round that has every requested channel and has reported a refusal, or nil.
	refusingHolder *int

	// lostServer has ended a session that had caught up. If it fails again, failoverDelay precedes the others.
	lostServer    int
	failoverDelay time.Duration

	fallbackCount int // sessions on a partial server since the last complete one
	failBackTime  time.Time
}

// listServersFrom returns firstIndexes, and then the other servers in order of preference.
func (c *Client) listServersFrom(firstIndexes ...int) []int {
	indexes := slices.Clone(firstIndexes)
	for index := range c.Servers {
		if !slices.Contains(firstIndexes, index) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// recordLoss spreads the tablets that lose a server together. One that has only lost its connection
// returns to the same server at once, and one that a watchdog has moved was spread by that.
func (c *Client) recordLoss(serverIndex int, result Result, options ClientOptions) {
	if options.SavesPower && c.replacement == nil {
		c.lostServer, c.failoverDelay = serverIndex, backoff.GenerateJitter(c.Random, result.reconnectWindow)
	}
}

func (c *Client) selectFirstServer() int {
	if c.failoverDelay > 0 {
		return c.lostServer
	}
	return 0
}

// iterateRound yields a connection to each of servers, or its failure. The caller passes each to
// runSession. It repeats a server whose catch-up is advancing between breaks, because the next one
// would have to compare again everything that has arrived.
func (c *Client) iterateRound(ctx context.Context, servers []int) iter.Seq[dialResult] {
	return func(yield func(dialResult) bool) {
		c.untried, c.repeatCount, c.hasOnlyLocalFailures, c.hasAvoidedSlowServer = servers, 0, true, false
		c.hasMetHolder, c.postponed, c.refusingHolder, c.failed = false, nil, nil, nil
		for previousIndex := -1; len(c.untried) > 0 && ctx.Err() == nil; {
			failoverDelay := c.failoverDelay
			for dial := range c.iterateDials(ctx) {
				if dial.serverIndex != previousIndex {
					previousIndex, c.repeatCount = dial.serverIndex, 0
				}
				c.untried = slices.DeleteFunc(c.untried, func(index int) bool { return index == dial.serverIndex })
				c.failoverDelay = 0
				if !yield(dial) {
					return
				}
			}
			if c.repeatCount > 0 {
				c.untried = slices.Insert(c.untried, 0, previousIndex)
				c.pause(ctx, backoff.GenerateJitter(c.Random, minBackoff))
			} else if failoverDelay > 0 && !c.hasOnlyLocalFailures {
				c.pause(ctx, failoverDelay)
			}
		}
	}
}

// iterateDials yields the replacement, or else the results of a race between the untried servers.
// A server that the client returns to has no competitor.
func (c *Client) iterateDials(ctx context.Context) iter.Seq[dialResult] {
	replacement, candidates := c.replacement, slices.Clone(c.untried)
	c.replacement = nil
	if replacement != nil && slices.Contains(candidates, replacement.serverIndex) {
		return slices.Values([]dialResult{*replacement})
	}
	replacement.close()
	if c.failoverDelay > 0 || c.repeatCount > 0 {
		return c.dialer.iterateResults(ctx, candidates[:1], repeatDial, c.Wakeups)
	}
	return c.dialer.iterateResults(ctx, candidates, firstDial, c.Wakeups)
}

var errPostponed = errors.New("the server lacks a channel, so the others are tried first")

// postponePartialServer returns onHello with a check that yields errPostponed for a server that lacks a channel, if a holder of
// every channel has already taken what it could. Such a server would make a pending record of each document that this node has edited.
func (c *Client) postponePartialServer(serverIndex int, options ClientOptions) func(*protocol.Hello) error {
	isPostponed := func(index int) bool { return slices.Contains(c.postponed, index) }
	if !c.hasMetHolder || isPostponed(serverIndex) || !slices.ContainsFunc(c.untried, func(index int) bool { return !isPostponed(index) }) {
		return options.OnHello
	}
	return func(peer *protocol.Hello) error {
		if len(FindMissingChannels(options.PullChannels, peer)) > 0 {
			return errPostponed
		} else if options.OnHello == nil {
			return nil
		}
		return options.OnHello(peer)
	}
}

// scheduleReturnToHolder follows an incomplete session of RunOnce. The result and the status are those of the latest server,
// and one that lacks a channel acknowledges what it only forwards. So a holder that has reported a refusal is repeated after it.
func (c *Client) scheduleReturnToHolder(serverIndex int, result Result) {
	switch holder := c.refusingHolder; {
	case len(result.MissingChannels) == 0:
		if result.hasRelayedRefusals || result.Push.refusedCount > 0 && !result.isServerFull() {
			c.refusingHolder = &serverIndex
		}
	case holder != nil && *holder != serverIndex && !slices.Contains(c.untried, *holder):
		c.untried = append(c.untried, *holder)
	}
}

// recordOutcome follows each session and each failed dial.
func (c *Client) recordOutcome(dial dialResult, result Result, err error) {
	c.hasOnlyLocalFailures = c.hasOnlyLocalFailures && remote.IsLocalFailure(dial.err)
	c.hasMetHolder = c.hasMetHolder || result.needsOtherServer() && len(result.MissingChannels) == 0
	if err != nil && !slices.Contains(c.failed, dial.serverIndex) {
		c.failed = append(c.failed, dial.serverIndex)
	}
	if result.hasSettled || hasProgressed(result, err) {
		c.dialer.timeoutCount = 0
	} else if errors.Is(err, ErrStalled) && !result.wasStandby && !errors.Is(err, errRedirected) {
		c.dialer.timeoutCount++
	}
	response, isResponse := errors.AsType[*remote.StatusError](err)
	if isResponse && response.RetryAfter > 0 && !dial.isDeferred {
		delay := min(response.RetryAfter, maxDeferral)
		c.dialer.deferrals[dial.serverIndex] = deferral{err, time.Now().Add(delay + backoff.GenerateJitter(c.Random, delay))}
	}
	switch {
	case errors.Is(err, errRedirected):
		c.repeatCount = 1 // The other server may refuse the session.
	case err == nil, dial.err != nil, isResponse, result.hasSettled, result.needsOtherServer(), errors.As(err, new(*peerCloseError)):
		c.repeatCount = 0
	case hasProgressed(result, err):
		c.repeatCount = 2 // One connection may be too short for progress.
	case c.repeatCount == 0 && result.Peer != "":
		c.repeatCount = 1 // So may the first.
	default:
		c.repeatCount--
	}
}

// computeDeferralDelay returns the time until the first deferral ends, or 0 if there is none.
func (c *Client) computeDeferralDelay() (earliest time.Duration) {
	for _, deferral := range c.dialer.deferrals {
		if delay := time.Until(deferral.endTime); delay > 0 && (earliest == 0 || delay < earliest) {
			earliest = delay
		}
	}
	return earliest
}

func (c *Client) isEveryServerDeferred(minDelay time.Duration) bool {
	return !slices.ContainsFunc(c.dialer.deferrals, func(d deferral) bool { return time.Until(d.endTime) <= minDelay })
}

// generateBackoff returns the delay before the next round. After a failed one it also waits for a
// deferred server, unless that would keep the others waiting for long.
func (c *Client) generateBackoff(failedRounds int) time.Duration {
	delay := backoff.GenerateJitter(c.Random, backoff.Backoff{Min: minBackoff, Max: c.MaxBackoff}.ComputeDelay(failedRounds))
	if failedRounds == 0 {
		return delay
	}
	// Recovery counts rounds, so jitter must not let several pass within one short outage.
	return max(minBackoff+delay, min(c.computeDeferralDelay(), maxAwaitedDeferral))
}

// pause returns early at a wakeup or the end of ctx, and at once if a connection is waiting.
func (c *Client) pause(ctx context.Context, delay time.Duration) {
	if c.replacement != nil {
		return
	}
	var alerts chan struct{}
	if c.standby.current.Load() != nil {
		alerts = c.standby.suspicions
	}
	select {
	case <-time.After(delay):
		return
	case <-c.Wakeups.Edits:
	case <-c.Wakeups.Checks:
	case <-alerts:
	case <-ctx.Done():
	}
	if alerts != nil {
		c.failoverDelay = 0 // Changes wait for this client.
	}
}
