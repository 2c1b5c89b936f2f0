package proxy

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

func TestProxyDelaysAndCountsBytes(t *testing.T) {
	content := bytes.Repeat([]byte("0123456789"), 25_000)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(content) }))
	defer server.Close()
	resume := make(chan struct{})
	for name, test := range map[string]struct {
		profile         Profile
		minimumDuration time.Duration
	}{
		"handshake, request and 2 Mbit at 10 Mbit/s": {Profile{RoundTrip: 50 * time.Millisecond, MegabitsPerSecond: 10}, 300 * time.Millisecond},
		"stall": {Profile{StallAfterBytes: 1000, Resume: resume}, 200 * time.Millisecond},
	} {
		proxy, err := StartWithProfile(t.Context(), server.Listener.Addr().String(), test.profile)
		if err != nil {
			t.Fatal(err)
		}
		start := time.Now()
		if test.profile.Resume != nil {
			time.AfterFunc(test.minimumDuration, func() { close(resume) })
		}
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+proxy.Address, nil)
		if err != nil {
			t.Fatal(err)
		}
		response, err := server.Client().Do(request)
		if err != nil {
			t.Fatal(err)
		}
		received, err := io.ReadAll(response.Body)
		response.Body.Close()
		if err != nil || !bytes.Equal(received, content) {
			t.Errorf("%s: received %d bytes with error %v, expected the %d bytes sent", name, len(received), err, len(content))
		}
		if duration := time.Since(start); duration < test.minimumDuration {
			t.Errorf("%s: duration = %v, expected at least %v", name, duration, test.minimumDuration)
		}
		if count := proxy.ByteCount.Load(); count <= int64(len(content)) {
			t.Errorf("%s: ByteCount = %d, expected more than %d", name, count, len(content))
		}
	}
}

func TestProxyResetsConnectionsAtTheirLifetime(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }))
	defer server.Close()
	const lifetime = 50 * time.Millisecond
	proxy, err := StartWithProfile(t.Context(), server.Listener.Addr().String(), Profile{MinimumLifetime: lifetime, MaximumLifetime: 2 * lifetime})
	if err != nil {
		t.Fatal(err)
	}
	start := time.Now()
	_, err = server.Client().Get("http://" + proxy.Address)
	if duration, count := time.Since(start), proxy.ResetCount.Load(); err == nil || duration < lifetime || count != 1 {
		t.Errorf("error %v after %v and %d resets, expected a failure after at least %v and 1 reset", err, duration, count, lifetime)
	}
}
