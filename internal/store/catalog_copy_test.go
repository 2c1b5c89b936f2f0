package store

import (
	"fmt"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/test/require"
)

func (f *fixture) createDatabases(prefix string, count int) {
	f.t.Helper()
	for index := range count {
		_, err := f.store.CreateDatabase(fmt.Sprint(prefix, index))
		require.NoError(f.t, err)
	}
}

func TestCatalogCopyEqualsTheCatalogAfterEachUpdate(t *testing.T) {
	f := openFixture(t, Options{FS: vfs.NewMem()})
	checkCopy := func() {
		t.Helper()
		expected, err := f.store.current.Load().engine.buildCatalogCopy()
		require.NoError(t, err)
		actual, isIntact, err := f.store.readCatalogCopy()
		require.NoError(t, err)
		requireEqual(t, "isIntact", isIntact, true)
		requireEqual(t, "catalog copy", actual, expected)
	}
	for index, update := range []func() error{
		func() error { return nil },
		func() error { return f.db.PutMetadata(MetadataEntry{Key: LinkSettingsKey, Value: []byte("link")}) },
		func() error { return f.store.DeleteDatabase("step1-3") },
		func() error { return f.db.PutMetadata(MetadataEntry{Key: LinkSettingsKey}) },
		func() error {
			_, err := f.store.CreateDatabase("step0-0")
			require.ErrorIs(t, err, ErrDatabaseExists)
			return nil
		},
	} {
		require.NoError(t, update())
		checkCopy()
		f.createDatabases(fmt.Sprintf("step%d-", index), 4)
		checkCopy()
	}
}

func TestDatabaseCreationDoesNotReadTheOtherDatabases(t *testing.T) {
	const otherCount = 300
	f := openFixture(t, Options{FS: vfs.NewMem()})
	// The minimum excludes the allocations of background work.
	countAllocations := func(prefix string) float64 {
		index, minimum := 0, math.Inf(1)
		for range 10 {
			minimum = min(minimum, testing.AllocsPerRun(1, func() {
				index++
				f.createDatabases(fmt.Sprintf("%s%d-", prefix, index), 1)
			}))
		}
		return minimum
	}
	firstCount := countAllocations("first")
	f.createDatabases("other", otherCount)
	if lastCount := countAllocations("last"); lastCount > firstCount+otherCount {
		t.Errorf("a creation made %.0f allocations at first and %.0f beside %d databases, expected less than one more for each", firstCount, lastCount, otherCount)
	}
}
