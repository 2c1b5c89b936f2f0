package replicate

import (
	"time"

	"github.com/portmere/coppice/internal/backoff"
)

const (
	spacePollInterval = 2 * time.Second
	// minGainedBytes ends a spaceWait early, and maxSpaceWait in any case.
	minGainedBytes = 64 << 10
	maxSpaceWait   = 10 * time.Minute
)

// A spaceWait keeps the documents that did not fit out of the retry rounds of a continuous
// session until the free space has grown. Each retry transfers them again.
type spaceWait struct {
	// pollTimer is nil unless the receiver is waiting.
	pollTimer       <-chan time.Time
	startTime       time.Time
	lowestFreeBytes uint64
	// minDuration grows with each wait, because other programs may change the free space all the time.
	minDuration time.Duration
}

func (q *retryQueue) isWaitingForSpace(id string) bool {
	return q.space.pollTimer != nil && (Deferral{Code: q.checkpoint.deferred[id].code}).NeedsSpace()
}

// startSpaceWait follows each document that is deferred.
func (q *retryQueue) startSpaceWait(reason deferralReason) {
	if !q.local.Continuous || !(Deferral{Code: reason.code}).NeedsSpace() {
		return
	}
	if q.space.pollTimer == nil {
		q.space = spaceWait{
			pollTimer: time.After(spacePollInterval), startTime: time.Now(), lowestFreeBytes: q.database.MeasureFreeBytes(),
			minDuration: backoff.Backoff{Min: minRetryDelay, Max: maxRetryDelay - spacePollInterval}.Double(q.space.minDuration),
		}
	}
	// The space may return before the next reading, also during a wait for another document.
	q.space.lowestFreeBytes = min(q.space.lowestFreeBytes, q.database.GetFreeBytesAtRefusal())
}

func (q *retryQueue) pollFreeSpace() {
	w, freeBytes := &q.space, q.database.MeasureFreeBytes()
	w.lowestFreeBytes = min(w.lowestFreeBytes, freeBytes)
	if elapsed := time.Since(w.startTime); elapsed >= maxSpaceWait || elapsed >= w.minDuration && freeBytes-w.lowestFreeBytes >= minGainedBytes {
		w.pollTimer = nil
		q.startTimer(0)
	} else {
		w.pollTimer = time.After(spacePollInterval)
	}
}
