package kv

import (
	"fmt"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/portmere/coppice/internal/notify"
)

// compactionScheduler limits the number of concurrent compactions. Unlike Pebble's default
// scheduler it has no ticker, so an idle store never wakes up.
type compactionScheduler struct {
	db           pebble.DBForCompaction
	runningCount atomic.Int64
	isEnabled    atomic.Bool
	// isPostponed withholds all grants until resume.
	isPostponed atomic.Bool
	pacing      atomic.Pointer[pacing]
	wake        chan struct{}
	stop        chan struct{}
	stopped     chan struct{}
}

func newCompactionScheduler() *compactionScheduler {
	return &compactionScheduler{wake: make(chan struct{}, 1), stop: make(chan struct{}), stopped: make(chan struct{})}
}

func (s *compactionScheduler) Register(_ int, db pebble.DBForCompaction) {
	s.db = db
	go s.grantWaiting()
}

// enable starts granting. It follows pebble.Open, which would wait for any running compaction.
func (s *compactionScheduler) enable() {
	s.isEnabled.Store(true)
	notify.Send(s.wake)
}

func (s *compactionScheduler) resume() {
	if s.isPostponed.Swap(false) {
		notify.Send(s.wake)
	}
}

func (s *compactionScheduler) Unregister() {
	s.isEnabled.Store(false)
	close(s.stop)
	<-s.stopped
}

func (s *compactionScheduler) UpdateGetAllowedWithoutPermission() { notify.Send(s.wake) }

func (s *compactionScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	if s.reserveSlot() {
		return true, &compactionGrant{scheduler: s}
	}
	// grantWaiting may hold the slot only briefly, so it must look again.
	notify.Send(s.wake)
	return false, nil
}

func (s *compactionScheduler) reserveSlot() bool {
	if !s.isEnabled.Load() || s.isPostponed.Load() {
		return false
	}
	count := s.runningCount.Load()
	return count < int64(s.db.GetAllowedWithoutPermission()) && s.runningCount.CompareAndSwap(count, count+1)
}

func (s *compactionScheduler) grantWaiting() {
	defer close(s.stopped)
	for {
		select {
		case <-s.stop:
			return
		case <-s.wake:
		}
		for s.reserveSlot() {
			if isWaiting, _ := s.db.GetWaitingCompaction(); !isWaiting || !s.scheduleWaiting() {
				s.runningCount.Add(-1)
				break
			}
		}
	}
}

// scheduleWaiting reports whether a compaction started. Pebble 2.1 caches the compaction that it
// picked, and panics if that was a manual one whose context has ended since. It does so before it
// changes any state and releases its mutex, so the pick is simply void. Other panics propagate.
func (s *compactionScheduler) scheduleWaiting() bool {
	defer func() {
		cause := recover()
		if cause == nil {
			return
		}
		if !strings.HasPrefix(fmt.Sprint(cause), "did not find manual compaction") {
			panic(cause)
		}
		notify.Send(s.wake)
	}()
	return s.db.Schedule(&compactionGrant{scheduler: s})
}

type compactionGrant struct {
	scheduler *compactionScheduler
}

func (g *compactionGrant) Started()                                  {}
func (g *compactionGrant) MeasureCPU(pebble.CompactionGoroutineKind) {}

// CumulativeStats may block, by the contract of pebble.CompactionGrantHandle.
func (g *compactionGrant) CumulativeStats(pebble.CompactionGrantHandleStats) {
	g.scheduler.pacing.Load().yield()
}

func (g *compactionGrant) Done() {
	g.scheduler.runningCount.Add(-1)
	notify.Send(g.scheduler.wake)
}
