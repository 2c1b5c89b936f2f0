package replicate

import (
	"testing"
	"time"

	"github.com/portmere/coppice/internal/replicate/scheduler"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

func TestSessionIsLiveOnceItHasCaughtUp(t *testing.T) {
	s, now := offerPages(t).session, time.Now()
	checkPriority := func(age time.Duration, expectedClass scheduler.Class, expectedPriority time.Time) {
		t.Helper()
		s.startTime = now.Add(-age)
		if class, priority := s.computePriority(now); class != expectedClass || !priority.Equal(expectedPriority) {
			t.Errorf("computePriority() at age %v = %d, %v, expected %d, %v", age, class, priority, expectedClass, expectedPriority)
		}
	}
	checkPriority(time.Second, scheduler.CatchUp, now.Add(-time.Second))
	checkPriority(time.Hour, scheduler.CatchUp, now)
	s.slotWaitNanoseconds.Store(int64(time.Hour))
	checkPriority(time.Hour+time.Second, scheduler.CatchUp, now.Add(-time.Hour-time.Second))
	checkPriority(2*time.Hour, scheduler.CatchUp, now)
	s.updateProgress(func(p *Progress) { p.Pull.Settled, p.Push.Settled = true, true })
	s.updateProgress(func(p *Progress) { p.Push.Settled = false })
	checkPriority(time.Second, scheduler.Live, now)
	checkPriority(time.Hour, scheduler.Live, now)
}

func TestOnlyAServerRanksAnEmptyTabletAsAFirstSync(t *testing.T) {
	s := offerPages(t).session
	for _, test := range []struct {
		isClient      bool
		role          string
		documentCount uint64
		expected      scheduler.Class
	}{
		{false, tabletRole, 0, scheduler.FirstSync},
		{false, tabletRole, 1, scheduler.CatchUp},
		{false, depotRole, 0, scheduler.CatchUp},
		{true, tabletRole, 0, scheduler.CatchUp},
	} {
		s.isClient, s.peer.Role, s.peer.DocumentCount = test.isClient, test.role, test.documentCount
		if class, _ := s.computePriority(time.Now()); class != test.expected {
			t.Errorf("%+v: class %d", test, class)
		}
	}
}

func TestWaitForASlotIsNoSlowLink(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		s := offerPages(t).session
		s.startTime, s.peer.Role = time.Now(), tabletRole
		pusher, slots := pagePusher{session: s, pages: &pageQueue{session: s}}, s.engine.scheduler
		for slots.CountFreeSlots() > 0 {
			require.NoError(t, slots.Acquire(t.Context(), scheduler.CatchUp, time.Time{}))
		}
		time.AfterFunc(time.Second, slots.Release)
		require.NoError(t, s.schedule(t.Context(), func() error { return nil }))
		if pusher.hasSlowLink() {
			t.Error("hasSlowLink() = true after a second in the scheduler's queue, expected false")
		}
		time.Sleep(time.Second)
		if !pusher.hasSlowLink() {
			t.Error("hasSlowLink() = false after a second without a write, expected true")
		}
	})
}
