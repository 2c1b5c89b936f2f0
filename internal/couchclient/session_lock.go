package couchclient

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// SessionLocks lets one session at a time use a checkpoint, because a session takes a write of another for a rollback.
// The zero value is ready and safe for concurrent use.
type SessionLocks struct {
	mutex sync.Mutex
	locks map[string]*sessionLock
}

// SessionLocks.mutex guards all fields but semaphore.
type sessionLock struct {
	semaphore *semaphore.Weighted
	// The counts include the sessions that wait.
	sessionCount, oneShotCount int
	// preempt is nil, or ends the continuous session that holds the lock.
	preempt context.CancelCauseFunc
}

// runExclusively calls runSession once no other session uses checkpointID. A continuous session never
// finishes, so it yields to a one-shot one, and returns errRetryDue.
func (s *SessionLocks) runExclusively(ctx context.Context, checkpointID string, isContinuous bool, runSession func(context.Context) error) error {
	lock := s.addSessions(checkpointID, isContinuous, 1)
	defer s.addSessions(checkpointID, isContinuous, -1)
	if err := lock.semaphore.Acquire(ctx, 1); err != nil {
		return err
	}
	defer lock.semaphore.Release(1)
	if !isContinuous {
		return runSession(ctx)
	}
	sessionContext, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	s.mutex.Lock()
	lock.preempt = cancel // A call after the session has no effect.
	lock.preemptIfContended()
	s.mutex.Unlock()
	err := runSession(sessionContext)
	if sessionContext.Err() != nil {
		return context.Cause(sessionContext)
	}
	return err
}

func (s *SessionLocks) addSessions(checkpointID string, isContinuous bool, count int) *sessionLock {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.locks == nil {
		s.locks = make(map[string]*sessionLock)
	}
	lock := s.locks[checkpointID]
	if lock == nil {
		lock = &sessionLock{semaphore: semaphore.NewWeighted(1)}
		s.locks[checkpointID] = lock
	}
	if lock.sessionCount += count; lock.sessionCount == 0 {
		delete(s.locks, checkpointID)
	}
	if !isContinuous {
		lock.oneShotCount += count
	}
	lock.preemptIfContended()
	return lock
}

func (l *sessionLock) preemptIfContended() {
	if l.oneShotCount > 0 && l.preempt != nil {
		l.preempt(errRetryDue)
	}
}
