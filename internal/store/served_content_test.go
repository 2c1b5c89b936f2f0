package store

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/portmere/coppice/test/require"
)

func TestReadThatFindsDamageReportsEveryDocumentWithTheAttachment(t *testing.T) {
	f := newFixture(t)
	content := strings.Repeat("pixels", 50_000)
	photo := f.putAttachments("a", "crew", content)[0]
	f.putAttachments("b", "crew", content)
	f.isDamaged = true
	modifyFile(t, f.options.FS, f.getBlobPath(photo), 0.5)
	reader, err := f.FetchViewedAttachment(t.Context(), "a", photo)
	require.NoError(t, err)
	defer reader.Close()
	if _, err := io.ReadAll(reader); err == nil {
		t.Fatal("the read of a damaged attachment has succeeded")
	}
	requireEqual(t, "damaged documents", f.db.ListDamagedDocuments(10), []string{"a", "b"})
}

func TestFetchOfAServedAttachmentVisitsNoOtherLease(t *testing.T) {
	f := newFixture(t)
	photos := f.putAttachments("a", "crew", "1", "2", "3")
	for peer := range 3 {
		content, err := f.ServeAttachment(fmt.Sprint(peer), "a", photos[0].SHA256)
		require.NoError(t, err)
		require.NoError(t, content.Close())
	}
	key := leaseKey{leaseHolder: f.buildServeHolder("0"), id: "a", sha: photos[1].SHA256}
	requireEqual(t, "leases that the next fetch renews", len(f.db.blobIndex.listServedState(key)), 1)
	requireEqual(t, "leases that a commit visits", len(f.db.blobIndex.leases.downloadsByDocument["a"]), 0)
}

func TestStagedItemIsNotEvictedWhileItIsSent(t *testing.T) {
	f := newFixture(t)
	const itemBytes = MaxStagedBytes / 3
	writeItem := func(id string, reader string) (unpin func()) {
		unpin = f.Staging().PinItems(f.db.WithAccess(Access{Name: reader}), itemBytes, StagedKey{ID: id})
		require.NoError(t, f.Staging().WriteItem(StagedKey{ID: id}, 0, []byte("x")))
		require.NoError(t, f.Staging().WriteItem(StagedKey{ID: id}, itemBytes, []byte("y")))
		return unpin
	}
	unpin := writeItem("a", "first")
	for _, id := range []string{"b", "c", "d", "e", "f", "g"} {
		writeItem(id, "second")
	}
	for _, id := range []string{"a", "b", "c", "d"} {
		requireStaged(t, f.Handle, StagedKey{ID: id}, "x")
	}
	requireStaged(t, f.Handle, StagedKey{ID: "e"}, "") // It exceeds the limit of its reader.
	unpin()
	writeItem("h", "second")
	requireStaged(t, f.Handle, StagedKey{ID: "a"}, "")
}
