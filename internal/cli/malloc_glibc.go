//go:build cgo && linux

package cli

/*
#include <malloc.h>

static void setMmapThreshold(int byteCount) {
#ifdef __GLIBC__
	mallopt(M_MMAP_THRESHOLD, byteCount);
#endif
}
*/
import "C"

import "os"

// fixMmapThreshold makes glibc return each large block that Pebble frees. By default the threshold
// rises to the largest freed block, and later blocks of that size stay in the heap; see mallopt(3).
func fixMmapThreshold() {
	const thresholdBytes = 1 << 20
	if os.Getenv("MALLOC_MMAP_THRESHOLD_") == "" {
		C.setMmapThreshold(thresholdBytes)
	}
}
