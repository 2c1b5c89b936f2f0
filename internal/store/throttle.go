package store

import (
	"context"
	"time"
)

// Compaction yields after each step: the next one waits pausePerOperation for every commit or
// ReadTransfers call that ran during the step, but at most maxPauseFactor times the step and at
// most maxPause. The pause carries over to later calls, and ends once the store has been idle for
// idleInterval. An idle store therefore compacts at full speed, and a busy one with about 6% of a core.
const (
	pausePerOperation = 50 * time.Millisecond
	maxPauseFactor    = 15
	maxPause          = 2 * time.Minute
	idleInterval      = 500 * time.Millisecond
)

func (s *Store) countOperations() uint64 {
	return s.metrics.CommitCount.Load() + s.metrics.transferReadCount.Load()
}

// runThrottled runs one step of a compaction, after the pause that the previous step earned.
func (s *Store) runThrottled(ctx context.Context, step func() error) error {
	for resumeTime := s.compactionResumeTime.Load(); resumeTime != nil && time.Until(*resumeTime) > 0; {
		count := s.countOperations()
		select {
		case <-time.After(min(idleInterval, time.Until(*resumeTime))):
		case <-ctx.Done():
			return ctx.Err()
		}
		if s.countOperations() == count {
			break
		}
	}
	start, startCount := time.Now(), s.countOperations()
	err := step()
	pause := min(time.Duration(s.countOperations()-startCount)*pausePerOperation, maxPauseFactor*time.Since(start), maxPause)
	s.compactionResumeTime.Store(new(time.Now().Add(pause)))
	return err
}
