package remote

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/portmere/coppice/test/require"
)

func TestConnectionSendsNothingBeforeItsRequest(t *testing.T) {
	var requestCount atomic.Int64
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		requestCount.Add(1)
		w.Header().Set("Retry-After", "7")
		w.WriteHeader(http.StatusServiceUnavailable)
	}))
	defer server.Close()
	ctx, cancel := context.WithCancel(t.Context())
	connection, err := NewSyncClient(server.Client().Transport.(*http.Transport).TLSClientConfig).Connect(ctx, server.URL)
	require.NoError(t, err)
	defer connection.Close()
	cancel()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL, nil)
	require.NoError(t, err)
	response, err := connection.NewClient().Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	if actual := ReadStatusError(response).RetryAfter; actual != 7*time.Second || requestCount.Load() != 1 {
		t.Errorf("RetryAfter = %v after %d requests, expected 7s after 1", actual, requestCount.Load())
	}
}

func TestRetryAfterDateIsRelativeToTheServersClock(t *testing.T) {
	for value, expected := range map[string]time.Duration{"Mon, 01 Jan 2001 00:01:30 GMT": 90 * time.Second, "Sun, 31 Dec 2000 00:00:00 GMT": 0, "-1": 0, "soon": 0, "": 0} {
		if actual := parseRetryAfter(http.Header{"Retry-After": {value}, "Date": {"Mon, 01 Jan 2001 00:00:00 GMT"}}); actual != expected {
			t.Errorf("parseRetryAfter(%q) = %v, expected %v", value, actual, expected)
		}
	}
}
