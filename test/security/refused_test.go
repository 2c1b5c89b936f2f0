package security_test

import (
	"net/http"
	"testing"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/test/require"
)

func isCaughtUp(status node.SyncStatus) bool { return status.CaughtUp && len(status.Refused) == 0 }

func (f *securedFleet) waitForRefusal(n *cluster.Node, id string) {
	f.t.Helper()
	f.waitForSyncStatus(n, func(status node.SyncStatus) bool { return len(status.Refused) == 1 && status.Refused[0].ID == id })
}

func (f *securedFleet) putPhoto(n *cluster.Node, id, parent, photo string, channels ...string) string {
	f.t.Helper()
	revision, err := n.Client().PutDocument(f.t.Context(), databaseName, id, parent, map[string]any{
		"channels": channels, "_attachments": map[string]any{"photo": map[string]any{"content_type": "image/jpeg", "data": []byte(photo)}},
	})
	require.NoError(f.t, err)
	return revision
}

// replaceTablet1 gives tablet-1 a credential and a subscription for crew, and server as its upstream.
func (f *securedFleet) replaceTablet1(server *cluster.Node, crew, write string) (token string) {
	f.t.Helper()
	previous := f.readToken(f.tablet1)
	token = f.runOn(f.hub1, "", "credential", "issue", "tablet-1", "--replace", "--database", databaseName, "--read", crew, "--write", write)
	f.waitForLogin(server, client.Options{Token: previous}, http.StatusUnauthorized)
	link := &f.tablet1.Config.Links[0]
	link.Channels, link.Upstreams = []string{crew}, []string{server.URL()}
	f.installToken(f.tablet1, token)
	return token
}

// The depot does not hold crew-7, so the hub accepts the move to archive only because the depot is the tablet's forwarder.
func TestOfflineEditsUploadAfterTheCredentialIsReplaced(t *testing.T) {
	t.Parallel()
	for _, serverName := range []string{"hub", "depot"} {
		t.Run(serverName, func(t *testing.T) {
			t.Parallel()
			f := startSecuredFleet(t)
			server := map[string]*cluster.Node{"hub": f.hub1, "depot": f.depot}[serverName]
			f.replaceTablet1(f.hub1, "crew-7", "crew-7,archive")
			first := map[string]string{}
			for _, id := range []string{"edited", "archived", "deleted", "untouched"} {
				first[id] = f.putDocument(f.hub1, id, "", "open", "crew-7")
				f.waitForLeaves(f.tablet1, id, first[id])
			}
			f.setOnline(f.tablet1, false)
			offline := map[string]string{
				"edited":   f.putPhoto(f.tablet1, "edited", first["edited"], "pixels", "crew-7"),
				"archived": f.putDocument(f.tablet1, "archived", first["archived"], "done", "archive"),
				"created":  f.putDocument(f.tablet1, "created", "", "new", "crew-7"),
			}
			_, err := f.tablet1.Client().DeleteDocument(t.Context(), databaseName, "deleted", first["deleted"])
			require.NoError(t, err)
			later := f.putDocument(f.hub1, "untouched", first["untouched"], marker, "crew-7")

			token := f.replaceTablet1(server, "crew-2", "crew-2")
			for id, revision := range offline {
				f.waitForLeaves(f.hub2, id, revision)
			}
			f.waitForLeaves(f.hub2, "deleted")
			for id := range first {
				f.waitForLeaves(f.tablet1, id)
			}
			f.waitForSyncStatus(f.tablet1, isCaughtUp)

			t.Log("the former grants allow no read or direct write, and end with the upload")
			c := f.newClient(f.hub2, client.Options{Token: token})
			if err := c.DoJSON(t.Context(), http.MethodGet, "/orders/untouched", nil, nil); remote.GetStatusCode(err) != http.StatusNotFound {
				t.Errorf("GET with the new token: %v, expected status 404", err)
			}
			if _, err := c.PutDocument(t.Context(), databaseName, "untouched", later, map[string]any{"channels": []string{"crew-7"}}); remote.GetStatusCode(err) != http.StatusForbidden {
				t.Errorf("PUT with the new token: %v, expected status 403", err)
			}
			f.putDocument(f.tablet1, "late", "", "new", "crew-7")
			f.waitForRefusal(f.tablet1, "late")
			// The former grants are still in effect on hub-2, which must not apply them to the record.
			f.waitForQuarantine(f.hub2, "late")
			f.waitForLeaves(f.hub2, "later", f.putDocument(f.tablet1, "later", "", "new", "crew-2"))
			f.waitForQuarantine(f.hub2, "late")
			f.waitForLeaves(server, "late")
		})
	}
}

// The depot does not hold crew-7, and the tablet's requests include the mistyped channel.
func TestCorrectedReassignmentUploadsThroughADepotThatLacksTheDocument(t *testing.T) {
	t.Parallel()
	f := startSecuredFleet(t)
	token := f.replaceTablet1(f.hub1, "crew-7", "crew-7,archive")
	first := f.putDocument(f.hub1, "order-7", "", "open", "crew-7")
	f.waitForLeaves(f.tablet1, "order-7", first)
	f.setOnline(f.tablet1, false)
	mistyped := f.putDocument(f.tablet1, "order-7", first, "done", "typo")
	corrected := f.putDocument(f.tablet1, "order-7", mistyped, "done", "archive")
	f.tablet1.Config.Links[0].Upstreams = []string{f.depot.URL()}
	f.installToken(f.tablet1, token)
	f.waitForLeaves(f.hub2, "order-7", corrected)
}
