package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/layout"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

// rebuildWithoutOrder leaves the document "order" only on an on-demand tablet. losesIndexes also removes its pointer and its reference.
// Each of lostKinds has a single key, which is removed too.
func rebuildWithoutOrder(t *testing.T, losesIndexes bool, lostKinds ...byte) (hub, tablet *fixture, photo revtree.Attachment) {
	hub, tablet = openFixture(t, Options{FS: vfs.NewCrashableMem(), Directory: fixtureDirectory, Profile: ProfileServer}), newFixture(t)
	require.NoError(t, hub.db.NoteOnDemandNodes())
	photo = hub.putAttachments("order", "crew", "photo")[0]
	_, err := tablet.Merge(MergeBatch{FromUpstream: true, LeavesAttachments: true, Documents: []Incoming{
		{ID: "order", Transfer: readTransfer(t, hub.Handle, TransferRequest{ID: "order"}, nil).Data},
	}})
	require.NoError(t, err)
	space, pointer := hub.db.space, hub.getPointer("order")
	lostKeys := [][]byte{space.AppendRecordKey(nil, pointer.LocalityKey, pointer.Sequence)}
	if losesIndexes {
		lostKeys = append(lostKeys, space.AppendKey(nil, layout.KindPointer, "order"), buildReferenceKey(space, photo.SHA256, "order"))
	}
	for _, kind := range lostKinds {
		lostKeys = append(lostKeys, space.AppendPrefix(nil, kind))
	}
	hub.rebuildWithout(lostKeys...)
	require.NoError(t, hub.db.MarkRecovered())
	require.NoError(t, hub.db.Compact(t.Context()))
	return hub, tablet, photo
}

func TestRebuildRetainsTheAttachmentsOfALostDocumentForItsReaders(t *testing.T) {
	hub, tablet, photo := rebuildWithoutOrder(t, false)
	foreign := hub.db.WithAccess(Access{Name: "foreign", Read: []string{"other"}, WriteAll: true})
	requireEqual(t, "IsIncomplete for another crew", copyDocument(t, tablet.Handle, foreign, "order", false).IsIncomplete, true)
	requireEqual(t, "Changed for a reader", copyDocument(t, tablet.Handle, hub.db.WithAccess(buildAccess("crew")), "order", false).Changed, true)
	hub.requireContent("order", photo, "photo")
}

func TestRebuildRetainsAFileWithoutAReferenceForTheRetention(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		hub, _, photo := rebuildWithoutOrder(t, true)
		hub.requireFiles(photo)
		time.Sleep(AttachmentRetention)
		hub.reopen()
		waitForCollection()
		hub.requireFiles()
	})
}

func TestReaderReturnsADocumentThatARebuildHasLostWithItsIndexes(t *testing.T) {
	knownbug.ExpectFailure(t, 234, "IsIncomplete for a reader = true")
	hub, tablet, _ := rebuildWithoutOrder(t, true)
	requireEqual(t, "IsIncomplete for a reader", copyDocument(t, tablet.Handle, hub.db.WithAccess(buildAccess("crew")), "order", false).IsIncomplete, false)
}

func TestRebuildWithoutTheSettingsRetainsAttachments(t *testing.T) {
	hub, tablet, photo := rebuildWithoutOrder(t, false, layout.KindSettings)
	hub.requireFiles(photo)
	requireEqual(t, "Changed for a reader", copyDocument(t, tablet.Handle, hub.db.WithAccess(buildAccess("crew")), "order", false).Changed, true)
	hub.requireContent("order", photo, "photo")

	hub, _, photo = rebuildWithoutOrder(t, true, layout.KindSettings)
	hub.requireFiles(photo)
}
