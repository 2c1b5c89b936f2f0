package replicate

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/protocol"
)

const (
	// A server gets marginRoundTrips, and at least minPingMargin, to answer a ping when its peer reports it late.
	minPingMargin = 75 * time.Millisecond
	// Without that report it gets unconfirmedMarginFactor times as long, and beside a slow standby slowMarginFactor times.
	unconfirmedMarginFactor, slowMarginFactor = 2, 4
	// The margin exceeds that which the standby's round trip justifies by at most maxRoundTripDifference.
	maxRoundTripDifference = 100 * time.Millisecond
	// slowPairInterval is the least time between comparisons of two servers that are both slow.
	slowPairInterval = 2 * time.Second

	slowReason = "the server reports that it is slow"
)

// errRedirected ends a catch-up whose connection works, but whose server is slow or has a backlog.
var errRedirected = fmt.Errorf("%w: the server reports that its peer is less loaded", errServerSilent)

// compareServers follows a suspicion. It pings the session's server and the standby, and ends the session in favour
// of a standby that answers if the server stays silent, or if only the server calls itself slow.
func (w *watchdog) compareServers(ctx context.Context, current silence) error {
	if current.idleInterval == 0 {
		return w.leaveSlowServer(ctx, current)
	}
	slot, s := w.client.standby, w.session
	b, startTime := slot.current.Load(), time.Now()
	if b == nil || current.heartbeat.IsSlow && startTime.Before(w.comparisonTime) {
		return nil
	}
	w.requestHeartbeat(current)
	// The handshakes may have been measured in a storm.
	roundTrip := s.acknowledgementTimer.Load().limitRoundTrip(w.estimateRoundTrip(current))
	margin := max(minPingMargin, marginRoundTrips*roundTrip)
	status, err := b.ping(ctx, protocol.StandbyPing, answerDelay+2*margin)
	if err != nil {
		b.isOverdue.Store(true)
		return nil //nolint:nilerr // A late answer repeats the suspicion.
	}
	margin = min(margin, minPingMargin+marginRoundTrips*time.Since(startTime)+maxRoundTripDifference)
	factor := 1
	if status.IsSlow {
		factor, w.comparisonTime = slowMarginFactor, startTime.Add(slowPairInterval)
	} else if !status.IsPeerLate {
		factor = unconfirmedMarginFactor
	}
	// If this process was suspended, both answers are waiting. If the standby was late too, everything may be overloaded.
	timeout := time.After(max(time.Until(startTime.Add(time.Duration(factor)*margin)), margin/2, 2*time.Since(startTime)))
	monitor, reason := s.connection.monitor, ""
	for reason == "" {
		if current = monitor.getSilence(); !current.heartbeatTime.Before(startTime) {
			if !current.heartbeat.IsSlow || status.IsSlow {
				return nil
			}
			reason = slowReason
			break
		}
		select {
		case <-monitor.heartbeats:
		case <-timeout:
			if monitor.getSilence().startTime.After(startTime) || s.acknowledgementTimer.Load().hasLargeUpload(s.connection.bytesWritten.Load()) {
				return nil
			}
			reason = fmt.Sprintf("no answer to a ping for %v", time.Since(startTime).Round(time.Millisecond))
		case <-ctx.Done():
			notify.Send(slot.suspicions) // It also ends the pause that follows the session.
			return nil
		}
	}
	connection, isTaken := slot.takeConnection(b)
	if !isTaken {
		return nil
	}
	slot.recordMove()
	s.countEvent(EventStandbyMove)
	w.client.replacement = &dialResult{serverIndex: b.serverIndex, connection: connection}
	return fmt.Errorf("%w: %s", errServerSilent, reason)
}

// leaveSlowServer ends a catch-up that its server has redirected, if an untried server connects, or one that has failed in this round.
// It tries once in a round. A catch-up whose first page has begun to arrive stays, unless the server is slow.
func (w *watchdog) leaveSlowServer(ctx context.Context, current silence) error {
	c := w.client
	shouldStay := func() bool {
		return w.session.getProgress().hasSettled || !current.heartbeat.IsSlow && w.session.connection.monitor.getSilence().hasPage
	}
	if !current.heartbeat.HasTimelyPeer || c.hasAvoidedSlowServer || shouldStay() {
		return nil
	}
	c.hasAvoidedSlowServer = true
	candidates := slices.Clone(c.untried)
	for _, index := range c.failed {
		if index != w.serverIndex && !slices.Contains(candidates, index) {
			candidates = append(candidates, index)
		}
	}
	for dial := range c.dialer.iterateResults(ctx, candidates, probeDial, c.Wakeups) {
		if dial.err == nil && !shouldStay() {
			if !slices.Contains(c.untried, dial.serverIndex) {
				c.untried = append(c.untried, dial.serverIndex)
			}
			c.replacement = &dial
			return errRedirected
		}
		dial.close()
	}
	return nil
}
