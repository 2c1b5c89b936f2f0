package store

import (
	"testing"

	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

// reopenWithoutBlobIndex restarts the store as format 1 and a repair leave it.
func (f *fixture) reopenWithoutBlobIndex() {
	f.t.Helper()
	bounds := kv.NewPrefixRange(f.db.space.AppendPrefix(nil, layout.KindBlob))
	require.NoError(f.t, f.db.commitDurably(func(batch kv.Batch) { batch.DeleteRange(bounds.Lower, bounds.Upper) }))
	f.reopen()
}

func TestMissingBlobIndexIsRebuilt(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFixture(t)
		f.putAttachments("a", "crew", "garbage")
		shared := f.putAttachments("a", "crew", "shared")
		f.putAttachments("b", "crew", "shared")
		f.reopenWithoutBlobIndex()
		f.put("a", "no attachment")
		waitForCollection()
		f.requireFiles(shared...)
		f.put("b", "no attachment")
		waitForCollection()
		f.requireFiles()
	})
}

func TestFilesOfLostDocumentsStayUntilRecoveryEnds(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFixture(t)
		photo := f.putBlob("photo", "pixels")
		require.NoError(t, f.db.MarkRolledBack(f.db.DurableSequence()))
		f.reopenWithoutBlobIndex()
		waitForCollection()
		_, err := f.db.blobs.Verify(photo.SHA256)
		require.NoError(t, err)
		require.NoError(t, f.db.MarkRecovered())
		waitForCollection()
		f.requireFiles()
	})
}

func TestBlobsOfCorruptDocumentStayUntilItIsReplaced(t *testing.T) {
	for name, reopen := range map[string]func(*fixture){"indexed": (*fixture).reopen, "not indexed": (*fixture).reopenWithoutBlobIndex} {
		t.Run(name, func(t *testing.T) {
			bubbletest.Run(t, func(t *testing.T) {
				hub, tablet := newHub(t), newFixture(t)
				old := hub.putAttachments("a", "crew", "old")
				syncDocument(t, hub.Handle, tablet.Handle, "a")
				tablet.damageRecord("a")
				reopen(tablet)
				waitForCollection()
				_, err := tablet.db.blobs.Verify(old[0].SHA256)
				require.NoError(t, err)

				current := hub.putAttachments("a", "crew", "new")
				syncDocument(t, hub.Handle, tablet.Handle, "a")
				waitForCollection()
				tablet.requireFiles(current...)
			})
		})
	}
}
