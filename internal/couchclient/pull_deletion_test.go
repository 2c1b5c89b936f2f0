package couchclient_test

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/knownbug"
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
					switch {
					case !isDown || !strings.HasSuffix(r.URL.Path, "/_bulk_get") || !bytes.Contains(readRequestBody(r), []byte(unreadable.String())):
						return answerWithCrewRevision(w, r, parent)
					case test.failsWholeRequest:
						w.WriteHeader(http.StatusInternalServerError)
					default:
						fmt.Fprint(w, `{"results":[{"docs":[{"error":{"error":"internal_fabric_error","reason":"timeout"}}]}]}`)
					}
					return true
				})
				if failureCount := f.replicate().WriteFailures; (failureCount > 0) != isDown {
					t.Errorf("WriteFailures = %d with isDown = %v", failureCount, isDown)
				}
			}
			requireCrewChannel(t, f.target)
		})
	}
}

func requireCrewChannel(t *testing.T, handle *store.Handle) {
	t.Helper()
	require.NoError(t, handle.View("order", func(d *store.Document) error {
		if channels := d.State.CurrentChannels(); !slices.Equal(channels, []string{"crew"}) {
			t.Errorf("the order has the channels %q, expected [crew]", channels)
		}
		return nil
	}))
}

// answerWithCrewRevision answers a _bulk_get that names revision, as if only that had a body. Unlike the fixture's source, CouchDB keeps superseded bodies.
func answerWithCrewRevision(w http.ResponseWriter, r *http.Request, revision revtree.RevisionID) bool {
	var input struct {
		References []struct {
			Revision string `json:"rev"`
		} `json:"docs"`
	}
	if body := readRequestBody(r); !strings.HasSuffix(r.URL.Path, "/_bulk_get") || !bytes.Contains(body, []byte(revision.String())) || json.Unmarshal(body, &input) != nil {
		return false
	}
	var results []string
	for _, reference := range input.References {
		item := `{"error":{"error":"not_found","reason":"missing"}}`
		if reference.Revision == revision.String() {
			item = fmt.Sprintf(`{"ok":{"_id":"order","_rev":"%s","channels":["crew"]}}`, revision)
		}
		results = append(results, `{"docs":[`+item+`]}`)
	}
	fmt.Fprintf(w, `{"results":[%s]}`, strings.Join(results, ","))
	return true
}

// copyResolvedAndDeletedOrder pulls an order whose winner is the tombstone of a resolution. The source has compacted that one's parent.
func copyResolvedAndDeletedOrder(f *fixture, deletion store.Edit) {
	live := store.Edit{ID: "order", Body: []byte(`{"channels":["crew"]}`), Channels: []string{"crew"}}
	root := writeEdits(f.t, f.source, live)
	live.Parent = root
	kept := writeEdits(f.t, f.source, live)
	path := []revtree.RevisionID{revtree.NewHashedRevisionID(4, [16]byte{4}), revtree.NewHashedRevisionID(3, [16]byte{3}), revtree.NewHashedRevisionID(2, [16]byte{2}), root}
	deletion.ID, deletion.Parent, deletion.Deleted = "order", kept, true
	writeEdits(f.t, f.source, deletion, store.Edit{ID: "order", Path: path, Deleted: true})
	f.setInterceptor(func(w http.ResponseWriter, r *http.Request, _ http.Handler) bool {
		return answerWithCrewRevision(w, r, kept)
	})
	f.replicate()
}

// Bug 1633.
func TestCopiedDeletionGetsTheChannelsOfALosingTombstonesParent(t *testing.T) {
	f := newFixture(t, false)
	copyResolvedAndDeletedOrder(f, store.Edit{})
	requireCrewChannel(t, f.target)
}

func TestCopiedDeletionGetsTheChannelsOfALosingTombstone(t *testing.T) {
	knownbug.ExpectFailure(t, 1634, "the order has the channels []")
	f := newFixture(t, false)
	copyResolvedAndDeletedOrder(f, store.Edit{Body: []byte(`{"channels":["crew"]}`), Channels: []string{"crew"}})
	requireCrewChannel(t, f.target)
}

// newChannelEdit returns a revision of the order in channel.
func newChannelEdit(parent revtree.RevisionID, channel string) store.Edit {
	return store.Edit{ID: "order", Parent: parent, Body: fmt.Appendf(nil, `{"channels":[%q]}`, channel), Channels: []string{channel}}
}

func TestCopiedReassignmentHoldsBesideAFormerCrewsLosingEdit(t *testing.T) {
	f := newFixture(t, false)
	root := writeEdits(t, f.source, newChannelEdit(revtree.RevisionID{}, "former"))
	moved := writeEdits(t, f.source, newChannelEdit(root, "crew"))
	loser := newChannelEdit(revtree.RevisionID{}, "former")
	loser.Path = []revtree.RevisionID{revtree.NewHashedRevisionID(2, [16]byte{2}), root}
	writeEdits(t, f.source, newChannelEdit(moved, "crew"), loser)
	f.replicate()
	requireCrewChannel(t, f.target)
}

// copyReassignedAndDeletedOrder pulls an order before its reassignment to crew, and again after deletion.
// At first the source fails to read the reassignment.
func copyReassignedAndDeletedOrder(f *fixture, deletion store.Edit, isCompacted bool) {
	root := writeEdits(f.t, f.source, newChannelEdit(revtree.RevisionID{}, "former"))
	f.replicate()
	moved := writeEdits(f.t, f.source, newChannelEdit(root, "crew"))
	deletion.ID, deletion.Parent, deletion.Deleted = "order", moved, true
	writeEdits(f.t, f.source, deletion)
	f.refuseRequests("/_bulk_get", moved.String(), http.StatusInternalServerError)
	f.requireOneFailure(0)
	f.setInterceptor(func(w http.ResponseWriter, r *http.Request, _ http.Handler) bool {
		return !isCompacted && answerWithCrewRevision(w, r, moved)
	})
	f.replicate()
	f.requireConverged()
}

// Bug 1636.
func TestDeletionThatFollowsAnUncopiedReassignmentReachesTheLastCrew(t *testing.T) {
	f := newFixture(t, false)
	copyReassignedAndDeletedOrder(f, store.Edit{}, false)
	requireCrewChannel(t, f.target)
}

// Bug 1636.
func TestTombstoneWithChannelsStandsForACompactedReassignment(t *testing.T) {
	f := newFixture(t, false)
	copyReassignedAndDeletedOrder(f, newChannelEdit(revtree.RevisionID{}, "crew"), true)
	requireCrewChannel(t, f.target)
}

func TestDeletionThatFollowsACompactedReassignmentReachesTheLastCrew(t *testing.T) {
	knownbug.ExpectFailure(t, 1636, `the order has the channels ["former"]`)
	f := newFixture(t, false)
	copyReassignedAndDeletedOrder(f, store.Edit{}, true)
	requireCrewChannel(t, f.target)
}

// Bug 1634. The common ancestor and the winning tombstone name crew, so the losing branch has the reassignment.
func TestCopiedDeletionGetsTheChannelsOfTheBranchThatHasChangedThem(t *testing.T) {
	f := newFixture(t, false)
	resolution, deletion := newBranchEdit("zba", "crew"), newBranchEdit("dca", "other")
	resolution.Deleted, deletion.Deleted = true, true
	writeEdits(t, f.source, resolution, deletion)
	f.setInterceptor(func(w http.ResponseWriter, r *http.Request, _ http.Handler) bool {
		return answerWithCrewRevision(w, r, resolution.Path[2])
	})
	f.replicate()
	requireOrderRouting(t, f.target, "other")
}
