package couchclient_test

import (
	"bytes"
	"net/http"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/store"
)

func TestPushIsolatesARevisionThatFailsTheWholeRequest(t *testing.T) {
	f := newFixture(t, true)
	resolveConflictOnSource(t, f, store.Edit{Body: []byte(`{"invalid":true}`)}, "{}")
	writeDocuments(t, f.source, "valid-", 9)
	f.setInterceptor(func(w http.ResponseWriter, r *http.Request, _ http.Handler) bool {
		isRefused := strings.HasSuffix(r.URL.Path, "/_bulk_docs") && bytes.Contains(readRequestBody(r), []byte("invalid"))
		if isRefused {
			w.WriteHeader(http.StatusInternalServerError)
		}
		return isRefused
	})
	if statistics := f.replicate(); statistics.DocumentsWritten != 9 || statistics.WriteFailures != 2 {
		t.Errorf("statistics = %+v, expected 9 revisions written, and failures of the winner and the tombstone", statistics)
	}
	requireLiveWithoutConflict(t, f.target)
}
