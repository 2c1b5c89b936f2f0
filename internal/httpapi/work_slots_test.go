package httpapi

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/replicate/scheduler"
	"github.com/portmere/coppice/test/require"
)

// startStalledUpload returns once the server waits for the body of a _bulk_docs request.
func (s *testServer) startStalledUpload() net.Conn {
	conn, err := new(net.Dialer).DialContext(s.t.Context(), "tcp", strings.TrimPrefix(s.url, "http://"))
	require.NoError(s.t, err)
	s.t.Cleanup(func() { _ = conn.Close() })
	_, err = fmt.Fprintf(conn, "POST /db/_bulk_docs HTTP/1.1\r\nHost: hub\r\nAuthorization: Bearer %s\r\n"+
		"Content-Type: application/json\r\nContent-Length: 100\r\nExpect: 100-continue\r\n\r\n", s.token)
	require.NoError(s.t, err)
	line, err := bufio.NewReader(conn).ReadString('\n')
	require.NoError(s.t, err)
	expectEqual(s.t, "status line", line, "HTTP/1.1 100 Continue\r\n")
	return conn
}

func TestOnlyTheCredentialAtItsRequestLimitIsRefused(t *testing.T) {
	s := startTestServer(t)
	busy, other := s.withChannels("busy", "crew"), s.withChannels("other", "crew")
	for range MaxScheduledRequests - 1 {
		busy.startStalledUpload()
	}
	busy.get("/db/_all_docs") // A request that waits for its client holds no slot.
	require.WaitUntil(t, "the listing has ended", func() bool { return s.countScheduledRequests("busy") == MaxScheduledRequests-1 })
	last := busy.startStalledUpload()
	expectEqual(t, "Retry-After", busy.expect(http.StatusTooManyRequests, "GET", "/db/_all_docs", "").header.Get("Retry-After"), "1")
	busy.put("/db/order", `{"channels":["crew"]}`)
	other.get("/db/_all_docs")
	require.NoError(t, last.Close())
	require.WaitUntil(t, "a listing is accepted", func() bool { return busy.send("GET", "/db/_all_docs", "").status == http.StatusOK })
}

func TestWaitingFeedIsNoScheduledRequest(t *testing.T) {
	s := startTestServer(t)
	s.withChannels("reader", "crew").openRequest("GET", "/db/_changes?feed=continuous&heartbeat=1000", nil) //nolint:bodyclose // see openRequest
	require.WaitUntil(t, "the feed has left the scheduler", func() bool { return s.countScheduledRequests("reader") == 0 })
}

func TestWokenFeedWaitsForASlotOfItsCredential(t *testing.T) {
	s := startTestServer(t)
	const name = "reader" + wokenFeedSuffix
	// A scheduler without slots stands for one that other feeds occupy.
	occupied := scheduler.New(0, nil)
	s.server.schedulers.addRequest(name, false)
	s.server.schedulers.byName[name].Scheduler = occupied
	reader := s.withChannels("reader", "crew")
	feed := reader.openRequest("GET", "/db/_changes?feed=continuous&heartbeat=100000", nil) //nolint:bodyclose // see openRequest
	s.put("/db/order", `{"channels":["crew"]}`)
	require.WaitUntil(t, "the feed waits for a slot", func() bool { return occupied.CountWaiters() == 1 })
	expectEqual(t, "requests that count against the limit", s.countScheduledRequests("reader"), 0)
	occupied.Release()
	row, err := bufio.NewReader(feed.Body).ReadString('\n')
	require.NoError(t, err)
	expectEqual(t, "the first row is that of the order", strings.Contains(row, `"id":"order"`), true)
	require.WaitUntil(t, "the feed has left the scheduler", func() bool { return s.countScheduledRequests(name) == 1 })
}

func (s *testServer) countScheduledRequests(name string) int {
	schedulers := &s.server.schedulers
	schedulers.mutex.Lock()
	defer schedulers.mutex.Unlock()
	if own := schedulers.byName[name]; own != nil {
		return own.requestCount
	}
	return 0
}
