package couchclient_test

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/portmere/coppice/internal/couchclient"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

// isAttachmentTransfer matches the download or upload of the attachment that writeSourceAttachment has written.
func isAttachmentTransfer(r *http.Request) bool {
	return strings.HasPrefix(r.URL.Path+"/", "/"+databaseName+"/order/")
}

func TestFailingTransferIsSetAsideAndRetriedByTheNextCall(t *testing.T) {
	t.Parallel()
	for name, respond := range map[string]func(http.ResponseWriter){
		"redirect":    func(w http.ResponseWriter) { w.WriteHeader(http.StatusFound) },
		"bad gateway": func(w http.ResponseWriter) { w.WriteHeader(http.StatusBadGateway) },
		"reset":       func(http.ResponseWriter) { panic(http.ErrAbortHandler) },
	} {
		t.Run(name, func(t *testing.T) {
			forEachDirection(t, func(_ *testing.T, f *fixture) {
				f.writeSourceAttachment("photo", []byte("pixels"))
				writeDocuments(f.t, f.source, "text-", 3)
				f.setInterceptor(func(w http.ResponseWriter, r *http.Request, _ http.Handler) bool {
					if isAttachmentTransfer(r) {
						respond(w)
					}
					return isAttachmentTransfer(r)
				})
				f.requireOneFailure(3)
				f.setInterceptor(nil)
				f.replicate()
				f.requireConverged()
			})
		})
	}
}

func TestTemporaryTransferErrorSetsNothingAside(t *testing.T) {
	forEachDirection(t, func(_ *testing.T, f *fixture) {
		f.writeSourceAttachment("photo", []byte("pixels"))
		var transferCount atomic.Int64
		f.setInterceptor(func(w http.ResponseWriter, r *http.Request, _ http.Handler) bool {
			isFailing := isAttachmentTransfer(r) && transferCount.Add(1) <= 2
			if isFailing {
				w.WriteHeader(http.StatusServiceUnavailable)
			}
			return isFailing
		})
		f.replicate()
		f.requireConverged()
	})
}

func TestOutageOfAllAttachmentsEndsTheirRetries(t *testing.T) {
	forEachDirection(t, func(t *testing.T, f *fixture) {
		// Eight transfers get five attempts, and at most seven more start before the last of those has failed.
		const documentCount, maxRequestCount = 40, 15*5 + 25
		for index := range documentCount {
			writeEdits(t, f.source, store.Edit{ID: fmt.Sprint("photo-", index), Body: []byte(`{}`), Attachments: []revtree.Attachment{storeAttachment(t, f.source, "photo", []byte("pixels"))}})
		}
		var requestCount atomic.Int64
		f.setInterceptor(func(w http.ResponseWriter, r *http.Request, _ http.Handler) bool {
			isTransfer := strings.Contains(r.URL.Path, "/photo-")
			if isTransfer {
				requestCount.Add(1)
				w.WriteHeader(http.StatusServiceUnavailable)
			}
			return isTransfer
		})
		if statistics := f.replicate(); statistics.WriteFailures != documentCount || requestCount.Load() > maxRequestCount {
			t.Errorf("%d failures after %d requests, expected %d after at most %d", statistics.WriteFailures, requestCount.Load(), documentCount, maxRequestCount)
		}
		f.setInterceptor(nil)
		f.replicate()
		f.requireConverged()
	})
}

func TestFailureOfTheWholeServerSetsNoTransferAside(t *testing.T) {
	forEachDirection(t, func(t *testing.T, f *fixture) {
		f.writeSourceAttachment("photo", []byte("pixels"))
		var isRevoked atomic.Bool
		f.setInterceptor(func(w http.ResponseWriter, r *http.Request, _ http.Handler) bool {
			isRevoked.CompareAndSwap(false, isAttachmentTransfer(r))
			isRefused := isRevoked.Load()
			if isRefused {
				w.WriteHeader(http.StatusForbidden)
			}
			return isRefused
		})
		if statistics, err := couchclient.Replicate(t.Context(), f.buildOptions()); err == nil || statistics.WriteFailures != 0 {
			t.Errorf("Replicate() = %+v, %v, expected an error and no failed revision", statistics, err)
		}
	})
}

func TestPushAcceptsAnArrayAsTheReplyToAWrite(t *testing.T) {
	f := newFixture(t, true)
	f.writeSourceAttachment("photo", []byte("pixels"))
	f.setInterceptor(func(w http.ResponseWriter, r *http.Request, next http.Handler) bool {
		if isAttachmentTransfer(r) {
			next.ServeHTTP(httptest.NewRecorder(), r)
			fmt.Fprint(w, "[]") // as PouchDB Server does
		}
		return isAttachmentTransfer(r)
	})
	if statistics := f.replicate(); statistics.DocumentsWritten != 1 || statistics.WriteFailures != 0 {
		t.Errorf("statistics = %+v, expected 1 revision written and no failure", statistics)
	}
}

func TestPullRefusesADecodedAttachmentOfAnotherLength(t *testing.T) {
	f := newFixture(t, false)
	f.writeSourceAttachment("form.xml", []byte("<form/>"))
	f.setInterceptor(func(w http.ResponseWriter, r *http.Request, next http.Handler) bool {
		if isAttachmentTransfer(r) {
			fmt.Fprint(w, "<html>Sign in</html>")
			return true
		}
		return rewriteResponse(w, r, next, `"stub":true`, `"stub":true,"encoding":"gzip"`)
	})
	f.requireOneFailure(0)
}

func TestPullReadsASourceThatDeniesLocalDocuments(t *testing.T) {
	f := newFixture(t, false)
	writeDocuments(t, f.source, "order-", 3)
	f.setInterceptor(func(w http.ResponseWriter, r *http.Request, _ http.Handler) bool {
		isDenied := strings.Contains(r.URL.Path, "/_local/")
		if isDenied {
			w.WriteHeader(http.StatusForbidden)
		}
		return isDenied
	})
	f.replicate()
	f.requireConverged()
}

func TestPullSplitsARequestThatIsTooLarge(t *testing.T) {
	f := newFixture(t, false)
	writeDocuments(t, f.source, "order-", 20)
	f.setInterceptor(func(w http.ResponseWriter, r *http.Request, _ http.Handler) bool {
		isTooLarge := strings.HasSuffix(r.URL.Path, "/_bulk_get") && bytes.Count(readRequestBody(r), []byte(`"id"`)) > 3
		if isTooLarge {
			w.WriteHeader(http.StatusRequestEntityTooLarge)
		}
		return isTooLarge
	})
	f.replicate()
	f.requireConverged()
}

// CouchDB answers every reference in a shard with the error of the one revision that it cannot read.
func TestPullIsolatesARevisionThatFailsItsWholeShard(t *testing.T) {
	for _, damagedID := range []string{"order-0", "order-7", "order-19"} {
		t.Run(damagedID, func(t *testing.T) {
			f := newFixture(t, false)
			writeDocuments(t, f.source, "order-", 20)
			f.setInterceptor(func(w http.ResponseWriter, r *http.Request, next http.Handler) bool {
				return strings.HasSuffix(r.URL.Path, "/_bulk_get") && bytes.Contains(readRequestBody(r), []byte(`"`+damagedID+`"`)) &&
					rewriteResponse(w, r, next, `{"ok":`, `{"error":{"error":"internal_fabric_error","reason":"file corruption"},"ignored":`)
			})
			f.requireOneFailure(19)
			f.setInterceptor(nil)
			f.replicate()
			f.requireConverged()
		})
	}
}

func TestPushIsolatesARevisionThatAProxyRefuses(t *testing.T) {
	for _, status := range []int{http.StatusForbidden, http.StatusNotAcceptable} {
		t.Run(http.StatusText(status), func(t *testing.T) {
			f := newFixture(t, true)
			writeDocuments(t, f.source, "order-", 20)
			f.refuseRequests("/_bulk_docs", `"docs"`, status)
			if statistics, err := couchclient.Replicate(t.Context(), f.buildOptions()); err == nil || statistics.WriteFailures != 0 {
				t.Errorf("Replicate() = %+v, %v, expected an error and no failed revision while every write is refused", statistics, err)
			}
			f.refuseRequests("/_bulk_docs", `"order-7"`, status)
			f.requireOneFailure(19)
			f.setInterceptor(nil)
			f.replicate()
			f.requireConverged()
		})
	}
}

// refuseRequests answers with status each request whose path ends with suffix, and whose body contains text.
func (f *fixture) refuseRequests(suffix, text string, status int) {
	f.setInterceptor(func(w http.ResponseWriter, r *http.Request, _ http.Handler) bool {
		isRefused := strings.HasSuffix(r.URL.Path, suffix) && bytes.Contains(readRequestBody(r), []byte(text))
		if isRefused {
			w.WriteHeader(status)
		}
		return isRefused
	})
}

// Bug 1630.
func TestDocumentWhoseIDAProxyRefusesIsSetAside(t *testing.T) {
	t.Parallel()
	for _, status := range []int{http.StatusForbidden, http.StatusNotAcceptable} {
		t.Run(http.StatusText(status), func(t *testing.T) {
			forEachDirection(t, func(t *testing.T, f *fixture) {
				writeDocuments(t, f.source, "order-", 20)
				f.refuseRequests("", `"order-7"`, status)
				f.requireOneFailure(19)
				f.setInterceptor(nil)
				f.replicate()
				f.requireConverged()
			})
		})
	}
}

// Bug 1630.
func TestPullIsolatesARevisionThatFailsItsWholeRequest(t *testing.T) {
	f := newFixture(t, false)
	writeDocuments(t, f.source, "order-", 20)
	f.refuseRequests("/_bulk_get", `"order-7"`, http.StatusInternalServerError)
	f.requireOneFailure(19)
	f.setInterceptor(nil)
	f.replicate()
	f.requireConverged()
}

func TestRefusalOfEveryBulkReadSetsNothingAside(t *testing.T) {
	forEachDirection(t, func(t *testing.T, f *fixture) {
		writeDocuments(t, f.source, "order-", 3)
		f.refuseRequests(map[bool]string{true: "/_revs_diff", false: "/_bulk_get"}[f.push], "", http.StatusForbidden)
		if statistics, err := couchclient.Replicate(t.Context(), f.buildOptions()); err == nil || statistics.WriteFailures != 0 {
			t.Errorf("Replicate() = %+v, %v, expected an error and no failed revision", statistics, err)
		}
	})
}

// The first request of the continuous replication gets no answer, so its session ends only if it is preempted.
func TestOneShotReplicationPreemptsAContinuousOne(t *testing.T) {
	forEachDirection(t, func(t *testing.T, f *fixture) {
		writeDocuments(t, f.source, "before-", 3)
		var isBlocked, wasPreempted atomic.Bool
		f.setInterceptor(func(_ http.ResponseWriter, r *http.Request, _ http.Handler) bool {
			if r.Header.Get("X-Caller") != "continuous" || isBlocked.Swap(true) {
				return false
			}
			<-r.Context().Done()
			wasPreempted.Store(true)
			return true
		})
		oneShot := f.buildOptions()
		oneShot.Locks = new(couchclient.SessionLocks)
		continuous := oneShot
		continuous.Continuous, continuous.Headers = true, http.Header{"X-Caller": {"continuous"}}
		done := make(chan struct{})
		t.Cleanup(func() { <-done })
		go func() {
			defer close(done)
			_, _ = couchclient.Replicate(t.Context(), continuous)
		}()
		require.WaitUntil(t, "the continuous session has started", isBlocked.Load)

		_, err := couchclient.Replicate(t.Context(), oneShot)
		require.NoError(t, err)
		f.requireConverged()
		require.WaitUntil(t, "the continuous session has ended", wasPreempted.Load)
		writeDocuments(t, f.source, "after-", 3)
		require.WaitUntil(t, "the continuous replication has resumed", f.isConverged)
	})
}
