package security_test

import (
	"net/http"
	"testing"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/test/require"
)

func TestOfflineEditsUploadAfterTheGrantInTheirDatabaseHasEnded(t *testing.T) {
	t.Parallel()
	for _, serverName := range []string{"hub", "depot"} {
		t.Run(serverName, func(t *testing.T) {
			t.Parallel()
			f := startSecuredFleet(t)
			server := map[string]*cluster.Node{"hub": f.hub1, "depot": f.depot}[serverName]
			first := f.putDocument(f.hub1, "order", "", "open", "crew-1")
			f.waitForLeaves(f.tablet1, "order", first)
			f.setOnline(f.tablet1, false)
			edited := f.putPhoto(f.tablet1, "order", first, "pixels", "crew-1")
			previous := f.readToken(f.tablet1)
			token := f.runOn(f.hub1, "", "credential", "issue", "tablet-1", "--replace", "--database", "assets", "--read", "crew-1")
			f.waitForLogin(server, client.Options{Token: previous}, http.StatusUnauthorized)

			c := f.newClient(server, client.Options{Token: token})
			require.NoError(t, c.DoJSON(t.Context(), http.MethodPost, "/orders/_bulk_docs", []byte(`{"new_edits":false,"docs":[{"_id":"stock","_rev":"1-a","channels":["crew-1"]}]}`), nil))
			f.waitForLeaves(f.hub2, "stock", "1-a")
			for _, path := range []string{"/orders/order", "/orders/_all_docs", "/orders/_changes"} {
				if err := c.DoJSON(t.Context(), http.MethodGet, path, nil, nil); remote.GetStatusCode(err) != http.StatusForbidden {
					t.Errorf("GET %s with the new token: %v, expected status 403", path, err)
				}
			}

			f.tablet1.Config.Links[0].Upstreams = []string{server.URL()}
			f.installToken(f.tablet1, token)
			f.waitForLeaves(f.hub2, "order", edited)
			f.waitForLogin(server, client.Options{Token: token}, http.StatusForbidden)
		})
	}
}
