package replicate

import (
	"sync"
	"time"
)

const (
	// A node is busy while it has accepted busySessionCount sessions within busyWindow.
	busySessionCount = 8
	busyWindow       = 3 * time.Second
	// The window is divided by one more for each windowSessionCount continuous sessions, whose
	// routine reconnects would otherwise keep a large hub busy all day.
	windowSessionCount = 4000
	// busyScanInterval is the least time between two scans of a continuous session on a busy node.
	busyScanInterval = 250 * time.Millisecond
)

// scanLimiter lets the changes of many catch-ups share one exchange, and one fsync, with each continuous
// peer. On a node that is not busy, it delays nothing.
type scanLimiter struct {
	mutex sync.Mutex
	// arrivals is a ring of the latest session start times, of which oldestIndex is the earliest.
	arrivals    [busySessionCount]time.Time
	oldestIndex int
	// busyGatewayTime is the arrival of the latest protocol.Heartbeat.IsBusy.
	busyGatewayTime time.Time
}

// recordBusyGateway makes a hub of a sharded fleet busy, at which no client's session arrives.
func (p *scanLimiter) recordBusyGateway(now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.busyGatewayTime = now
}

func (p *scanLimiter) recordArrival(now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.arrivals[p.oldestIndex] = now
	p.oldestIndex = (p.oldestIndex + 1) % busySessionCount
}

// isBusy describes a node that serves continuousCount continuous sessions.
func (p *scanLimiter) isBusy(now time.Time, continuousCount int64) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return now.Sub(p.arrivals[p.oldestIndex]) <= busyWindow/time.Duration(1+continuousCount/windowSessionCount) || now.Sub(p.busyGatewayTime) <= busyWindow
}

func (e *Engine) isBusy() bool { return e.scanLimiter.isBusy(time.Now(), e.continuousCount.Load()) }

// computeDelay returns how long a session that last scanned at scanTime must wait to scan again.
func (p *scanLimiter) computeDelay(now, scanTime time.Time, continuousCount int64) time.Duration {
	if !p.isBusy(now, continuousCount) {
		return 0
	}
	return max(0, busyScanInterval-now.Sub(scanTime))
}
