package httpapi

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/portmere/coppice/test/require"
)

// startCouchDBProxy returns an admin URL at which s looks like CouchDB. replacements are pairs of texts in response bodies.
func (s *testServer) startCouchDBProxy(replacements ...string) string {
	address, err := url.Parse(s.url)
	require.NoError(s.t, err)
	replacer := strings.NewReplacer(append(replacements, `"name":"Coppice"`, `"name":"CouchDB"`)...)
	proxy := httputil.NewSingleHostReverseProxy(address)
	proxy.ModifyResponse = func(response *http.Response) error {
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		response.Body = io.NopCloser(bytes.NewReader([]byte(replacer.Replace(string(body)))))
		return err
	}
	mux := http.NewServeMux()
	mux.Handle("/", proxy)
	mux.Handle("/db/_sync", http.NotFoundHandler())
	listener := httptest.NewServer(mux)
	s.t.Cleanup(listener.Close)
	return strings.Replace(s.getAdminURL(), address.Host, listener.Listener.Addr().String(), 1)
}

// runEachTopology calls test with a function that replicates "db" of source to "copy" of target, with further members.
func runEachTopology(t *testing.T, test func(source, target *testServer, replicate func(status int, members string))) {
	for _, topology := range []string{"local", "pull", "push", "relay"} {
		t.Run(topology, func(t *testing.T) {
			t.Parallel()
			source, target := startTestServer(t), startTestServer(t)
			runner, sourceURL, targetURL := source, source.getAdminURL()+"/db", target.getAdminURL()+"/copy"
			switch topology {
			case "local":
				target, sourceURL, targetURL = source, "db", "copy"
			case "pull":
				runner, targetURL = target, "copy"
			case "push":
				sourceURL = "db"
			case "relay":
				runner = startTestServer(t)
			}
			test(source, target, func(status int, members string) {
				t.Helper()
				runner.expect(status, "POST", "/_replicate", fmt.Sprintf(`{"source":%q,"target":%q,"create_target":true%s}`, sourceURL, targetURL, members))
			})
		})
	}
}

func TestFilteredReplicationMakesNoFalseConflict(t *testing.T) {
	t.Parallel()
	for name, filter := range map[string]string{"doc_ids": `,"doc_ids":["edited","deleted"]`, "selector": `,"selector":{"_id":{"$ne":"other"}}`} {
		t.Run(name, func(t *testing.T) {
			runEachTopology(t, func(source, target *testServer, replicate func(int, string)) {
				source.expect(200, "PUT", "/db/_revs_limit", "2")
				revisions := map[string]string{"edited": source.put("/db/edited", `{}`), "deleted": source.put("/db/deleted", `{}`), "other": source.put("/db/other", `{}`)}
				replicate(200, filter)
				for range 5 {
					for id, revision := range revisions {
						revisions[id] = source.put("/db/"+id+"?rev="+revision, `{}`)
					}
				}
				source.expect(200, "DELETE", "/db/deleted?rev="+revisions["deleted"], "")
				replicate(200, filter)
				target.get("/copy/_all_docs").check("rows.*.id", "edited")
				target.get("/copy/_tree/edited").check("leaves.*.rev", revisions["edited"])

				// The position of one filter holds for no other.
				replicate(200, `,"doc_ids":[]`)
				target.get("/copy/_all_docs").check("rows.*.id", "edited")
				replicate(200, "")
				target.get("/copy/_all_docs").check("rows.*.id", "edited other")
			})
		})
	}
}

func TestContinuousReplicationAppliesEveryFilter(t *testing.T) {
	t.Parallel()
	runEachTopology(t, func(source, target *testServer, replicate func(int, string)) {
		target.expect(201, "PUT", "/copy", "")
		replicate(202, `,"continuous":true,"channels":["x"],"doc_ids":["channel","selector","all"],"selector":{"open":true}`)
		source.put("/db/channel", `{"channels":["y"],"open":true}`)
		source.put("/db/id", `{"channels":["x"],"open":true}`)
		source.put("/db/selector", `{"channels":["x"]}`)
		source.put("/db/all", `{"channels":["x"],"open":true}`)
		require.WaitUntil(source.t, "a document arrives", func() bool { return target.send("GET", "/copy/all", "").query("open") == "true" })
		target.get("/copy/_all_docs").check("rows.*.id", "all")
	})
}

func TestChannelFilterOmitsReassignedDocuments(t *testing.T) {
	t.Parallel()
	runEachTopology(t, func(source, target *testServer, replicate func(int, string)) {
		source.put("/db/kept", `{"channels":["x"]}`)
		source.put("/db/moved?rev="+source.put("/db/moved", `{"channels":["x"]}`), `{"channels":["y"]}`)
		replicate(200, `,"channels":["x"]`)
		target.get("/copy/_all_docs").check("rows.*.id", "kept")
		replicate(200, `,"channels":["x","y"]`)
		target.get("/copy/_all_docs").check("rows.*.id", "kept moved")
	})
}

func TestDeferredDocumentHoldsUpNoOtherDocumentOrFilter(t *testing.T) {
	t.Parallel()
	runEachTopology(t, func(source, target *testServer, replicate func(int, string)) {
		source.put("/db/damaged", `{"channels":["y"],"_attachments":{"f":{"data":"aGk="}}}`)
		source.put("/db/intact", `{"channels":["x"]}`)
		source.deleteAttachmentFiles()
		replicate(502, "")
		target.get("/copy/_all_docs").check("rows.*.id", "intact")
		replicate(200, `,"channels":["x"]`)
		replicate(200, `,"doc_ids":["intact"]`)
	})
}

func (s *testServer) deleteAttachmentFiles() {
	require.NoError(s.t, filepath.WalkDir(s.directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && strings.Contains(path, "/blobs/") {
			return os.Remove(path)
		}
		return err
	}))
}

func TestDeferredDocumentThatNoLongerMatchesIsNotCopied(t *testing.T) {
	t.Parallel()
	runEachTopology(t, func(source, target *testServer, replicate func(int, string)) {
		revision := source.put("/db/order", `{"crew":1,"_attachments":{"f":{"data":"aGk="}}}`)
		source.deleteAttachmentFiles()
		replicate(502, `,"selector":{"crew":1}`)
		source.put("/db/order?rev="+revision, `{"crew":2}`)
		replicate(200, `,"selector":{"crew":1}`)
		target.get("/copy/_all_docs").check("rows", "[]")
	})
}
