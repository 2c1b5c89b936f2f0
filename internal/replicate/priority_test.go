package replicate

import (
	"testing"
	"time"

	"github.com/portmere/coppice/internal/replicate/scheduler"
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
	s.updateProgress(func(p *Progress) { p.Pull.Settled, p.Push.Settled = true, true })
	s.updateProgress(func(p *Progress) { p.Push.Settled = false })
	checkPriority(time.Second, scheduler.Live, now)
	checkPriority(time.Hour, scheduler.Live, now)
}
