package e2e

import (
	"net/http"
	"testing"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/test/require"
)

func TestResolveCommandRefusesAnUnlistedDeletion(t *testing.T) {
	t.Parallel()
	hub := startHub(t)
	for id, discardFlag := range map[string]string{"listed": "--discard=2-f,2-d", "all": "--discard-all"} {
		for _, hash := range []string{"d", "e", "f"} {
			document := map[string]any{"_id": id, "_deleted": hash == "d", "_revisions": map[string]any{"start": 2, "ids": []string{hash, "r"}}}
			if hash == "d" {
				require.NoError(t, hub.Client().DoJSON(t.Context(), http.MethodPut, client.JoinPath(database, id)+"?new_edits=false", map[string]any{"_rev": "1-r"}, new(any)))
			}
			request := map[string]any{"new_edits": false, "docs": []any{document}}
			require.NoError(t, hub.Client().DoJSON(t.Context(), http.MethodPost, client.JoinPath(database, "_bulk_docs"), request, new(any)))
		}
		runOnNode(t, hub, 4, "resolve", database, id, "--keep", "2-e", "--discard", "2-f")
		expectText(t, runOnNode(t, hub, 0, "conflicts", database), id+"\t2-f\t2-e\tdelete-conflict")
		runOnNode(t, hub, 0, "resolve", database, id, "--keep", "2-e", discardFlag)
		if output := runOnNode(t, hub, 0, "conflicts", database); output != "" {
			t.Errorf("conflicts after resolve %s = %q, expected none", discardFlag, output)
		}
	}
}
