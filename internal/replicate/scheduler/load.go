package scheduler

import (
	"runtime"
	"runtime/metrics"
)

// CountIdleProcessors returns the number of processors that no other goroutine runs on. It is
// negative if goroutines wait for one.
func CountIdleProcessors() int {
	samples := []metrics.Sample{{Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(samples)
	return runtime.GOMAXPROCS(0) + 1 - int(samples[0].Value.Uint64()+samples[1].Value.Uint64())
}
