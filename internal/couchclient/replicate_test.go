package couchclient_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/portmere/coppice/internal/couchclient"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

func TestReplicateCopiesLeavesAndResumes(t *testing.T) {
	forEachDirection(t, func(t *testing.T, f *fixture) {
		writeDocuments(t, f.source, "order/", 1100)
		parent := writeEdits(t, f.source, store.Edit{ID: "deleted", Body: []byte(`{}`)})
		writeEdits(t, f.source, store.Edit{ID: "deleted", Parent: parent, Deleted: true, Body: []byte(`{}`)})
		// These leaves together exceed one batch.
		for index := range 40 {
			body := fmt.Appendf(nil, `{"text":%q}`, strings.Repeat("x", 120_000))
			writeEdits(t, f.source, store.Edit{ID: "wide", Body: body, Path: []revtree.RevisionID{revtree.NewHashedRevisionID(2, [16]byte{byte(index)}), parent}})
		}
		if statistics := f.replicate(); statistics.DocumentsWritten != 1141 || statistics.WriteFailures != 0 {
			t.Errorf("statistics = %+v, expected 1141 revisions written", statistics)
		}
		f.requireConverged()
		f.takeRequestCount("")
		f.replicate()
		if count := f.takeRequestCount("/orders"); count > 3 {
			t.Errorf("a replication with nothing to copy sent %d requests, expected at most 3", count)
		}
	})
}

func TestUnchangedAttachmentIsTransferredOnce(t *testing.T) {
	forEachDirection(t, func(t *testing.T, f *fixture) {
		photo := bytes.Repeat([]byte("photo"), 100_000)
		parent := writeEdits(t, f.source, store.Edit{ID: "_design/a+b", Body: []byte(`{}`), Attachments: []revtree.Attachment{
			storeAttachment(t, f.source, "a/photo 1.png", photo), storeAttachment(t, f.source, "empty", nil),
		}})
		f.replicate()
		f.requireConverged()
		writeEdits(t, f.source, store.Edit{
			ID: "_design/a+b", Parent: parent, Body: []byte(`{}`), AttachmentStubs: []store.AttachmentStub{{Name: "a/photo 1.png"}},
			Attachments: []revtree.Attachment{storeAttachment(t, f.source, "note", []byte("note"))},
		})
		f.setInterceptor(func(_ http.ResponseWriter, r *http.Request, _ http.Handler) bool {
			if strings.Contains(r.URL.Path, "photo") || r.ContentLength > int64(len(photo)) {
				t.Errorf("%s %s transfers the photo again", r.Method, r.URL.Path)
			}
			return false
		})
		f.replicate()
		f.requireConverged()
	})
}

func TestPushSurvivesRemovalOfAttachment(t *testing.T) {
	for _, compacts := range []bool{false, true} {
		t.Run(fmt.Sprint("compacts=", compacts), func(t *testing.T) {
			f := newFixture(t, true)
			writeDocuments(t, f.source, "plain-", 1)
			parent := writeEdits(t, f.source, store.Edit{ID: "order", Attachments: []revtree.Attachment{storeAttachment(t, f.source, "a", []byte("old"))}})
			var once sync.Once
			f.setInterceptor(func(_ http.ResponseWriter, r *http.Request, _ http.Handler) bool {
				if strings.HasSuffix(r.URL.Path, "_bulk_docs") {
					once.Do(func() {
						writeEdits(t, f.source, store.Edit{ID: "order", Parent: parent})
						if compacts {
							require.NoError(t, f.source.Database().Compact(t.Context()))
						}
					})
				}
				return false
			})
			if failures := f.replicate().Failures; len(failures) != 0 || len(readLeaves(t, f.target)["order"]) != 1 {
				t.Errorf("failures = %+v, expected none and the document on the target", failures)
			}
		})
	}
}

// A target does not list a document that the credential may write but not read.
func TestPushPassesARevisionThatTheTargetNeverLists(t *testing.T) {
	f := newFixture(t, true)
	hidden := writeEdits(t, f.source, store.Edit{ID: "hidden"})
	f.setInterceptor(func(w http.ResponseWriter, r *http.Request, _ http.Handler) bool {
		isHidden := strings.HasSuffix(r.URL.Path, "_revs_diff") && bytes.Contains(readRequestBody(r), []byte("hidden"))
		if isHidden {
			fmt.Fprintf(w, `{"hidden":{"missing":[%q]}}`, hidden)
		}
		return isHidden
	})
	if statistics := f.replicate(); len(statistics.Failures) != 1 || statistics.LastSequence != "1" || !f.isConverged() {
		t.Errorf("statistics = %+v, expected one failure, sequence 1 and the document on the target", statistics)
	}
}

func TestFiltersCombine(t *testing.T) {
	forEachDirection(t, func(t *testing.T, f *fixture) {
		for id, channel := range map[string]string{"a": "north", "b": "north", "c": "south", "d": "north"} {
			writeEdits(t, f.source, store.Edit{ID: id, Channels: []string{channel}, Body: fmt.Appendf(nil, `{"channels":[%q],"name":%q}`, channel, id)})
		}
		options := f.buildOptions()
		options.Channels, options.DocumentIDs, options.Selector = []string{"north"}, []string{"a", "b", "c"}, []byte(`{"name":{"$ne":"a"}}`)
		_, err := couchclient.Replicate(t.Context(), options)
		require.NoError(t, err)
		if ids := slices.Sorted(maps.Keys(readLeaves(t, f.target))); !slices.Equal(ids, []string{"b"}) {
			t.Errorf("target holds %v, expected [b]", ids)
		}
		f.replicate() // another filter has another checkpoint
		f.requireConverged()
	})
}

func TestEmptyDocumentIDsSelectNothing(t *testing.T) {
	forEachDirection(t, func(t *testing.T, f *fixture) {
		writeDocuments(t, f.source, "order-", 3)
		options := f.buildOptions()
		options.DocumentIDs = []string{}
		if statistics, err := couchclient.Replicate(t.Context(), options); err != nil || statistics.DocumentsWritten != 0 {
			t.Errorf("Replicate() = %+v, %v, expected no revision written", statistics, err)
		}
		f.replicate() // must not resume from the checkpoint of the empty filter
		f.requireConverged()
	})
}

func TestReplicateSurvivesFailingRequests(t *testing.T) {
	forEachDirection(t, func(t *testing.T, f *fixture) {
		writeDocuments(t, f.source, "order-", 1600)
		var bulkCount atomic.Int64
		f.setInterceptor(func(w http.ResponseWriter, r *http.Request, _ http.Handler) bool {
			if !strings.Contains(r.URL.Path, "_bulk") {
				return false
			}
			switch bulkCount.Add(1) {
			case 1:
				panic(http.ErrAbortHandler)
			case 3:
				w.WriteHeader(http.StatusTooManyRequests)
			case 5:
				w.Write([]byte(`{"results":[]}`))
			default:
				return false
			}
			return true
		})
		f.replicate()
		f.requireConverged()
	})
}

func TestThrottledRequestIsRepeatedWithinItsSession(t *testing.T) {
	forEachDirection(t, func(t *testing.T, f *fixture) {
		writeDocuments(t, f.source, "order-", 20)
		photo := storeAttachment(t, f.source, "photo", make([]byte, 1<<20))
		writeEdits(t, f.source, store.Edit{ID: "album", Body: []byte("{}"), Attachments: []revtree.Attachment{photo}})
		var throttled sync.Map
		f.setInterceptor(func(w http.ResponseWriter, r *http.Request, _ http.Handler) bool {
			_, isRepeated := throttled.LoadOrStore(r.Method+r.URL.Path, true)
			if !isRepeated {
				readRequestBody(r)
				w.WriteHeader(http.StatusTooManyRequests)
			}
			return !isRepeated
		})
		options := f.buildOptions()
		options.OnProgress = func(statistics couchclient.Statistics) {
			if statistics.LastError != "" {
				t.Errorf("a session failed with %s", statistics.LastError)
			}
		}
		_, err := couchclient.Replicate(t.Context(), options)
		require.NoError(t, err)
		f.requireConverged()
	})
}

func TestCheckpointNeverPassesAnUnfinishedPage(t *testing.T) {
	forEachDirection(t, func(t *testing.T, f *fixture) {
		writeDocuments(t, f.source, "order-", 1600)
		f.setInterceptor(func(w http.ResponseWriter, r *http.Request, _ http.Handler) bool {
			// A pull's _revs_diff belongs to the reading of the feed, not to the page's copy.
			isFeedCheck := !f.push && strings.HasSuffix(r.URL.Path, "_revs_diff")
			if isFeedCheck || !bytes.Contains(readRequestBody(r), []byte(`"order-700"`)) {
				return false
			}
			require.WaitUntil(t, "the other pages and a checkpoint", func() bool {
				return f.target.Database().Info().DocumentCount == 1100 && f.hasCheckpoint()
			})
			w.WriteHeader(http.StatusTeapot)
			return true
		})
		if _, err := couchclient.Replicate(t.Context(), f.buildOptions()); err == nil {
			t.Fatal("Replicate returned no error for a page that failed")
		}
		f.setInterceptor(nil)
		f.replicate()
		f.requireConverged()
	})
}

func TestContinuousReplicationDetectsRecreatedTarget(t *testing.T) {
	f := newFixture(t, true)
	writeDocuments(t, f.source, "before-", 3)
	f.startContinuous()
	require.WaitUntil(t, "a checkpoint", func() bool { return f.hasCheckpoint() })
	require.NoError(t, f.remoteStore.DeleteDatabase(databaseName))
	recreated, err := f.remoteStore.CreateDatabase(databaseName)
	require.NoError(t, err)
	f.target = recreated.WithAccess(store.FullAccess)
	writeDocuments(t, f.source, "after-", 3)
	require.WaitUntil(t, "convergence", f.isConverged)
}

func TestTargetRecreatedDuringCheckpointWriteIsRefilled(t *testing.T) {
	f := newFixture(t, true)
	writeDocuments(t, f.source, "before-", 3)
	arrived, resumed := make(chan struct{}), make(chan struct{})
	var once sync.Once
	f.setInterceptor(func(_ http.ResponseWriter, r *http.Request, _ http.Handler) bool {
		if r.Method == http.MethodPut && bytes.Contains(readRequestBody(r), []byte("recorded_seq")) {
			once.Do(func() {
				close(arrived)
				<-resumed
			})
		}
		return false
	})
	f.startContinuous()
	<-arrived
	deleteError := f.remoteStore.DeleteDatabase(databaseName)
	recreated, err := f.remoteStore.CreateDatabase(databaseName)
	close(resumed)
	require.NoError(t, errors.Join(deleteError, err))
	f.target = recreated.WithAccess(store.FullAccess)
	require.WaitUntil(t, "convergence", f.isConverged)
}

func TestContinuousReplicationReconnects(t *testing.T) {
	forEachDirection(t, func(t *testing.T, f *fixture) {
		f.setInterceptor(func(http.ResponseWriter, *http.Request, http.Handler) bool { panic(http.ErrAbortHandler) })
		f.startContinuous()
		require.WaitUntil(t, "a failed request", func() bool { return f.takeRequestCount("/orders") > 0 })
		f.setInterceptor(nil)
		for _, prefix := range []string{"first-", "second-"} {
			writeDocuments(t, f.source, prefix, 3)
			require.WaitUntil(t, "convergence", f.isConverged)
		}
	})
}

func TestRefusedRevisionIsNamedAndRetried(t *testing.T) {
	for name, c := range map[string]struct {
		push      bool
		intercept interceptor
	}{
		"request too large": {true, func(w http.ResponseWriter, r *http.Request, _ http.Handler) bool {
			refused := strings.HasSuffix(r.URL.Path, "_bulk_docs") && bytes.Contains(readRequestBody(r), []byte(`"order-7"`))
			if refused {
				w.WriteHeader(http.StatusRequestEntityTooLarge)
			}
			return refused
		}},
		"duplicate name": {false, func(w http.ResponseWriter, r *http.Request, next http.Handler) bool {
			return rewriteResponse(w, r, next, `"index":7,`, `"index":7,"index":7,`)
		}},
		"unreadable on the source": {false, func(w http.ResponseWriter, r *http.Request, next http.Handler) bool {
			return rewriteResponse(w, r, next, `"ok":{"_id":"order-7"`, `"error":{"error":"internal_fabric_error"`)
		}},
		"invalid channels": {false, func(w http.ResponseWriter, r *http.Request, next http.Handler) bool {
			return rewriteResponse(w, r, next, `"index":7,`, `"channels":7,`)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, c.push)
			writeDocuments(t, f.source, "order-", 20)
			f.setInterceptor(c.intercept)
			for range 2 {
				if failures := f.replicate().Failures; len(failures) != 1 || failures[0].ID != "order-7" || len(readLeaves(t, f.target)) != 19 {
					t.Fatalf("failures = %+v, expected only order-7", failures)
				}
			}
			f.setInterceptor(nil)
			if failures := f.replicate().Failures; len(failures) != 0 {
				t.Errorf("failures = %+v, expected none", failures)
			}
			f.requireConverged()
		})
	}
}

func TestFailuresBeyondTheListAreRetried(t *testing.T) {
	f := newFixture(t, false)
	writeDocuments(t, f.source, "order-", 1600)
	f.setInterceptor(func(w http.ResponseWriter, r *http.Request, next http.Handler) bool {
		return rewriteResponse(w, r, next, `"exact"`, `"channels"`)
	})
	if statistics := f.replicate(); statistics.WriteFailures != 1600 {
		t.Errorf("WriteFailures = %d, expected 1600", statistics.WriteFailures)
	}
	f.setInterceptor(nil)
	f.replicate()
	f.requireConverged()
}

func TestDamagedAttachmentIsNotStored(t *testing.T) {
	f := newFixture(t, false)
	writeEdits(t, f.source, store.Edit{ID: "order", Body: []byte(`{}`), Attachments: []revtree.Attachment{storeAttachment(t, f.source, "a", []byte("intact"))}})
	f.setInterceptor(func(w http.ResponseWriter, r *http.Request, next http.Handler) bool {
		return rewriteResponse(w, r, next, "intact", "broken")
	})
	if failures := f.replicate().Failures; len(failures) != 1 || !strings.Contains(failures[0].Reason, "digest") || len(readLeaves(t, f.target)) != 0 {
		t.Errorf("failures = %+v, expected a digest mismatch and an empty target", failures)
	}
}

func TestPullFromSourceThatRefusesCheckpoints(t *testing.T) {
	f := newFixture(t, false)
	writeDocuments(t, f.source, "order-", 3)
	f.setInterceptor(func(w http.ResponseWriter, r *http.Request, _ http.Handler) bool {
		if r.Method == http.MethodPut {
			w.WriteHeader(http.StatusForbidden)
		}
		return r.Method == http.MethodPut
	})
	f.replicate()
	f.requireConverged()
}

func TestErrorsNameTheCauseAndNoPassword(t *testing.T) {
	f := newFixture(t, true)
	for remoteURL, expected := range map[string]string{
		strings.Replace(f.url, password, "in"+password, 1): "HTTP 401",
		f.url + "-absent":                       "HTTP 404",
		strings.TrimSuffix(f.url, databaseName): "must have the form",
		f.url + "/%zz":                          "must have the form",
	} {
		options := f.buildOptions()
		options.RemoteURL = remoteURL
		if _, err := couchclient.Replicate(t.Context(), options); err == nil || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), password) {
			t.Errorf("error = %v, expected %q and no password", err, expected)
		}
	}
	options := f.buildOptions()
	options.Selector = []byte(`[`)
	if _, err := couchclient.Replicate(t.Context(), options); !errors.Is(err, couchclient.ErrInvalidOptions) {
		t.Errorf("error = %v, expected ErrInvalidOptions", err)
	}
}

func TestPushCreatesTarget(t *testing.T) {
	f := newFixture(t, true)
	options := f.buildOptions()
	options.RemoteURL, options.CreateTarget = f.url+"-new", true
	_, err := couchclient.Replicate(t.Context(), options)
	require.NoError(t, err)
	_, err = f.remoteStore.Database(databaseName + "-new")
	require.NoError(t, err)
}
