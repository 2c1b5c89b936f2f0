package e2e

import (
	"net/http"
	"testing"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/test/require"
)

func TestCommandsListAndResolveADeleteConflict(t *testing.T) {
	t.Parallel()
	hub := startHub(t)
	for _, document := range []map[string]any{
		{"_id": "order", "_deleted": true, "_revisions": map[string]any{"start": 2, "ids": []string{"d", "r"}}},
		{"_id": "order", "_revisions": map[string]any{"start": 2, "ids": []string{"e", "r"}}},
	} {
		request := map[string]any{"new_edits": false, "docs": []any{document}}
		require.NoError(t, hub.Client().DoJSON(t.Context(), http.MethodPost, client.JoinPath(database, "_bulk_docs"), request, new(any)))
	}
	expectText(t, runOnNode(t, hub, 0, "conflicts", database), "order\t2-e\t", "\tdelete-conflict")
	expectText(t, runOnNode(t, hub, 0, "tree", database, "order"), "2-e  (winner, in conflict with a deletion)")
	runOnNode(t, hub, 0, "resolve", database, "order", "--keep", "2-e", "--discard-all")
	if output := runOnNode(t, hub, 0, "conflicts", database); output != "" {
		t.Errorf("conflicts after resolve = %q, expected none", output)
	}
}
