package replicate

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestSchedulerAdmitsTheEarliestWaiterAndSkipsCancelledOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &scheduler{freeSlots: 1}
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
