package cli

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"strings"
	"time"

	"github.com/portmere/coppice/internal/node"
)

// journal/tablet-memory.md has the gain and the cost of each setting in this file.
const (
	memoryCheckInterval = time.Second
	// A process that allocates less than idleAllocationBytes in idleInterval is idle.
	idleInterval        = 500 * time.Millisecond
	idleAllocationBytes = 64 << 10
	// A node that others sync with waits longer, since their sessions profit from its caches.
	upstreamIdleInterval = 5 * time.Second
	// Less allocation than minReleaseBytes since the last release is not worth a collection.
	minReleaseBytes = 1 << 20
	// A hub or depot with more data than maxSmallStoreBytes keeps its memory.
	maxSmallStoreBytes = 32 << 20
	// The live heap is often a few MiB, because the engine's caches are outside it, so a catch-up would
	// collect many times. The heap may grow by this much more than the default, up to maxGCPercent.
	heapHeadroomBytes, upstreamHeapHeadroomBytes = 4 << 20, 32 << 20
	maxGCPercent                                 = 400
	// The heap of a tablet grows by only heapHeadroomBytes, or by minTabletGCPercent. Without cgo, most of it is memtables.
	minTabletGCPercent = 50
)

func tuneRuntimeForTablet() {
	fixMmapThreshold()
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), 2)) // each processor has its own allocator caches and GC worker
	}
	if !strings.Contains(os.Getenv("GODEBUG"), "memprofilerate") {
		runtime.MemProfileRate = 0
	}
}

// setHeapHeadroom sets the GC percent for the current live heap, unless GOGC does.
func setHeapHeadroom(headroomBytes uint64, isTablet bool) {
	if os.Getenv("GOGC") != "" {
		return
	}
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	headroomPercent := int(100 * headroomBytes / max(live[0].Value.Uint64(), heapHeadroomBytes))
	if isTablet {
		debug.SetGCPercent(max(headroomPercent, minTabletGCPercent))
	} else {
		debug.SetGCPercent(min(100+headroomPercent, maxGCPercent))
	}
}

// releaseMemoryWhenIdle returns the caches and the free heap of a tablet, or of any node with
// little data, to the operating system after each burst of work, until ctx ends.
func releaseMemoryWhenIdle(ctx context.Context, n *node.Node) {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	var previousBytes, releasedAtBytes uint64
	headroomBytes, isTablet := uint64(heapHeadroomBytes), n.Role() == node.RoleTablet
	for interval := idleInterval; ; {
		setHeapHeadroom(headroomBytes, isTablet)
		select {
		case <-ctx.Done():
			return
		case <-time.After(interval):
		}
		metrics.Read(samples)
		allocatedBytes := samples[0].Value.Uint64()
		interval = memoryCheckInterval
		switch {
		case allocatedBytes-releasedAtBytes < minReleaseBytes:
		case allocatedBytes-previousBytes >= idleAllocationBytes:
			interval = idleInterval
			if incoming := n.Statistics(); incoming.Sessions+incoming.ActiveSessions > 0 {
				interval = upstreamIdleInterval
				if !isTablet {
					headroomBytes = upstreamHeapHeadroomBytes
				}
			}
		default:
			releasedAtBytes = allocatedBytes
			if isTablet || n.Store().Statistics().EngineBytes <= maxSmallStoreBytes {
				headroomBytes = heapHeadroomBytes
				_ = n.Store().ReleaseMemory(ctx) // the store logs its own failures and recovers from them
			}
		}
		previousBytes = allocatedBytes
	}
}
