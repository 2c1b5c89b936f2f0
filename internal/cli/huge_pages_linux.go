package cli

import (
	"bytes"
	"math"
	"os"
	"runtime"
	"runtime/metrics"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// journal/huge-pages.md has the measurements.
const (
	// A live heap below hugePageThresholdBytes keeps small pages, and with them its small resident size.
	hugePageThresholdBytes = 32 << 20
	minHugePageHeapBytes   = 512 << 20
	maxHugePageHeapBytes   = min(4<<30, math.MaxInt/4)
)

// useHugePagesWhenLarge moves the heap's growth to transparent huge pages once the process is large.
// It does nothing unless the kernel grants them only on request, which the Go runtime never makes.
func useHugePagesWhenLarge() {
	mode, err := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	if err == nil && bytes.Contains(mode, []byte("[madvise]")) {
		checkSizeAfterNextGC([]metrics.Sample{{Name: "/gc/heap/live:bytes"}})
	}
}

func checkSizeAfterNextGC(samples []metrics.Sample) {
	runtime.AddCleanup(new(*byte), func(samples []metrics.Sample) {
		if metrics.Read(samples); samples[0].Value.Uint64() < hugePageThresholdBytes {
			checkSizeAfterNextGC(samples)
			return
		}
		// The runtime aborts on a refused allocation, so take at most a quarter of what the kernel would grant.
		for size := maxHugePageHeapBytes; size >= minHugePageHeapBytes; size /= 2 {
			if canMapMemory(4 * size) {
				_ = extendHeapWithHugePages(size) // small pages are only slower
				return
			}
		}
	}, samples)
}

func canMapMemory(size int) bool {
	mapping, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	return err == nil && unix.Munmap(mapping) == nil
}

// extendHeapWithHugePages allocates size bytes without touching them, marks them and frees them.
// The runtime keeps the address range, and serves later allocations from it.
func extendHeapWithHugePages(size int) error {
	defer runtime.GC()
	// Unlike make, a Builder does not zero its buffer.
	var buffer strings.Builder
	buffer.Grow(size)
	buffer.WriteByte(0)
	return unix.Madvise(unsafe.Slice(unsafe.StringData(buffer.String()), size), unix.MADV_HUGEPAGE)
}
