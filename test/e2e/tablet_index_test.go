package e2e

import (
	"net/http"
	"testing"

	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/test/require"
)

func TestIndexOfATabletStaysThere(t *testing.T) {
	t.Parallel()
	c, fleet := addFleet(t, 1, 0, 1)
	require.NoError(t, c.Start(t.Context()))
	tablet := fleet.Tablets[0]
	runOnNode(t, tablet, 0, "sync", database)
	runOnNode(t, tablet, 0, "index", "create", database, "by-due", "due")
	expectText(t, runOnNode(t, tablet, 0, "index", "list", database), "by-due")
	runOnNode(t, tablet, 0, "find", database, `{"due":{"$gt":0}}`, "--sort", "due")
	err := tablet.Client().DoJSON(t.Context(), http.MethodPut, "/orders/_design/raw", []byte(`{"language":"query"}`), nil)
	if remote.GetStatusCode(err) != http.StatusForbidden {
		t.Errorf("PUT of an index's design document = %v, expected status 403", err)
	}
	runOnNode(t, tablet, 0, "sync", database)
	runOnNode(t, tablet, 0, "index", "delete", database, "by-due")
}

func TestIndexOfADepotWritesNoDesignDocument(t *testing.T) {
	t.Parallel()
	c, fleet := addFleet(t, 1, 1, 0)
	require.NoError(t, c.Start(t.Context()))
	depot := fleet.Depots[0]
	runOnNode(t, depot, 0, "sync", database)
	require.NoError(t, depot.Client().DoJSON(t.Context(), http.MethodPost, "/orders/_index", []byte(`{"ddoc":"by-due","name":"by-due","index":{"fields":["due"]}}`), nil))
	runOnNode(t, depot, 0, "sync", database)
	if err := fleet.Hubs[0].Client().DoJSON(t.Context(), http.MethodGet, "/orders/_design/by-due", nil, nil); remote.GetStatusCode(err) != http.StatusNotFound {
		t.Errorf("GET of the design document on the hub = %v, expected status 404", err)
	}
	runOnNode(t, depot, 0, "find", database, `{"due":{"$gt":0}}`, "--sort", "due")
	runOnNode(t, depot, 0, "index", "delete", database, "by-due")
}
