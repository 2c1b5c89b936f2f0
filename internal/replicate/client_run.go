package replicate

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/backoff"
	"github.com/portmere/coppice/internal/notify"
)

var (
	errPartialServer = errors.New("the server holds too few channels to complete the sync")
	errFailBack      = errors.New("returning to the preferred server")
)

const (
	// A one-shot sync gives up after maxFailedRounds passes over its servers without progress.
	maxFailedRounds = 4

	// After one to two times failBackDelay on a later or a partial server, the list is tried again
	// from its start, so that a fleet spreads out again after an outage.
	failBackDelay = 3 * time.Minute
	// A partial server leaves the client behind, so there the delay starts at minFallbackDelay and doubles.
	minFallbackDelay = 2 * time.Second
)

// RunOnce returns when the changes that preceded the call are durable on both sides. It resumes interrupted sessions.
func (c *Client) RunOnce(ctx context.Context) (Result, error) {
	defer c.beginRun()()
	startTime := time.Now()
	var total Result
	c.total = Progress{}
	for failedRounds := 0; ; {
		var failures []error
		// unrecovered is a result that only CheckRecovery has refused.
		var partial, unrecovered *Result
		progressed, retryable := false, false
		for dial := range c.iterateRound(ctx, c.listServersFrom(c.FirstServerIndexes...)) {
			options, err := c.prepareSession(dial)
			if err != nil {
				return total, err
			}
			result, err := c.runOneShotSession(ctx, dial, options)
			if errors.Is(err, errPostponed) {
				continue
			}
			total = extendDuration(result, startTime)
			switch {
			case ctx.Err() != nil:
				return total, context.Cause(ctx)
			case (err == nil || result.hasOnlyLaterChanges()) && !result.needsOtherServer() && c.checkRecovery() == nil:
				return total, checkComplete(total)
			case err == nil && !result.needsOtherServer():
				partial, unrecovered = new(total), new(total)
			case err == nil:
				partial = new(total)
				c.scheduleReturnToHolder(dial.serverIndex, result)
			default:
				failures = append(failures, err)
				retryable = retryable || !IsRefusal(err)
				progressed = progressed || hasProgressed(result, err)
			}
		}
		if ctx.Err() != nil {
			return total, context.Cause(ctx)
		}
		c.reportRoundEnd(partial != nil)
		if unrecovered != nil && c.checkRecovery() == nil {
			return *unrecovered, checkComplete(*unrecovered)
		}
		failedRounds++
		if progressed {
			failedRounds = 0
		}
		if partial != nil && !progressed {
			return *partial, errors.Join(append(failures, cmp.Or(checkComplete(*partial), c.checkRecovery()))...)
		}
		if !retryable || failedRounds >= maxFailedRounds || c.isEveryServerDeferred(maxAwaitedDeferral) {
			return total, errors.Join(failures...)
		}
		c.pause(ctx, c.generateBackoff(failedRounds))
	}
}

// runOneShotSession repeats the session if the server has discarded a pushed leaf or reassigned its document, so that this node shows the result.
func (c *Client) runOneShotSession(ctx context.Context, dial dialResult, options ClientOptions) (Result, error) {
	result, err := c.runSession(ctx, dial, options)
	if err != nil || !result.Push.hasSupersededLeaf || options.isOvertaken() {
		return result, err
	}
	for dial := range c.dialer.iterateResults(ctx, []int{dial.serverIndex}, firstDial, c.Wakeups) {
		if options, err = c.prepareSession(dial); err == nil {
			result, err = c.runSession(ctx, dial, options)
		}
	}
	return result, err
}

// RunContinuously returns only when ctx ends or Prepare fails.
func (c *Client) RunContinuously(ctx context.Context) error {
	defer c.beginRun()()
	for failedRounds := 0; ; failedRounds++ {
		worked, err := c.runRound(ctx)
		if err = cmp.Or(err, context.Cause(ctx)); err != nil {
			return err
		}
		if worked || c.hasOnlyLocalFailures {
			failedRounds = 0
		}
		if c.hasOnlyLocalFailures {
			c.pause(ctx, localRetryInterval/2+backoff.GenerateJitter(c.Random, localRetryInterval/2))
		} else {
			c.pause(ctx, c.generateBackoff(failedRounds))
		}
	}
}

// runRound tries each server, until one has caught up and failed. If none is complete, it falls back
// to the first that holds every channel, or else to the first that delivered anything.
func (c *Client) runRound(ctx context.Context) (worked bool, err error) {
	var fallbacks, fallbacksWithAllChannels []int
	for dial := range c.iterateRound(ctx, c.listServersFrom(c.selectFirstServer())) {
		options, err := c.prepareSession(dial)
		if err != nil {
			return worked, err
		}
		result, err := c.runUntilIncomplete(ctx, dial, options)
		switch {
		case ctx.Err() != nil:
		case errors.Is(err, errFailBack):
			c.fallbackCount, c.failBackTime = 0, time.Time{}
			return true, nil
		case errors.Is(err, errOutgrownResumption):
			return true, nil
		case errors.Is(err, errPartialServer):
			fallbacks = append(fallbacks, dial.serverIndex)
			if len(result.MissingChannels) == 0 {
				fallbacksWithAllChannels = append(fallbacksWithAllChannels, dial.serverIndex)
			}
		case result.Pull.Settled && result.Push.Settled, result.hasSettled && errors.Is(err, ErrStalled):
			// The failures of earlier servers are as old as this session, so they justify no fallback.
			c.fallbackCount = 0
			if len(c.untried) == 0 {
				c.reportRoundEnd(false)
			}
			c.recordLoss(dial.serverIndex, result, options)
			return true, nil
		default:
			worked = worked || hasProgressed(result, err)
		}
	}
	if ctx.Err() != nil {
		return worked, nil
	}
	c.reportRoundEnd(len(fallbacks) > 0)
	if len(fallbacks) == 0 {
		return worked, nil
	}
	if len(fallbacksWithAllChannels) > 0 {
		fallbacks = fallbacksWithAllChannels
	}
	hasReachedTimeout, err := c.runFallback(ctx, slices.Min(fallbacks))
	return worked || hasReachedTimeout, err
}

// runFallback follows a partial server for a limited time. A working session that reaches that timeout needs no backoff.
func (c *Client) runFallback(ctx context.Context, serverIndex int) (hasReachedTimeout bool, _ error) {
	delay := backoff.Backoff{Min: minFallbackDelay, Max: failBackDelay}.ComputeDelay(c.fallbackCount)
	c.fallbackCount++
	for dial := range c.iterateRound(ctx, []int{serverIndex}) {
		options, err := c.prepareSession(dial)
		if err == nil {
			ctx, cancel := context.WithTimeoutCause(ctx, delay+backoff.GenerateJitter(c.Random, delay), errFailBack)
			result, err := c.runSession(ctx, dial, options)
			hasReachedTimeout = errors.Is(err, errFailBack) && (result.hasSettled || result.hasAdvanced)
			cancel()
		}
		return hasReachedTimeout, err
	}
	return false, nil
}

func (c *Client) prepareSession(dial dialResult) (ClientOptions, error) {
	options, err := c.Prepare(c.Servers[dial.serverIndex])
	if err != nil {
		dial.close()
	}
	return options, err
}

// runUntilIncomplete ends a session whose server is full, or that has delivered what it can but needs another server,
// if there are other servers to try, and a resumed one that an ordinary one should replace.
func (c *Client) runUntilIncomplete(ctx context.Context, dial dialResult, options ClientOptions) (Result, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	onProgress, startTime := options.OnProgress, time.Now()
	options.OnProgress = func(p Progress) {
		if onProgress != nil {
			onProgress(p)
		}
		// A session of a node that keeps writing never settles.
		isExhausted := len(p.MissingChannels) > 0 && p.Pull.hasDeliveredSince(startTime) && p.Push.hasDeliveredSince(startTime)
		// Until the server has retried its refusals, refusedCount is 0 and their reasons may be obsolete.
		isFull := p.Push.refusedCount > 0 && p.isServerFull()
		if p.Pull.Settled && p.Push.Settled && p.needsOtherServer() || (isFull || isExhausted) && len(c.Servers) > 1 {
			if len(c.Servers) > 1 {
				cancel(errPartialServer)
			} else if len(p.MissingChannels) > 0 { // Otherwise the session has delivered, and keeps doing so.
				c.reportRoundEnd(true)
			}
		}
		if p.hasOutgrownResumption {
			cancel(errOutgrownResumption)
		}
	}
	if dial.serverIndex > 0 && dial.err == nil {
		if !time.Now().Before(c.failBackTime) {
			c.failBackTime = time.Now().Add(failBackDelay + backoff.GenerateJitter(c.Random, failBackDelay))
		}
		go c.standby.awaitFailBack(ctx, c.failBackTime, cancel)
	}
	return c.runSession(ctx, dial, options)
}

// awaitFailBack cancels ctx at failBackTime, or as soon after as the standby's server is not slow.
func (l *standbySlot) awaitFailBack(ctx context.Context, failBackTime time.Time, cancel context.CancelCauseFunc) {
	for delay := time.Until(failBackTime); notify.Sleep(ctx, delay); delay = failBackDelay {
		if !l.isSlow() {
			cancel(errFailBack)
		}
	}
}

func (c *Client) checkRecovery() error {
	if c.CheckRecovery == nil {
		return nil
	}
	return c.CheckRecovery()
}

func (c *Client) reportRoundEnd(partial bool) {
	if c.OnRoundEnd != nil {
		c.OnRoundEnd(partial)
	}
}
