package e2e

import (
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/test/require"
)

// Exports of 0.2.0 and of CouchDB have no checksum, so only a stored leaf can show that a line was edited.
func TestEditedExportWithoutChecksumNeverReplacesALeafSilently(t *testing.T) {
	t.Parallel()
	hub, checksum := startHub(t), regexp.MustCompile(`"_revs_info":"[^"]*",`)
	for name, test := range map[string]struct {
		flags          []string
		directExitCode int
	}{"winners": {nil, 0}, "history": {[]string{"--history"}, 1}} {
		origin, staging, copied := name+"-origin", name+"-staging", name+"-copy"
		for _, database := range []string{origin, staging, copied} {
			runOnNode(t, hub, 0, "create", database)
		}
		require.NoError(t, hub.Client().DoJSON(t.Context(), http.MethodPut, "/"+origin+"/order", []byte(`{"due":"june"}`), nil))
		exported := checksum.ReplaceAllString(runOnNode(t, hub, 0, append([]string{"export", origin}, test.flags...)...), "")
		editedPath := writeTemporaryFile(t, strings.ReplaceAll(exported, "june", "july"))

		runOnNode(t, hub, 0, "import", copied, writeTemporaryFile(t, exported))
		runOnNode(t, hub, test.directExitCode, "import", copied, editedPath)
		expectText(t, runOnNode(t, hub, 0, "get", copied, "order"), []string{"july", "june"}[test.directExitCode])

		runOnNode(t, hub, 0, "import", staging, editedPath, "--unedited")
		require.NoError(t, hub.Client().DoJSON(t.Context(), http.MethodPost, "/_replicate", map[string]string{"source": staging, "target": origin}, nil))
		expectText(t, runOnNode(t, hub, 0, "export", origin, "--history"), "june", "july")
	}
}

func TestEditedExportWithoutChecksumIsRefusedOrKept(t *testing.T) {
	t.Parallel()
	hub, checksum := startHub(t), regexp.MustCompile(`"_revs_info":"[^"]*",`)
	for name, test := range map[string]struct {
		flags []string
		// Without its parent, the unedited second revision cannot be verified either.
		unverifiedCount int
	}{"winners": {nil, 2}, "history": {[]string{"--history"}, 1}} {
		origin, staging, copied := name+"-origin", name+"-staging", name+"-copy"
		for _, database := range []string{origin, staging, copied} {
			runOnNode(t, hub, 0, "create", database)
		}
		revisions := map[string]string{}
		writeDocument := func(id, members string) {
			var response client.WriteResult
			require.NoError(t, hub.Client().DoJSON(t.Context(), http.MethodPut, "/"+origin+"/"+id+revisions[id], []byte("{"+members+"}"), &response))
			revisions[id] = "?rev=" + response.Revision
		}
		writeDocument("edited", `"due":"june"`)
		writeDocument("first", `"_attachments":{"p":{"content_type":"image/png","data":"aGk="}}`)
		writeDocument("second", `"n":1`)
		writeDocument("second", `"n":2`)
		exported := checksum.ReplaceAllString(runOnNode(t, hub, 0, append([]string{"export", origin}, test.flags...)...), "")
		editedPath := writeTemporaryFile(t, strings.ReplaceAll(exported, "june", "july"))
		writeDocument("edited", `"due":"june","visits":1`)

		expectText(t, runOnNode(t, hub, 2, "import", copied, editedPath), fmt.Sprint(test.unverifiedCount, " documents cannot be verified"), "--edited", "--unedited")
		runCLI(t, 2, strings.ReplaceAll(exported, "june", "july"), "import", copied, "--config", hub.ConfigPath())
		if stored := runOnNode(t, hub, 0, "export", copied, "--history"); stored != "" {
			t.Errorf("a refused import has stored %s", stored)
		}
		expectText(t, runOnNode(t, hub, 0, "import", staging, editedPath, "--edited", "--json"), fmt.Sprint(`"edited":`, test.unverifiedCount))
		require.NoError(t, hub.Client().DoJSON(t.Context(), http.MethodPost, "/_replicate", map[string]string{"source": staging, "target": origin}, nil))
		leaves := runOnNode(t, hub, 0, "export", origin, "--history")
		expectText(t, leaves, `"visits":1`, "july")
		if leafCount := strings.Count(leaves, "\n") + 1; leafCount != 4 {
			t.Errorf("%s has %d leaves, expected a conflict only for the edited document:\n%s", origin, leafCount, leaves)
		}
	}
}
