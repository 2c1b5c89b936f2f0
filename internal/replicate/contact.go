package replicate

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/portmere/coppice/internal/protocol"
)

// bufferDrainDelay is the time after a silence in which a message may be one that waited in a buffer.
const bufferDrainDelay = time.Second

// contactClock holds the last time at which the peer is known to have been reachable. It uses the
// wall clock, because the monotonic one stops while the system is suspended.
type contactClock struct {
	contactTime atomic.Int64 // Unix nanoseconds
	// arrivalTime and staleUntil belong to the reader.
	arrivalTime, staleUntil time.Time
}

func (c *contactClock) start(now time.Time) {
	c.arrivalTime = now.Round(0)
	c.contactTime.Store(now.UnixNano())
}

// recordArrival follows each message, which is known to have been on its way for delay. A silence above maxSilence
// means that this process or the link was suspended, so the messages that end it may be as old as the silence.
func (c *contactClock) recordArrival(now time.Time, delay, maxSilence time.Duration) {
	now = now.Round(0)
	if now.Sub(c.arrivalTime).Abs() > maxSilence {
		c.staleUntil = now.Add(bufferDrainDelay)
	}
	c.arrivalTime = now
	if !now.Before(c.staleUntil) {
		c.contactTime.Store(now.Add(-delay).UnixNano())
	}
}

func (c *contactClock) getTime() time.Time { return time.Unix(0, c.contactTime.Load()) }

// sendClock is one direction's latest protocol.SendTime. Its zero value is that of a direction without any.
type sendClock struct {
	// origin is the local time from which elapsed counts.
	origin  time.Time
	elapsed time.Duration
}

// takeDueMessage returns nil unless a frame that is written at now needs a new SendTime.
func (c *sendClock) takeDueMessage(now time.Time) *protocol.SendTime {
	if c.origin.IsZero() || now.Sub(c.origin)-c.elapsed <= protocol.SendTimeInterval {
		return nil
	}
	c.elapsed = now.Sub(c.origin).Truncate(time.Millisecond)
	return &protocol.SendTime{Milliseconds: uint64(c.elapsed.Milliseconds())}
}

// recordMessage aligns origin with the fastest delivery, and allows for a peer whose clock runs slower.
func (c *sendClock) recordMessage(m *protocol.SendTime, now time.Time) {
	const maxDriftDivisor, maxMilliseconds = 1000, uint64(math.MaxInt64 / time.Millisecond / 2)
	elapsed := max(c.elapsed, time.Duration(min(m.Milliseconds, maxMilliseconds))*time.Millisecond)
	c.origin, c.elapsed = selectEarlier(c.origin.Add((elapsed-c.elapsed)/maxDriftDivisor), now.Add(-elapsed)), elapsed
}

// computeDelay returns how much longer than the fastest one a frame that arrives at now has taken, at least.
func (c *sendClock) computeDelay(now time.Time) time.Duration {
	if c.origin.IsZero() {
		return 0
	}
	return max(0, now.Sub(c.origin)-c.elapsed-protocol.SendTimeInterval)
}

// startFramePrefixes follows the handshake. The session's reader calls it.
func (s *session) startFramePrefixes() {
	c := s.connection
	if s.isClient || s.local.Peer {
		c.peerClock.origin = time.Now()
	}
	if s.isClient {
		c.onSequenceProof = func(proof *protocol.SequenceProof) {
			if s.options.OnSequenceProof != nil {
				s.options.OnSequenceProof(s.peer, proof)
			}
		}
	}
	if !s.isClient || s.peer.Peer {
		c.writeLock <- struct{}{}
		c.localClock.origin = time.Now()
		if s.hasCapability(protocol.CapabilityVersion6) {
			c.issueSequenceProof = s.options.IssueSequenceProof
		}
		<-c.writeLock
	}
}
