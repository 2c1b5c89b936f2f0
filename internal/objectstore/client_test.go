package objectstore

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/test/require"
)

func startServer(t *testing.T, stallTimeout time.Duration, handler http.HandlerFunc) *Client {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	c, err := New(Options{Endpoint: server.URL, Bucket: "photos", Prefix: "/fleet/", AccessKey: "configured", SecretKey: "secret", StallTimeout: stallTimeout})
	require.NoError(t, err)
	return c
}

func TestOnlyAnAbsentKeyIsNotFound(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "environment")
	c := startServer(t, time.Minute, func(w http.ResponseWriter, r *http.Request) {
		code, hasPrefix := strings.CutPrefix(r.URL.Path, "/photos/fleet/")
		if authorization := r.Header.Get("Authorization"); !hasPrefix || !strings.Contains(authorization, "Credential=configured/") {
			t.Errorf("request for %s with %q, expected the configured prefix and key", r.URL.Path, authorization)
		}
		w.WriteHeader(http.StatusNotFound)
		fmt.Fprintf(w, "<Error><Code>%s</Code><Message>absent</Message></Error>", code)
	})
	for code, expected := range map[string]bool{"NoSuchKey": true, "NoSuchBucket": false} {
		if _, err := c.GetObject(t.Context(), code, 0); err == nil || errors.Is(err, blob.ErrNotFound) != expected {
			t.Errorf("GetObject with %s: error %v, expected ErrNotFound: %v", code, err, expected)
		}
	}
}

func TestEveryRequestToASilentServerTimesOut(t *testing.T) {
	c := startServer(t, 50*time.Millisecond, func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		if strings.HasSuffix(r.URL.Path, "/started") {
			w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
			w.Header().Set("Content-Length", "10")
			_ = http.NewResponseController(w).Flush()
		}
		<-r.Context().Done()
	})
	require.ErrorIs(t, c.PutObject(t.Context(), "a", io.NewSectionReader(strings.NewReader("content"), 0, 7)), os.ErrDeadlineExceeded)
	require.ErrorIs(t, c.DeleteObject(t.Context(), "a"), os.ErrDeadlineExceeded)
	_, err := c.ListObjects(t.Context(), "holds/")
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	for _, name := range []string{"a", "started"} {
		body, err := c.GetObject(t.Context(), name, 0)
		if err == nil {
			_, err = io.ReadAll(body)
			require.NoError(t, body.Close())
		}
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	}
}

func TestTransportRefusesAnotherHost(t *testing.T) {
	transport := &endpointTransport{hostname: "configured.invalid"} // Without next, no request can leave.
	if _, err := transport.RoundTrip(httptest.NewRequest(http.MethodGet, "http://other.invalid/", nil)); err == nil {
		t.Error("a request for another host was accepted")
	}
}
