package scheduler

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/portmere/coppice/test/bubbletest"
)

func TestSchedulerAdmitsTheEarliestWaiterAndSkipsCancelledOnes(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		s := New(1, nil)
		if err := s.Acquire(t.Context(), CatchUp, time.Now()); err != nil {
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
				if err := s.Acquire(ctx, CatchUp, time.Unix(int64(second), 0)); !errors.Is(err, context.Canceled) {
					admitted = append(admitted, second)
					s.Release()
				}
			}()
		}
		synctest.Wait()
		cancel()
		synctest.Wait()
		if count := s.CountWaiters(); count != 3 {
			t.Fatalf("%d waiters, expected 3", count)
		}
		s.Release()
		synctest.Wait()
		if !slices.Equal(admitted, []int{1, 2, 3}) || s.CountFreeSlots() != 1 {
			t.Errorf("admitted %v with %d free slots, expected [1 2 3] and 1", admitted, s.CountFreeSlots())
		}
	})
}

func TestSchedulerFollowsTheIdleProcessors(t *testing.T) {
	checkSlotCounts(t, 7, 4)
	checkSlotCounts(t, 2, MinSlotCount)
}

// checkSlotCounts expects minCount running units while no processor is idle.
func checkSlotCounts(t *testing.T, initialCount, minCount int32) {
	bubbletest.Run(t, func(t *testing.T) {
		const unitCount = 100
		var idleCount, runningCount atomic.Int32
		s := New(int(initialCount), func() int { return int(idleCount.Load()) })
		ctx, cancel := context.WithCancel(t.Context())
		for range unitCount {
			go func() {
				for s.Acquire(ctx, CatchUp, time.Now()) == nil && ctx.Err() == nil {
					runningCount.Add(1)
					time.Sleep(adjustInterval)
					runningCount.Add(-1)
					s.Release()
				}
			}()
		}
		for _, step := range []struct{ idle, expected int32 }{{1, initialCount}, {4, maxSlotFactor * initialCount}, {0, minCount}} {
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

func TestBacklogOfOneClassDoesNotDelayTheOther(t *testing.T) {
	for _, classes := range [][2]Class{{CatchUp, Live}, {Live, CatchUp}, {FirstSync, CatchUp}, {CatchUp, FirstSync}, {FirstSync, Live}, {Live, FirstSync}} {
		overloaded, other := classes[0], classes[1]
		bubbletest.Run(t, func(t *testing.T) {
			const unitDuration, backlogCount = time.Millisecond, 1000
			s := New(1, nil)
			runUnit := func(class Class, priority time.Time) {
				if err := s.Acquire(t.Context(), class, priority); err != nil {
					t.Error(err)
					return
				}
				time.Sleep(unitDuration)
				s.Release()
			}
			var backlog sync.WaitGroup
			for range backlogCount {
				backlog.Go(func() { runUnit(overloaded, time.Time{}) })
			}
			synctest.Wait()
			for range 10 {
				startTime := time.Now()
				runUnit(other, startTime)
				// The running unit, the backlog's share, and the unit itself.
				limit := time.Duration(2+map[bool]int{false: 1, true: classWeight}[overloaded < other]) * unitDuration
				if latency := time.Since(startTime); latency > limit {
					t.Errorf("a unit of class %d took %v, expected at most %v", other, latency, limit)
				}
			}
			backlog.Wait()
		})
	}
}

func TestBacklogsOfAllClassesShareTheSlotsByWeight(t *testing.T) {
	const unitCount = (classWeight + 1) * (classWeight + 1)
	s := New(1, nil)
	for class := range s.waiters {
		s.waiters[class] = waiterHeap{new(waiter)}
	}
	var counts [classCount]int
	for range unitCount {
		counts[s.selectClassLocked()]++
	}
	if expected := [...]int{Live: classWeight * (classWeight + 1), CatchUp: classWeight, FirstSync: 1}; counts != expected {
		t.Errorf("admitted %v units of each class, expected %v", counts, expected)
	}
}

func TestLongLiveUnitsLeaveHalfOfTheSlotTime(t *testing.T) {
	const shortDuration, longDuration = time.Millisecond, 50 * time.Millisecond
	for name, test := range map[string]struct {
		durations [classCount]time.Duration
		// expectedLiveCount is the number of Live units for each expectedCatchUpCount CatchUp units.
		expectedLiveCount, expectedCatchUpCount int
	}{
		"long Live units":           {[classCount]time.Duration{Live: longDuration, CatchUp: shortDuration}, 1, int(longDuration / shortDuration)},
		"long CatchUp units":        {[classCount]time.Duration{Live: shortDuration, CatchUp: longDuration}, classWeight, 1},
		"units that take no time":   {[classCount]time.Duration{}, classWeight, 1},
		"only Live units take time": {[classCount]time.Duration{Live: time.Hour}, 1, int(maxLiveExcess / minUnitDuration)},
	} {
		const roundCount = 10
		s := New(1, nil)
		s.slotCount = 0 // The test selects each class itself.
		s.waiters[Live], s.waiters[CatchUp] = waiterHeap{new(waiter)}, waiterHeap{new(waiter)}
		var counts [classCount]int
		for range roundCount * (test.expectedLiveCount + test.expectedCatchUpCount) {
			class := s.selectClassLocked()
			counts[class]++
			s.usedSlotCount++
			s.ReleaseUnit(class, test.durations[class])
		}
		if expected := roundCount * test.expectedLiveCount; counts[Live] != expected {
			t.Errorf("%s: %d Live and %d CatchUp units, expected %d Live units", name, counts[Live], counts[CatchUp], expected)
		}
	}
}
