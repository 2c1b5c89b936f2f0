package replicate

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/portmere/coppice/internal/backoff"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/remote"
)

const (
	// A byte is overdue once it is late by marginRoundTrips, and by at least minMargin.
	minMargin        = 250 * time.Millisecond
	marginRoundTrips = 3
	// arrivalPollInterval bounds how long a probe continues after the session has heard its server.
	arrivalPollInterval = 50 * time.Millisecond
)

// errServerSilent is ErrStalled while the link reaches another server.
var errServerSilent = fmt.Errorf("%w", ErrStalled)

// A watchdog replaces a connection that has broken silently. When a byte is overdue it probes with a
// new connection, and ends the session only if that completes its handshakes first. The probe waits in
// the same queues as the session, so neither a slow link nor a busy server loses a session to it.
type watchdog struct {
	client      *Client
	session     *session
	serverIndex int
	// lateness is the longest by which a byte has been late and has still arrived. It decays while the session is idle.
	lateness time.Duration
	// comparisonTime is the earliest time to compare a slow server with its standby again.
	comparisonTime time.Time
}

// run returns nil when ctx ends, and otherwise the error that ends the session. It may leave a
// connection in Client.replacement.
func (w *watchdog) run(ctx context.Context) error {
	monitor, wakeups := w.session.connection.monitor, w.client.Wakeups
	// Tablets that have connected together expect their heartbeats together.
	jitterFraction := w.client.Random.Float64()
	for {
		current := monitor.getSilence()
		deadline := current.dueTime.Add(w.computeMargin(current))
		if current.isRoutine {
			w.lateness /= 2
			deadline = deadline.Add(setUpDelay + time.Duration(jitterFraction*float64(current.reconnectWindow)))
		}
		if time.Now().Before(deadline) {
			select {
			case <-time.After(time.Until(deadline)):
				continue
			case <-monitor.changed:
				continue
			case <-wakeups.Edits: // The session sends the edit.
				continue
			case <-monitor.suspicions:
				if err := w.compareServers(ctx, monitor.getSilence()); err != nil || ctx.Err() != nil {
					return err
				}
				continue
			case <-ctx.Done():
				return nil
			case <-wakeups.Checks:
				if current.idleInterval > 0 {
					w.requestHeartbeat(current)
					current.dueTime = time.Now()
					deadline = current.dueTime.Add(w.computeMargin(current))
				}
			}
		}
		if err := w.probe(ctx, current, deadline); err != nil || ctx.Err() != nil {
			return err
		}
	}
}

// requestHeartbeat repeats the interval of an idle session, which the server confirms at once.
func (w *watchdog) requestHeartbeat(current silence) {
	h := &w.session.connection.heartbeater
	h.update(func() { h.requestedInterval = current.idleInterval })
}

func (w *watchdog) estimateRoundTrip(current silence) time.Duration {
	// The first packet of a connection may have waited behind the last ones of its predecessor.
	roundTrip := w.client.dialer.roundTrip
	return min(roundTrip, cmp.Or(current.responseDelay, roundTrip))
}

func (w *watchdog) computeMargin(current silence) time.Duration {
	d := &w.client.dialer
	margin := max(minMargin, marginRoundTrips*w.estimateRoundTrip(current), max(w.lateness, current.responseDelay)*3/2)
	if progress := w.session.getProgress(); progress.hasSettled || w.session.hasAdvanced.Load() {
		return margin
	}
	// Replacing connections has not helped so far.
	return backoff.Backoff{Min: margin, Max: idleTimeout}.ComputeDelay(2 * d.timeoutCount)
}

// probe returns nil once the silence or ctx has ended. It ends no session before deadline.
func (w *watchdog) probe(ctx context.Context, current silence, deadline time.Time) error {
	var polling sync.WaitGroup
	defer polling.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	isSilent := func() bool { return w.session.connection.monitor.getSilence().startTime.Equal(current.startTime) }
	polling.Go(func() {
		defer cancel()
		for isSilent() && notify.Sleep(ctx, arrivalPollInterval) {
		}
	})
	// Only the session's own server can show by its failure that the session is dead.
	candidates, result := w.listCandidates(current), (*dialResult)(nil)
	for latest := range w.client.dialer.iterateResults(ctx, candidates, probeDial, w.client.Wakeups) {
		if latest.err == nil || latest.serverIndex == w.serverIndex {
			result = &latest
		}
	}
	if result == nil {
		<-ctx.Done()
	} else if result.err != nil && !remote.IsLocalFailure(result.err) {
		deadline = deadline.Add(setUpDelay) // A server may refuse new connections and keep the others.
	}
	if !notify.Sleep(ctx, time.Until(deadline)) || !isSilent() {
		result.close()
		if !current.isRoutine {
			w.lateness = max(w.lateness, time.Since(current.dueTime))
		}
		return nil
	}
	cause := ErrStalled
	if result.err == nil {
		w.client.replacement = result
		if result.serverIndex != w.serverIndex {
			cause = errServerSilent
		}
	}
	return fmt.Errorf("%w: nothing received for %v", cause, time.Since(current.startTime).Round(time.Millisecond))
}

// listCandidates returns the servers that the client would try if the session ended now.
func (w *watchdog) listCandidates(current silence) []int {
	c, s := w.client, w.session
	if s.local.Continuous && s.getProgress().hasSettled {
		return c.listServersFrom(w.serverIndex)
	}
	if s.hasAdvanced.Load() || c.repeatCount > 1 || current.hasHello && (c.repeatCount == 0 || len(c.untried) == 0) {
		return slices.Insert(slices.Clone(c.untried), 0, w.serverIndex)
	}
	return c.untried
}
