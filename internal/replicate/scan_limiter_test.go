package replicate

import (
	"testing"
	"time"
)

func TestScanLimiterDelaysOnlyWhileSessionsArrive(t *testing.T) {
	var p scanLimiter
	now, continuousCount := time.Now(), int64(0)
	checkDelay := func(sinceScan, expected time.Duration) {
		t.Helper()
		if delay := p.computeDelay(now, now.Add(-sinceScan), continuousCount); delay != expected {
			t.Errorf("delay %v after a scan = %v, expected %v", sinceScan, delay, expected)
		}
	}
	for range busySessionCount {
		checkDelay(0, 0)
		p.recordArrival(now)
	}
	checkDelay(time.Millisecond, busyScanInterval-time.Millisecond)
	checkDelay(time.Second, 0)
	now = now.Add(busyWindow / 2)
	checkDelay(0, busyScanInterval)
	continuousCount = 20_000
	checkDelay(0, 0)
	now, continuousCount = now.Add(busyWindow), 0
	checkDelay(0, 0)
}
