package store

import (
	"bytes"
	"io"
	"maps"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/test/objecttest"
	"github.com/portmere/coppice/test/require"
)

func TestBackupContainsAnObjectThatHasReturned(t *testing.T) {
	for _, hasReferences := range []bool{false, true} {
		server := new(objecttest.Server)
		f := openObjectFixture(t, vfs.NewCrashableMem(), server, 1)
		attachment := f.putAttachments("a", "a", "content")[0]
		name := server.ListNames("objects/")[0]
		var original map[string][]byte
		server.UpdateObjects(func(objects map[string][]byte) {
			original = maps.Clone(objects)
			delete(objects, name)
		})
		require.ErrorIs(t, f.store.Backup(t.Context(), io.Discard), blob.ErrCorruption)
		require.NoError(t, f.store.AcknowledgeDamage())
		require.NoError(t, f.store.Backup(t.Context(), io.Discard))
		server.UpdateObjects(func(objects map[string][]byte) { objects[name] = original[name] })

		var backup bytes.Buffer
		if hasReferences {
			require.NoError(t, f.store.BackupReferences(t.Context(), &backup, "backup"))
		} else {
			require.NoError(t, f.store.Backup(t.Context(), &backup))
		}
		options := Options{FS: vfs.NewCrashableMem(), Directory: fixtureDirectory, Objects: server}
		require.NoError(t, Restore(&backup, options))
		openFixture(t, options).requireContent("a", attachment, "content")
	}
}
