package e2e

import (
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/portmere/coppice/test/require"
)

func TestImportOfAHistoryKeepsTheRouting(t *testing.T) {
	t.Parallel()
	hub := startHub(t)
	const first, second, deleted = `"channels":["crew-1"]`, `"channels":["crew-2"]`, `"_deleted":true`
	revisionsByID := map[string][][2]string{
		"deleted":           {{"a", first}, {"ba", deleted}},
		"moved":             {{"a", first}, {"ba", second}},
		"stale-winner":      {{"a", first}, {"ba", second}, {"dca", first}},
		"delete-conflict":   {{"a", first}, {"ba", second}, {"cba", deleted}, {"da", first}},
		"resolved":          {{"a", first}, {"ba", first}, {"ca", first}, {"dca", deleted}},
		"moved-in-the-file": {{"a", `"channels":["crew-8"]`}},
	}
	for id, revisions := range revisionsByID {
		for _, revision := range revisions {
			require.NoError(t, hub.Client().DoJSON(t.Context(), http.MethodPut, "/orders/"+id+"?new_edits=false", []byte(formatRevisionLine(id, revision[0], revision[1])), nil))
		}
	}
	type routing struct {
		Channels       []string `json:"channels"`
		History        []string `json:"channel_history"`
		DeleteConflict bool     `json:"delete_conflict"`
	}
	readRouting := func(name, id string) (r routing) {
		require.NoError(t, hub.Client().DoJSON(t.Context(), http.MethodGet, "/"+name+"/_tree/"+id, nil, &r))
		return r
	}
	exported := strings.Replace(runOnNode(t, hub, 0, "export", database, "--history"), `"channels":["crew-8"]`, `"channels":["crew-9"]`, 1)
	lines := strings.Split(exported, "\n")
	slices.Reverse(lines)
	for name, inputs := range map[string][]string{"whole": {exported}, "line-by-line": lines} {
		runOnNode(t, hub, 0, "create", name)
		for _, input := range inputs {
			runCLI(t, 0, input, "import", name, "--config", hub.ConfigPath())
		}
		for id := range revisionsByID {
			expected := readRouting(database, id)
			if id == "moved-in-the-file" {
				expected = routing{Channels: []string{"crew-9"}, History: []string{"crew-8", "crew-9"}}
			}
			if actual := readRouting(name, id); !reflect.DeepEqual(actual, expected) {
				t.Errorf("%s: the routing of %q is %+v, expected %+v", name, id, actual, expected)
			}
		}
	}
}

func TestImportByAUserRefusesRoutingThatItWouldDrop(t *testing.T) {
	t.Parallel()
	hub := startHub(t)
	const first, second = `"channels":["crew-1"]`, `"channels":["crew-2"]`
	for _, revision := range [][3]string{
		{"plain", "a", first}, {"plain", "ba", first},
		{"moved", "a", first}, {"moved", "ba", second}, {"moved", "dca", first},
		{"deleted", "a", first}, {"deleted", "ba", `"_deleted":true`},
	} {
		line := formatRevisionLine(revision[0], revision[1], revision[2])
		require.NoError(t, hub.Client().DoJSON(t.Context(), http.MethodPut, "/orders/"+revision[0]+"?new_edits=false", []byte(line), nil))
	}
	runOnNode(t, hub, 0, "create", "copy")
	const grant = `{"read":["*"],"write":["*"]}`
	user := []byte(`{"password":"password1","grants":{"orders":` + grant + `,"copy":` + grant + `}}`)
	require.NoError(t, hub.Client().DoJSON(t.Context(), http.MethodPut, "/_users/dispatcher", user, nil))
	exported := runOnNode(t, hub, 0, "export", database, "--history")
	importAsUser := func(name string, expectedExitCode int) string {
		return runOnNode(t, hub, expectedExitCode, "import", name, writeTemporaryFile(t, exported),
			"--admin-user", "dispatcher", "--admin-password-file", writeTemporaryFile(t, "password1"))
	}
	output := importAsUser("copy", 5)
	expectText(t, output, `"moved": forbidden`, `"deleted": forbidden`, "administrator", "3 documents were refused")
	if strings.Contains(output, "30 days") {
		t.Errorf("a refused line has become a pending revision: %s", output)
	}
	if stored := runOnNode(t, hub, 0, "export", "copy", "--history"); strings.Count(stored, `"_id"`) != 1 || !strings.Contains(stored, `"plain"`) {
		t.Errorf("the import has stored %s, expected only the document plain", stored)
	}
	importAsUser(database, 0) // The source already has the routing.
}
