//go:build deterministic

package scheduler

import (
	"crypto/rand"
	"runtime"
	"runtime/debug"
	"time"
)

const productPackagePrefix = "github.com/portmere/coppice/internal/"

// Start seeds the scheduler until stop is called. It must be called outside the synctest bubble.
// Product code is preempted at preemptRate of 1,000 lock acquisitions.
func Start(seed uint64, preemptRate int) (stop func()) {
	_ = rand.Text() // The first use in a process starts a timer, which would make the first seed differ.
	// A collection preempts goroutines at times that depend on earlier runs, so it happens between runs.
	debug.SetGCPercent(-1)
	runtime.GC()
	runtime.StartSimulation(seed, productPackagePrefix, uint32(preemptRate))
	return runtime.StopSimulation
}

// DisablePreemption prevents further preemptions until the next Start. Those in progress continue.
func DisablePreemption() { runtime.DisableSimulationPreemption() }

// Stall blocks the caller for duration. The caller may hold locks.
func Stall(duration time.Duration) { time.Sleep(duration) }

// JumpClock moves the clock forward by duration, as a suspended machine sees it: pending timers fire late.
func JumpClock(duration time.Duration) { runtime.AdvanceSimulationClock(int64(duration)) }

// SetWallClockOffset shifts time.Now by offset and returns the offset in effect.
func SetWallClockOffset(offset time.Duration) time.Duration {
	runtime.SetSimulationWallOffset(int64(offset))
	return offset
}
