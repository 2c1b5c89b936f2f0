package store

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/test/require"
)

func TestCompactRangeMovesOldTablesWithoutAFlush(t *testing.T) {
	f := newFixture(t)
	e := f.db.engine
	updateAll := func() {
		for index := range 50 {
			f.put(fmt.Sprint(index), rand.Text(), "crew")
		}
	}
	updateAll()
	require.NoError(t, f.db.Compact(t.Context()))
	updateAll()
	require.NoError(t, e.FlushMemtable(t.Context()))
	uncompactedBytes := f.db.EstimateDiskBytes()
	ranges, highWatermark, err := e.ListCompactionRanges(f.db.space.GetBounds())
	require.NoError(t, err)
	compactAll := func() *pebble.Metrics {
		for _, bounds := range ranges {
			require.NoError(t, e.CompactRange(t.Context(), bounds, highWatermark, &f.store.throttle))
		}
		return e.Metrics()
	}

	f.put("25", "only in the memtable", "crew")
	flushCount := e.Metrics().Flush.Count
	metrics := compactAll()
	requireEqual(t, "flush count", metrics.Flush.Count, flushCount)
	requireEqual(t, "tables in level 0", metrics.Levels[0].TablesCount, 0)
	requireEqual(t, "superseded records are gone", f.db.EstimateDiskBytes() < uncompactedBytes*2/3, true)

	// A compaction that followed newer writes would never end under load.
	require.NoError(t, e.FlushMemtable(t.Context()))
	requireEqual(t, "tables newer than the horizon", compactAll().Levels[0].TablesCount, 1)
}

// blockingThrottle pauses a compaction until its pacing ends.
type blockingThrottle struct{ paused chan struct{} }

func (blockingThrottle) RunStep(_ context.Context, step func() error) error { return step() }

func (b blockingThrottle) Yield(ctx context.Context) {
	close(b.paused)
	<-ctx.Done()
}

func TestPausedCompactionResumesForOtherWork(t *testing.T) {
	for name, interrupt := range map[string]func(*fixture) error{
		"flush":   func(f *fixture) error { return f.db.engine.FlushMemtable(t.Context()) },
		"Compact": func(f *fixture) error { return f.db.engine.Compact(t.Context(), []byte{0xfe}, []byte{0xff}) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			e := f.db.engine
			f.put("order", "first", "crew")
			require.NoError(t, f.db.Compact(t.Context()))
			f.put("order", "second", "crew")
			require.NoError(t, e.FlushMemtable(t.Context()))
			ranges, highWatermark, err := e.ListCompactionRanges(f.db.space.GetBounds())
			require.NoError(t, err)

			throttle, result := blockingThrottle{make(chan struct{})}, make(chan error)
			go func() { result <- e.CompactRange(t.Context(), ranges[0], highWatermark, throttle) }()
			<-throttle.paused
			f.put("order", "third", "crew")
			requireEqual(t, "running compactions", e.Metrics().Compact.NumInProgress, 1)
			require.NoError(t, interrupt(f))
			require.NoError(t, <-result)
		})
	}
}

func TestCompactIncludesTheCompactionThatItsFlushStarts(t *testing.T) {
	f := openFixture(t, Options{FS: vfs.NewCrashableMem(), Directory: fixtureDirectory, Profile: ProfileDepot})
	e := f.db.engine
	for index := range 40 {
		f.put(fmt.Sprint(index), buildIncompressibleText(1, 25_000)+rand.Text(), "crew")
	}
	require.NoError(t, f.db.Compact(t.Context()))
	// Each edit is large in the log, and too small in a table to be worth a rewrite.
	const dueTableCount = 2
	for round := range 2 * dueTableCount {
		f.put("repetitive", strings.Repeat(fmt.Sprint(round), 200_000), "crew")
		require.NoError(t, f.db.Compact(t.Context()))
		requireEqual(t, "tables in level 0", int(e.Metrics().Levels[0].TablesCount), (round+1)%dueTableCount)
	}
}
