package kv

import (
	"fmt"
	"log/slog"
	"runtime"
	"runtime/debug"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/test/require"
)

func TestInitialMemtablesAreDroppedOnceAtTheFullSize(t *testing.T) {
	const memtableBytes, valueBytes = 4 << 20, 4 << 10
	e, err := Open(Options{
		FS: vfs.Default, Directory: t.TempDir(), Logger: slog.New(slog.DiscardHandler), Counters: new(Counters),
		Tuning: Tuning{CacheBytes: 1 << 20, TableBytes: 1 << 20, MemtableBytes: memtableBytes, MaxOpenFiles: 100, MaxCompactions: 1, IsSmall: true},
	})
	require.NoError(t, err)
	defer func() { require.NoError(t, e.Close(ErrClosed)) }()
	requireFlushes := func(state string, isExpected bool) {
		t.Helper()
		flushCount := e.Metrics().Flush.Count
		require.NoError(t, e.DropInitialMemtables(t.Context()))
		if hasFlushed := e.Metrics().Flush.Count > flushCount; hasFlushed != isExpected {
			t.Fatalf("%s: flushed is %v, expected %v", state, hasFlushed, isExpected)
		}
	}
	requireFlushes("with the first memtable", false)

	for index := range 2 * memtableBytes / valueBytes {
		require.NoError(t, e.db.Set(fmt.Append(nil, index), make([]byte, valueBytes), pebble.NoSync))
	}
	require.NoError(t, e.FlushMemtable(t.Context()))
	initialBytes := measureLiveHeapBytes()
	requireFlushes("with a full memtable", true)
	// With cgo, memtables are not on the heap.
	if build, _ := debug.ReadBuildInfo(); slices.Contains(build.Settings, debug.BuildSetting{Key: "CGO_ENABLED", Value: "0"}) {
		if freedBytes := initialBytes - measureLiveHeapBytes(); freedBytes < memtableBytes*3/4 {
			t.Errorf("%d bytes were freed, expected nearly %d", freedBytes, memtableBytes)
		}
	}
	requireFlushes("the second time", false)
}

func measureLiveHeapBytes() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // A sync.Pool keeps its buffers until the second collection.
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}
