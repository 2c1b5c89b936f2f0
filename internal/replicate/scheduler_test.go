package replicate

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/portmere/coppice/internal/bubbletest"
)

func TestSchedulerAdmitsTheEarliestWaiterAndSkipsCancelledOnes(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		s := newScheduler(1, nil)
		if err := s.acquire(t.Context(), time.Now()); err != nil {
			t.Fatal(err)
		}
		cancelled, cancel := context.WithCancel(t.Context())
		var admitted []int
		for _, second := range []int{3, 1, 0, 2} {
			ctx := t.Context()
			if second == 0 {
				ctx = cancelled
			}
			go func() {
				if err := s.acquire(ctx, time.Unix(int64(second), 0)); !errors.Is(err, context.Canceled) {
					admitted = append(admitted, second)
					s.release()
				}
			}()
		}
		synctest.Wait()
		cancel()
		synctest.Wait()
		if count := s.countWaiters(); count != 3 {
			t.Fatalf("%d waiters, expected 3", count)
		}
		s.release()
		synctest.Wait()
		if !slices.Equal(admitted, []int{1, 2, 3}) || s.countFreeSlots() != 1 {
			t.Errorf("admitted %v with %d free slots, expected [1 2 3] and 1", admitted, s.countFreeSlots())
		}
	})
}

func TestSchedulerFollowsTheIdleProcessors(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		const initialCount, unitCount = 3, 100
		var idleCount, runningCount atomic.Int32
		s := newScheduler(initialCount, func() int { return int(idleCount.Load()) })
		ctx, cancel := context.WithCancel(t.Context())
		for range unitCount {
			go func() {
				for s.acquire(ctx, time.Now()) == nil && ctx.Err() == nil {
					runningCount.Add(1)
					time.Sleep(adjustInterval)
					runningCount.Add(-1)
					s.release()
				}
			}()
		}
		for _, step := range []struct{ idle, expected int32 }{{1, initialCount}, {4, maxSlotFactor * initialCount}, {0, minSlotCount}} {
			idleCount.Store(step.idle)
			time.Sleep(50 * adjustInterval)
			synctest.Wait()
			if count := runningCount.Load(); count != step.expected {
				t.Errorf("%d units run with %d idle processors, expected %d", count, step.idle, step.expected)
			}
		}
		cancel()
		time.Sleep(2 * adjustInterval)
	})
}
