package store

import (
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/portmere/coppice/internal/require"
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
	ranges, horizon, err := e.ListCompactionRanges(f.db.space.GetBounds())
	require.NoError(t, err)
	compactAll := func() *pebble.Metrics {
		for _, bounds := range ranges {
			require.NoError(t, e.CompactRange(t.Context(), bounds, horizon, f.store.runThrottled))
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
