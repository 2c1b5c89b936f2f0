package store

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/portmere/coppice/internal/bubbletest"
	"github.com/portmere/coppice/internal/require"
	"github.com/portmere/coppice/internal/revtree"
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
			requireEqual(t, "snapshot count", f.db.engine.db.Metrics().Snapshots.Count, expected)
		}
		f.addBranches("wide", 20)
		retained, _ := f.retainDocument("wide")
		_, release := f.retainDocument("wide")
		release()
		requireSnapshotCount(1)

		f.put("wide", "edited", "crew")
		time.Sleep(snapshotTimeout)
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
