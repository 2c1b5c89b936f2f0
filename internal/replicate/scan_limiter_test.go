package replicate

import (
	"testing"
	"time"
)

func TestScanLimiterDelaysOnlyWhileSessionsArrive(t *testing.T) {
	var p scanLimiter
	now := time.Now()
	checkDelay := func(sinceScan, expected time.Duration) {
		t.Helper()
		if delay := p.computeDelay(now, now.Add(-sinceScan)); delay != expected {
			t.Errorf("delay %v after a scan = %v, expected %v", sinceScan, delay, expected)
		}
	}
	for range busySessionCount {
		checkDelay(0, 0)
		p.recordArrival(now)
	}
	checkDelay(time.Millisecond, busyScanInterval-time.Millisecond)
	checkDelay(time.Second, 0)
	now = now.Add(2 * busyWindow)
	checkDelay(0, 0)
}
