//go:build upgrade

package upgrade

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/portmere/coppice/test/require"
)

func TestImportOfTheReleasesHistoryKeepsEveryOrderWhereItIs(t *testing.T) {
	t.Parallel()
	f := startFleet(t)
	hub := f.getNode("hub-1")
	const first, second, third, deleted = `"channels":["b"]`, `"channels":["a"]`, `"channels":["c"]`, `"_deleted":true`
	// Each letter is the hash of one revision, newest first.
	revisionsByID := map[string][][2]string{
		"plain":           {{"a", first}},
		"no-channel":      {{"a", `"n":1`}},
		"deleted":         {{"a", first}, {"ba", deleted}},
		"moved":           {{"a", first}, {"ba", second}},
		"moved-deleted":   {{"a", first}, {"ba", third}, {"cba", deleted}},
		"moved-back":      {{"a", first}, {"ba", second}, {"cba", first}},
		"stale-winner":    {{"a", first}, {"ba", third}, {"dca", first}},
		"two-creations":   {{"a", first}, {"b", second}},
		"delete-conflict": {{"a", first}, {"ba", second}, {"cba", deleted}, {"da", first}},
		"resolved":        {{"a", first}, {"ba", first}, {"ca", first}, {"dca", deleted}},
	}
	type routing struct {
		Channels       []string `json:"channels"`
		History        []string `json:"channel_history"`
		DeleteConflict bool     `json:"delete_conflict"`
	}
	readRouting := func(name, id string) (r routing) {
		f.sendRequest(hub, http.MethodGet, "/"+name+"/_tree/"+id, nil, &r)
		return r
	}
	expected := map[string]routing{}
	for id, revisions := range revisionsByID {
		for _, r := range revisions {
			body := fmt.Appendf(nil, `{"_revisions":{"start":%d,"ids":["%s"]},%s}`, len(r[0]), strings.Join(strings.Split(r[0], ""), `","`), r[1])
			f.sendRequest(hub, http.MethodPut, "/"+database+"/"+id+"?new_edits=false", body, nil)
		}
		expected[id] = readRouting(database, id)
	}
	path := filepath.Join(t.TempDir(), "export.jsonl")
	if output, err := runCommand(releaseBinary, hub, "export", database, path, "--history"); err != nil {
		t.Fatalf("export: %v\n%s", err, output)
	}
	exported, err := os.ReadFile(path)
	require.NoError(t, err)
	f.upgradeServers()
	lines := strings.Split(string(exported), "\n")
	for _, name := range []string{"in-order", "reversed", database} {
		if name != database {
			f.sendRequest(hub, http.MethodPut, "/"+name, nil, nil)
		}
		require.NoError(t, os.WriteFile(path, []byte(strings.Join(lines, "\n")), 0o600))
		if output, err := runCommand(currentBinary, hub, "import", name, path); err != nil {
			t.Fatalf("import into %s: %v\n%s", name, err, output)
		}
		for id := range revisionsByID {
			if actual := readRouting(name, id); !reflect.DeepEqual(actual, expected[id]) {
				t.Errorf("%s: the routing of %q is %+v, expected %+v", name, id, actual, expected[id])
			}
		}
		slices.Reverse(lines)
	}
}
