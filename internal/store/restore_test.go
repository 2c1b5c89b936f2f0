package store

import (
	"bytes"
	"context"
	"errors"
	"io"
	"testing"
	"testing/iotest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/store/backup"
	"github.com/portmere/coppice/test/objecttest"
	"github.com/portmere/coppice/test/require"
)

// A callbackReader calls itself when it is read, and is empty.
type callbackReader func()

func (r callbackReader) Read([]byte) (int, error) {
	r()
	return 0, io.EOF
}

func TestUnfinishedRestoreDoesNotOpen(t *testing.T) {
	f := newFixture(t)
	f.replaceAttachment("a", "pixels")
	var archive bytes.Buffer
	require.NoError(t, f.store.Backup(t.Context(), &archive))
	for _, readCount := range []int{0, archive.Len() / 2} {
		disk := vfs.NewCrashableMem()
		var afterPowerLoss vfs.FS
		options := Options{Directory: fixtureDirectory, FS: disk, Profile: ProfileTablet}
		err := Restore(io.MultiReader(bytes.NewReader(archive.Bytes()[:readCount]), callbackReader(func() {
			afterPowerLoss = disk.CrashClone(vfs.CrashCloneCfg{})
			_, err := Open(options)
			requireEqual(t, "the restore holds the lock", errors.Is(err, ErrInUse), true)
		}), iotest.ErrReader(context.Canceled)), options)
		require.ErrorIs(t, err, context.Canceled)
		requireEqual(t, "an interruption counts as damage", errors.Is(err, ErrCorruption), false)

		for _, options.FS = range []vfs.FS{afterPowerLoss, disk} {
			_, err = Open(options)
			require.ErrorIs(t, err, ErrInvalidArgument)
			require.NoError(t, Restore(bytes.NewReader(archive.Bytes()), options))
			requireEqual(t, "leaves", openFixture(t, options).getLeaves("a"), f.getLeaves("a"))
		}
	}
}

func TestBackupOmitsTheAttestationKey(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.db.PutMetadata(MetadataEntry{backup.AttestationKeyKey, []byte("private")}, MetadataEntry{LinkSettingsKey, []byte("hub")}))
	var archive bytes.Buffer
	require.NoError(t, f.store.Backup(t.Context(), &archive))
	options := Options{Directory: fixtureDirectory, FS: vfs.NewMem(), Profile: ProfileTablet}
	require.NoError(t, Restore(&archive, options))
	restored := openFixture(t, options)
	for key, expected := range map[string]string{backup.AttestationKeyKey: "", LinkSettingsKey: "hub"} {
		value, err := restored.db.GetMetadata(key)
		require.NoError(t, err)
		requireEqual(t, key, string(value), expected)
	}
}

func TestBackupWithObjectReferencesNeedsABucket(t *testing.T) {
	f := openObjectFixture(t, vfs.NewCrashableMem(), new(objecttest.Server), 1)
	f.putAttachments("a", "a", "content")
	var archive bytes.Buffer
	require.NoError(t, f.store.BackupReferences(t.Context(), &archive, "backup-1"))
	err := Restore(&archive, Options{Directory: fixtureDirectory, FS: vfs.NewMem(), Profile: ProfileTablet})
	require.ErrorIs(t, err, ErrNoObjectStorage)
	requireEqual(t, "the backup counts as damaged", errors.Is(err, ErrCorruption), false)
}
