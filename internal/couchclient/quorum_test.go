package couchclient_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/couchclient"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

func TestWriteWithoutQuorumIsSentUntilItIsConfirmed(t *testing.T) {
	t.Parallel()
	for name, request := range map[string]string{"bulk": "/_bulk_docs", "multipart": "/photo?new_edits=false"} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, true)
			writeDocuments(t, f.local, "order-", 3)
			writeEdits(t, f.local, store.Edit{ID: "photo", Attachments: []revtree.Attachment{storeAttachment(t, f.local, "a.png", []byte("a"))}})
			f.setInterceptor(func(w http.ResponseWriter, r *http.Request, next http.Handler) bool {
				if !strings.HasSuffix(r.URL.String(), request) {
					return false
				}
				recorder := httptest.NewRecorder()
				next.ServeHTTP(recorder, r)
				w.WriteHeader(http.StatusAccepted)
				w.Write(recorder.Body.Bytes())
				return true
			})
			statistics, err := couchclient.Replicate(t.Context(), f.buildOptions())
			if err == nil || !strings.Contains(err.Error(), "write quorum") || statistics.LastSequence != "0" || statistics.DocumentsWritten != 0 {
				t.Fatalf("Replicate() = %+v, %v, expected no progress and an error about the write quorum", statistics, err)
			}

			f.setInterceptor(nil)
			f.takeRequestCount("")
			for _, expectedCount := range []int{1, 0} {
				f.replicate()
				if count := f.takeRequestCount(request); count != expectedCount {
					t.Errorf("the replication sent %d requests for %s, expected %d", count, request, expectedCount)
				}
			}
			f.requireConverged()
		})
	}
}
