package store

import (
	"bytes"
	"os"
	"testing"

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
