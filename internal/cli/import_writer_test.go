package cli

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/dump"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/revtree"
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

func TestImportSendsTheLeavesOfADocumentInOneRequest(t *testing.T) {
	for _, test := range []struct{ documentCount, leafCount, leafBytes int }{{3, 2, maxBatchBytes * 2 / 3}, {1, 2, maxInlineBytes + 1}, {3, maxBatchDocuments * 2 / 3, 1}} {
		var mutex sync.Mutex
		requestCountByID := map[string]int{}
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var request struct {
				Documents []struct {
					ID string `json:"_id"`
				} `json:"docs"`
			}
			if err := json.UnmarshalRead(r.Body, &request); err != nil {
				t.Errorf("%s %s: %v", r.Method, r.URL, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			for index, d := range request.Documents {
				if index == 0 || d != request.Documents[index-1] {
					requestCountByID[d.ID]++
				}
			}
			fmt.Fprint(w, map[string]string{"/orders/_all_docs": "{}", "/orders/_bulk_docs": "[]"}[r.URL.Path])
		}))
		c, err := client.New(client.Options{URL: server.URL})
		require.NoError(t, err)
		writer := &importWriter{client: c, database: "orders"}
		for index := range test.documentCount * test.leafCount {
			record := dump.Record{ID: fmt.Sprint("order-", index/test.leafCount)}
			record.Revision, err = revtree.ParseRevisionID(fmt.Sprintf("1-%d", index))
			require.NoError(t, err)
			record.Text = fmt.Appendf(nil, `{"_id":%q,"_rev":%q,"_attachments":{"photo":{"data":%q}}}`, record.ID, record.Revision, strings.Repeat("xxxx", test.leafBytes/4+1))
			require.NoError(t, writer.add(t.Context(), record, true))
		}
		require.NoError(t, writer.finish(t.Context()))
		server.Close()
		for index := range test.documentCount {
			if count := requestCountByID[fmt.Sprint("order-", index)]; count != 1 {
				t.Errorf("%+v: document %d is in %d requests, expected 1", test, index, count)
			}
		}
	}
}
