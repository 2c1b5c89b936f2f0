package e2e

import (
	"fmt"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/cluster"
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
	exported := strings.Replace(runOnNode(t, hub, 0, "export", database, "--history"), `"channels":["crew-8"]`, `"channels":["crew-9"]`, 1)
	lines := strings.Split(exported, "\n")
	slices.Reverse(lines)
	for name, inputs := range map[string][]string{"whole": {exported}, "line-by-line": lines} {
		runOnNode(t, hub, 0, "create", name)
		for _, input := range inputs {
			runCLI(t, 0, input, "import", name, "--config", hub.ConfigPath())
		}
		for id := range revisionsByID {
			expected := readRouting(t, hub, database, id)
			if id == "moved-in-the-file" {
				expected = treeRouting{Channels: []string{"crew-9"}, History: []string{"crew-8", "crew-9"}}
			}
			if actual := readRouting(t, hub, name, id); !reflect.DeepEqual(actual, expected) {
				t.Errorf("%s: the routing of %q is %+v, expected %+v", name, id, actual, expected)
			}
		}
	}
}

func TestImportByAUserKeepsTheRoutingOrIsRefused(t *testing.T) {
	t.Parallel()
	hub := startHub(t)
	const first, second = `"channels":["crew-1"]`, `"channels":["crew-2"]`
	for _, revision := range [][3]string{
		{"plain", "a", first}, {"plain", "ba", first},
		{"requested", "a", first}, {"requested", "ba", second}, {"requested", "dca", first},
		{"dispatched", "a", first},
		{"deleted", "a", first}, {"deleted", "ba", `"_deleted":true`},
	} {
		line := formatRevisionLine(revision[0], revision[1], revision[2])
		require.NoError(t, hub.Client().DoJSON(t.Context(), http.MethodPut, "/orders/"+revision[0]+"?new_edits=false", []byte(line), nil))
	}
	var dispatched map[string]any
	require.NoError(t, hub.Client().DoJSON(t.Context(), http.MethodGet, "/orders/dispatched", nil, &dispatched))
	move := fmt.Sprintf(`{"_rev":%q,%s}`, dispatched["_rev"], second)
	require.NoError(t, hub.Client().DoJSON(t.Context(), http.MethodPut, "/orders/dispatched", []byte(move), nil))
	runOnNode(t, hub, 0, "create", "copy")
	setGrant := func(grant string) {
		user := []byte(`{"password":"password1","grants":{"orders":` + grant + `,"copy":` + grant + `}}`)
		require.NoError(t, hub.Client().DoJSON(t.Context(), http.MethodPut, "/_users/dispatcher", user, nil))
	}
	setGrant(`{"read":["crew-1","crew-2"],"write":["*"]}`)
	exported := runOnNode(t, hub, 0, "export", database, "--history")
	importAsUser := func(name string, expectedExitCode int) string {
		return runOnNode(t, hub, expectedExitCode, "import", name, writeTemporaryFile(t, exported),
			"--admin-user", "dispatcher", "--admin-password-file", writeTemporaryFile(t, "password1"))
	}
	// Only full access may take the number of a hub's move.
	expectText(t, importAsUser("copy", 5), `"dispatched": forbidden`, "administrator")
	if stored := runOnNode(t, hub, 0, "export", "copy", "--history"); strings.Contains(stored, `"dispatched"`) {
		t.Errorf("the import has stored the refused document: %s", stored)
	}
	expectRouting := func(ids ...string) {
		for _, id := range ids {
			if actual, expected := readRouting(t, hub, "copy", id), readRouting(t, hub, database, id); !reflect.DeepEqual(actual, expected) {
				t.Errorf("the routing of %q is %+v, expected %+v", id, actual, expected)
			}
		}
	}
	expectRouting("plain", "requested", "deleted")
	importAsUser(database, 0) // The source already has the routing.
	setGrant(`{"read":["*"],"write":["*"]}`)
	importAsUser("copy", 0)
	expectRouting("plain", "requested", "deleted", "dispatched")
}

type treeRouting struct {
	Channels       []string `json:"channels"`
	History        []string `json:"channel_history"`
	DeleteConflict bool     `json:"delete_conflict"`
}

func readRouting(t *testing.T, hub *cluster.Node, name, id string) (routing treeRouting) {
	t.Helper()
	require.NoError(t, hub.Client().DoJSON(t.Context(), http.MethodGet, "/"+name+"/_tree/"+id, nil, &routing))
	return routing
}
