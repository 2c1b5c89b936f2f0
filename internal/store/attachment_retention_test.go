package store

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/disktest"
	"github.com/portmere/coppice/test/require"
)

// openRetainingHub returns a hub with a reserve of 16 MiB that retains three files of 1 MiB, oldest first.
func openRetainingHub(t *testing.T) (hub *fixture, disk *disktest.FS, retained []revtree.Attachment) {
	disk = disktest.NewFS(vfs.NewMem(), 64<<20)
	hub = openFixture(t, Options{Directory: fixtureDirectory, FS: disk, Profile: ProfileServer})
	require.NoError(t, hub.db.NoteOnDemandNodes())
	for _, content := range buildMebibytes("abc") {
		retained = append(retained, hub.putAttachments("order", "crew", content)...)
		time.Sleep(time.Minute)
	}
	hub.putAttachments("order", "crew")
	time.Sleep(time.Minute)
	return hub, disk, retained
}

func TestFullHubFreesOnlyTheOldestRetainedFiles(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		hub, disk, retained := openRetainingHub(t)
		disk.Fill(20<<20 + 512<<10)
		require.NoError(t, hub.PrepareDownloads("new", []revtree.Attachment{{Name: "photo", Length: 1 << 20}}))
		time.Sleep(time.Minute)
		hub.requireFiles(retained[1:]...)
	})
}

func TestFullHubKeepsRetainedFilesThatWouldMakeNoRoom(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		hub, disk, retained := openRetainingHub(t)
		disk.Fill(10 << 20)
		_, _, err := hub.db.PutBlob(strings.NewReader("photo"))
		require.ErrorIs(t, err, ErrDiskFull)
		time.Sleep(time.Minute)
		disk.Free()
		hub.requireFiles(retained...)
	})
}

func TestRestoredHubRetainsAttachmentsForOnDemandNodesThatItHasForgotten(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		hub := openFixture(t, Options{Directory: fixtureDirectory, FS: vfs.NewMem(), Profile: ProfileServer})
		early, late := hub.putAttachments("early", "crew", "early"), hub.putAttachments("late", "crew", "late")
		var backup bytes.Buffer
		require.NoError(t, hub.store.Backup(t.Context(), &backup))
		options := Options{Directory: "restored", FS: vfs.NewMem(), Profile: ProfileServer}
		require.NoError(t, Restore(&backup, options))
		restored := openFixture(t, options)
		require.NoError(t, restored.db.MarkRecovered())
		restored.reopen()
		restored.putAttachments("early", "crew")
		require.NoError(t, restored.db.Compact(t.Context()))
		restored.requireFiles(early[0], late[0])

		time.Sleep(AttachmentRetention)
		restored.putAttachments("late", "crew")
		time.Sleep(time.Minute)
		restored.requireFiles()
	})
}
