package kv

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

// writeWithStalledDeletions writes 94 MiB in the background. No table is deleted until resumed is closed.
func writeWithStalledDeletions(t *testing.T, resumed <-chan struct{}) (*Engine, <-chan error) {
	e, err := Open(Options{
		FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpRemove && strings.HasSuffix(op.Path, ".sst") {
				<-resumed
			}
			return nil
		})),
		Directory: "data", Logger: slog.New(slog.DiscardHandler), Counters: new(Counters),
		Tuning: Tuning{CacheBytes: 1 << 20, MemtableBytes: 1 << 20, TableBytes: 1 << 20, MaxOpenFiles: 100, MaxCompactions: 1, IsSmall: true},
	})
	require.NoError(t, err)
	e.EnableCompactions()
	result := make(chan error, 1)
	go func() {
		var err error
		value := make([]byte, 32<<10)
		for index := 0; index < 3000 && err == nil; index++ {
			err = e.db.Set(fmt.Append(nil, index%32), value, nil)
		}
		result <- err
	}()
	return e, result
}

func TestDeletionThatBlocksWritesFailsTheEngine(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		resumed := make(chan struct{})
		e, result := writeWithStalledDeletions(t, resumed)
		time.Sleep(StallTimeout / 2)
		_ = e.fs.Remove("absent") // A deletion that ends does not prolong the wait.
		time.Sleep(StallTimeout/2 + 2*time.Second)
		failure := e.Failure.Err()
		close(resumed)
		require.NoError(t, <-result) // A failed engine hides errors from Pebble.
		_ = e.Close(ErrClosed)
		require.ErrorIs(t, failure, ErrStalled)
	})
}

func TestWritesWaitForAStalledDeletion(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		resumed := make(chan struct{})
		e, result := writeWithStalledDeletions(t, resumed)
		time.Sleep(time.Second)
		// Beyond the limit, the up to 40 sublevels of level 0 are still compacted.
		if actual, limit := e.Metrics().Table.ObsoleteSize, uint64(minObsoleteLimitBytes+48<<20); actual == 0 || actual > limit {
			t.Errorf("obsolete tables take %d bytes, expected 1 to %d", actual, limit)
		}
		close(resumed)
		require.NoError(t, <-result)
		require.NoError(t, e.Close(ErrClosed))
	})
}
