package couchclient_test

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/couchclient"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

// resolveConflictOnSource replicates the document "order", and then lets the branch winner replace its leaf on the source.
func resolveConflictOnSource(t *testing.T, f *fixture, winner store.Edit, tombstoneBody string) {
	root := writeEdits(t, f.source, store.Edit{ID: "order", Body: []byte(`{}`)})
	loser := writeEdits(t, f.source, store.Edit{ID: "order", Parent: root, Body: []byte(`{"loses":true}`)})
	f.replicate()
	revision, err := revtree.ParseRevisionID("2-" + strings.Repeat("a", 32))
	require.NoError(t, err)
	winner.ID, winner.Path = "order", []revtree.RevisionID{revision, root}
	writeEdits(t, f.source, winner)
	writeEdits(t, f.source, store.Edit{ID: "order", Parent: loser, Deleted: true, Body: []byte(tombstoneBody)})
}

func requireLiveWithoutConflict(t *testing.T, handle *store.Handle) {
	t.Helper()
	require.NoError(t, handle.View("order", func(d *store.Document) error {
		if d.State.LiveLeafCount() != 1 || d.State.HasDeleteConflict() {
			return fmt.Errorf("%d live leaves and delete conflict %v, expected 1 and false", d.State.LiveLeafCount(), d.State.HasDeleteConflict())
		}
		return nil
	}))
}

func TestResolutionWithAnAttachmentIsNoDeleteConflict(t *testing.T) {
	forEachDirection(t, func(t *testing.T, f *fixture) {
		resolveConflictOnSource(t, f, store.Edit{Attachments: []revtree.Attachment{storeAttachment(t, f.source, "photo", []byte("pixels"))}}, "{}")
		f.replicate()
		f.requireConverged()
		requireLiveWithoutConflict(t, f.target)
	})
}

func TestTombstoneWaitsForAWinnerThatFailed(t *testing.T) {
	forEachDirection(t, func(t *testing.T, f *fixture) {
		resolveConflictOnSource(t, f, store.Edit{Attachments: []revtree.Attachment{storeAttachment(t, f.source, "photo", []byte("pixels"))}}, "{}")
		f.setInterceptor(func(w http.ResponseWriter, r *http.Request, _ http.Handler) bool {
			isUpload := r.Method == http.MethodPut && strings.HasSuffix(r.URL.Path, "/order")
			if isUpload {
				w.WriteHeader(http.StatusRequestEntityTooLarge)
			} else if strings.HasSuffix(r.URL.Path, "/photo") {
				w.WriteHeader(http.StatusNotFound)
				return true
			}
			return isUpload
		})
		if failures := f.replicate().Failures; len(failures) != 2 {
			t.Errorf("failures = %+v, expected the winner and the tombstone", failures)
		}
		requireLiveWithoutConflict(t, f.target)
		f.setInterceptor(nil)
		f.replicate()
		f.requireConverged()
		requireLiveWithoutConflict(t, f.target)
	})
}

func TestTombstoneThatFillsABatchWaitsForTheWinner(t *testing.T) {
	f := newFixture(t, false)
	resolveConflictOnSource(t, f, store.Edit{}, `{"text":"`+strings.Repeat("x", 5<<20)+`"}`)
	// The source lists the tombstone first.
	f.setInterceptor(func(w http.ResponseWriter, r *http.Request, next http.Handler) bool {
		if !strings.HasSuffix(r.URL.Path, "_changes") {
			return false
		}
		var leaves []string
		require.NoError(t, f.source.View("order", func(d *store.Document) error {
			for _, leaf := range d.State.Leaves() {
				leaves = append(leaves, fmt.Sprintf(`{"rev":%q}`, leaf.ID))
			}
			return nil
		}))
		listed := strings.Join(leaves, ",")
		slices.Reverse(leaves)
		return rewriteResponse(w, r, next, listed, strings.Join(leaves, ","))
	})
	f.replicate()
	f.requireConverged()
	requireLiveWithoutConflict(t, f.target)
}

func TestChannelPullCopiesADeletionButNoTombstoneWithoutItsWinner(t *testing.T) {
	f := newFixture(t, false)
	parent := writeEdits(t, f.source, store.Edit{ID: "deleted", Body: []byte(`{}`)})
	resolveConflictOnSource(t, f, store.Edit{Body: []byte(`{"channels":["second"]}`), Channels: []string{"second"}}, "{}")
	writeEdits(t, f.source, store.Edit{ID: "deleted", Parent: parent, Deleted: true})
	for _, channel := range []string{"first", "second"} {
		options := f.buildOptions()
		options.Channels = []string{channel}
		_, err := couchclient.Replicate(t.Context(), options)
		require.NoError(t, err)
		requireLiveWithoutConflict(t, f.target)
	}
	f.requireConverged()
}

func TestPushWithholdsTheTombstoneOfAForbiddenWinner(t *testing.T) {
	f := newFixture(t, true)
	resolveConflictOnSource(t, f, store.Edit{Body: []byte(`{"invalid":true}`)}, "{}")
	// Like a validation function, the target refuses the winner and writes the rest of the request.
	f.setInterceptor(func(w http.ResponseWriter, r *http.Request, next http.Handler) bool {
		if !strings.HasSuffix(r.URL.Path, "_bulk_docs") {
			return false
		}
		body := strings.Replace(string(readRequestBody(r)), `"invalid":true`, `"channels":5`, 1)
		r.Body, r.ContentLength = io.NopCloser(strings.NewReader(body)), int64(len(body))
		next.ServeHTTP(w, r)
		return true
	})
	if failures := f.replicate().Failures; len(failures) != 2 {
		t.Errorf("failures = %+v, expected the winner and the tombstone", failures)
	}
	requireLiveWithoutConflict(t, f.target)
}

func TestPullWithholdsTheTombstoneOfAForbiddenWinner(t *testing.T) {
	f := newFixture(t, false)
	root := writeEdits(t, f.source, store.Edit{ID: "order", Body: []byte(`{"channels":["first"]}`), Channels: []string{"first"}})
	options := f.buildOptions()
	options.Local = f.local.Database().WithAccess(store.Access{Name: "crew", ReadAll: true, Write: []string{"first"}})
	_, err := couchclient.Replicate(t.Context(), options)
	require.NoError(t, err)
	winner, err := revtree.ParseRevisionID("1-a")
	require.NoError(t, err)
	writeEdits(t, f.source, store.Edit{ID: "order", Path: []revtree.RevisionID{winner}, Body: []byte(`{"channels":["second"]}`), Channels: []string{"second"}})
	writeEdits(t, f.source, store.Edit{ID: "order", Parent: root, Deleted: true})
	_, err = couchclient.Replicate(t.Context(), options)
	require.NoError(t, err)
	requireLiveWithoutConflict(t, f.target)
}

func TestSelectorCopiesNoTombstoneWithoutItsWinner(t *testing.T) {
	forEachDirection(t, func(t *testing.T, f *fixture) {
		winner := "2-" + strings.Repeat("a", 32)
		resolveConflictOnSource(t, f, store.Edit{Body: []byte(`{"site":"second"}`)}, "{}")
		for _, site := range []string{"first", "second"} {
			// CouchDB's feed lists only the leaves that match.
			f.setInterceptor(func(w http.ResponseWriter, r *http.Request, next http.Handler) bool {
				return site == "first" && strings.HasSuffix(r.URL.Path, "_changes") && rewriteResponse(w, r, next, `{"rev":"`+winner+`"},`, "")
			})
			options := f.buildOptions()
			options.Selector = fmt.Appendf(nil, `{"$or":[{"site":%q},{"_deleted":true}]}`, site)
			_, err := couchclient.Replicate(t.Context(), options)
			require.NoError(t, err)
			requireLiveWithoutConflict(t, f.target)
		}
		f.requireConverged()
	})
}

func TestSelectorPullsNoTombstoneBesideALeafOfFormerChannels(t *testing.T) {
	f := newFixture(t, false)
	formatRevision := func(generation int, digit string) string {
		return fmt.Sprint(generation, "-", strings.Repeat(digit, 32))
	}
	writePath := func(digits, channel string) {
		edit := store.Edit{ID: "order", Deleted: channel == "", Body: []byte(`{}`)}
		if !edit.Deleted {
			edit.Body, edit.Channels = fmt.Appendf(nil, `{"channels":[%q]}`, channel), []string{channel}
		}
		for index, digit := range digits {
			revision, err := revtree.ParseRevisionID(formatRevision(len(digits)-index, string(digit)))
			require.NoError(t, err)
			edit.Path = append(edit.Path, revision)
		}
		writeEdits(t, f.source, edit)
	}
	for _, leaf := range [][2]string{{"a", "x"}, {"ea", "y"}, {"cba", "x"}} {
		writePath(leaf[0], leaf[1])
		f.replicate()
	}
	writePath("dcba", "y")
	writePath("fea", "")
	// CouchDB's feed lists only the leaves that match.
	f.setInterceptor(func(w http.ResponseWriter, r *http.Request, next http.Handler) bool {
		return strings.HasSuffix(r.URL.Path, "_changes") && rewriteResponse(w, r, next, `{"rev":"`+formatRevision(4, "d")+`"},`, "")
	})
	options := f.buildOptions()
	options.Selector = []byte(`{"_deleted":true}`)
	_, err := couchclient.Replicate(t.Context(), options)
	require.NoError(t, err)
	f.setInterceptor(nil)
	f.replicate()
	requireLiveWithoutConflict(t, f.target)
}

func TestInvalidLoserHoldsBackNoTombstone(t *testing.T) {
	forEachDirection(t, func(t *testing.T, f *fixture) {
		loser, err := revtree.ParseRevisionID("1-0")
		require.NoError(t, err)
		resolveConflictOnSource(t, f, store.Edit{}, "{}")
		writeEdits(t, f.source, store.Edit{ID: "order", Path: []revtree.RevisionID{loser}, Body: []byte(`{"channels":5}`)})
		if failures := f.replicate().Failures; len(failures) != 1 {
			t.Errorf("failures = %+v, expected only the invalid leaf", failures)
		}
		requireLiveWithoutConflict(t, f.target)
	})
}
