package couchclient_test

import (
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/portmere/coppice/internal/couchclient"
	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

func TestPullCopiesNoLaterTombstoneWithoutItsWinner(t *testing.T) {
	f := newFixture(t, false)
	root := writeEdits(t, f.source, store.Edit{ID: "order", Body: []byte(`{}`)})
	f.replicate()
	listed := writeEdits(t, f.source, store.Edit{ID: "order", Parent: root, Body: []byte(`{"loses":true}`)})
	resolveConflict := sync.OnceFunc(func() {
		writeEdits(t, f.source, store.Edit{ID: "order", Path: []revtree.RevisionID{revtree.NewHashedRevisionID(2, [16]byte{1}), root}, Body: []byte(`{}`)})
		writeEdits(t, f.source, store.Edit{ID: "order", Parent: listed, Deleted: true})
	})
	f.setInterceptor(func(_ http.ResponseWriter, r *http.Request, _ http.Handler) bool {
		if strings.HasSuffix(r.URL.Path, "_bulk_get") {
			resolveConflict()
		}
		return false
	})
	for range 2 {
		f.replicate()
		requireLiveWithoutConflict(t, f.target)
	}
	f.requireConverged()
}

func TestRetryAppliesTheFilterToALaterRevision(t *testing.T) {
	forEachDirection(t, func(t *testing.T, f *fixture) {
		options := f.buildOptions()
		if f.push {
			options.Channels = []string{"north"}
		} else {
			options.Selector = []byte(`{"channels":["north"]}`)
		}
		writeChannel := func(id string, parent revtree.RevisionID, channel string) revtree.RevisionID {
			photo := storeAttachment(t, f.source, "photo", []byte("pixels"))
			return writeEdits(t, f.source, store.Edit{
				ID: id, Parent: parent, Body: []byte(`{"channels":["` + channel + `"]}`), Channels: []string{channel}, Attachments: []revtree.Attachment{photo},
			})
		}
		kept, moved := writeChannel("kept", revtree.RevisionID{}, "north"), writeChannel("moved", revtree.RevisionID{}, "north")
		f.setInterceptor(func(w http.ResponseWriter, r *http.Request, _ http.Handler) bool {
			isRefused := strings.Contains(r.URL.Path, "/kept") || strings.Contains(r.URL.Path, "/moved")
			if isRefused {
				w.WriteHeader(map[bool]int{true: http.StatusRequestEntityTooLarge, false: http.StatusNotFound}[f.push])
			}
			return isRefused
		})
		if result, err := couchclient.Replicate(t.Context(), options); err != nil || len(result.Failures) != 2 {
			t.Fatalf("Replicate() = %+v, %v, expected 2 failures", result, err)
		}
		f.setInterceptor(nil)
		writeChannel("kept", kept, "north")
		writeChannel("moved", moved, "south")
		_, err := couchclient.Replicate(t.Context(), options)
		require.NoError(t, err)
		require.NoError(t, f.target.ViewMany([]string{"kept", "moved"}, func(index int, d *store.Document) error {
			if isCopied := d != nil; isCopied != (index == 0) {
				t.Errorf("document %d is copied: %t, expected only the first", index, isCopied)
			}
			return nil
		}))
	})
}

func TestPullListsADeletionWhosePathIsPruned(t *testing.T) {
	f := newFixture(t, false)
	for _, id := range []string{"deleted", "order"} {
		writeEdits(t, f.target, store.Edit{ID: id, Body: []byte(`{}`)})
		writeEdits(t, f.source, store.Edit{ID: id, Deleted: true, Path: []revtree.RevisionID{revtree.NewHashedRevisionID(152, [16]byte{1})}})
	}
	// Beside a live leaf, the same tombstone is that of a resolved conflict.
	writeEdits(t, f.source, store.Edit{ID: "order", Body: []byte(`{}`), Path: []revtree.RevisionID{document.ComputeRevisionID(revtree.RevisionID{}, false, []byte(`{}`), nil)}})
	f.replicate()
	requireLiveWithoutConflict(t, f.target)
	require.NoError(t, f.target.View("deleted", func(d *store.Document) error {
		if !d.State.HasDeleteConflict() {
			t.Error("the document is live without a delete conflict, although the source has deleted it")
		}
		return nil
	}))
}

func TestSelectorPullsNoTombstoneBesideAnEditOfItsParent(t *testing.T) {
	f := newFixture(t, false)
	resolveConflictOnSource(t, f, store.Edit{Body: []byte(`{}`)}, "{}")
	var loser revtree.RevisionID
	require.NoError(t, f.target.View("order", func(d *store.Document) error { loser = d.State.Winner().ID; return nil }))
	writeEdits(t, f.target, store.Edit{ID: "order", Parent: loser, Body: []byte(`{}`)})
	// CouchDB's feed lists only the leaves that match.
	f.setInterceptor(func(w http.ResponseWriter, r *http.Request, next http.Handler) bool {
		return strings.HasSuffix(r.URL.Path, "_changes") && rewriteResponse(w, r, next, `{"rev":"2-`+strings.Repeat("a", 32)+`"},`, "")
	})
	options := f.buildOptions()
	options.Selector = []byte(`{"_deleted":true}`)
	_, err := couchclient.Replicate(t.Context(), options)
	require.NoError(t, err)
	requireLiveWithoutConflict(t, f.target)
}

func TestLaterTombstoneWithholdsNoneOfAnotherDocument(t *testing.T) {
	f := newFixture(t, false)
	var leaves [2]revtree.RevisionID
	for index := range leaves {
		leaves[index] = revtree.NewHashedRevisionID(1, [16]byte{byte(index + 1)})
		writeEdits(t, f.source, store.Edit{ID: "order", Path: leaves[index : index+1], Body: []byte(`{}`)})
	}
	f.replicate()
	writeEdits(t, f.target, store.Edit{ID: "order", Parent: leaves[0], Deleted: true})
	writeEdits(t, f.source, store.Edit{ID: "order", Parent: leaves[1], Deleted: true})
	listed := writeEdits(t, f.source, store.Edit{ID: "other", Body: []byte(`{}`)})
	deleteOther := sync.OnceFunc(func() { writeEdits(t, f.source, store.Edit{ID: "other", Parent: listed, Deleted: true}) })
	f.setInterceptor(func(_ http.ResponseWriter, r *http.Request, _ http.Handler) bool {
		if strings.HasSuffix(r.URL.Path, "_bulk_get") {
			deleteOther()
		}
		return false
	})
	f.replicate()
	f.replicate()
	require.NoError(t, f.target.View("order", func(d *store.Document) error {
		if count := d.State.LiveLeafCount(); count != 0 {
			t.Errorf("LiveLeafCount() = %d, expected 0", count)
		}
		return nil
	}))
}
