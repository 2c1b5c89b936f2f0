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
