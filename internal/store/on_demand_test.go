package store

import (
	"bytes"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/test/require"
)

func TestFormerGrantAdmitsAnEditThatKeepsRetainedContent(t *testing.T) {
	hub, tablet := openFixture(t, Options{Directory: t.TempDir(), Profile: ProfileServer}), newFixture(t)
	require.NoError(t, hub.db.NoteOnDemandNodes())
	photo := hub.putAttachments("order", "crew", "photo")[0]
	results, err := tablet.Merge(MergeBatch{FromUpstream: true, LeavesAttachments: true, Documents: []Incoming{
		{ID: "order", Transfer: readTransfer(t, hub.Handle, TransferRequest{ID: "order"}, nil).Data},
	}})
	require.NoError(t, err)
	requireEqual(t, "merge on demand has changed the document", results[0].Changed, true)
	edit := newEdit("order", tablet.getLeaves("order")[0], "offline", "crew")
	edit.Attachments = []revtree.Attachment{photo}
	tablet.apply(edit)
	hub.putAttachments("order", "crew")

	current := hub.db.WithAccess(Access{Name: "tablet", Read: []string{"other"}, WriteAll: true})
	requireEqual(t, "IsIncomplete without a former grant", copyDocument(t, tablet.Handle, current, "order", false).IsIncomplete, true)
	former := current.WithFormerAccess(func() ([]Access, error) { return []Access{buildAccess("crew")}, nil })
	requireEqual(t, "Changed with a former grant", copyDocument(t, tablet.Handle, former, "order", false).Changed, true)
}

func TestBackupHoldsIntactRetainedContent(t *testing.T) {
	hub := openFixture(t, Options{Directory: t.TempDir(), Profile: ProfileServer})
	require.NoError(t, hub.db.NoteOnDemandNodes())
	photos := hub.putAttachments("order", "crew", "intact", "absent", "damaged")
	hub.putAttachments("order", "crew")
	require.NoError(t, os.Remove(hub.getBlobPath(photos[1])))
	require.NoError(t, os.WriteFile(hub.getBlobPath(photos[2]), []byte("other content"), 0o600))

	require.ErrorIs(t, hub.store.Backup(t.Context(), new(bytes.Buffer)), blob.ErrCorruption)
	var backup bytes.Buffer
	require.NoError(t, hub.store.Backup(t.Context(), &backup))
	options := Options{Directory: t.TempDir(), Profile: ProfileServer}
	require.NoError(t, Restore(&backup, options))
	restored := openFixture(t, options)
	require.NoError(t, restored.db.Compact(t.Context()))
	content, err := restored.ServeOnDemand(t.Context(), AttachmentRequest{ID: "order", Attachment: photos[0]}, false)
	require.NoError(t, err)
	require.NoError(t, content.Close())
}

func TestUnuploadedMarkersOutlastARestartUntilTheyEnd(t *testing.T) {
	depot := openFixture(t, Options{FS: vfs.NewMem(), Directory: fixtureDirectory, Profile: ProfileDepot})
	first, second := depot.putAttachments("a", "crew", "first")[0], depot.putAttachments("b", "crew", "second")[0]
	depot.reopen()
	requireEqual(t, "markers of a", slices.Equal(depot.db.ListUnuploadedBlobs("a"), [][32]byte{first.SHA256}), true)
	acknowledgedSequence := depot.getPointer("a").Sequence
	require.NoError(t, depot.db.EndUnuploadedMarkers(func(_ string, sequence uint64) bool { return sequence <= acknowledgedSequence }))
	requireEqual(t, "WaitForUpload of a", depot.WaitForUpload(t.Context(), "a", first.SHA256), true)
	requireEqual(t, "WaitForUpload of b", depot.WaitForUpload(t.Context(), "b", second.SHA256), false)
	requireEqual(t, "WaitForUpload of another document's content", depot.WaitForUpload(t.Context(), "a", second.SHA256), false)
}

func TestForwardingDepotCallsContentNotDownloadedInsteadOfMissing(t *testing.T) {
	for _, isUnconfirmed := range []bool{false, true} {
		depot, tablet := openFixture(t, Options{FS: vfs.NewMem(), Directory: fixtureDirectory, Profile: ProfileDepot}), newFixture(t)
		photo := tablet.putAttachments("order", "crew", "photo")[0]
		_, err := depot.Merge(MergeBatch{
			Documents:    []Incoming{{ID: "order", Transfer: readTransfer(t, tablet.Handle, TransferRequest{ID: "order"}, nil).Data}},
			Unobtainable: []SoughtAttachment{{"order", photo.SHA256, photo.Length}}, IsAbsenceUnconfirmed: isUnconfirmed,
		})
		require.NoError(t, err)
		depot.reopen()
		_, err = depot.FetchAttachment(t.Context(), "order", photo.SHA256)
		require.ErrorIs(t, err, ErrNotDownloaded)
		requireEqual(t, "the error reports a loss", strings.Contains(err.Error(), ErrAbsentInFleet.Error()), !isUnconfirmed)
		lost, err := depot.db.ListLostContent()
		require.NoError(t, err)
		requireEqual(t, "ListLostContent is empty", len(lost) == 0, isUnconfirmed)
	}
}
