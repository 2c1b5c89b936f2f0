package replicate

import (
	"sync/atomic"
	"time"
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

// recordArrival follows each message. A silence above maxSilence means that this process or the
// link was suspended, so the messages that end it may be as old as the silence.
func (c *contactClock) recordArrival(now time.Time, maxSilence time.Duration) {
	now = now.Round(0)
	if now.Sub(c.arrivalTime).Abs() > maxSilence {
		c.staleUntil = now.Add(bufferDrainDelay)
	}
	c.arrivalTime = now
	if !now.Before(c.staleUntil) {
		c.contactTime.Store(now.UnixNano())
	}
}

func (c *contactClock) getTime() time.Time { return time.Unix(0, c.contactTime.Load()) }
