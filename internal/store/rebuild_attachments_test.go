package store

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/layout"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

// rebuildLosses selects what a hub loses besides a record. The indexes are its pointer and its reference.
type rebuildLosses struct {
	indexes, settings, referenceLog bool
	// precedesLog attaches the photo before the first on-demand node. It requires a synctest bubble.
	precedesLog bool
}

// rebuildWithoutOrder leaves the document "order" only on an on-demand tablet.
func rebuildWithoutOrder(t *testing.T, losses rebuildLosses) (hub, tablet *fixture, photo revtree.Attachment) {
	hub, tablet = openFixture(t, Options{FS: vfs.NewCrashableMem(), Directory: fixtureDirectory, Profile: ProfileServer}), newFixture(t)
	if !losses.precedesLog {
		require.NoError(t, hub.db.NoteOnDemandNodes())
	}
	photo = hub.putAttachments("order", "crew", "photo")[0]
	if losses.precedesLog {
		require.NoError(t, hub.db.NoteOnDemandNodes())
		time.Sleep(time.Second)
	}
	_, err := tablet.Merge(MergeBatch{FromUpstream: true, LeavesAttachments: true, Documents: []Incoming{
		{ID: "order", Transfer: readTransfer(t, hub.Handle, TransferRequest{ID: "order"}, nil).Data},
	}})
	require.NoError(t, err)
	space, pointer := hub.db.space, hub.getPointer("order")
	lostKeys := [][]byte{space.AppendRecordKey(nil, pointer.LocalityKey, pointer.Sequence)}
	if losses.indexes {
		lostKeys = append(lostKeys, space.AppendKey(nil, layout.KindPointer, "order"), buildReferenceKey(space, photo.SHA256, "order"))
	}
	if losses.settings {
		lostKeys = append(lostKeys, space.AppendPrefix(nil, layout.KindSettings))
	}
	if losses.referenceLog {
		for _, name := range []string{referenceLogName, referenceSnapshotName} {
			require.NoError(t, hub.db.getReferenceLogDirectory().ReplaceFile(name, nil))
		}
	}
	hub.rebuildWithout(lostKeys...)
	require.NoError(t, hub.db.MarkRecovered())
	require.NoError(t, hub.db.Compact(t.Context()))
	return hub, tablet, photo
}

func TestRebuildRetainsTheAttachmentsOfALostDocumentForItsReaders(t *testing.T) {
	hub, tablet, photo := rebuildWithoutOrder(t, rebuildLosses{referenceLog: true})
	foreign := hub.db.WithAccess(Access{Name: "foreign", Read: []string{"other"}, WriteAll: true})
	requireEqual(t, "IsIncomplete for another crew", copyDocument(t, tablet.Handle, foreign, "order", false).IsIncomplete, true)
	requireEqual(t, "Changed for a reader", copyDocument(t, tablet.Handle, hub.db.WithAccess(buildAccess("crew")), "order", false).Changed, true)
	hub.requireContent("order", photo, "photo")
}

func TestRebuildRetainsAFileWithoutAReferenceForTheRetention(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		hub, _, photo := rebuildWithoutOrder(t, rebuildLosses{indexes: true, referenceLog: true})
		hub.requireFiles(photo)
		time.Sleep(AttachmentRetention)
		hub.reopen()
		waitForCollection()
		hub.requireFiles()
	})
}

func TestReaderReturnsADocumentThatARebuildHasLostWithItsIndexes(t *testing.T) {
	hub, tablet, photo := rebuildWithoutOrder(t, rebuildLosses{indexes: true})
	foreign := hub.db.WithAccess(Access{Name: "foreign", Read: []string{"other"}, WriteAll: true})
	requireEqual(t, "IsIncomplete for another crew", copyDocument(t, tablet.Handle, foreign, "order", false).IsIncomplete, true)
	requireEqual(t, "IsIncomplete for a reader", copyDocument(t, tablet.Handle, hub.db.WithAccess(buildAccess("crew")), "order", false).IsIncomplete, false)
	hub.requireContent("order", photo, "photo")
}

func TestReaderReturnsADocumentThatTheReferenceLogLacks(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		hub, tablet, _ := rebuildWithoutOrder(t, rebuildLosses{indexes: true, precedesLog: true})
		requireEqual(t, "IsIncomplete for a reader", copyDocument(t, tablet.Handle, hub.db.WithAccess(buildAccess("crew")), "order", false).IsIncomplete, false)
	})
}

func TestReferenceLogOmitsContentThatASenderHasOnlyNamed(t *testing.T) {
	hub, tablet := openFixture(t, Options{FS: vfs.NewMem(), Directory: fixtureDirectory, Profile: ProfileServer}), newFixture(t)
	require.NoError(t, hub.db.NoteOnDemandNodes())
	photo := hub.putAttachments("order", "crew", "photo")[0]
	tablet.putAttachments("foreign", "other", "photo")
	_, err := hub.db.WithAccess(buildAccess("other")).Merge(MergeBatch{
		Documents:    []Incoming{{ID: "foreign", Transfer: readTransfer(t, tablet.Handle, TransferRequest{ID: "foreign"}, nil).Data}},
		Unobtainable: []SoughtAttachment{{"foreign", photo.SHA256, photo.Length}},
	})
	require.NoError(t, err)
	requireEqual(t, "IsContentMissing", hub.db.IsContentMissing("foreign", photo.SHA256), true)
	require.NoError(t, hub.db.scanReferenceLog(func(_ [32]byte, id string, _ layout.Header) error {
		requireEqual(t, "logged document", id, "order")
		return nil
	}))
}

func TestRebuildWithoutTheSettingsRetainsAttachments(t *testing.T) {
	hub, tablet, photo := rebuildWithoutOrder(t, rebuildLosses{settings: true, referenceLog: true})
	hub.requireFiles(photo)
	requireEqual(t, "Changed for a reader", copyDocument(t, tablet.Handle, hub.db.WithAccess(buildAccess("crew")), "order", false).Changed, true)
	hub.requireContent("order", photo, "photo")

	hub, _, photo = rebuildWithoutOrder(t, rebuildLosses{indexes: true, settings: true, referenceLog: true})
	hub.requireFiles(photo)
}

func TestReferenceLogSkipsDamageAndKeepsEveryReferenceThroughRotations(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		hub := openFixture(t, Options{FS: vfs.NewMem(), Directory: fixtureDirectory, Profile: ProfileServer})
		require.NoError(t, hub.db.NoteOnDemandNodes())
		for _, id := range []string{"first", "second"} {
			hub.putAttachments(id, "crew", id)
			require.NoError(t, hub.db.appendReferenceLog(append([]byte{'\n'}, make([]byte, minReferenceLogBytes)...)))
			time.Sleep(time.Second)
			requireEqual(t, "length of the previous log", hub.db.measureReferenceFile(previousReferenceLogName), -1)
		}
		require.NoError(t, hub.db.appendReferenceLog([]byte("\ntorn")))
		hub.putAttachments("third", "crew", "third")
		var ids []string
		require.NoError(t, hub.db.scanReferenceLog(func(_ [32]byte, id string, header layout.Header) error {
			requireEqual(t, "Sequence of "+id, header.Sequence, hub.getPointer(id).Sequence)
			ids = append(ids, id)
			return nil
		}))
		requireEqual(t, "logged documents", strings.Join(slices.Sorted(slices.Values(ids)), " "), "first second third")
	})
}
