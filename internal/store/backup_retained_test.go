package store

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"os"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/layout"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/objecttest"
	"github.com/portmere/coppice/test/require"
)

func (f *fixture) putRetainedAttachments(contents ...string) []revtree.Attachment {
	require.NoError(f.t, f.db.NoteOnDemandNodes())
	attachments := f.putAttachments("order", "crew", contents...)
	f.putAttachments("order", "crew")
	return attachments
}

func (f *fixture) requireRetainedInBackup(t *testing.T, attachments []revtree.Attachment) {
	t.Helper()
	var backup bytes.Buffer
	require.NoError(t, f.store.Backup(t.Context(), &backup))
	options := Options{FS: vfs.NewCrashableMem(), Directory: fixtureDirectory, Profile: ProfileServer}
	require.NoError(t, Restore(&backup, options))
	restored := openFixture(t, options)
	for _, attachment := range attachments {
		_, err := restored.db.blobs.Verify(attachment.SHA256)
		require.NoError(t, err)
	}
}

func TestBackupReportsRetainedObjectsThatTheBucketLacks(t *testing.T) {
	server := new(objecttest.Server)
	hub := openFixture(t, Options{FS: vfs.NewCrashableMem(), Directory: fixtureDirectory, Objects: server, Profile: ProfileServer})
	require.NoError(t, hub.store.bucket.BindDirectory(1))
	photos := hub.putRetainedAttachments("first", "second")
	var original map[string][]byte
	server.UpdateObjects(func(objects map[string][]byte) {
		original = maps.Clone(objects)
		clear(objects)
	})
	require.ErrorIs(t, hub.store.Backup(t.Context(), io.Discard), blob.ErrCorruption)
	require.NoError(t, hub.store.Backup(t.Context(), io.Discard))
	requireEqual(t, "EventCount", hub.store.Damage().EventCount, len(photos))

	server.UpdateObjects(func(objects map[string][]byte) { maps.Copy(objects, original) })
	retentions, err := hub.ListRetentions([]byte(layout.RetainedPrefix))
	require.NoError(t, err)
	requireEqual(t, "retentions after the return of the objects", len(retentions), len(photos))
	hub.requireRetainedInBackup(t, photos)
}

func TestBackupCorrectsAFlippedBitInARetainedFile(t *testing.T) {
	hub := openFixture(t, Options{Directory: t.TempDir(), Profile: ProfileServer})
	photos := hub.putRetainedAttachments("photo")
	content, err := os.ReadFile(hub.getBlobPath(photos[0]))
	require.NoError(t, err)
	content[0] ^= 1
	require.NoError(t, os.WriteFile(hub.getBlobPath(photos[0]), content, 0o600))
	hub.requireRetainedInBackup(t, photos)
}

func TestOfflineEditGetsARetainedObjectThatHasReturned(t *testing.T) {
	for _, returnsBeforeEdit := range []bool{true, false} {
		server := new(objecttest.Server)
		hub, tablet := openFixture(t, Options{FS: vfs.NewCrashableMem(), Directory: fixtureDirectory, Objects: server, Profile: ProfileServer}), newFixture(t)
		require.NoError(t, hub.store.bucket.BindDirectory(1))
		photo := hub.putRetainedAttachments("photo")[0]
		tablet.put("order", "offline", "crew")
		tablet.putAttachments("order", "crew", "photo")
		var original map[string][]byte
		server.UpdateObjects(func(objects map[string][]byte) {
			original = maps.Clone(objects)
			clear(objects)
		})
		require.ErrorIs(t, hub.store.Backup(t.Context(), io.Discard), blob.ErrCorruption)

		restoreObjects := func(objects map[string][]byte) { maps.Copy(objects, original) }
		batch := MergeBatch{Documents: []Incoming{{ID: "order", Transfer: readTransfer(t, tablet.Handle, TransferRequest{ID: "order"}, nil).Data}}}
		if returnsBeforeEdit {
			server.UpdateObjects(restoreObjects)
			require.ErrorIs(t, hub.DownloadForClient(t.Context(), "order", photo, ""), errSearchInProgress)
		} else {
			batch.Unobtainable = []SoughtAttachment{{"order", photo.SHA256, photo.Length}}
		}
		_, err := hub.Merge(batch)
		require.NoError(t, err)
		server.UpdateObjects(restoreObjects)
		content, err := hub.FetchAttachment(t.Context(), "order", photo.SHA256)
		require.NoError(t, err)
		require.NoError(t, content.Close())
	}
}

// delayedObjectServer answers each download after a second.
type delayedObjectServer struct{ objecttest.Server }

func (s *delayedObjectServer) GetObject(ctx context.Context, name string, offset int64) (io.ReadCloser, error) {
	time.Sleep(time.Second)
	return s.Server.GetObject(ctx, name, offset)
}

func TestPageOfLostRetainedObjectsTakesBoundedTime(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		server, contents := new(delayedObjectServer), make([]string, 70)
		hub := openFixture(t, Options{FS: vfs.NewCrashableMem(), Directory: fixtureDirectory, Objects: server, Profile: ProfileServer})
		require.NoError(t, hub.store.bucket.BindDirectory(1))
		for index := range contents {
			contents[index] = fmt.Sprint("photo-", index)
		}
		hub.putRetainedAttachments(contents...)
		server.UpdateObjects(func(objects map[string][]byte) { clear(objects) })
		require.ErrorIs(t, hub.store.Backup(t.Context(), io.Discard), blob.ErrCorruption)

		for afterKey, listedCount := []byte(layout.RetainedPrefix), 0; listedCount < len(contents); {
			startTime := time.Now()
			page, err := hub.ListRetentions(afterKey)
			if duration := time.Since(startTime); err != nil || len(page) == 0 || duration > 30*time.Second {
				t.Fatalf("ListRetentions() = %d retentions, %v after %v, expected some within 30s", len(page), err, duration)
			}
			afterKey, listedCount = page[len(page)-1].Key, listedCount+len(page)
		}
	})
}
