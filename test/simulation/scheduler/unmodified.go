//go:build !deterministic

package scheduler

import (
	"math/bits"
	"runtime"
	"time"
)

// Start has no effect on the unmodified runtime.
func Start(uint64, int) (stop func()) { return func() {} }

// DisablePreemption has no effect on the unmodified runtime.
func DisablePreemption() {}

// Stall yields the processor, more often for a longer duration. It cannot sleep: the caller may hold a
// mutex, and the synctest clock does not advance while another goroutine waits for that mutex.
func Stall(duration time.Duration) {
	for range 4 * bits.Len64(uint64(duration.Microseconds())) {
		runtime.Gosched()
	}
}

// JumpClock sleeps for duration, at most one minute, because every timer in between fires.
func JumpClock(duration time.Duration) { time.Sleep(min(duration, time.Minute)) }

// SetWallClockOffset returns 0: the unmodified synctest clock cannot be shifted.
func SetWallClockOffset(time.Duration) time.Duration { return 0 }
