package kv

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/portmere/coppice/internal/notify"
)

const (
	// The fsync of a commit that no caller waits for starts after unawaitedSyncDelay, or after
	// EstimateFsyncDuration if that is longer: a caller that comes meanwhile would wait for two.
	unawaitedSyncDelay = 50 * time.Millisecond
	// maxFsyncEstimate keeps one stalled fsync from delaying the next.
	maxFsyncEstimate = 250 * time.Millisecond
	// A disk is slow once an fsync has taken slowFsyncDuration, and until a faster one ends or slowDiskExpiry has passed.
	slowFsyncDuration = 400 * time.Millisecond
	slowDiskExpiry    = time.Minute
)

// The pipeline orders commits and shares fsyncs between them.
//
//  1. Commits are applied one at a time, without an fsync, and numbered by commit index. Commit index order is
//     sequence order and log order, so both a snapshot and a crash leave a prefix of the commits.
//  2. One goroutine syncs the log, then publishes the commits that preceded the fsync.
//
// Pebble shows a commit to readers before it is durable. A reader that may have seen such a
// commit waits for it before it returns anything.
type pipeline struct {
	engine *Engine

	// applyMutex serializes commits.
	applyMutex sync.Mutex
	// startedCommitIndex is raised before a commit becomes visible, and durableCommitIndex after its fsync.
	startedCommitIndex, durableCommitIndex atomic.Uint64
	committedBytes                         atomic.Uint64
	fsyncEstimate                          atomic.Int64

	mutex                sync.Mutex
	appliedCommitIndex   uint64
	requestedCommitIndex uint64
	publishers           []Publisher
	// syncingCommitIndex is the last commit covered by the current fsync.
	syncingCommitIndex uint64
	// currentSync and nextSync are closed at the end of the respective fsync.
	currentSync, nextSync chan struct{}
	timer                 *time.Timer
	isTimerArmed          bool
	// fsyncStartTime is zero between fsyncs. slowDuration sums the consecutive slow ones up to fsyncEndTime.
	fsyncStartTime, fsyncEndTime time.Time
	slowDuration                 time.Duration

	wake, stopping, stopped chan struct{}
}

// A Commit is one atomic write.
type Commit struct {
	Batch Batch
	// IsLazy marks a commit that a crash may undo after it was read. It takes no commit index, and so causes no fsync.
	IsLazy bool
	// Prepare, if set, runs while no other commit is prepared or applied. It may add to Batch, and may
	// return a Publisher unless IsLazy is set. commitIndex is the one that the commit will have.
	Prepare func(commitIndex uint64) (Publisher, error)
}

// A Publisher shows the effects of one commit. Its methods are called in commit order, and must not block.
type Publisher interface {
	// PublishApplied is called when readers can see the commit, before the next one is prepared.
	PublishApplied()
	// PublishDurable is called after the fsync, before WaitForCommitIndex returns.
	PublishDurable()
}

func (p *pipeline) startSyncLoop(e *Engine) {
	p.engine = e
	p.nextSync = make(chan struct{})
	p.wake, p.stopping, p.stopped = make(chan struct{}, 1), make(chan struct{}), make(chan struct{})
	p.timer = time.AfterFunc(unawaitedSyncDelay, func() { notify.Send(p.wake) })
	p.timer.Stop()
	go p.runSyncLoop()
}

func (p *pipeline) stopSyncLoop() {
	close(p.stopping)
	<-p.stopped
	p.timer.Stop()
}

// Apply makes commit visible. It is not durable until WaitForCommitIndex succeeds.
// commitIndex is 0 if the commit is lazy or its batch is empty.
func (p *pipeline) Apply(commit Commit) (commitIndex uint64, err error) {
	p.applyMutex.Lock()
	defer p.applyMutex.Unlock()
	var publisher Publisher
	if commit.Prepare != nil {
		publisher, err = commit.Prepare(p.startedCommitIndex.Load() + 1)
	}
	if err != nil || commit.Batch.Empty() {
		return 0, err
	}
	if err := p.engine.Failure.Err(); err != nil {
		return 0, err
	}
	p.committedBytes.Add(uint64(commit.Batch.Len()))
	if !commit.IsLazy {
		commitIndex = p.startedCommitIndex.Add(1)
	}
	if err := p.engine.db.Apply(commit.Batch.batch, pebble.NoSync); err != nil {
		p.engine.Failure.Set(ClassifyError(err))
		return 0, p.engine.Failure.Err()
	}
	p.engine.options.Counters.CommitCount.Add(1)
	if commit.IsLazy {
		return 0, nil
	}
	if publisher != nil {
		publisher.PublishApplied()
	}

	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.appliedCommitIndex = commitIndex
	if publisher != nil {
		p.publishers = append(p.publishers, publisher)
	}
	if p.requestedCommitIndex >= commitIndex {
		notify.Send(p.wake)
	} else if !p.isTimerArmed {
		p.isTimerArmed = true
		p.timer.Reset(max(unawaitedSyncDelay, p.EstimateFsyncDuration()))
	}
	return commitIndex, nil
}

// WaitForAll waits until every commit that a reader can have seen so far is durable.
func (p *pipeline) WaitForAll() error { return p.WaitForCommitIndex(p.startedCommitIndex.Load()) }

// WaitForPrepared is WaitForAll that includes a commit whose Prepare is running.
func (p *pipeline) WaitForPrepared() error {
	p.applyMutex.Lock()
	commitIndex := p.startedCommitIndex.Load()
	p.applyMutex.Unlock()
	return p.WaitForCommitIndex(commitIndex)
}

// StartedCommitIndex returns the last commit that a reader can have seen. During Commit.Prepare it is the previous commit.
func (p *pipeline) StartedCommitIndex() uint64 { return p.startedCommitIndex.Load() }

// DurableCommitIndex returns the last durable commit.
func (p *pipeline) DurableCommitIndex() uint64 { return p.durableCommitIndex.Load() }

// EstimateFsyncDuration returns the decaying maximum of the durations of the group commits, up to maxFsyncEstimate.
// The last one alone may have been small.
func (p *pipeline) EstimateFsyncDuration() time.Duration {
	return time.Duration(p.fsyncEstimate.Load())
}

// MeasureSlowDisk returns the total time of the latest consecutive fsyncs, including the current one, that have each taken slowFsyncDuration.
func (p *pipeline) MeasureSlowDisk() (duration time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if current := time.Since(p.fsyncStartTime); !p.fsyncStartTime.IsZero() && current >= slowFsyncDuration {
		duration = current
	}
	if time.Since(p.fsyncEndTime) < slowDiskExpiry {
		duration += p.slowDuration
	}
	return duration
}

func (p *pipeline) recordFsync(duration time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if duration < slowFsyncDuration || p.fsyncStartTime.Sub(p.fsyncEndTime) >= slowDiskExpiry {
		p.slowDuration = 0
	}
	if duration >= slowFsyncDuration {
		p.slowDuration += duration
	}
	p.fsyncStartTime, p.fsyncEndTime = time.Time{}, time.Now()
}

// CountCommittedBytes returns the total size of the batches applied so far.
func (p *pipeline) CountCommittedBytes() uint64 { return p.committedBytes.Load() }

// WaitForCommitIndex waits until the commit with commitIndex is durable.
func (p *pipeline) WaitForCommitIndex(commitIndex uint64) error {
	for p.durableCommitIndex.Load() < commitIndex {
		p.mutex.Lock()
		synced := p.currentSync
		if commitIndex > p.syncingCommitIndex {
			synced = p.nextSync
			p.requestedCommitIndex = max(p.requestedCommitIndex, commitIndex)
			notify.Send(p.wake)
		}
		p.mutex.Unlock()
		select {
		case <-synced:
		case <-p.engine.Failure.Done():
			return p.engine.Failure.Err()
		}
	}
	return nil
}

func (p *pipeline) runSyncLoop() {
	defer close(p.stopped)
	for {
		select {
		case <-p.stopping:
			return
		case <-p.wake:
		}
		if err := p.syncApplied(); err != nil {
			p.engine.Failure.Set(err)
			return
		}
	}
}

func (p *pipeline) syncApplied() error {
	p.mutex.Lock()
	if p.appliedCommitIndex == p.syncingCommitIndex {
		p.mutex.Unlock()
		return nil
	}
	commitIndex, publishers, synced := p.appliedCommitIndex, p.publishers, p.nextSync
	p.syncingCommitIndex, p.publishers = commitIndex, nil
	p.currentSync, p.nextSync = synced, make(chan struct{})
	p.isTimerArmed = false
	p.timer.Stop()
	start := time.Now()
	p.fsyncStartTime = start
	p.mutex.Unlock()

	if err := p.engine.db.LogData(nil, pebble.Sync); err != nil {
		return ClassifyError(err)
	}
	if err := p.engine.Failure.Err(); err != nil {
		return err
	}
	duration, options := time.Since(start), &p.engine.options
	p.recordFsync(duration)
	p.fsyncEstimate.Store(int64(min(max(duration, p.EstimateFsyncDuration()*7/8), maxFsyncEstimate)))
	options.Counters.FsyncCount.Add(1)
	if options.ObserveFsync != nil {
		options.ObserveFsync(duration)
	}

	for _, publisher := range publishers {
		publisher.PublishDurable()
	}
	p.durableCommitIndex.Store(commitIndex)
	close(synced)
	return nil
}
