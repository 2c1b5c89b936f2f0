package store

import (
	"errors"
	"testing"

	"github.com/portmere/coppice/internal/require"
)

func (f *fixture) revertToFormatVersion1() {
	f.t.Helper()
	require.NoError(f.t, f.db.commitDurably(func(batch writeBatch) {
		batch.set(catalog.appendPrefix(nil, kindVersion), []byte("1"))
		batch.delete(catalog.appendPrefix(nil, kindMigratedVersion))
	}))
}

func (f *fixture) requireFormat(expectedVersion string, expectedIsMigrated bool) {
	f.t.Helper()
	version, err := f.db.engine.getValue(catalog.appendPrefix(nil, kindVersion))
	require.NoError(f.t, err)
	requireEqual(f.t, "version", string(version), expectedVersion)
	isMigrated, err := f.db.engine.isMigrated()
	require.NoError(f.t, err)
	requireEqual(f.t, "isMigrated()", isMigrated, expectedIsMigrated)
}

func TestOpenMigratesFormatVersion1(t *testing.T) {
	f := newFixture(t)
	f.put("a", "text")
	f.revertToFormatVersion1()
	f.reopen()
	f.requireFormat("2", true)
	requireEqual(t, "leaf count", len(f.getLeaves("a")), 1)
}

func TestInterruptedMigrationRunsAgain(t *testing.T) {
	f := newFixture(t)
	f.revertToFormatVersion1()
	g, errInterrupted, runCount := f.store.current.Load(), errors.New("interrupted"), 0
	steps := []migrationStep{func(d *Database, l *keyLoader) error {
		if runCount++; runCount == 1 {
			return errInterrupted
		}
		d.addMetadata(l.batch, []MetadataEntry{{Key: "converted", Value: []byte("yes")}})
		return nil
	}}
	require.ErrorIs(t, g.migrate(steps), errInterrupted)
	f.requireFormat("2", false)
	for range 2 {
		require.NoError(t, g.migrate(steps))
	}
	f.requireFormat("2", true)
	requireEqual(t, "runCount", runCount, 2)
	value, err := f.db.GetMetadata("converted")
	require.NoError(t, err)
	requireEqual(t, "value", string(value), "yes")
}
