package kv

import (
	"testing"
	"time"

	"github.com/portmere/coppice/test/bubbletest"
)

func TestDiskIsSlowUntilAFastFsyncOrTheExpiry(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		var p pipeline
		requireDuration := func(state string, expected time.Duration) {
			t.Helper()
			if actual := p.MeasureSlowDisk(); actual != expected {
				t.Errorf("MeasureSlowDisk() = %v %s, expected %v", actual, state, expected)
			}
		}
		runFsync := func(duration, expectedMeanwhile time.Duration) {
			t.Helper()
			p.fsyncStartTime = time.Now()
			time.Sleep(duration)
			requireDuration("during an fsync", expectedMeanwhile)
			p.recordFsync(duration)
		}
		runFsync(slowFsyncDuration-1, 0)
		runFsync(time.Second, time.Second)
		runFsync(2*time.Second, 3*time.Second)
		runFsync(time.Millisecond, 3*time.Second)
		requireDuration("after a fast fsync", 0)
		runFsync(time.Second, time.Second)
		time.Sleep(slowDiskExpiry)
		requireDuration("after the expiry", 0)
	})
}
