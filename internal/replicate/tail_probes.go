package replicate

import (
	"context"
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

// sendTailProbes returns when isCaughtUp returns true, tailProbePeriod has passed, a write fails or ctx ends.
func (c *connection) sendTailProbes(ctx context.Context, isCaughtUp func() bool) {
	endTime, probedBytes, remainingCount := time.Now().Add(tailProbePeriod), int64(0), 0
	for {
		select {
		case <-time.After(tailProbeInterval):
		case <-ctx.Done():
			return
		}
		if isCaughtUp() || time.Now().After(endTime) {
			return
		}
		if writtenBytes := c.bytesWritten.Load(); writtenBytes-probedBytes >= minProbedBytes {
			probedBytes, remainingCount = writtenBytes, maxTailProbeCount
		}
		remainingCount--
		if remainingCount < 0 {
			continue
		}
		if err := c.writeAndFlush(&protocol.Heartbeat{}); err != nil {
			return
		}
	}
}

// runTailProbes is a task of the session. It leaves the report of a broken connection to the other tasks.
func (s *session) runTailProbes(ctx context.Context) error {
	if err := waitUntilClosed(ctx, s.senderStart); err != nil {
		return err
	}
	s.connection.sendTailProbes(ctx, s.isSettled)
	return nil
}

func (s *session) isSettled() bool {
	progress := s.getProgress()
	return progress.Pull.Settled && progress.Push.Settled
}
