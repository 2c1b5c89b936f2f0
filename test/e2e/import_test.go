package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/portmere/coppice/test/require"
)

func TestImportKeepsTheRevisionsOfAnExport(t *testing.T) {
	t.Parallel()
	hub := startHub(t)
	importText := func(exitCode int, text string) string {
		t.Helper()
		stdout, stderr := runCLI(t, exitCode, "", "import", database, writeTemporaryFile(t, text), "--unedited", "--json", "--config", hub.ConfigPath())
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

func TestEditedExportSurvivesReplicationToItsOrigin(t *testing.T) {
	t.Parallel()
	hub := startHub(t)
	for name, flags := range map[string][]string{"winners": nil, "history": {"--history"}} {
		origin, staging := name+"-origin", name+"-staging"
		runOnNode(t, hub, 0, "create", origin)
		runOnNode(t, hub, 0, "create", staging)
		// The revision ids are those of a stock peer, so they say nothing about the content.
		writeRevisions := func(revisions, photo string) {
			body := `{"new_edits":false,"docs":[{"_id":"body",` + revisions + `,"due":"june"},{"_id":"unedited",` + revisions + `,"b":"<","a":1},
				{"_id":"photo",` + revisions + `,"_attachments":{"p":{"data":"` + photo + `"}}}]}`
			require.NoError(t, hub.Client().DoJSON(t.Context(), http.MethodPost, "/"+origin+"/_bulk_docs", []byte(body), nil))
		}
		writeRevisions(`"_revisions":{"start":2,"ids":["b","a"]}`, "aGk=")
		exported := runOnNode(t, hub, 0, append([]string{"export", origin}, flags...)...)
		writeRevisions(`"_revisions":{"start":3,"ids":["c","b","a"]}`, "aGk=")

		edited := strings.NewReplacer("june", "july", "aGk=", "aG8=", `"b":"<","a":1`, `"a": 1, "b": "\u003c"`).Replace(exported)
		expectText(t, runOnNode(t, hub, 0, "import", staging, writeTemporaryFile(t, edited), "--json"), `"imported":3`, `"edited":2`)
		require.NoError(t, hub.Client().DoJSON(t.Context(), http.MethodPost, "/_replicate", map[string]string{"source": staging, "target": origin}, nil))
		leaves := runOnNode(t, hub, 0, "export", origin, "--history")
		expectText(t, leaves, "june", "july", "aGk=", "aG8=")
		if leafCount := strings.Count(leaves, "\n") + 1; leafCount != 5 {
			t.Errorf("%s has %d leaves, expected a conflict only for the 2 edited documents:\n%s", origin, leafCount, leaves)
		}
	}
}

func TestImportStoresTheLastRowOfEachDocumentInAFeed(t *testing.T) {
	t.Parallel()
	hub := startHub(t)
	var feed strings.Builder
	for index, id := range []string{"a", "a", "b", "a", "c", "c"} {
		fmt.Fprintf(&feed, `{"seq":%[1]d,"id":%[2]q,"changes":[{"rev":"%[1]d-x"}],"doc":{"_id":%[2]q,"_rev":"%[1]d-x"}}`+"\n", index+1, id)
	}
	feed.WriteString(`{"seq":7,"id":"b","changes":[{"rev":"7-x"}],"deleted":true}`)
	stdout, _ := runCLI(t, 0, feed.String(), "import", database, "--unedited", "--json", "--config", hub.ConfigPath())
	expectText(t, stdout, `"imported":3`, `"superseded":4`)
	leaves := runOnNode(t, hub, 0, "export", database, "--history")
	expectText(t, leaves, `"a","_rev":"4-x"`, `"c","_rev":"6-x"`, `"b","_rev":"7-x"`, `"_deleted":true`)
	if leafCount := strings.Count(leaves, "\n") + 1; leafCount != 3 {
		t.Errorf("the database has %d leaves, expected 3:\n%s", leafCount, leaves)
	}
}
