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
	require.NoError(t, e.flushMemtable(t.Context()))
	uncompactedBytes := f.db.EstimateDiskBytes()
	ranges, horizon, err := e.listCompactionRanges(f.db.space)
	require.NoError(t, err)
	compactAll := func() *pebble.Metrics {
		for _, bounds := range ranges {
			require.NoError(t, e.compactRange(t.Context(), bounds, horizon))
		}
		return e.db.Metrics()
	}

	f.put("25", "only in the memtable", "crew")
	flushCount := e.db.Metrics().Flush.Count
	metrics := compactAll()
	requireEqual(t, "flush count", metrics.Flush.Count, flushCount)
	requireEqual(t, "tables in level 0", metrics.Levels[0].TablesCount, 0)
	requireEqual(t, "superseded records are gone", f.db.EstimateDiskBytes() < uncompactedBytes*2/3, true)

	// A compaction that followed newer writes would never end under load.
	require.NoError(t, e.flushMemtable(t.Context()))
	requireEqual(t, "tables newer than the horizon", compactAll().Levels[0].TablesCount, 1)
}
