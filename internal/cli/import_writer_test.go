package cli

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/dump"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/test/require"
)

func TestImportBoundsItsBytesAndRepeatsARequestThatFindsNoMemory(t *testing.T) {
	var requestCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		if requestCount.Add(1) <= 2 {
			w.WriteHeader(http.StatusServiceUnavailable)
			fmt.Fprintf(w, `{"error":"service_unavailable","reason":%q}`, remote.ReasonMemoryExhausted)
			return
		}
		fmt.Fprint(w, `[{"ok":true}]`)
	}))
	defer server.Close()
	c, err := client.New(client.Options{URL: server.URL})
	require.NoError(t, err)
	writer, text := &importWriter{client: c, database: "orders"}, []byte(`{"text":"`+strings.Repeat("x", 7<<20)+`"}`)
	for range 5 {
		require.NoError(t, writer.add(t.Context(), dump.Record{Text: text}, false))
		if byteCount := (len(writer.inFlight) + 1) * len(text); byteCount > maxBytesInFlight {
			t.Errorf("%d bytes are in flight or queued, expected at most %d", byteCount, maxBytesInFlight)
		}
	}
	require.NoError(t, writer.finish(t.Context()))
	if writer.result.Imported != 5 {
		t.Errorf("imported %d documents, expected 5", writer.result.Imported)
	}
}
