package couchclient_test

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

func requireDeleteConflict(t *testing.T, handle *store.Handle) {
	t.Helper()
	require.NoError(t, handle.View("order", func(d *store.Document) error {
		if !d.State.HasDeleteConflict() {
			t.Error("the order has no delete conflict, expected one")
		}
		return nil
	}))
}

// failFirstPhotoPull runs a pull in which the download of photo.png fails, and then one that retries it.
func failFirstPhotoPull(f *fixture) {
	f.setInterceptor(func(w http.ResponseWriter, r *http.Request, _ http.Handler) bool {
		isPhoto := strings.HasSuffix(r.URL.Path, "photo.png")
		if isPhoto {
			w.WriteHeader(http.StatusInternalServerError)
		}
		return isPhoto
	})
	if failureCount := f.replicate().WriteFailures; failureCount != 1 {
		f.t.Fatalf("WriteFailures = %d, expected 1", failureCount)
	}
	f.setInterceptor(nil)
	f.replicate()
}

// The target's leaf is on another branch than the tombstone, as after pruning at the source.
func TestPullListsADeletionThatItsFeedRowLacks(t *testing.T) {
	for name, isRetried := range map[string]bool{"deleted after its row": false, "retried": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, false)
			root := writeEdits(t, f.source, store.Edit{ID: "order", Body: []byte(`{}`)})
			f.replicate()
			writeEdits(t, f.target, store.Edit{ID: "order", Parent: root, Body: []byte(`{"at":"target"}`)})
			listed := writeEdits(t, f.source, store.Edit{ID: "order", Parent: root, Body: []byte(`{"at":"source"}`)})
			tombstone := store.Edit{ID: "order", Parent: listed, Deleted: true}
			if isRetried {
				tombstone.Attachments = []revtree.Attachment{storeAttachment(t, f.source, "photo.png", []byte("pixels"))}
				writeEdits(t, f.source, tombstone)
				failFirstPhotoPull(f)
			} else {
				deleteOrder := sync.OnceFunc(func() { writeEdits(t, f.source, tombstone) })
				f.setInterceptor(func(_ http.ResponseWriter, r *http.Request, _ http.Handler) bool {
					if strings.HasSuffix(r.URL.Path, "_bulk_get") {
						deleteOrder()
					}
					return false
				})
				f.replicate()
				f.replicate()
			}
			requireDeleteConflict(t, f.target)
		})
	}
}

func TestRetriedTombstoneOfAResolutionIsNoDeletion(t *testing.T) {
	f := newFixture(t, false)
	root := writeEdits(t, f.source, store.Edit{ID: "order", Body: []byte(`{}`)})
	loser := writeEdits(t, f.source, store.Edit{ID: "order", Parent: root, Body: []byte(`{"loses":true}`)})
	writeEdits(t, f.source, store.Edit{ID: "order", Path: []revtree.RevisionID{revtree.NewHashedRevisionID(2, [16]byte{1}), root}, Body: []byte(`{}`)})
	f.replicate()
	writeEdits(t, f.source, store.Edit{ID: "order", Parent: loser, Deleted: true, Attachments: []revtree.Attachment{storeAttachment(t, f.source, "photo.png", []byte("pixels"))}})
	failFirstPhotoPull(f)
	requireLiveWithoutConflict(t, f.target)
	f.requireConverged()
}

// Bug 1632.
func TestCopiedDeletionGetsItsChannelsAfterAnOutage(t *testing.T) {
	for name, test := range map[string]struct{ isParentUnreadable, failsWholeRequest bool }{
		"tombstone": {}, "parent": {isParentUnreadable: true}, "request for the parent": {isParentUnreadable: true, failsWholeRequest: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, false)
			parent := writeEdits(t, f.source, store.Edit{ID: "order", Body: []byte(`{"channels":["crew"]}`), Channels: []string{"crew"}})
			unreadable := writeEdits(t, f.source, store.Edit{ID: "order", Parent: parent, Deleted: true})
			if test.isParentUnreadable {
				unreadable = parent
			}
			for _, isDown := range []bool{true, false} {
				f.setInterceptor(func(w http.ResponseWriter, r *http.Request, _ http.Handler) bool {
					isRequested := func(revision revtree.RevisionID) bool {
						return strings.HasSuffix(r.URL.Path, "/_bulk_get") && bytes.Contains(readRequestBody(r), []byte(revision.String()))
					}
					switch {
					case isDown && isRequested(unreadable) && test.failsWholeRequest:
						w.WriteHeader(http.StatusInternalServerError)
					case isDown && isRequested(unreadable):
						fmt.Fprint(w, `{"results":[{"docs":[{"error":{"error":"internal_fabric_error","reason":"timeout"}}]}]}`)
					case isRequested(parent): // Unlike the fixture's source, CouchDB keeps that body.
						fmt.Fprintf(w, `{"results":[{"docs":[{"ok":{"_id":"order","_rev":"%s","channels":["crew"]}}]}]}`, parent)
					default:
						return false
					}
					return true
				})
				if failureCount := f.replicate().WriteFailures; (failureCount > 0) != isDown {
					t.Errorf("WriteFailures = %d with isDown = %v", failureCount, isDown)
				}
			}
			require.NoError(t, f.target.View("order", func(d *store.Document) error {
				if channels := d.State.CurrentChannels(); !slices.Equal(channels, []string{"crew"}) {
					t.Errorf("the deleted order has the channels %q, expected [crew]", channels)
				}
				return nil
			}))
		})
	}
}
