package replicate

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"net/http/httptrace"
	"slices"
	"sync"
	"time"

	"github.com/portmere/coppice/internal/backoff"
	"github.com/portmere/coppice/internal/replicate/transport"
)

// journal/hedging.md explains these values.
const (
	// setUpDelay is the time that a busy server may take for a TLS handshake, an upgrade or its Hello.
	setUpDelay = 2 * time.Second

	// A connection that nothing has replaced ends after this much silence, plus four round trips. The timeout
	// doubles each time that it expires without progress, so that an overloaded server is still usable.
	failoverTimeout = 3 * time.Second
	singleTimeout   = 12 * time.Second
)

// dialPolicy selects when a race starts another attempt.
type dialPolicy struct {
	// The next server is dialled after minHedgeDelay, and after two round trips without the first packet or four without the rest.
	minHedgeDelay time.Duration
	// overlaps dials the next server already after half a round trip. If both work, the first answer cancels that dial after one packet.
	overlaps bool
	// redials allows a second connection to one server, on a link that has just broken a connection.
	redials bool
}

var (
	// The delay of a first dial exceeds the round trip of a cellular link, which is not measured yet.
	firstDial  = dialPolicy{minHedgeDelay: 400 * time.Millisecond}
	repeatDial = dialPolicy{minHedgeDelay: firstDial.minHedgeDelay, redials: true}
	probeDial  = dialPolicy{minHedgeDelay: 100 * time.Millisecond, overlaps: true, redials: true}
)

// A dialer connects to the first of several servers that answers. It sends no request, so a server
// that loses the race has at most completed a TLS handshake. One goroutine uses it at a time.
type dialer struct {
	servers []Server
	standby *standbySlot
	// deferrals parallels servers.
	deferrals []deferral
	// roundTrip is the duration of the first step of the latest connection.
	roundTrip time.Duration
	// timeoutCount counts the timeouts since the last progress.
	timeoutCount int
}

// deferral is a failure that stands for every dial before endTime, because of a Retry-After header.
type deferral struct {
	err     error
	endTime time.Time
}

// dialResult has either a connection or an error.
type dialResult struct {
	serverIndex int
	connection  transport.Connection
	err         error
	// isDeferred tells that err repeats an earlier response.
	isDeferred bool
}

func (d *dialer) computeTimeout() time.Duration {
	timeout := singleTimeout
	if len(d.servers) > 1 {
		timeout = failoverTimeout
	}
	return backoff.Backoff{Min: timeout + 4*d.roundTrip, Max: idleTimeout}.ComputeDelay(d.timeoutCount)
}

// race is the state of one call of iterateResults.
type race struct {
	*dialer
	// candidates lists the servers that have not failed, in order of preference.
	candidates []int
	// attempts lists the dials in progress, oldest first.
	attempts   []*dialAttempt
	hedgeDelay time.Duration
	policy     dialPolicy
	answers    chan *dialAttempt
	outcomes   chan dialOutcome
	running    sync.WaitGroup
}

type dialAttempt struct {
	serverIndex int
	cancel      context.CancelFunc
	// answerTime is that of the server's first packet, or zero.
	startTime, answerTime time.Time
}

type dialOutcome struct {
	dialResult
	attempt *dialAttempt
}

func (a *dialAttempt) getStepTime() time.Time { return cmp.Or(a.answerTime, a.startTime) }

// iterateResults yields the failure of each candidate until one connects, which it yields last. It
// yields nothing once ctx has ended. A signal of wakeups abandons the dials that are overdue.
func (d *dialer) iterateResults(ctx context.Context, candidates []int, policy dialPolicy, wakeups Wakeups) iter.Seq[dialResult] {
	return func(yield func(dialResult) bool) {
		r := &race{dialer: d, policy: policy, hedgeDelay: max(policy.minHedgeDelay, 2*d.roundTrip), answers: make(chan *dialAttempt), outcomes: make(chan dialOutcome)}
		defer r.running.Wait()
		defer r.cancelAttempts(func(*dialAttempt) bool { return true })
		for _, index := range candidates {
			if deferral := d.deferrals[index]; !time.Now().Before(deferral.endTime) {
				r.candidates = append(r.candidates, index)
			} else if !yield(dialResult{serverIndex: index, err: deferral.err, isDeferred: true}) {
				return
			}
		}
		for len(r.candidates) > 0 {
			result, isEnded := r.waitForResult(ctx, wakeups)
			if isEnded || !yield(result) || result.err == nil {
				return
			}
		}
	}
}

func (r *race) waitForResult(ctx context.Context, wakeups Wakeups) (result dialResult, isEnded bool) {
	isOverdue := func(attempt *dialAttempt) bool { return time.Since(attempt.getStepTime()) > r.hedgeDelay }
	for ctx.Err() == nil {
		var hedge <-chan time.Time
		serverIndex, startTime := r.selectNextAttempt()
		if len(r.attempts) == 0 {
			r.startAttempt(ctx, serverIndex)
			continue
		} else if serverIndex >= 0 {
			hedge = time.After(time.Until(startTime))
		}
		select {
		case <-hedge:
			r.startAttempt(ctx, serverIndex)
		case attempt := <-r.answers:
			r.recordAnswer(attempt)
		case outcome := <-r.outcomes:
			if r.recordOutcome(outcome) {
				return outcome.dialResult, false
			}
		case <-wakeups.Edits:
			r.cancelAttempts(func(attempt *dialAttempt) bool { return attempt.answerTime.IsZero() && isOverdue(attempt) })
		case <-wakeups.Checks:
			r.cancelAttempts(isOverdue)
		case <-ctx.Done():
		}
	}
	return result, true
}

// selectNextAttempt returns the server to dial next and when, or -1.
func (r *race) selectNextAttempt() (serverIndex int, startTime time.Time) {
	for _, attempt := range r.attempts {
		delay := r.hedgeDelay
		if r.policy.overlaps && attempt.answerTime.IsZero() {
			delay = max(r.policy.minHedgeDelay, r.roundTrip/2)
		}
		startTime = selectLater(startTime, attempt.getStepTime().Add(delay))
	}
	for _, index := range r.candidates {
		if !slices.ContainsFunc(r.attempts, func(attempt *dialAttempt) bool { return attempt.serverIndex == index }) {
			return index, startTime
		}
	}
	// A connection may break silently during its handshake, so one server that has answered is dialled twice.
	for _, attempt := range r.attempts {
		if r.policy.redials && len(r.attempts) == len(r.candidates) && !attempt.answerTime.IsZero() {
			return attempt.serverIndex, startTime.Add(setUpDelay)
		}
	}
	return -1, startTime
}

// recordAnswer cancels the later attempts that have none, which have then cost their servers one packet.
func (r *race) recordAnswer(attempt *dialAttempt) {
	if !slices.Contains(r.attempts, attempt) {
		return
	}
	attempt.answerTime = time.Now()
	r.hedgeDelay = max(r.hedgeDelay, 4*attempt.answerTime.Sub(attempt.startTime))
	r.cancelAttempts(func(other *dialAttempt) bool {
		return other.answerTime.IsZero() && other.startTime.After(attempt.startTime)
	})
}

// recordOutcome tells whether outcome counts, which it does not after its attempt was cancelled.
func (r *race) recordOutcome(outcome dialOutcome) bool {
	attempt := outcome.attempt
	switch {
	case !slices.Contains(r.attempts, attempt):
		outcome.close()
		return false
	case outcome.err == nil:
		r.roundTrip = cmp.Or(attempt.answerTime, time.Now()).Sub(attempt.startTime)
		r.cancelAttempts(func(*dialAttempt) bool { return true })
	default:
		r.candidates = slices.DeleteFunc(r.candidates, func(index int) bool { return index == attempt.serverIndex })
		r.cancelAttempts(func(other *dialAttempt) bool { return other.serverIndex == attempt.serverIndex })
	}
	return true
}

func (r *race) cancelAttempts(isSelected func(*dialAttempt) bool) {
	for _, attempt := range r.attempts {
		if isSelected(attempt) {
			attempt.cancel()
		}
	}
	r.attempts = slices.DeleteFunc(r.attempts, isSelected)
}

// startAttempt applies the timeout to the time before the server's first packet, and again after it.
func (r *race) startAttempt(ctx context.Context, serverIndex int) {
	ctx, cancel := context.WithCancel(ctx)
	attempt, timeout := &dialAttempt{serverIndex: serverIndex, cancel: cancel, startTime: time.Now()}, r.computeTimeout()
	r.attempts = append(r.attempts, attempt)
	pingTimeout := max(minMargin, marginRoundTrips*r.roundTrip)
	r.running.Go(func() {
		limited, timer := limitHandshake(ctx, timeout)
		defer timer.Stop()
		reportAnswer := sync.OnceFunc(func() {
			timer.Reset(timeout)
			select {
			case r.answers <- attempt:
			case <-ctx.Done():
			}
		})
		connection, err := r.standby.connect(httptrace.WithClientTrace(limited, &httptrace.ClientTrace{ConnectDone: func(_, _ string, err error) {
			if err == nil {
				reportAnswer()
			}
		}}), r.servers[serverIndex], serverIndex, pingTimeout)
		if err != nil {
			err = cmp.Or(context.Cause(limited), err)
		}
		outcome := dialOutcome{dialResult{serverIndex: serverIndex, connection: connection, err: err}, attempt}
		select {
		case r.outcomes <- outcome:
		case <-ctx.Done():
			outcome.close()
		}
	})
}

// limitHandshake returns a context that ends with ErrStalled when timer expires. The caller ends ctx.
func limitHandshake(ctx context.Context, timeout time.Duration) (_ context.Context, timer *time.Timer) {
	ctx, cancel := context.WithCancelCause(ctx)
	return ctx, time.AfterFunc(timeout, func() { cancel(fmt.Errorf("%w: no handshake within %v", ErrStalled, timeout)) })
}

// close releases the connection of a result that no session uses. d may be nil.
func (d *dialResult) close() {
	if d != nil && d.err == nil {
		_ = d.connection.Close() // Nothing was sent.
	}
}
