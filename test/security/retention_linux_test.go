package security_test

import (
	"fmt"
	"net/http"
	"regexp"
	"strconv"
	"testing"

	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/test/clustertest"
	"github.com/portmere/coppice/test/require"
)

var heapAllocPattern = regexp.MustCompile(`(?m)^# HeapAlloc = (\d+)$`)

// TestLimitsUnderAMemoryCap gives each check a new process, so it cannot see memory or budget that one
// check leaves to the next. This test runs the large inputs in one process, and bounds its live heap.
func TestRefusedInputIsNotRetained(t *testing.T) {
	t.Parallel()
	const maxLiveHeapBytes = 64 << 20
	binaryPath, err := cluster.BuildBinary(t.Context(), t.TempDir())
	require.NoError(t, err)
	hub, token := startCappedHub(t, binaryPath)
	hub.CommandPrefix = nil // RLIMIT_DATA would also count freed address space.
	require.NoError(t, hub.Restart(t.Context()))
	for index, check := range []func(t *testing.T, hub *cluster.Node, token string){
		checkHTTPLimits, checkConcurrentRequests, checkFrameLimits, checkConcurrentFrames, checkQueuedRequestLimit,
	} {
		t.Run(fmt.Sprint("check ", index), func(t *testing.T) { check(t, hub, token) }) // closes the check's sessions
		clustertest.WaitUntil(t, func() error {
			profile := readResponse(t, hub.Client(), http.MethodGet, "/_debug/pprof/heap?gc=1&debug=1", "")
			match := heapAllocPattern.FindStringSubmatch(profile)
			if match == nil {
				return fmt.Errorf("the heap profile has no HeapAlloc: %.200s", profile)
			}
			if liveBytes, err := strconv.Atoi(match[1]); err != nil || liveBytes > maxLiveHeapBytes {
				return fmt.Errorf("live heap after check %d is %s bytes, expected at most %d", index, match[1], maxLiveHeapBytes)
			}
			t.Logf("live heap after check %d: %s bytes", index, match[1])
			return nil
		})
	}
	_, err = hub.Client().PutDocument(t.Context(), databaseName, "afterwards", "", map[string]any{})
	require.NoError(t, err)
}
