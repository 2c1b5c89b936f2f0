package node

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/portmere/coppice/internal/replicate"
)

const (
	latencyInterval     = 10 * time.Second
	maxLatencyIntervals = 2160
)

// Statistics counts sync activity since the node was opened. Sessions, documents and bytes
// are those of incoming sessions.
type Statistics struct {
	ActiveSessions    int64 `json:"active_sessions"`
	QueueDepth        int   `json:"queue_depth"`
	Sessions          int64 `json:"sessions"`
	FailedSessions    int64 `json:"failed_sessions"` // incoming or outgoing
	DocumentsSent     int64 `json:"documents_sent"`
	DocumentsReceived int64 `json:"documents_received"`
	BytesSent         int64 `json:"bytes_sent"`
	BytesReceived     int64 `json:"bytes_received"`
	Rollbacks         int64 `json:"rollbacks"`
	// Latency holds the most recent intervals in which a catch-up ended, oldest first.
	Latency []LatencyInterval `json:"latency"`
}

// LatencyInterval summarizes the catch-ups that ended in ten seconds, as the server saw them.
type LatencyInterval struct {
	Start      time.Time `json:"start"`
	Count      int       `json:"count"`
	P50Seconds float64   `json:"p50_seconds"`
	P99Seconds float64   `json:"p99_seconds"`
}

type counters struct {
	activeSessions, sessions, failedSessions, rollbacks        atomic.Int64
	documentsSent, documentsReceived, bytesSent, bytesReceived atomic.Int64

	mutex sync.Mutex
	// samples belongs to the last of intervals.
	intervals []LatencyInterval
	samples   []time.Duration
}

func (c *counters) addSession(err error) {
	c.sessions.Add(1)
	if err != nil {
		c.failedSessions.Add(1)
	}
}

// sessionTraffic is the part of a session's traffic that the counters include.
type sessionTraffic struct {
	documentsSent, documentsReceived, bytesSent, bytesReceived int64
}

// addTraffic adds what progress holds beyond counted.
func (c *counters) addTraffic(counted *sessionTraffic, progress *replicate.Progress) {
	addIncrease := func(counter *atomic.Int64, previous *int64, current int64) {
		if current > *previous {
			counter.Add(current - *previous)
			*previous = current
		}
	}
	addIncrease(&c.documentsSent, &counted.documentsSent, progress.Push.Done)
	addIncrease(&c.documentsReceived, &counted.documentsReceived, progress.Pull.Done)
	addIncrease(&c.bytesSent, &counted.bytesSent, progress.BytesSent)
	addIncrease(&c.bytesReceived, &counted.bytesReceived, progress.BytesReceived)
}

func (c *counters) recordCatchUp(duration time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if start := time.Now().Truncate(latencyInterval); len(c.intervals) == 0 || !c.intervals[len(c.intervals)-1].Start.Equal(start) {
		c.summarizeSamplesLocked()
		c.intervals = append(c.intervals[max(0, len(c.intervals)+1-maxLatencyIntervals):], LatencyInterval{Start: start})
		c.samples = c.samples[:0]
	}
	c.intervals[len(c.intervals)-1].Count++
	c.samples = append(c.samples, duration)
}

func (c *counters) summarizeSamplesLocked() {
	if len(c.samples) > 0 {
		slices.Sort(c.samples)
		last := &c.intervals[len(c.intervals)-1]
		last.P50Seconds, last.P99Seconds = c.samples[len(c.samples)/2].Seconds(), c.samples[len(c.samples)*99/100].Seconds()
	}
}

// Statistics returns the current counts.
func (n *Node) Statistics() Statistics {
	c := &n.counters
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.summarizeSamplesLocked()
	return Statistics{
		ActiveSessions: c.activeSessions.Load(), QueueDepth: n.engine.QueueDepth(),
		Sessions: c.sessions.Load(), FailedSessions: c.failedSessions.Load(), Rollbacks: c.rollbacks.Load(),
		DocumentsSent: c.documentsSent.Load(), DocumentsReceived: c.documentsReceived.Load(),
		BytesSent: c.bytesSent.Load(), BytesReceived: c.bytesReceived.Load(),
		Latency: slices.Clone(c.intervals),
	}
}
