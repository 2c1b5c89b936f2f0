package security_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/test/clustertest"
	"github.com/portmere/coppice/test/require"
)

// waitForOutput waits until the output of a command on n has every one of expectedParts.
func (f *securedFleet) waitForOutput(n *cluster.Node, arguments []string, expectedParts ...string) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, func() error {
		output := f.runOn(n, "", arguments...)
		for _, part := range expectedParts {
			if !strings.Contains(output, part) {
				return fmt.Errorf("%v on %s lacks %q:\n%s", arguments, n.Name, part, output)
			}
		}
		return nil
	})
}

// checkOfflineWorkMerges has tablet1 set result while the depot changes due, first with history only and then with auto_merge.
func (f *securedFleet) checkOfflineWorkMerges(ids []string, writingHub, readingHub *cluster.Node) {
	t := f.t
	put := func(n *cluster.Node, id, parent, due, result string) string {
		revision, err := n.Client().PutDocument(t.Context(), databaseName, id, parent, map[string]any{"channels": []string{"crew-1"}, "due": due, "result": result})
		require.NoError(t, err)
		return revision
	}
	f.waitForOutput(f.depot, []string{"policy", "get", databaseName}, `"history_days": 45`, `"auto_merge": false`)
	diverge := func(suffix string) {
		forks := map[string]string{}
		for _, id := range ids {
			forks[id] = put(writingHub, id+suffix, "", "Monday", "")
			f.waitForLeaves(f.tablet1, id+suffix, forks[id])
		}
		require.NoError(t, f.tablet1.Client().Sync(t.Context(), databaseName))
		f.setOnline(f.tablet1, false)
		for _, id := range ids {
			put(f.tablet1, id+suffix, forks[id], "Monday", "pass")
			put(f.depot, id+suffix, put(f.depot, id+suffix, forks[id], "Tuesday", ""), "Friday", "")
		}
		f.setOnline(f.tablet1, true)
		require.NoError(t, f.tablet1.Client().Sync(t.Context(), databaseName))
	}
	diverge("")
	for _, id := range ids {
		f.waitForOutput(readingHub, []string{"diff", databaseName, id}, ": mergeable", `winner "Friday"  by admin at `, `loser  "pass"  by tablet-1 at `)
	}

	expectStatusCode(t, f.depot.Client(), http.MethodPut, client.JoinPath(databaseName, "_policy"), map[string]any{}, http.StatusBadRequest)
	f.runOn(writingHub, `{"history_days":45,"auto_merge":true}`, "policy", "set", databaseName, "-")
	for _, id := range ids {
		f.waitForOutput(f.tablet1, []string{"get", databaseName, id}, `"due": "Friday"`, `"result": "pass"`)
		f.waitForOutput(readingHub, []string{"history", databaseName, id}, "merged automatically", "by tablet-1 at ")
	}
	f.waitForOutput(f.depot, []string{"policy", "get", databaseName}, `"auto_merge": true`)
	diverge("-later")
	for _, id := range ids {
		if order := f.runOn(f.tablet1, "", "get", databaseName, id+"-later"); !strings.Contains(order, `"Friday"`) || !strings.Contains(order, `"pass"`) {
			t.Errorf("after its sync the tablet has %s, expected both edits", order)
		}
	}
}

func TestNewFleetExplainsConflictsAndMergesThemByPolicy(t *testing.T) {
	t.Parallel()
	f := startSecuredFleet(t)
	f.checkOfflineWorkMerges([]string{"order"}, f.hub1, f.hub2)
}

func TestShardedFleetExplainsConflictsAndMergesThemByPolicy(t *testing.T) {
	f := startShardedFleet(t)
	f.checkOfflineWorkMerges(f.ids[:], f.hubs[0], f.hubs[3])
}
