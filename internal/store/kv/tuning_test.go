package kv

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

// Bug 1172. Each flush overlaps only the one before it, whose records it deletes.
func TestSmallStoreCompactsSupersededRecordsThatBarelyOverlap(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		e, err := Open(Options{
			FS: vfs.NewMem(), Directory: "data", Logger: slog.New(slog.DiscardHandler), Counters: new(Counters),
			Tuning: Tuning{CacheBytes: 1 << 20, MemtableBytes: 1 << 20, TableBytes: 1 << 20, MaxOpenFiles: 100, MaxCompactions: 1, IsSmall: true},
		})
		require.NoError(t, err)
		defer func() { require.NoError(t, e.Close(ErrClosed)) }()
		e.EnableCompactions()
		const flushCount, recordBytes = 200, 16 << 10
		for sequence := 1; sequence <= flushCount; sequence++ {
			require.NoError(t, e.db.Set(fmt.Appendf(nil, "%04d", sequence), make([]byte, recordBytes), nil))
			require.NoError(t, e.db.Delete(fmt.Appendf(nil, "%04d", sequence-1), nil))
			require.NoError(t, e.FlushMemtable(t.Context()))
			time.Sleep(time.Second)
		}
		if actual, limit := e.Metrics().Total().TablesSize, int64(flushCount*recordBytes/4); actual > limit {
			t.Errorf("the tables of one live record take %d bytes, expected at most %d", actual, limit)
		}
	})
}
