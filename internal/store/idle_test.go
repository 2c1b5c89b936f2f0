package store

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/layout"
	"github.com/portmere/coppice/test/require"
)

func TestReleaseMemoryKeepsConcurrentWrites(t *testing.T) {
	f := openFixture(t, Options{Directory: fixtureDirectory, FS: vfs.NewCrashableMem(), Profile: ProfileDepot})
	expected := make(map[string]revtree.RevisionID)
	var group errgroup.Group
	for index := range 120 {
		id := fmt.Sprint(index % 40)
		expected[id] = f.put(id, strings.Repeat(fmt.Sprint(index), 8000))
		if index%30 == 29 {
			group.Go(func() error { return f.store.ReleaseMemory(t.Context()) })
		}
	}
	require.NoError(t, group.Wait())
	verifyLeaves := func() {
		for id, revision := range expected {
			requireEqual(t, "leaves of "+id, f.getLeaves(id), []revtree.RevisionID{revision})
		}
	}
	verifyLeaves()
	// A compaction that ends after the reads empties the block cache again.
	require.WaitUntil(t, "the block cache is in use", func() bool {
		require.NoError(t, f.store.ReleaseMemory(t.Context()))
		verifyLeaves()
		return f.store.Statistics().CacheBytes >= minReleasedBytes
	})

	require.NoError(t, f.store.ReleaseMemory(t.Context()))
	requireEqual(t, "the block cache is in use", f.store.Statistics().CacheBytes >= minReleasedBytes, false)
	f.crash(vfs.CrashCloneCfg{})
	verifyLeaves()
}

func TestClearedDocumentCacheRefusesStaleDocument(t *testing.T) {
	cache, key := newDocumentCache(1<<20), documentKey{id: "order"}
	cache.invalidate(key, 7)
	cache.clear()
	cache.add(key, &layout.Header{Sequence: 1}, []byte("stale"), 6)
	requireEqual(t, "a document read before its last commit is cached", cache.find(key).Sequence != 0, false)
	cache.add(key, &layout.Header{Sequence: 1}, []byte("current"), 7)
	requireEqual(t, "a document read after its last commit is cached", cache.find(key).Sequence != 0, true)
}
