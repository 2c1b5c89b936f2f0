package replicate

import (
	"container/heap"
	"context"
	"sync"
	"time"
)

// scheduler admits a bounded number of units of work, earliest priority time first.
// A slot is held for one scan, merge or frame, never across network I/O. With few units
// runnable, interactive requests do not queue behind a storm.
type scheduler struct {
	mutex     sync.Mutex
	freeSlots int
	waiters   waiterHeap
}

type waiter struct {
	priority time.Time
	admitted chan struct{}
	index    int // in the heap; -1 once admitted
}

func (s *scheduler) acquire(ctx context.Context, priority time.Time) error {
	s.mutex.Lock()
	if s.freeSlots > 0 {
		s.freeSlots--
		s.mutex.Unlock()
		return nil
	}
	w := &waiter{priority: priority, admitted: make(chan struct{})}
	heap.Push(&s.waiters, w)
	s.mutex.Unlock()

	select {
	case <-w.admitted:
		return nil
	case <-ctx.Done():
	}
	s.mutex.Lock()
	admitted := w.index < 0
	if !admitted {
		heap.Remove(&s.waiters, w.index)
	}
	s.mutex.Unlock()
	if admitted {
		s.release()
	}
	return context.Cause(ctx)
}

func (s *scheduler) release() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.waiters) == 0 {
		s.freeSlots++
		return
	}
	next := s.waiters[0]
	heap.Pop(&s.waiters)
	close(next.admitted)
}

func (s *scheduler) countFreeSlots() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.freeSlots
}

func (s *scheduler) countWaiters() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.waiters)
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
