package cli

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"strings"
	"time"
)

const (
	memoryCheckInterval = 2 * time.Second
	// An interval with less allocation than idleAllocationBytes is idle.
	idleAllocationBytes = 64 << 10
	// Less allocation than minReleaseBytes since the last release is not worth a collection.
	minReleaseBytes = 1 << 20
)

// reduceMemoryUse tunes the runtime of a tablet process. journal/tablet-memory.md has the gain of each part.
func reduceMemoryUse(ctx context.Context) {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), 2)) // each processor has its own allocator caches and GC worker
	}
	if !strings.Contains(os.Getenv("GODEBUG"), "memprofilerate") {
		runtime.MemProfileRate = 0
	}
	go releaseMemoryWhenIdle(ctx)
}

// releaseMemoryWhenIdle returns free heap to the operating system after each burst of work,
// until ctx ends. The runtime alone keeps it for minutes.
func releaseMemoryWhenIdle(ctx context.Context) {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	var previousBytes, releasedAtBytes uint64
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(memoryCheckInterval):
		}
		metrics.Read(samples)
		allocatedBytes := samples[0].Value.Uint64()
		if allocatedBytes-previousBytes < idleAllocationBytes && allocatedBytes-releasedAtBytes >= minReleaseBytes {
			runtime.GC() // a sync.Pool keeps its buffers for one more collection
			debug.FreeOSMemory()
			releasedAtBytes = allocatedBytes
		}
		previousBytes = allocatedBytes
	}
}
