package store

import (
	"bytes"
	"io"
	"os"
	"testing"

	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/store/layout"
	"github.com/portmere/coppice/test/require"
)

func TestRepairQuarantinesADamagedFileThatNoDocumentHas(t *testing.T) {
	hub := openFixture(t, Options{Directory: t.TempDir(), Profile: ProfileServer})
	photos := hub.putRetainedAttachments("damaged", "intact")
	require.NoError(t, os.WriteFile(hub.getBlobPath(photos[0]), []byte("other content"), 0o600))
	require.NoError(t, hub.store.scrubDatabases())
	requireEqual(t, "IsAbsent for the damaged file", hub.db.blobs.IsAbsent(photos[0].SHA256), true)
	requireEqual(t, "IsAbsent for the intact file", hub.db.blobs.IsAbsent(photos[1].SHA256), false)
}

func TestAcknowledgedLossInAHiddenDocumentFailsNoBackup(t *testing.T) {
	hub, depot := newHub(t), openFixture(t, Options{Directory: t.TempDir(), Profile: ProfileDepot})
	depot.isDamaged = true
	require.NoError(t, depot.db.SetSubscription([]string{"crew"}))
	photo := depot.putAttachments("a", "crew", "photo")[0]
	hub.putBlob(photo.Name, "photo")
	copyDocument(t, depot.Handle, hub.Handle, "a", false)
	hub.put("a", "moved", "third")
	hideDocument(t, hub, depot)
	require.NoError(t, os.Remove(depot.getBlobPath(photo)))
	requireEqual(t, "blob.IsLost for the first backup", blob.IsLost(depot.store.Backup(t.Context(), io.Discard)), true)
	require.NoError(t, depot.store.AcknowledgeDamage())
	depot.reopen()
	depot.WatchSoughtAttachments() // It removes a hidden document from lostAttachmentSet.
	var backup bytes.Buffer
	require.NoError(t, depot.store.Backup(t.Context(), &backup))
	options := Options{Directory: t.TempDir(), Profile: ProfileDepot}
	require.NoError(t, Restore(&backup, options))
	pointer := openFixture(t, options).getPointer("a")
	requireEqual(t, "IsHidden after the restore", pointer.IsHidden(), true)
}

func TestTruncatedRetainedFileIsListedAsLostAndRequestedAgain(t *testing.T) {
	hub := openFixture(t, Options{Directory: t.TempDir(), Profile: ProfileServer})
	photo := hub.putRetainedAttachments("photo")[0]
	intact, err := hub.ListRetentions([]byte(layout.RetainedPrefix))
	require.NoError(t, err)
	require.NoError(t, os.Truncate(hub.getBlobPath(photo), 2))
	truncated, err := hub.ListRetentions([]byte(layout.RetainedPrefix))
	require.NoError(t, err)
	requireEqual(t, "retentions", truncated, []Retention{{Key: intact[0].Key, Seconds: intact[0].Seconds, IsLost: true}})
	require.NoError(t, hub.db.CopyRetention(t.Context(), truncated[0]))
	require.ErrorIs(t, hub.db.CopyRetention(t.Context(), intact[0]), ErrNotDownloaded) // The fixture has no peer.
}
