package e2e

import (
	"net/http"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/require"
)

func TestImportKeepsTheRevisionsOfAnExport(t *testing.T) {
	t.Parallel()
	hub := startHub(t)
	importText := func(exitCode int, text string) string {
		t.Helper()
		stdout, stderr := runCLI(t, exitCode, "", "import", database, writeTemporaryFile(t, text), "--json", "--config", hub.ConfigPath())
		return stdout + stderr
	}
	const listing = `{"total_rows":4,"rows":[
{"id":"a","key":"a","value":{"rev":"2-b"},"doc":{"_id":"a","_rev":"2-b","status":"open","_conflicts":["2-a"]}},
{"id":"photo","key":"photo","value":{"rev":"1-a"},"doc":{"_attachments":{"z":{"data":""},"a.txt":{"contentType":"text/plain","data":"aGk="}},"_id":"photo","_rev":"1-a"}},
{"id":"_design/rules","key":"_design/rules","value":{"rev":"1-a"},"doc":{"_id":"_design/rules","_rev":"1-a","validate_doc_update":"function(){}"}},
{"id":"gone","key":"gone","value":{"rev":"3-c","deleted":true},"doc":null}
]}`
	expectText(t, importText(2, listing[:len(listing)-2]), "line 6", "nothing was imported")
	expectText(t, importText(0, listing), `{"imported":4,"refused":0,"without_history":2,"omitted":1}`, `line 4: document "_design/rules": validate_doc_update`)
	expectText(t, runOnNode(t, hub, 0, "get", database, "photo"), `"_rev": "1-a"`, "text/plain")
	expectText(t, runOnNode(t, hub, 0, "tree", database, "gone"), "3-c  (deleted)")
	expectText(t, runOnNode(t, hub, 0, "status"), "validate_doc_update of _design/rules")
	feed := getChangeFeed(t, hub)
	expectText(t, importText(0, listing), `"unchanged":4`)
	if actual := getChangeFeed(t, hub); actual != feed {
		t.Errorf("change feed after a repeated import = %s, expected %s", actual, feed)
	}

	// A device that has edited the exported revision extends it.
	require.NoError(t, hub.Client().DoJSON(t.Context(), http.MethodPut, "/orders/a?new_edits=false", []byte(`{"_revisions":{"start":3,"ids":["c","b","a"]}}`), nil))
	if conflicts := runOnNode(t, hub, 0, "conflicts", database); conflicts != "" {
		t.Errorf("conflicts = %q, expected none", conflicts)
	}
	expectText(t, importText(4, strings.Replace(listing, "aGk=", "aG8=", 1)), `"imported":3,"refused":1,"unchanged":2`, `line 2: document "a": conflict`)
	expectText(t, runOnNode(t, hub, 0, "get", database, "photo", "--attachment", "a.txt"), "ho")

	expectText(t, importText(0, `{"docs":[{"_id":"a","_rev":"2-a"}],"new_edits":false}`), `"imported":1`)
	expectText(t, importText(1, `{"_id":"a","_revisions":{"start":2,"ids":["a"]},"edited":true}`), "stored with other content")
	expectText(t, importText(0, `[{"ok":{"_id":"b","_rev":"1-x","_attachments":{"p.jpg":{"data":"eA=="}}}},{"ok":{"_id":"b","_rev":"1-y","_attachments":{"p.jpg":{"data":"eQ=="}}}}]`), `"imported":2`)
	expectText(t, runOnNode(t, hub, 0, "conflicts", database), "a\t3-c\t2-a", "b\t1-y\t1-x")
	runOnNode(t, hub, 0, "resolve", database, "b", "--keep", "1-y", "--discard", "1-x")
	expectText(t, runOnNode(t, hub, 0, "get", database, "b"), `"p.jpg"`, `"p-2d711642.jpg"`)

	expectText(t, importText(1, `[{"_id":"c","_rev":"1-a","_attachments":{"p.jpg":{"stub":true}}},{"_id":"_design/new","validate_doc_update":"f"},{"_id":"d"}]`),
		`"imported":1,"refused":2`, "export with attachments", "not_implemented")
}
