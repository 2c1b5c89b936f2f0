package objectstore

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

func TestResponseOfAProxyIsAnError(t *testing.T) {
	for _, response := range []struct {
		status            int
		contentType, body string
	}{
		{http.StatusNotFound, "text/plain", "404 page not found"},
		{http.StatusNotFound, "", ""},
		{http.StatusNotFound, "text/html", "<html><body>Not found</body></html>"},
		{http.StatusOK, "text/html; charset=utf-8", "<html><body>Down for maintenance</body></html>"},
	} {
		c := startServer(t, time.Minute, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", response.contentType)
			w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
			w.WriteHeader(response.status)
			_, _ = io.WriteString(w, response.body)
		})
		if _, err := c.GetObject(t.Context(), "a", 0); err == nil || errors.Is(err, blob.ErrNotFound) {
			t.Errorf("GetObject with %+v: error %v, expected one that is not ErrNotFound", response, err)
		}
	}
}

func TestListingMustBeAListBucketResult(t *testing.T) {
	for body, isValid := range map[string]bool{
		`<?xml version="1.0"?><ListBucketResult xmlns="http://s3.amazonaws.com/doc/2006-03-01/"></ListBucketResult>`: true,
		"<Status>ok</Status>": false,
	} {
		c := startServer(t, time.Minute, func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, body) })
		if _, err := c.ListObjects(t.Context(), "holds/"); (err == nil) != isValid {
			t.Errorf("ListObjects with %s: error %v, expected success: %v", body, err, isValid)
		}
	}
}

func TestReadStartsAtItsOffsetWhateverRangeIsSent(t *testing.T) {
	for _, response := range []struct{ contentRange, body, expected string }{
		{"bytes 4-9/10", "456789", "456789"},
		{"", "0123456789", "456789"},
		{"bytes 5-9/10", "56789", ""},
		{"bytes 4-6/10", "456", ""},
	} {
		c := startServer(t, time.Minute, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
			if response.contentRange != "" {
				w.Header().Set("Content-Range", response.contentRange)
				w.WriteHeader(http.StatusPartialContent)
			}
			_, _ = io.WriteString(w, response.body)
		})
		var content []byte
		body, err := c.GetObject(t.Context(), "a", 4)
		if err == nil {
			content, err = io.ReadAll(body)
			require.NoError(t, body.Close())
		}
		if string(content) != response.expected || (err == nil) != (response.expected != "") {
			t.Errorf("read with %+v = %q, %v", response, content, err)
		}
	}
}

// A bufferingTransport reads each request at once, and answers a PUT after putDuration.
type bufferingTransport struct {
	putDuration time.Duration
	isSilent    bool
}

func (b *bufferingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder, delay := httptest.NewRecorder(), time.Duration(0)
	if request.Method == http.MethodPut {
		_, _ = io.Copy(io.Discard, request.Body)
		delay = b.putDuration
	} else {
		recorder.WriteHeader(http.StatusNotFound)
		_, _ = recorder.WriteString("<Error><Code>NoSuchKey</Code></Error>")
	}
	if b.isSilent {
		delay = time.Hour
	}
	if !notify.Sleep(request.Context(), delay) {
		return nil, request.Context().Err()
	}
	return recorder.Result(), nil
}

func TestBufferedUploadWaitsWhileTheServerAnswers(t *testing.T) {
	for _, test := range []struct {
		transport   bufferingTransport
		expected    error
		maxDuration time.Duration
	}{
		{bufferingTransport{putDuration: time.Minute}, nil, time.Minute},
		{bufferingTransport{putDuration: time.Hour}, os.ErrDeadlineExceeded, 7 * time.Minute},
		{bufferingTransport{isSilent: true}, os.ErrDeadlineExceeded, defaultStallTimeout},
	} {
		bubbletest.Run(t, func(t *testing.T) {
			c, err := newClient(Options{Endpoint: "http://bucket.invalid", Bucket: "photos", AccessKey: "access", SecretKey: "secret"}, &test.transport)
			require.NoError(t, err)
			content, startTime := strings.Repeat("photo", 600_000), time.Now()
			require.ErrorIs(t, c.PutObject(t.Context(), "a", io.NewSectionReader(strings.NewReader(content), 0, int64(len(content)))), test.expected)
			if elapsed := time.Since(startTime); elapsed > test.maxDuration {
				t.Errorf("PutObject with %+v took %v, expected at most %v", test.transport, elapsed, test.maxDuration)
			}
		})
	}
}
