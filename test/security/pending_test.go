package security_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/test/require"
)

func TestRevocationDiscardsAPendingRevision(t *testing.T) {
	f := startHub(t)
	f.node.SetAuthenticator(f.authenticator)
	for _, name := range []string{"tablet", "colleague"} {
		f.requireStatus(403, f.getHeader(name), "PUT", "/orders/of-"+name+"?new_edits=false", `{"_deleted":true,"_revisions":{"start":2,"ids":["b","a"]}}`)
	}
	require.NoError(t, f.authenticator.Revoke("tablet", false))
	for name, expectedStatus := range map[string]int{"tablet": 200, "colleague": 404} {
		f.requireStatus(201, f.admin, "PUT", "/orders/of-"+name+"?new_edits=false", `{"_rev":"1-a","channels":["crew-1"]}`)
		f.requireStatus(expectedStatus, f.admin, "GET", "/orders/of-"+name, "")
	}
}

func TestPendingRevisionOutlastsAPasswordButNotAGrant(t *testing.T) {
	f := startHub(t)
	f.node.SetAuthenticator(f.authenticator)
	for name, expectedStatus := range map[string]int{"new-password": 404, "lost-grant": 200, "removed": 200, "recreated": 200} {
		user := auth.User{Name: name, Grants: buildGrants([]string{"crew-1"}, "crew-1")}
		require.NoError(t, f.authenticator.PutUser(t.Context(), user, "first-password"))
		f.requireStatus(403, buildBasicHeader(name, "first-password"), "PUT", "/orders/"+name+"?new_edits=false", `{"_deleted":true,"_revisions":{"start":2,"ids":["b","a"]}}`)
		switch name {
		case "lost-grant":
			user.Grants = buildGrants([]string{"crew-1"})
		case "removed", "recreated":
			require.NoError(t, f.authenticator.RemoveUser(name))
		}
		if name != "removed" {
			require.NoError(t, f.authenticator.PutUser(t.Context(), user, "second-password"))
		}
		f.requireStatus(201, f.admin, "PUT", "/orders/"+name+"?new_edits=false", `{"_rev":"1-a","channels":["crew-1"]}`)
		f.requireStatus(expectedStatus, f.admin, "GET", "/orders/"+name, "")
	}
}

// The depot does not hold the channel, and so never gets the documents.
func TestDepotForwardsARoamingStockDevicesPendingRevisions(t *testing.T) {
	f := startSecuredFleet(t)
	token := f.runOn(f.hub1, "", "credential", "issue", "roaming", "--database", databaseName, "--read", "crew-3", "--write", "crew-3")
	device := f.newClient(f.depot, client.Options{Token: strings.TrimSpace(token)})
	pushRevision := func(id, parent string, members map[string]any) {
		members["_id"], members["_revisions"] = id, map[string]any{"start": 2, "ids": []string{"offline", strings.TrimPrefix(parent, "1-")}}
		var rows []map[string]any
		require.NoError(t, device.DoJSON(t.Context(), http.MethodPost, "/orders/_bulk_docs", map[string]any{"new_edits": false, "docs": []any{members}}, &rows))
		if len(rows) != 1 || rows[0]["error"] != "forbidden" {
			t.Fatalf("the push of %s got %v, expected a forbidden row", id, rows)
		}
	}
	foreign := f.putDocument(f.hub1, "foreign", "", "", "crew-4")
	pushRevision("foreign", foreign, map[string]any{"_deleted": true})
	pushRevision("deleted", f.putDocument(f.hub1, "deleted", "", "", "crew-3"), map[string]any{"_deleted": true})
	pushRevision("edited", f.putDocument(f.hub1, "edited", "", "", "crew-3", "office"), map[string]any{"channels": []string{"crew-3", "office"}})
	f.waitForLeaves(f.hub1, "deleted")
	f.waitForLeaves(f.hub1, "edited", "2-offline")
	require.NoError(t, f.depot.Client().DoJSON(t.Context(), http.MethodPost, "/orders/_sync", nil, nil))
	f.waitForLeaves(f.hub1, "foreign", foreign)
}
