package store

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/test/require"
)

// Pebble tolerates an unfinished tail only in its last log, so the second crash matters.
func TestZeroFilledAndRecycledLogsSurviveRepeatedCrashes(t *testing.T) {
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 2))
	expected := make(map[string]revtree.RevisionID)
	for round := range 8 {
		for index := range 40 + random.IntN(40) {
			id := fmt.Sprint(index)
			expected[id] = f.put(id, strings.Repeat("x", random.IntN(20_000)))
		}
		if round%2 == 1 {
			require.NoError(t, f.store.ReleaseMemory(t.Context())) // the current log is then recycled and empty
		}
		for range 2 {
			f.crash(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random})
		}
		for id, revision := range expected {
			requireEqual(t, "leaves of "+id, f.getLeaves(id), []revtree.RevisionID{revision})
		}
	}
}
