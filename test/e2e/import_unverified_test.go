package e2e

import (
	"net/http"
	"regexp"
	"strings"
	"testing"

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

		runOnNode(t, hub, 0, "import", staging, editedPath)
		require.NoError(t, hub.Client().DoJSON(t.Context(), http.MethodPost, "/_replicate", map[string]string{"source": staging, "target": origin}, nil))
		expectText(t, runOnNode(t, hub, 0, "export", origin, "--history"), "june", "july")
	}
}
