package httpapi

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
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

// requireFeedEnds reads a page from each server in turn, and requires every feed to end within roundCount rounds.
func requireFeedEnds(t *testing.T, servers []*testServer, roundCount int) {
	t.Helper()
	since, receivedIDs := "0", map[string]bool{}
	for index := range (roundCount + 1) * len(servers) {
		page := servers[index%len(servers)].get("/db/_changes?limit=10&since=" + since)
		ids := strings.Fields(page.query("results.*.id"))
		if len(ids) > 0 && index >= roundCount*len(servers) {
			t.Fatalf("the feed of server %d has not ended after %d pages", index%len(servers), roundCount)
		}
		for _, id := range ids {
			receivedIDs[id] = true
		}
		since = page.query("last_seq")
	}
	for _, s := range servers {
		for id := range strings.FieldsSeq(s.get("/db/_all_docs").query("rows.*.id")) {
			expectEqual(t, id+" was received", receivedIDs[id], true)
		}
	}
}

func TestFeedEndsWhenItsRequestsAlternateBetweenManyServers(t *testing.T) {
	t.Parallel()
	servers := make([]*testServer, 9)
	for index := range servers {
		servers[index] = startTestServer(t)
		servers[index].putMany(25, 0)
	}
	requireFeedEnds(t, servers, 3)
}

func TestFeedEndsBetweenAServerAndOneSeededFromItsBackup(t *testing.T) {
	t.Parallel()
	original, directory := startTestServer(t), t.TempDir()
	original.putMany(25, 0)
	require.NoError(t, store.Restore(strings.NewReader(original.get("/_backup").body), store.Options{Directory: directory}))
	seeded := openTestServer(t, directory, Options{})
	for _, writer := range []*testServer{original, seeded} {
		for index := range 6 {
			writer.put(fmt.Sprintf("/db/later-%t-%d", writer == seeded, index), "{}")
		}
		requireFeedEnds(t, []*testServer{original, seeded}, 4)
		requireFeedEnds(t, []*testServer{seeded, original}, 4)
	}
}

func TestFeedEndsBetweenAServerAndACopyOfItsDirectory(t *testing.T) {
	t.Parallel()
	original, directory := startTestServer(t), t.TempDir()
	original.put("/db/shared", "{}")
	original.stop()
	require.NoError(t, os.CopyFS(directory, os.DirFS(original.directory)))
	servers := []*testServer{openTestServer(t, original.directory, Options{}), openTestServer(t, directory, Options{})}
	for _, s := range servers {
		s.putMany(25, 0)
	}
	requireFeedEnds(t, servers, 3)
}

func TestChangesOfGrantsDoNotAccumulateTokens(t *testing.T) {
	t.Parallel()
	s, since := startTestServer(t), "0"
	s.put("/db/order", `{"channels":["x"]}`)
	for index := range 5 {
		name := fmt.Sprint("crew-", index)
		since = s.withChannels(name, name, "x").get("/db/_changes?since="+since).check("results.*.id", "order").query("last_seq")
	}
	expectEqual(t, "tokens in "+since, len(strings.Split(since, ".")), 2)
}
