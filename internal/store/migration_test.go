package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/disktest"
	"github.com/portmere/coppice/test/require"
)

func (f *fixture) revertToFormatVersion1() {
	f.t.Helper()
	require.NoError(f.t, f.db.commitDurably(func(batch kv.Batch) {
		batch.Set(layout.Catalog.AppendPrefix(nil, layout.KindVersion), []byte("1"))
		batch.Delete(layout.Catalog.AppendPrefix(nil, layout.KindMigratedVersion))
	}))
}

func (f *fixture) requireFormat(expectedVersion string, expectedIsMigrated bool) {
	f.t.Helper()
	version, err := f.db.engine.GetValue(layout.Catalog.AppendPrefix(nil, layout.KindVersion))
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
	f.requireFormat("6", true)
	requireEqual(t, "leaf count", len(f.getLeaves("a")), 1)
}

// readFormatVersion1Image returns a hub's directory that a program of format 1 wrote, and its Report.
func readFormatVersion1Image(t *testing.T) (diskImage, Report) {
	t.Helper()
	image, source := diskImage{}, os.DirFS("../../test/format/testdata/version-1/hub")
	require.NoError(t, fs.WalkDir(source, ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			image[path], err = fs.ReadFile(source, path)
		}
		return err
	}))
	report, err := Check(image.buildOptions(t))
	require.NoError(t, err)
	requireEqual(t, "the fixture is intact", len(report.Problems) == 0 && report.DocumentCount > 0, true)
	return image, report
}

func (f *fixture) requireIntactContent(expected Report) {
	f.t.Helper()
	report, err := f.store.CheckInvariants()
	require.NoError(f.t, err)
	requireEqual(f.t, "report", report, expected)
	requireEqual(f.t, "Damage", f.store.Damage(), nil)
}

func TestPowerLossDuringMigration(t *testing.T) {
	t.Parallel()
	image, expected := readFormatVersion1Image(t)
	for index, disk := range capturePowerLosses(image.buildOptions(t), 1, func(options Options) {
		s, err := Open(options)
		require.NoError(t, err)
		require.NoError(t, s.Close())
	}) {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			f := openFixture(t, Options{FS: disk})
			f.requireFormat("6", true)
			f.requireIntactContent(expected)
		})
	}
}

func TestMigrationOnFullDiskResumesWithSpace(t *testing.T) {
	image, expected := readFormatVersion1Image(t)
	for _, availableBytes := range []int64{0, 100, 600, 4 << 10, 16 << 10, 64 << 10, 256 << 10} {
		bubbletest.Run(t, func(t *testing.T) {
			disk := disktest.NewFS(image.buildOptions(t).FS, smallDiskBytes)
			disk.Fill(availableBytes)
			f := openFixture(t, Options{FS: disk})
			f.reopen()
			f.requireIntactContent(expected)
			disk.Free()
			time.Sleep(time.Minute)
			f.bindDatabase()
			f.requireFormat("6", true)
			f.requireIntactContent(expected)
		})
	}
}

func TestMigrationsAreSelectedBySourceVersion(t *testing.T) {
	for sourceVersion, isExpected := range map[string]bool{"2": true, "3": true, "4": false, "5": false} {
		f := newFixture(t)
		require.NoError(t, f.db.commitDurably(func(batch kv.Batch) {
			batch.Set(layout.Catalog.AppendPrefix(nil, layout.KindMigratedVersion), []byte(sourceVersion))
		}))
		f.reopen()
		require.NoError(t, f.db.read(func(r *reader) error {
			isPending, err := r.isMigrationPending(shortPathKey)
			requireEqual(t, "the path migration is pending after format "+sourceVersion, isPending, isExpected)
			return err
		}))
	}
}

func TestHeadersAreDerivedAgainUpToFormat5(t *testing.T) {
	for sourceVersion, isExpected := range map[string]bool{"4": true, "5": true, "6": false} {
		isSelected := slices.ContainsFunc(selectMigrations([]byte(sourceVersion)), func(m migration) bool { return m.positionKey == staleHeaderKey })
		requireEqual(t, "the header migration is selected after format "+sourceVersion, isSelected, isExpected)
	}
}

func TestMigrationResumesAfterRestart(t *testing.T) {
	const documentCount, failingIndex = migrationCheckpointInterval + 20, migrationCheckpointInterval + 10
	f := newFixture(t)
	edits := make([]Edit, documentCount)
	for index := range edits {
		edits[index] = Edit{ID: fmt.Sprintf("order-%05d", index), Body: []byte("{}")}
	}
	_, err := f.Write(edits)
	require.NoError(t, err)
	var visitedIDs []string
	failingID, errInterrupted := edits[failingIndex].ID, errors.New("interrupted")
	m := migration{positionKey: "test-migration", migrateDocument: func(_ *Database, id string, _ *layout.Header) error {
		if id == failingID {
			return errInterrupted
		}
		visitedIDs = append(visitedIDs, id)
		return nil
	}}
	// Format 4 schedules a pass with an empty value.
	require.NoError(t, f.db.commitDurably(func(batch kv.Batch) { batch.Set(f.db.space.AppendKey(nil, layout.KindMetadata, m.positionKey), nil) }))
	requireEqual(t, "the first run is interrupted", errors.Is(f.db.runMigration(m), errInterrupted), true)
	for _, expectedCount := range []int{documentCount - migrationCheckpointInterval, 0} {
		f.reopen()
		visitedIDs, failingID = nil, ""
		require.NoError(t, f.db.runMigration(m))
		requireEqual(t, "visited document count", len(visitedIDs), expectedCount)
	}
}
