package cli

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

func TestOutageFailsTheExportOfRetentions(t *testing.T) {
	for status, isFailure := range map[int]bool{http.StatusNotFound: false, http.StatusServiceUnavailable: true} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var page []store.Retention
			if query := r.URL.Query(); query.Has("sha256") {
				w.WriteHeader(status)
				return
			} else if query.Get("retained_after") == "" {
				page = append(page, store.Retention{Key: []byte("attachments/retained/" + string(make([]byte, 32)) + "order"), Length: 1})
			}
			_ = json.NewEncoder(w).Encode(page)
		}))
		t.Cleanup(server.Close)
		c, err := client.New(client.Options{URL: server.URL})
		require.NoError(t, err)
		e := exporter{client: c, database: "orders", diagnostics: io.Discard}
		if err := e.exportRetentions(t.Context(), io.Discard); (err != nil) != isFailure {
			t.Errorf("status %d: error = %v, expected a failure: %v", status, err, isFailure)
		}
	}
}
