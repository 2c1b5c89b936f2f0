package store

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/portmere/coppice/internal/notify"
)

// unawaitedSyncDelay bounds how long a commit that no caller waits for stays hidden from watchers.
const unawaitedSyncDelay = 50 * time.Millisecond

// The pipeline orders commits and shares fsyncs between them.
//
//  1. Commits are applied one at a time, without an fsync, and numbered by ticket. Ticket order is
//     sequence order and log order, so both a snapshot and a crash leave a prefix of the commits.
//  2. One goroutine syncs the log, then publishes the commits that preceded the fsync.
//
// Pebble shows a commit to readers before it is durable. A reader that may have seen such a
// commit waits for it before it returns anything.
type pipeline struct {
	engine *engine

	// applyMutex serializes commits. It also guards Database.applied.
	applyMutex sync.Mutex
	// startedTicket is raised before a commit becomes visible, and durableTicket after its fsync.
	startedTicket, durableTicket atomic.Uint64

	mutex           sync.Mutex
	appliedTicket   uint64
	requestedTicket uint64
	publications    []publication
	// syncingTicket is the last commit covered by the current fsync.
	syncingTicket uint64
	// currentSync and nextSync are closed at the end of the respective fsync.
	currentSync, nextSync chan struct{}
	timer                 *time.Timer
	isTimerArmed          bool

	wake, stopping, stopped chan struct{}
}

// A publication is the effect of one commit on a database, to be shown once it is durable.
type publication struct {
	database *Database
	counters counters
	channels []channelList
	// isLazy marks a commit that a crash may undo after it was read. It takes no ticket, and so causes no fsync.
	isLazy bool
}

func (p *pipeline) start(e *engine) {
	p.engine = e
	p.nextSync = make(chan struct{})
	p.wake, p.stopping, p.stopped = make(chan struct{}, 1), make(chan struct{}), make(chan struct{})
	p.timer = time.AfterFunc(unawaitedSyncDelay, func() { notify.Send(p.wake) })
	p.timer.Stop()
	go p.runSyncLoop()
}

func (p *pipeline) stop() {
	close(p.stopping)
	<-p.stopped
	p.timer.Stop()
}

// apply makes batch visible and returns its ticket. The caller holds applyMutex.
// The batch is not durable until waitForTicket succeeds.
func (p *pipeline) apply(batch *pebble.Batch, effect publication) (ticket uint64, err error) {
	if err := p.engine.failure.get(); err != nil {
		return 0, err
	}
	p.engine.uncheckedBytes.Add(uint64(batch.Len()))
	if !effect.isLazy {
		ticket = p.startedTicket.Add(1)
	}
	if err := p.engine.db.Apply(batch, pebble.NoSync); err != nil {
		p.engine.failure.set(classifyError(err))
		return 0, p.engine.failure.get()
	}
	p.engine.store.metrics.commitCount.Add(1)
	if effect.isLazy {
		return 0, nil
	}

	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.appliedTicket = ticket
	if effect.database != nil {
		p.publications = append(p.publications, effect)
	}
	if p.requestedTicket >= ticket {
		notify.Send(p.wake)
	} else if !p.isTimerArmed {
		p.isTimerArmed = true
		p.timer.Reset(unawaitedSyncDelay)
	}
	return ticket, nil
}

// waitForAll waits until every commit that a reader can have seen so far is durable.
func (p *pipeline) waitForAll() error { return p.waitForTicket(p.startedTicket.Load()) }

func (p *pipeline) waitForTicket(ticket uint64) error {
	for p.durableTicket.Load() < ticket {
		p.mutex.Lock()
		synced := p.currentSync
		if ticket > p.syncingTicket {
			synced = p.nextSync
			p.requestedTicket = max(p.requestedTicket, ticket)
			notify.Send(p.wake)
		}
		p.mutex.Unlock()
		select {
		case <-synced:
		case <-p.engine.failure.done:
			return p.engine.failure.err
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
			p.engine.failure.set(err)
			return
		}
	}
}

func (p *pipeline) syncApplied() error {
	p.mutex.Lock()
	if p.appliedTicket == p.syncingTicket {
		p.mutex.Unlock()
		return nil
	}
	ticket, publications, synced := p.appliedTicket, p.publications, p.nextSync
	p.syncingTicket, p.publications = ticket, nil
	p.currentSync, p.nextSync = synced, make(chan struct{})
	p.isTimerArmed = false
	p.timer.Stop()
	p.mutex.Unlock()

	start := time.Now()
	if err := p.engine.db.LogData(nil, pebble.Sync); err != nil {
		return classifyError(err)
	}
	if err := p.engine.failure.get(); err != nil {
		return err
	}
	p.engine.store.recordFsync(time.Since(start))

	for index := range publications {
		publications[index].database.durable.Store(&publications[index].counters)
	}
	p.durableTicket.Store(ticket)
	for _, effect := range publications {
		effect.database.watchers.notify(effect.channels)
	}
	close(synced)
	return nil
}
