// Package scheduler shares a node's processors among units of sync work.
package scheduler

import (
	"cmp"
	"container/heap"
	"context"
	"sync"
	"time"
)

const (
	// MinSlotCount is two because a unit may wait for an fsync.
	MinSlotCount = 2
	// maxSlotFactor bounds the slots, as a multiple of their initial count.
	maxSlotFactor  = 4
	adjustInterval = 2 * time.Millisecond
	// classWeight units of a Class are admitted for each unit of the later classes.
	classWeight = 8
	// Live units may be whole batches, so they also yield once they have had more slot time than the later classes.
	// maxLiveExcess bounds that balance in both directions. A later unit counts for at least minUnitDuration, which bounds their number.
	maxLiveExcess, minUnitDuration = 100 * time.Millisecond, 100 * time.Microsecond
)

// A Class has its own queue. Those with waiters share the slots by classWeight, so the backlog of one does not delay another.
type Class int

const (
	// Live is the work that keeps a connected session up to date. Its units are short, and each catch-up
	// causes some for every connected member of its crew.
	Live Class = iota
	// CatchUp is the work of a session that has not been caught up yet.
	CatchUp
	// FirstSync is that work for an empty tablet.
	FirstSync
	classCount
)

// Scheduler admits a bounded number of units of work, earliest priority time first within a Class.
// A slot is held for one scan, merge or frame, never across network I/O. With few units
// runnable, interactive requests do not queue behind a storm.
//
// While units wait, the number of slots follows the load so that one processor stays idle: it
// falls when handshakes, encryption or compaction take processors, and rises when units block.
type Scheduler struct {
	initialSlotCount    int
	countIdleProcessors func() int // nil keeps the number of slots constant

	mutex                    sync.Mutex
	slotCount, usedSlotCount int
	waiters                  [classCount]waiterHeap
	// runLengths counts the units of each Class since the last unit of a later one.
	runLengths [classCount]int
	// liveExcess is the recent slot time of Live units, less that of the others.
	liveExcess  time.Duration
	isAdjusting bool
}

// New returns a Scheduler that starts with slotCount slots.
func New(slotCount int, countIdleProcessors func() int) *Scheduler {
	return &Scheduler{initialSlotCount: slotCount, slotCount: slotCount, countIdleProcessors: countIdleProcessors}
}

type waiter struct {
	priority time.Time
	admitted chan struct{}
	index    int // in the heap; -1 once admitted
}

// Acquire blocks until a slot is free and no earlier priority of class waits. Release or ReleaseUnit must follow a nil result.
func (s *Scheduler) Acquire(ctx context.Context, class Class, priority time.Time) error {
	s.mutex.Lock()
	if s.usedSlotCount < s.slotCount {
		s.usedSlotCount++
		s.mutex.Unlock()
		return nil
	}
	w := &waiter{priority: priority, admitted: make(chan struct{})}
	heap.Push(&s.waiters[class], w)
	if !s.isAdjusting && s.countIdleProcessors != nil {
		s.isAdjusting = true
		time.AfterFunc(adjustInterval, s.adjustSlotCount)
	}
	s.mutex.Unlock()

	select {
	case <-w.admitted:
		return nil
	case <-ctx.Done():
	}
	s.mutex.Lock()
	admitted := w.index < 0
	if !admitted {
		heap.Remove(&s.waiters[class], w.index)
	}
	s.mutex.Unlock()
	if admitted {
		s.Release()
	}
	return context.Cause(ctx)
}

// Release frees a slot, and counts no slot time.
func (s *Scheduler) Release() { s.ReleaseUnit(Live, 0) }

// ReleaseUnit frees a slot that a unit of class has held for duration.
func (s *Scheduler) ReleaseUnit(class Class, duration time.Duration) {
	if class != Live {
		duration = -max(duration, minUnitDuration)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.liveExcess = min(max(s.liveExcess+duration, -maxLiveExcess), maxLiveExcess)
	s.usedSlotCount--
	s.admitWaitersLocked()
}

func (s *Scheduler) admitWaitersLocked() {
	for ; s.usedSlotCount < s.slotCount && s.countWaitersLocked() > 0; s.usedSlotCount++ {
		queue := &s.waiters[s.selectClassLocked()]
		close((*queue)[0].admitted)
		heap.Pop(queue)
	}
}

// selectClassLocked returns the Class of the next unit, and counts that unit. It requires a waiter.
func (s *Scheduler) selectClassLocked() Class {
	laterWaiterCount := s.countWaitersLocked()
	for class := Live; ; class++ {
		laterWaiterCount -= len(s.waiters[class])
		hasUsedShare := s.runLengths[class] == classWeight || class == Live && s.liveExcess > 0
		if len(s.waiters[class]) > 0 && (!hasUsedShare || laterWaiterCount == 0) {
			s.runLengths[class] = min(s.runLengths[class]+1, classWeight)
			return class
		}
		s.runLengths[class] = 0
	}
}

func (s *Scheduler) countWaitersLocked() (count int) {
	for _, queue := range s.waiters {
		count += len(queue)
	}
	return count
}

func (s *Scheduler) adjustSlotCount() {
	step := cmp.Compare(s.countIdleProcessors(), 1)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isAdjusting = s.countWaitersLocked() > 0
	if !s.isAdjusting {
		s.slotCount = s.initialSlotCount
		return
	}
	// Thousands of connections make goroutines wait in bursts, even while processors are idle on average.
	s.slotCount = min(max(s.slotCount+step, MinSlotCount, (s.initialSlotCount+1)/2), maxSlotFactor*s.initialSlotCount)
	s.admitWaitersLocked()
	time.AfterFunc(adjustInterval, s.adjustSlotCount)
}

// GetInitialSlotCount returns the number of slots while no unit waits.
func (s *Scheduler) GetInitialSlotCount() int { return s.initialSlotCount }

func (s *Scheduler) CountFreeSlots() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.slotCount - s.usedSlotCount
}

func (s *Scheduler) CountWaiters() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.countWaitersLocked()
}

type waiterHeap []*waiter

func (h waiterHeap) Len() int           { return len(h) }
func (h waiterHeap) Less(i, j int) bool { return h[i].priority.Before(h[j].priority) }

func (h waiterHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *waiterHeap) Push(element any) {
	w, _ := element.(*waiter)
	w.index = len(*h)
	*h = append(*h, w)
}

func (h *waiterHeap) Pop() any {
	last := len(*h) - 1
	w := (*h)[last]
	(*h)[last], w.index = nil, -1
	*h = (*h)[:last]
	return w
}
