package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

func (f *fixture) retainDocument(id string) (retained *Document, release func()) {
	f.t.Helper()
	require.NoError(f.t, f.View(id, func(d *Document) (err error) {
		retained, release, err = d.Retain()
		return err
	}))
	return retained, release
}

func TestRetainedDocumentSurvivesEditsAndCompaction(t *testing.T) {
	f := newFixture(t)
	f.addBranches("wide", 20)
	edit := newEdit("wide", f.getLeaves("wide")[0], "with a photo", "crew")
	edit.Attachments = []revtree.Attachment{f.putBlob("photo", "content")}
	f.apply(edit)
	retained, release := f.retainDocument("wide")
	f.put("wide", "without a photo", "crew")
	hasBlobAfterCompaction := func() bool {
		require.NoError(t, f.db.Compact(t.Context()))
		_, unpin, isPresent := f.db.Blobs().Pin(edit.Attachments[0].SHA256)
		if isPresent {
			unpin()
		}
		return isPresent
	}
	requireEqual(t, "blob is present before release", hasBlobAfterCompaction(), true)
	leaf, err := retained.LoadLeaf(retained.State.Winner())
	require.NoError(t, err)
	requireEqual(t, "body", string(leaf.Body), string(edit.Body))
	release()
	requireEqual(t, "blob is present after release", hasBlobAfterCompaction(), false)
}

func TestSnapshotClosesOnReleaseTimeoutAndShutdown(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFixture(t)
		requireSnapshotCount := func(expected int) {
			t.Helper()
			synctest.Wait()
			requireEqual(t, "snapshot count", f.db.engine.Metrics().Snapshots.Count, expected)
		}
		f.addBranches("wide", 20)
		retained, _ := f.retainDocument("wide")
		_, release := f.retainDocument("wide")
		release()
		requireSnapshotCount(1)

		f.put("wide", "edited", "crew")
		time.Sleep(SnapshotTimeout)
		requireSnapshotCount(0)
		leaves := retained.State.Leaves()
		if _, err := retained.LoadLeaf(leaves[0]); !errors.Is(err, ErrConflict) {
			t.Fatalf("LoadLeaf(superseded leaf) = %v, expected ErrConflict", err)
		}
		_, err := retained.LoadLeaf(leaves[1])
		require.NoError(t, err)

		retained, _ = f.retainDocument("wide")
		f.reopen()
		if _, err := retained.LoadLeaf(retained.State.Winner()); !errors.Is(err, ErrClosed) {
			t.Fatalf("LoadLeaf() after Close = %v, expected ErrClosed", err)
		}
	})
}

// Under a snapshot, a table keeps both a range deletion and the keys that it covers.
func TestRepairDoesNotRestoreKeysDeletedUnderASnapshot(t *testing.T) {
	f := newFixture(t)
	recorded, random := newHistory(), rand.New(rand.NewPCG(1, 1))
	for index := range 150 {
		require.NoError(t, recorded.extend(t, f.store, fmt.Sprint(index), random))
	}
	deleted, err := f.store.CreateDatabase("deleted")
	require.NoError(t, err)
	_, err = writeEdit(deleted.WithAccess(FullAccess), newEdit("a", noParent, "text"))
	require.NoError(t, err)
	f.addBranches("wide", 20)
	f.retainDocument("wide")
	require.NoError(t, f.store.DeleteDatabase("deleted"))
	require.NoError(t, f.db.Compact(t.Context()))
	path := f.getLastLevelTablePath()
	require.NoError(t, f.store.Close())

	modifyFile(t, f.options.FS, path, 0.5)
	f.openAndWaitForRepair()
	for _, name := range []string{"deleted", "recovered-2"} {
		_, err = f.store.Database(name)
		require.ErrorIs(t, err, ErrDatabaseNotFound)
	}
}
