package couchclient_test

import (
	"bytes"
	"crypto/md5"
	"fmt"
	"hash/crc32"
	"net/http"
	"net/http/httptest"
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

// A cluster answers 201 to replicated writes whatever its quorum, and 202 to a local document on a shard without one.
func TestPushFailsWhileAShardLacksItsQuorum(t *testing.T) {
	t.Parallel()
	for name, firstDegradedHash := range map[string]uint32{"every shard": 0, "one of 256 shards": 0xff000000} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, true)
			writeDocuments(t, f.local, "order-", 3)
			f.setInterceptor(func(w http.ResponseWriter, r *http.Request, next http.Handler) bool {
				id := strings.TrimPrefix(r.URL.Path, "/"+databaseName+"/")
				switch {
				case id == "_shards" && firstDegradedHash > 0:
					fmt.Fprint(w, `{"shards":{"00000000-feffffff":["a","b"],"ff000000-ffffffff":["a","c"]}}`)
				case r.Method == http.MethodPut && crc32.ChecksumIEEE([]byte(id)) >= firstDegradedHash:
					next.ServeHTTP(httptest.NewRecorder(), r)
					w.WriteHeader(http.StatusAccepted)
				default:
					return false
				}
				return true
			})
			if _, err := couchclient.Replicate(t.Context(), f.buildOptions()); err == nil || !strings.Contains(err.Error(), "write quorum") {
				t.Fatalf("Replicate() = %v, expected an error about the write quorum", err)
			}
			f.setInterceptor(nil)
			f.takeRequestCount("")
			f.replicate()
			if count := f.takeRequestCount("/_bulk_docs"); count != 1 {
				t.Errorf("the documents were sent again in %d requests, expected 1", count)
			}
		})
	}
}

func TestPullDetectsRestoreOfSourceThatRefusesCheckpoints(t *testing.T) {
	checkPullDetectsRestore(t, func(r *http.Request) bool { return r.Method == http.MethodPut })
}

func TestPullDetectsRestoreOfSourceThatAlsoRefusesRevsDiff(t *testing.T) {
	checkPullDetectsRestore(t, func(r *http.Request) bool {
		return r.Method == http.MethodPut || strings.HasSuffix(r.URL.Path, "_revs_diff")
	})
}

// The source answers as CouchDB does, which has no record of a pruned revision.
func TestPullDoesNotTakeAPrunedRevisionForARestore(t *testing.T) {
	f := newFixture(t, false)
	require.NoError(t, f.remote.Database().SetRevsLimit(2))
	var mutex sync.Mutex
	ids, revisions, diffCount := []string{"first", "second"}, make([]revtree.RevisionID, 2), 0
	editDocument := func(index int) {
		for range 3 {
			revisions[index] = writeEdits(t, f.remote, store.Edit{ID: ids[index], Parent: revisions[index], Body: []byte("{}")})
		}
	}
	editDocument(0)
	editDocument(1)
	writeDocuments(t, f.remote, "order-", 3)
	f.setInterceptor(func(w http.ResponseWriter, r *http.Request, _ http.Handler) bool {
		if !strings.HasSuffix(r.URL.Path, "_revs_diff") {
			return false
		}
		mutex.Lock()
		defer mutex.Unlock()
		index := diffCount % len(ids)
		diffCount++
		fmt.Fprintf(w, `{%q:{"missing":[%q]}}`, ids[index], revisions[index].String())
		editDocument(index)
		return true
	})
	if statistics := f.replicate(); statistics.LastError != "" || diffCount == 0 {
		t.Errorf("LastError = %q after %d requests of _revs_diff, expected no error", statistics.LastError, diffCount)
	}
	f.requireConverged()
}

func TestPullDoesNotTakeALostBranchForAPrunedRevision(t *testing.T) {
	f := newFixture(t, false)
	require.NoError(t, f.remote.Database().SetRevsLimit(2))
	var winner revtree.RevisionID
	for range 5 {
		winner = writeEdits(t, f.remote, store.Edit{ID: "order", Parent: winner, Body: []byte("{}")})
	}
	branch, err := revtree.ParseRevisionID("1-a")
	require.NoError(t, err)
	writeEdits(t, f.remote, store.Edit{ID: "order", Path: []revtree.RevisionID{branch}, Body: []byte("{}")})
	var hasAnswered, hasRestarted atomic.Bool
	f.setInterceptor(func(w http.ResponseWriter, r *http.Request, _ http.Handler) bool {
		if !strings.HasSuffix(r.URL.Path, "_revs_diff") || hasAnswered.Swap(true) {
			return false
		}
		fmt.Fprint(w, `{"order":{"missing":["1-a"]}}`)
		return true
	})
	options := f.buildOptions()
	options.OnProgress = func(statistics couchclient.Statistics) {
		hasRestarted.CompareAndSwap(false, strings.Contains(statistics.LastError, "restored"))
	}
	_, err = couchclient.Replicate(t.Context(), options)
	require.NoError(t, err)
	if !hasRestarted.Load() {
		t.Error("the pull has not detected the loss of the branch")
	}
}

func checkPullDetectsRestore(t *testing.T, isRefused func(*http.Request) bool) {
	t.Helper()
	f := newFixture(t, false)
	var hasRestored atomic.Bool
	feedRequestCount := 0
	remote := newRestorableRemote(f, func(remote *restorableRemote, w http.ResponseWriter, r *http.Request) bool {
		// Both readers have passed the first page when the restore undoes it.
		if strings.HasSuffix(r.URL.Path, "_changes") {
			if feedRequestCount++; feedRequestCount == 3 {
				remote.restoreLocked(0)
				remote.writeSourceLocked("new-", 600)
				hasRestored.Store(true)
			}
		}
		if isRefused(r) {
			w.WriteHeader(http.StatusForbidden)
		}
		return isRefused(r)
	})
	remote.writeSource("undone-", 550)
	f.replicate()
	if ids := remote.listMissingIDs(); len(ids) > 0 || !hasRestored.Load() {
		t.Errorf("the target lacks %d documents; restored: %t", len(ids), hasRestored.Load())
	}
}

func TestPullDetectsARestoreAfterEachReader(t *testing.T) {
	f := newFixture(t, false)
	feedRequestCount, backup := 0, -1
	remote := newRestorableRemote(f, func(remote *restorableRemote, _ http.ResponseWriter, r *http.Request) bool {
		if backup >= 0 {
			remote.restoreLocked(backup)
			backup = -1
		}
		if strings.HasSuffix(r.URL.Path, "_changes") {
			if feedRequestCount++; feedRequestCount <= 2 {
				backup = len(remote.writeLog)
				remote.writeSourceLocked(fmt.Sprintf("undone-%d-", feedRequestCount), 20)
			}
		}
		return false
	})
	remote.writeSource("first-", 5)
	f.replicate()
	remote.writeSource("new-", 30)
	f.replicate()
	if ids := remote.listMissingIDs(); len(ids) > 0 {
		t.Errorf("the target lacks %v", ids)
	}
}

func TestOneFailingDocumentHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	type respond = func(http.ResponseWriter, *http.Request, http.Handler)
	answerInternalError := func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
		w.WriteHeader(http.StatusInternalServerError)
	}
	for name, test := range map[string]struct {
		isPush  bool
		path    string
		respond respond
	}{
		"validation error":    {true, "/photo", answerInternalError},
		"unreadable download": {false, "/photo/a.png", answerInternalError},
		"object as reason": {true, "/_bulk_docs", func(w http.ResponseWriter, r *http.Request, next http.Handler) {
			rewriteResponse(w, r, next, "[]", `[{"id":"order-0","rev":"1-a","error":"forbidden","reason":{"field":"status"}}]`)
		}},
		"invalid gzip": {false, "/photo/a.png", func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
			w.Header().Set("Content-Encoding", "gzip")
			fmt.Fprint(w, "not gzip")
		}},
		"oversized body": {false, "/_bulk_get", func(w http.ResponseWriter, r *http.Request, next http.Handler) {
			rewriteResponse(w, r, next, `"index":1,`, `"padding":"`+strings.Repeat("x", 130<<20)+`",`)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, test.isPush)
			writeEdits(t, f.source, store.Edit{ID: "photo", Attachments: []revtree.Attachment{storeAttachment(t, f.source, "a.png", []byte("a"))}})
			writeDocuments(t, f.source, "order-", 3)
			f.setInterceptor(func(w http.ResponseWriter, r *http.Request, next http.Handler) bool {
				isSelected := strings.HasSuffix(r.URL.Path, test.path)
				if isSelected {
					test.respond(w, r, next)
				}
				return isSelected
			})
			if statistics := f.replicate(); statistics.DocumentsWritten != 3 || statistics.WriteFailures != 1 {
				t.Errorf("statistics = %+v, expected 3 revisions written and 1 failure", statistics)
			}
		})
	}
}

func TestContinuousPushRetriesARefusal(t *testing.T) {
	f := newFixture(t, true)
	writeDocuments(t, f.source, "order-", 1)
	var once sync.Once
	f.setInterceptor(func(w http.ResponseWriter, r *http.Request, _ http.Handler) (isRefused bool) {
		if strings.HasSuffix(r.URL.Path, "/_bulk_docs") {
			once.Do(func() {
				fmt.Fprint(w, `[{"id":"order-0","rev":"1-a","error":"forbidden","reason":"maintenance"}]`)
				isRefused = true
			})
		}
		return isRefused
	})
	f.startContinuous()
	require.WaitUntil(t, "convergence", f.isConverged)
}

func TestPullSendsNoEmptySelectorInAConjunction(t *testing.T) {
	f := newFixture(t, false)
	writeDocuments(t, f.source, "order-", 3)
	f.setInterceptor(func(w http.ResponseWriter, r *http.Request, _ http.Handler) bool {
		matchesNothing := bytes.Contains(readRequestBody(r), []byte(`"$and":[{}`)) // as in CouchDB
		if matchesNothing {
			fmt.Fprint(w, `{"results":[],"last_seq":"0"}`)
		}
		return matchesNothing
	})
	options := f.buildOptions()
	options.Selector = []byte(`{ }`)
	_, err := couchclient.Replicate(t.Context(), options)
	require.NoError(t, err)
	f.requireConverged()
}

func TestPullCopiesNoLiveLeafOutsideItsChannels(t *testing.T) {
	f := newFixture(t, false)
	writeEdits(t, f.source,
		store.Edit{ID: "resolved", Body: []byte(`{"channels":["other"]}`), Channels: []string{"other"}},
		store.Edit{ID: "resolved", Body: []byte(`{}`), Deleted: true, Path: []revtree.RevisionID{revtree.NewHashedRevisionID(1, [16]byte{1})}})
	options := f.buildOptions()
	options.Channels = []string{"crew"}
	_, err := couchclient.Replicate(t.Context(), options)
	require.NoError(t, err)
	if count := f.target.Database().Info().DocumentCount; count != 0 {
		t.Errorf("the target has %d live documents, expected 0", count)
	}
}

func TestDigestOfEncodedAttachmentSelectsNoHeldContent(t *testing.T) {
	f := newFixture(t, false)
	attachments := []revtree.Attachment{storeAttachment(t, f.source, "log", []byte("compressed bytes"))}
	parent := writeEdits(t, f.source, store.Edit{ID: "order", Attachments: attachments})
	f.replicate()
	writeEdits(t, f.source, store.Edit{ID: "order", Parent: parent, Attachments: attachments})
	f.setInterceptor(func(w http.ResponseWriter, r *http.Request, next http.Handler) bool {
		return r.URL.Query().Has("att_encoding_info") && rewriteResponse(w, r, next, `"stub":true`, `"stub":true,"encoding":"gzip"`)
	})
	f.takeRequestCount("")
	f.replicate()
	if count := f.takeRequestCount("/order/log"); count != 1 {
		t.Errorf("the attachment was downloaded %d times, expected 1", count)
	}
}

func TestPushSendsAnAttachmentThatChangedUnderAnOldRevisionPosition(t *testing.T) {
	f := newFixture(t, true)
	parent := writeEdits(t, f.source, store.Edit{ID: "order", Attachments: []revtree.Attachment{storeAttachment(t, f.source, "photo", []byte("first"))}})
	f.replicate()
	copied := storeAttachment(t, f.source, "photo", []byte("copied content"))
	copied.RevisionPosition = 1
	writeEdits(t, f.source, store.Edit{ID: "order", Path: []revtree.RevisionID{revtree.NewHashedRevisionID(2, md5.Sum(nil)), parent}, Attachments: []revtree.Attachment{copied}})
	var bodies [][]byte
	f.setInterceptor(func(_ http.ResponseWriter, r *http.Request, _ http.Handler) bool {
		if r.Method == http.MethodPut && strings.HasSuffix(r.URL.Path, "/order") {
			f.mutex.Lock()
			defer f.mutex.Unlock()
			bodies = append(bodies, readRequestBody(r))
		}
		return false
	})
	f.replicate()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	// CouchDB resolves a stub by its name alone.
	if len(bodies) == 0 || slices.ContainsFunc(bodies, func(body []byte) bool { return !bytes.Contains(body, []byte("copied content")) }) {
		t.Errorf("the requests are %q, expected each to have the new content", bodies)
	}
}

func TestPushCountsAnEditedFailingDocumentOnce(t *testing.T) {
	f := newFixture(t, true)
	var revision revtree.RevisionID
	for range 2 {
		// The target validates the channels in the body.
		revision = writeEdits(t, f.local, store.Edit{ID: "order", Parent: revision, Body: []byte(`{"channels":5}`)})
		if statistics := f.replicate(); statistics.WriteFailures != 1 || len(statistics.Failures) != 1 {
			t.Errorf("WriteFailures = %d with %+v, expected 1", statistics.WriteFailures, statistics.Failures)
		}
	}
}
