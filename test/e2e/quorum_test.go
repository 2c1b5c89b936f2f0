package e2e

import (
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/test/require"
)

// requestStatus returns the status of a request by the administrator of n.
func requestStatus(t *testing.T, n *cluster.Node, method, path, body string) int {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, n.AdminURL()+"/"+database+"/"+path, strings.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	return response.StatusCode
}

func TestWriteWithAQuorumSurvivesTheLossOfItsHub(t *testing.T) {
	t.Parallel()
	c, fleet := addFleet(t, 2, 1, 1)
	require.NoError(t, c.Start(t.Context()))
	// The wait for a quorum has a timeout, which must not include the first connection of each link.
	probe := newDocument("probe")
	extendDocument(t, probe, fleet.Tablets[0], "", 1)
	waitUntilConverged(t, []*cluster.TrackedDocument{probe}, c.Nodes()...)
	const body = `{"channels":["crew-1","depot-1"],"_attachments":{"photo":{"data":"aGk="}}`
	writers := map[string]*cluster.Node{"hub": fleet.Hubs[0], "depot": fleet.Depots[0], "tablet": fleet.Tablets[0]}
	expectStatus := func(expected, status int, subject string) {
		t.Helper()
		if status != expected {
			t.Fatalf("%s: status %d, expected %d", subject, status, expected)
		}
	}
	for name, n := range writers {
		expectStatus(http.StatusCreated, requestStatus(t, n, http.MethodPut, name+"?w=2", body+"}"), name)
		expectStatus(http.StatusCreated, requestStatus(t, n, http.MethodPost, "_bulk_docs", `{"w":2,"docs":[`+body+`,"_id":"bulk-`+name+`"}]}`), name+" in bulk")
	}
	expectStatus(http.StatusAccepted, requestStatus(t, fleet.Hubs[0], http.MethodPut, "three?w=3", body+"}"), "w=3")
	for _, n := range writers {
		require.NoError(t, n.Kill())
	}
	require.NoError(t, os.RemoveAll(fleet.Hubs[0].Config.Data))
	for name := range writers {
		for _, id := range []string{name, "bulk-" + name} {
			expectStatus(http.StatusOK, requestStatus(t, fleet.Hubs[1], http.MethodGet, id+"/photo", ""), id)
		}
	}
	expectStatus(http.StatusAccepted, requestStatus(t, fleet.Hubs[1], http.MethodPut, "late?w=2", body+"}"), "with one hub left")
}
