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
}

func (p *scanLimiter) recordArrival(now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.arrivals[p.oldestIndex] = now
	p.oldestIndex = (p.oldestIndex + 1) % busySessionCount
}

// computeDelay returns how long a session that last scanned at scanTime must wait to scan again,
// on a node that serves continuousCount continuous sessions.
func (p *scanLimiter) computeDelay(now, scanTime time.Time, continuousCount int64) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now.Sub(p.arrivals[p.oldestIndex]) > busyWindow/time.Duration(1+continuousCount/windowSessionCount) {
		return 0
	}
	return max(0, busyScanInterval-now.Sub(scanTime))
}
