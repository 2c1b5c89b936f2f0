//go:build !race

package cli

import (
	"errors"
	"runtime"
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// The race detector's shadow memory would count as resident.
func TestExtendHeapWithHugePagesUsesNoMemory(t *testing.T) {
	readUsage := func() (residentBytes, heapGoalBytes int) {
		process, err := procfs.Self()
		if err != nil {
			t.Fatal(err)
		}
		status, err := process.Stat()
		if err != nil {
			t.Fatal(err)
		}
		var heap runtime.MemStats
		runtime.ReadMemStats(&heap)
		return status.ResidentMemory(), int(heap.NextGC)
	}
	residentBefore, goalBefore := readUsage()
	// The second allocation reuses the pages of the first, which make would zero.
	for range 2 {
		if err := extendHeapWithHugePages(minHugePageHeapBytes); err != nil && !errors.Is(err, unix.EINVAL) {
			t.Fatalf("extendHeapWithHugePages() = %v, expected nil, or EINVAL from a kernel without huge pages", err)
		}
	}
	resident, goal := readUsage()
	if limit := minHugePageHeapBytes / 2; resident-residentBefore > limit || goal-goalBefore > limit {
		t.Errorf("resident size grew by %d bytes and the heap goal by %d, expected at most %d", resident-residentBefore, goal-goalBefore, limit)
	}
}
