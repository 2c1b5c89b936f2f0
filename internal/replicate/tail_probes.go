package replicate

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/portmere/coppice/internal/protocol"
)

// No later packet exposes the loss of a transfer's last one, so TCP and QUIC repeat it only after
// a timeout of several round trips. Heartbeats that follow the transfer cut that to one.
// See journal/transport.md.
const (
	tailProbeInterval = 200 * time.Millisecond
	// maxTailProbeCount heartbeats follow minProbedBytes. They must outlast the socket's send queue.
	maxTailProbeCount = 12
	minProbedBytes    = 2 << 10
	// After tailProbePeriod, such a timeout is a small part of a catch-up.
	tailProbePeriod = 8 * time.Second
)

// startTailProbes sends probes until isCaughtUp returns true, tailProbePeriod has passed, or stop is called.
func (c *connection) startTailProbes(isCaughtUp func() bool) (stop func()) {
	var isStopped atomic.Bool
	var timer *time.Timer
	endTime, probedBytes, remainingCount := time.Now().Add(tailProbePeriod), int64(0), 0
	timer = time.AfterFunc(math.MaxInt64, func() {
		if isStopped.Load() || isCaughtUp() || time.Now().After(endTime) {
			return
		}
		if writtenBytes := c.bytesWritten.Load(); writtenBytes-probedBytes >= minProbedBytes {
			probedBytes, remainingCount = writtenBytes, maxTailProbeCount
		}
		remainingCount--
		if remainingCount < 0 || c.writeAndFlush(&protocol.Heartbeat{}) == nil {
			timer.Reset(tailProbeInterval)
		}
	})
	timer.Reset(tailProbeInterval)
	return func() {
		isStopped.Store(true)
		timer.Stop()
	}
}

func (s *session) isSettled() bool {
	progress := s.getProgress()
	return progress.Pull.Settled && progress.Push.Settled
}
