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
	"github.com/portmere/coppice/internal/notify"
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
	minTabletGCPercent = 25
	// A catch-up raises the heap of a tablet by at least catchUpHeapBytes, so an earlier collection would not lower its peak.
	catchUpHeapBytes = 10 << 20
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

func readLiveHeapBytes() uint64 {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	return live[0].Value.Uint64()
}

// A heapPolicy selects the GC percent.
type heapPolicy struct {
	isTablet      bool
	headroomBytes uint64
	// idleLiveBytes is the live heap after the last release.
	idleLiveBytes uint64
}

func (p *heapPolicy) computeGCPercent(liveBytes uint64) int {
	headroomBytes := p.headroomBytes
	if minGoalBytes := p.idleLiveBytes + catchUpHeapBytes; p.isTablet && liveBytes+headroomBytes < minGoalBytes {
		headroomBytes = min(minGoalBytes-liveBytes, catchUpHeapBytes)
	}
	headroomPercent := int(100 * headroomBytes / max(liveBytes, heapHeadroomBytes))
	if p.isTablet {
		return max(headroomPercent, minTabletGCPercent)
	}
	return min(100+headroomPercent, maxGCPercent)
}

// notifyAfterCollection signals collected after the next garbage collection.
func notifyAfterCollection(collected chan struct{}) {
	runtime.AddCleanup(new(*byte), func(collected chan struct{}) { notify.Send(collected) }, collected)
}

// releaseMemory uses one processor on a tablet: runtime.GC yields after each span that it sweeps, which would wake the other one.
func releaseMemory(ctx context.Context, n *node.Node) {
	if n.Role() == node.RoleTablet {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	}
	_ = n.Store().ReleaseMemory(ctx) // the store logs its own failures and recovers from them
}

// releaseMemoryWhenIdle returns the caches and the free heap of a tablet, or of any node with
// little data, to the operating system after each burst of work, until ctx ends.
func releaseMemoryWhenIdle(ctx context.Context, n *node.Node) {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	var previousBytes, releasedAtBytes uint64
	policy := heapPolicy{isTablet: n.Role() == node.RoleTablet, headroomBytes: heapHeadroomBytes}
	timer, collected := time.NewTimer(idleInterval), make(chan struct{}, 1)
	if policy.isTablet {
		notifyAfterCollection(collected)
	}
	for gcPercent := 0; ; {
		if percent := policy.computeGCPercent(readLiveHeapBytes()); percent != gcPercent && os.Getenv("GOGC") == "" {
			gcPercent = percent
			debug.SetGCPercent(percent)
		}
		select {
		case <-ctx.Done():
			return
		case <-collected:
			notifyAfterCollection(collected)
			continue
		case <-timer.C:
		}
		metrics.Read(samples)
		allocatedBytes := samples[0].Value.Uint64()
		interval := memoryCheckInterval
		switch {
		case allocatedBytes-releasedAtBytes < minReleaseBytes:
		case allocatedBytes-previousBytes >= idleAllocationBytes:
			interval = idleInterval
			if incoming := n.Statistics(); incoming.Sessions+incoming.ActiveSessions > 0 {
				interval = upstreamIdleInterval
			}
			if !policy.isTablet {
				policy.headroomBytes = upstreamHeapHeadroomBytes
			}
		default:
			if policy.isTablet || n.Store().Statistics().EngineBytes <= maxSmallStoreBytes {
				releaseMemory(ctx, n)
				policy.headroomBytes, policy.idleLiveBytes = heapHeadroomBytes, readLiveHeapBytes()
				// The release has collected what its flush allocated, which must not cause another one.
				metrics.Read(samples)
				allocatedBytes = samples[0].Value.Uint64()
			}
			releasedAtBytes = allocatedBytes
		}
		timer.Reset(interval)
		previousBytes = allocatedBytes
	}
}
