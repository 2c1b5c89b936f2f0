package supervisor

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/portmere/coppice/test/bubbletest"
)

func TestGoingOfflineWaitsForWork(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		s := New()
		defer s.Stop()
		var endedCount, offlineCount atomic.Int64
		work := func(ctx context.Context) error {
			<-ctx.Done()
			time.Sleep(time.Second)
			endedCount.Add(1)
			return context.Cause(ctx)
		}
		s.Go(func() { _ = s.RunOnline(s.Lifetime(), work) })
		s.Go(func() {
			_ = s.RunWheneverOnline(s.Lifetime(), work, func() {
				time.Sleep(time.Second)
				offlineCount.Add(1)
			})
		})
		synctest.Wait()
		// The work belongs to an earlier online period than the call that is checked.
		go s.SetOnline(false)
		synctest.Wait()
		s.SetOnline(true)
		s.SetOnline(false)
		if endedCount.Load() != 2 || offlineCount.Load() == 0 {
			t.Errorf("SetOnline(false) returned after %d of 2 works and %d calls of onOffline", endedCount.Load(), offlineCount.Load())
		}
	})
}
