package kv

import (
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

func TestRestartsOfAnIdleEngineRarelyCompact(t *testing.T) {
	for name, resume := range map[string]func(*testing.T, *Engine){
		"flush":   func(t *testing.T, e *Engine) { require.NoError(t, e.FlushMemtable(t.Context())) },
		"request": func(t *testing.T, e *Engine) { require.NoError(t, e.Compact(t.Context(), []byte("b"), []byte("c"))) },
	} {
		t.Run(name, func(t *testing.T) {
			bubbletest.Run(t, func(t *testing.T) {
				options := Options{
					FS: vfs.NewMem(), Directory: "data", Logger: slog.New(slog.DiscardHandler), Counters: new(Counters),
					Tuning: Tuning{CacheBytes: 1 << 20, TableBytes: 1 << 20, MemtableBytes: 1 << 20, MaxOpenFiles: 100, MaxCompactions: 1},
				}
				require.NoError(t, options.FS.MkdirAll(options.Directory, 0o700))
				// Each run leaves a log whose keys span the store, and so one more sublevel for the next.
				for runIndex, expectedSublevels := range []int32{0, 1, 2, 3, 4, 5, 6, 7, 0, 1, 2} {
					e, err := Open(options)
					require.NoError(t, err)
					e.EnableCompactions()
					for _, key := range []string{"a", "z"} {
						require.NoError(t, e.db.Set([]byte(key), fmt.Append(nil, runIndex), pebble.Sync))
					}
					synctest.Wait()
					if actual := e.Metrics().Levels[0].Sublevels; actual != expectedSublevels {
						t.Errorf("run %d has %d sublevels, expected %d", runIndex, actual, expectedSublevels)
					}
					if runIndex == 10 {
						resume(t, e)
						synctest.Wait()
						if e.IsLevelZeroDue() {
							t.Error("level 0 is still due for a compaction")
						}
					}
					require.NoError(t, e.Close(ErrClosed))
				}
			})
		})
	}
}
