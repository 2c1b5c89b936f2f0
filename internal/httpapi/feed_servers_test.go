package httpapi

import (
	"strings"
	"testing"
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
