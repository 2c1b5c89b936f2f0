package httpapi

import (
	"bufio"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/portmere/coppice/test/require"
)

func TestChangesOptions(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	s.get("/db/_changes").check("results", "[]").check("pending", "0")
	s.putPath("a", `"n":1,"channels":["x"],`, "r")
	s.putPath("b", `"n":2,"channels":["y"],`, "l", "r")
	s.putPath("b", `"n":3,"channels":["y"],`, "w", "r")
	s.putPath("_design/c", `"channels":["x"],`, "r")
	s.putPath("d", `"_deleted":true,`, "r")

	all := s.get("/db/_changes").check("results.*.id", "a b _design/c d").check("results.*.deleted", "- - - true").check("results.1.changes.*.rev", "2-w")
	all.check("last_seq", s.get("/db").query("update_seq"))
	s.get("/db/_changes?style=all_docs").check("results.*.changes.*.rev", "1-r 2-w 2-l 1-r 1-r")
	s.get("/db/_changes?include_docs=true&conflicts=true").check("results.*.doc.n", "1 3 - -").check("results.1.doc._conflicts.*", "2-l")
	s.get("/db/_changes?since="+all.query("results.1.seq")).check("results.*.id", "_design/c d")
	s.get("/db/_changes?since=1").check("results.*.id", "b _design/c d")
	s.get("/db/_changes?since=now").check("results", "[]")
	s.get("/db/_changes?limit=0").check("results", "[]").check("pending", "4")
	s.get("/db/_changes?limit=2").check("last_seq", all.query("results.1.seq")).check("pending", "2")
	s.get("/db/_changes?limit=4").check("pending", "0")
	s.get("/db/_changes?descending=true&limit=2").check("results.*.id", "d _design/c")
	s.get("/db/_changes?filter=_design&limit=1").check("results.*.id", "_design/c")
	s.get("/db/_changes?filter=_channel&channels=x").check("results.*.id", "a _design/c").check("last_seq", all.query("last_seq"))
	s.expect(200, "POST", "/db/_changes?filter=_doc_ids", `{"doc_ids":["d","a","absent"]}`).check("results.*.id", "a d")
	s.expect(200, "POST", "/db/_changes?filter=_selector", `{"selector":{"n":2}}`).check("results", "[]").check("last_seq", all.query("last_seq"))
	s.expect(200, "POST", "/db/_changes?filter=_selector&style=all_docs", `{"selector":{"n":2}}`).check("results.*.changes.*.rev", "2-w 2-l")
}

func TestJavaScriptFiltersAreRefused(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	s.put("/db/_design/a", `{"filters":{"f":"function(){}"},"views":{"v":{"map":"function(){}"}}}`)
	s.expect(501, "GET", "/db/_changes?filter=a/f", "").check("error", "not_implemented")
	s.expect(501, "GET", "/db/_changes?filter=_view&view=a/v", "")
	s.expect(404, "GET", "/db/_changes?filter=a/v", "")
}

func TestFilteredPagesAreFullUntilTheEnd(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	s.putMany(3*scanPageLength, 0)
	for filter, body := range map[string]string{
		"_selector": `{"selector":{"n":{"$mod":[1000,7]}}}`,
		"_doc_ids":  `{"doc_ids":["d3007","d0007","d2007","d1007"]}`,
	} {
		path := "/db/_changes?limit=3&filter=" + filter + "&since="
		since := s.expect(200, "POST", path+"0", body).check("results.*.id", "d0007 d1007 d2007").query("last_seq")
		s.expect(200, "POST", path+since, body).check("results.*.id", "d3007").check("last_seq", s.get("/db").query("update_seq"))
	}
}

func TestChangesOfReassignedDocument(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	crew := s.withChannels("crew", "x")
	revision := s.put("/db/moved", `{"channels":["x"]}`)
	s.put("/db/hidden", `{"channels":["y"]}`)
	since := crew.get("/db/_changes").check("results.*.id", "moved").query("last_seq")
	s.put("/db/moved?rev="+revision, `{"channels":["y"]}`)
	crew.get("/db/_changes?since="+since).check("results", "[]")
	crew.get("/db/_changes?removals=true&include_docs=true&since="+since).
		check("results.*.removed", "true").check("results.*.changes", "[]").check("results.*.doc", "-")
	crew.expect(403, "GET", "/db/_changes?filter=_channel&channels=y", "")

	// The new grant covers a document that is older than the checkpoint.
	s.withChannels("crew", "x", "y").get("/db/_changes?since="+since).check("results.*.id", "hidden moved")
}

func TestRestoredDatabaseRestartsTheFeed(t *testing.T) {
	t.Parallel()
	directory, backupDirectory := t.TempDir(), filepath.Join(t.TempDir(), "copy")
	s := openTestServer(t, directory, Options{})
	s.expect(201, "PUT", "/db", "")
	revision := s.put("/db/a", `{}`)
	s.put("/db/b", `{}`)
	beforeBackup := s.get("/db").query("update_seq")
	s.stop()
	require.NoError(t, os.CopyFS(backupDirectory, os.DirFS(directory)))

	s = openTestServer(t, directory, Options{})
	s.get("/db").check("update_seq", beforeBackup)
	s.put("/db/a?rev="+revision, `{"n":1}`)
	// This reader is at a sequence that the backup has, but it has skipped the backup's entry of "a".
	afterBackup := s.get("/db/_changes?limit=1").check("results.*.id", "b").query("last_seq")
	s.stop()

	s = openTestServer(t, backupDirectory, Options{})
	s.get("/db/_changes?since="+afterBackup).check("results.*.id", "a b")
	s.put("/db/c", `{}`)
	s.put("/db/d", `{}`)
	s.get("/db/_changes?since="+afterBackup).check("results.*.id", "a b c d")
	s.get("/db/_changes?since="+beforeBackup).check("results.*.id", "c d")

	s.expect(200, "DELETE", "/db", "")
	s.expect(201, "PUT", "/db", "")
	s.putMany(3, 0)
	s.get("/db/_changes?since="+beforeBackup).check("results.*.id", "d0000 d0001 d0002")
}

func readLineContaining(t *testing.T, reader *bufio.Reader, text string) string {
	t.Helper()
	for {
		line, err := reader.ReadString('\n')
		require.NoError(t, err)
		if strings.Contains(line, text) {
			return line
		}
	}
}

//nolint:bodyclose // see openRequest
func TestLiveFeeds(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	s.get("/db/_changes?feed=longpoll&timeout=1").check("results", "[]")
	s.get("/db/_changes?feed=continuous&timeout=1").check("pending", "0")

	longPoll := s.openRequest("GET", "/db/_changes?feed=longpoll&filter=_channel&channels=x&heartbeat=10&timeout=1", nil)
	continuous := bufio.NewReader(s.openRequest("GET", "/db/_changes?feed=continuous&heartbeat=10", nil).Body)
	events := bufio.NewReader(s.openRequest("GET", "/db/_changes?feed=eventsource&limit=2&heartbeat=true", nil).Body)
	expectEqual(t, "heartbeat", readLineContaining(t, continuous, "\n"), "\n")
	s.put("/db/a", `{"channels":["y"]}`)
	readLineContaining(t, continuous, `"id":"a"`)
	s.put("/db/b", `{"channels":["x"]}`)
	readLineContaining(t, continuous, `"id":"b"`)

	body, err := io.ReadAll(longPoll.Body)
	require.NoError(t, err)
	testResponse{t: t, description: "long poll", body: string(body)}.check("results.*.id", "b")

	eventID := strings.TrimSpace(strings.TrimPrefix(readLineContaining(t, events, "id: "), "id: "))
	readLineContaining(t, events, `"id":"b"`)
	s.get("/db/_changes", "Last-Event-ID", eventID).check("results.*.id", "b")

	s.expect(200, "DELETE", "/db", "")
	readLineContaining(t, continuous, "last_seq")
}
