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

// openRetainingServer returns a server with a reserve of 16 MiB that retains three files of 1 MiB, oldest first.
func openRetainingServer(t *testing.T, profile Profile) (server *fixture, disk *disktest.FS, retained []revtree.Attachment) {
	disk = disktest.NewFS(vfs.NewMem(), 64<<20)
	server = openFixture(t, Options{Directory: fixtureDirectory, FS: disk, Profile: profile})
	require.NoError(t, server.db.NoteOnDemandNodes())
	for _, content := range buildMebibytes("abc") {
		retained = append(retained, server.putAttachments("order", "crew", content)...)
		time.Sleep(time.Minute)
	}
	server.putAttachments("order", "crew")
	time.Sleep(time.Minute)
	return server, disk, retained
}

func TestFullDepotFreesOnlyTheOldestRetainedFiles(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		server, disk, retained := openRetainingServer(t, ProfileDepot)
		disk.Fill(20<<20 + 512<<10)
		require.NoError(t, server.PrepareDownloads("new", []revtree.Attachment{{Name: "photo", Length: 1 << 20}}))
		time.Sleep(time.Minute)
		server.requireFiles(retained[1:]...)
	})
}

func TestFullDepotKeepsRetainedFilesThatWouldMakeNoRoom(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		server, disk, retained := openRetainingServer(t, ProfileDepot)
		disk.Fill(10 << 20)
		_, _, err := server.db.PutBlob(strings.NewReader("photo"))
		require.ErrorIs(t, err, ErrDiskFull)
		time.Sleep(time.Minute)
		disk.Free()
		server.requireFiles(retained...)
	})
}

func TestFullHubRefusesANewAttachmentInsteadOfFreeingRetainedOnes(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		hub, disk, retained := openRetainingServer(t, ProfileServer)
		disk.Fill(20<<20 + 512<<10)
		require.ErrorIs(t, hub.PrepareDownloads("new", []revtree.Attachment{{Name: "photo", Length: 1 << 20}}), ErrDiskFull)
		time.Sleep(time.Minute)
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

func TestImportedDatabaseRetainsAttachmentsForOnDemandNodesOfItsSource(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		hub := openFixture(t, Options{Directory: fixtureDirectory, FS: vfs.NewMem(), Profile: ProfileServer})
		photo := hub.putBlob("photo", "content")
		leaf := &revtree.Leaf{ID: parsePath(t, "1-a")[0], Channels: []string{"crew"}}
		hub.apply(Edit{
			ID: "a", Path: []revtree.RevisionID{leaf.ID}, Body: []byte(`{"channels":["crew"]}`), Channels: leaf.Channels,
			Attachments: []revtree.Attachment{photo}, Routing: new(revtree.State).ExportRouting(leaf, func(string) bool { return true }),
		})
		hub.reopen()
		hub.putAttachments("a", "crew")
		require.NoError(t, hub.db.Compact(t.Context()))
		hub.requireFiles(photo)
	})
}
