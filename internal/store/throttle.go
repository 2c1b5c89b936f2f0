package store

import (
	"context"
	"sync"
	"time"
)

// A requested compaction works in slices, and pauses after each: for pausePerOperation times the rate of operations
// times the slice, but at most maxPauseFactor times the slice and at most maxPause. The pause carries over to later
// requests, and ends once the store has been idle for idleInterval. An idle store therefore compacts at full speed,
// and one in a storm with 3% of a core. See journal/hub-cpu.md.
const (
	minSlice          = 20 * time.Millisecond
	pausePerOperation = 50 * time.Millisecond
	maxPauseFactor    = 31
	maxPause          = 2 * time.Minute
	idleInterval      = 500 * time.Millisecond
	// recordsPerOperation is the number of adjacent records whose read counts as one operation.
	recordsPerOperation = 16
)

func (m *metrics) countOperations() uint64 { return m.CommitCount.Load() + m.transferReadCount.Load() }

// A throttle implements kv.Throttle.
type throttle struct {
	metrics *metrics

	mutex sync.Mutex
	// sliceStart is zero during a pause, which lasts until resumeTime.
	sliceStart, resumeTime time.Time
	// The rate of operations is measured since sampleTime, at which there had been sampleCount.
	sampleTime  time.Time
	sampleCount uint64
}

// RunStep runs step after the pause that earlier work has earned.
func (t *throttle) RunStep(ctx context.Context, step func() error) error {
	t.mutex.Lock()
	t.sliceStart, t.sampleTime, t.sampleCount = time.Time{}, time.Now(), t.metrics.countOperations()
	t.mutex.Unlock()
	t.Yield(ctx)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	defer t.endSlice(0)
	return step()
}

// Yield pauses if the current slice is over. The end of ctx postpones the rest of the pause.
func (t *throttle) Yield(ctx context.Context) {
	resumeTime, isEnded := t.endSlice(minSlice)
	if !isEnded {
		return
	}
	for isBusy := true; isBusy && ctx.Err() == nil && time.Until(resumeTime) > 0; {
		count := t.metrics.countOperations()
		select {
		case <-time.After(min(idleInterval, time.Until(resumeTime))):
		case <-ctx.Done():
		}
		isBusy = t.metrics.countOperations() != count
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.sliceStart = time.Now()
	if ctx.Err() == nil {
		t.resumeTime = t.sliceStart
	}
}

// endSlice starts a pause, unless the current slice is shorter than minDuration.
func (t *throttle) endSlice(minDuration time.Duration) (resumeTime time.Time, isEnded bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.sliceStart.IsZero() {
		return t.resumeTime, true
	}
	now, count := time.Now(), t.metrics.countOperations()
	duration := now.Sub(t.sliceStart)
	if duration < minDuration {
		return time.Time{}, false
	}
	factor := min(float64(count-t.sampleCount)*float64(pausePerOperation)/float64(max(1, now.Sub(t.sampleTime))), maxPauseFactor)
	pause := max(0, t.resumeTime.Sub(now)) + time.Duration(factor*float64(duration))
	t.sliceStart, t.resumeTime, t.sampleTime, t.sampleCount = time.Time{}, now.Add(min(pause, maxPause)), now, count
	return t.resumeTime, true
}
