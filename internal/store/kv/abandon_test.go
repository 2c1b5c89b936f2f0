package kv

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

// failCompaction compacts several levels of versions, and injects cause failureCount times into the operations of
// kind that Pebble cannot let fail. It returns the closed engine.
func failCompaction(t *testing.T, kind errorfs.OpKind, cause error, failureCount int32) *Engine {
	var injectedCount atomic.Int32
	options := Options{
		FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == kind && wouldPebblePanic() && injectedCount.Add(1) <= failureCount {
				return cause
			}
			return nil
		})),
		Directory: "data", Logger: slog.New(slog.DiscardHandler), Counters: new(Counters), RequestRepair: func() {},
		Tuning: Tuning{CacheBytes: 1 << 20, MemtableBytes: 4 << 20, TableBytes: 16 << 10, MaxOpenFiles: 100, MaxCompactions: 1, IsSmall: true},
	}
	for round := 0; ; round++ {
		e, err := Open(options)
		require.NoError(t, err)
		e.EnableCompactions()
		for index := range 200 {
			require.NoError(t, e.db.Set(fmt.Appendf(nil, "%03d", index), bytes.Repeat([]byte{byte(round)}, 1000), nil))
		}
		require.NoError(t, e.db.Flush())
		finished := make(chan struct{})
		go func() {
			defer close(finished)
			_ = e.db.Compact(t.Context(), []byte("0"), []byte("9"), false) // It fails if a fault is injected.
		}()
		select {
		case <-finished:
		case <-e.abandoned.Done():
		}
		_ = e.Close(ErrClosed) // The engine may have failed.
		if injectedCount.Load() > 0 {
			return e
		} else if round == 5 {
			t.Fatal("no compaction read a table between two versions of a key")
		}
	}
}

func TestDescriptorShortageInACompactionAbandonsNoEngine(t *testing.T) {
	if e := failCompaction(t, errorfs.OpOpen, syscall.EMFILE, 3); e.abandoned.Err() != nil {
		t.Errorf("the engine was abandoned for %v, expected it to close", e.abandoned.Err())
	}
}

func TestAbandonedEngineClosesItsTables(t *testing.T) {
	e := failCompaction(t, errorfs.OpFileReadAt, syscall.EIO, 1)
	require.ErrorIs(t, e.abandoned.Err(), syscall.EIO)
	for range e.fs.openTables.Range {
		t.Fatal("a table is open, expected none")
	}
}

func TestReadErrorInACompactionAbandonsNoEngine(t *testing.T) {
	knownbug.ExpectFailure(t, 83, "the engine was abandoned with its memtables")
	if err := failCompaction(t, errorfs.OpFileReadAt, syscall.EIO, 1).abandoned.Err(); err != nil {
		t.Fatalf("the engine was abandoned with its memtables: %v", err)
	}
}

func TestTableOfAnAbandonedEngineIsNotReadAfterItsClose(t *testing.T) {
	memory := vfs.NewMem()
	created, err := memory.Create("000001.sst", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = created.Write([]byte("content"))
	require.NoError(t, errors.Join(err, created.Close()))
	var fs *failStopFS
	fs = newFailStopFS(errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt {
			fs.closeTables()
		}
		return nil
	})), notify.NewLatch(), func(error) {}, nil)
	table, err := fs.Open("000001.sst")
	require.NoError(t, err)
	for _, expected := range []error{nil, os.ErrClosed} {
		if _, err := table.ReadAt(make([]byte, 1), 0); !errors.Is(err, expected) {
			t.Errorf("ReadAt() = %v, expected %v", err, expected)
		}
	}
}
