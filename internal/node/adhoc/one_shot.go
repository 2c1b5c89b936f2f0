package adhoc

import (
	"context"
	"crypto/sha256"
	"fmt"

	"github.com/portmere/coppice/internal/node/tasks"
)

// A oneShotRun is a one-shot replication, which several equal calls may share.
type oneShotRun struct {
	*replication
	// err is set before done is closed.
	err error
	// callerCount is guarded by Manager.oneShotMutex. The run stops when it falls to 0.
	callerCount int
}

// runOneShot returns the result of a run that starts after the call. The caller holds a task.
func (m *Manager) runOneShot(ctx context.Context, request Request) (tasks.Result, error) {
	run := m.enqueueOneShot(request)
	select {
	case <-run.done:
		return run.getTask().Result, run.err
	case <-ctx.Done():
	}
	m.oneShotMutex.Lock()
	run.callerCount--
	isLastCaller := run.callerCount == 0
	m.oneShotMutex.Unlock()
	if isLastCaller {
		run.stop(context.Cause(ctx))
	}
	return run.getTask().Result, context.Cause(ctx)
}

// enqueueOneShot returns a run of request that has not started. Equal requests have at most one
// running and one queued, so a client that repeats its call after each timeout adds no load.
func (m *Manager) enqueueOneShot(request Request) *oneShotRun {
	key := sha256.Sum256(fmt.Appendf(nil, "%#v", request))
	m.oneShotMutex.Lock()
	defer m.oneShotMutex.Unlock()
	previous := m.latestRuns[key]
	if previous != nil && previous.isQueued.Load() && previous.callerCount > 0 {
		previous.callerCount++
		return previous
	}
	ctx, r, unregister := m.registerReplication(m.options.Supervisor.Lifetime(), request)
	run := &oneShotRun{replication: r, callerCount: 1}
	m.latestRuns[key] = run
	m.options.Supervisor.Go(func() {
		if previous != nil {
			select {
			case <-previous.done:
			case <-ctx.Done():
			}
		}
		r.isQueued.Store(false)
		run.err = m.options.Supervisor.RunOnline(ctx, func(ctx context.Context) error { return m.runReplication(ctx, r) })
		m.oneShotMutex.Lock()
		defer m.oneShotMutex.Unlock()
		if m.latestRuns[key] == run {
			delete(m.latestRuns, key)
		}
		unregister()
	})
	return run
}
