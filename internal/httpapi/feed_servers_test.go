package httpapi

import (
	"strings"
	"testing"

	"github.com/portmere/coppice/test/knownbug"
)

func TestFeedEndsWhenItsRequestsAlternateBetweenServers(t *testing.T) {
	t.Parallel()
	servers := []*testServer{startTestServer(t), startTestServer(t), startTestServer(t)}
	for _, s := range servers {
		s.putMany(25, 0)
	}
	since, rowCount := "0", 0
	readPage := func(s *testServer) []string {
		page := s.get("/db/_changes?limit=10&since=" + since)
		since = page.query("last_seq")
		return strings.Fields(page.query("results.*.id"))
	}
	for index := range 3 * len(servers) {
		rowCount += len(readPage(servers[index%len(servers)]))
	}
	expectEqual(t, "rows", rowCount, 25*len(servers))
	servers[1].put("/db/later", "{}")
	for index, expected := range []string{"", "later", ""} {
		expectEqual(t, "rows after the end", strings.Join(readPage(servers[index]), " "), expected)
	}
	// Text that is no position of a server is not repeated.
	if last := servers[0].get(`/db/_changes?since=1-a-1.2-%22-2`).query("last_seq"); strings.Contains(last, `"`) {
		t.Errorf("last_seq = %s, expected no quote", last)
	}
}

func TestFeedEndsWhenItsRequestsAlternateBetweenFiveServers(t *testing.T) {
	knownbug.ExpectFailure(t, 92, "the feed has not ended")
	servers := make([]*testServer, 5)
	for index := range servers {
		servers[index] = startTestServer(t)
		servers[index].putMany(25, 0)
	}
	since := "0"
	for index := range 4 * len(servers) {
		page := servers[index%len(servers)].get("/db/_changes?limit=10&since=" + since)
		if len(strings.Fields(page.query("results.*.id"))) < 10 {
			return
		}
		since = page.query("last_seq")
	}
	t.Fatal("the feed has not ended after 4 pages of each server, expected 3")
}
