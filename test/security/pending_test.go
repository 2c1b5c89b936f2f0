package security_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/test/clustertest"
	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

// waitForVerdict waits until the hub has either merged the pending tombstone of id, or put it into the quarantine.
func (f *hubFixture) waitForVerdict(id string) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, func() error {
		if f.send(f.admin, "GET", "/orders/"+id, "").status == 200 && !strings.Contains(f.send(f.admin, "GET", "/orders/_quarantine?document="+id, "").body, `"refused":true`) {
			return fmt.Errorf("the hub has not judged the tombstone of %s", id)
		}
		return nil
	})
}

func (f *hubFixture) waitForReview(id string, expectedStatus int) {
	f.t.Helper()
	f.waitForVerdict(id)
	f.requireStatus(expectedStatus, f.admin, "GET", "/orders/"+id, "")
}

func TestRevocationDiscardsAPendingRevision(t *testing.T) {
	f := startHub(t)
	f.node.SetAuthenticator(f.authenticator)
	for _, name := range []string{"tablet", "colleague"} {
		f.requireStatus(201, f.getHeader(name), "PUT", "/orders/of-"+name+"?new_edits=false", `{"_deleted":true,"_revisions":{"start":2,"ids":["b","a"]}}`)
	}
	require.NoError(t, f.authenticator.Revoke("tablet", false))
	for name, expectedStatus := range map[string]int{"tablet": 200, "colleague": 404} {
		f.requireStatus(201, f.admin, "PUT", "/orders/of-"+name+"?new_edits=false", `{"_rev":"1-a","channels":["crew-1"]}`)
		f.waitForReview("of-"+name, expectedStatus)
	}
}

func TestPendingRevisionOutlastsAPasswordButNotAGrant(t *testing.T) {
	f := startHub(t)
	f.node.SetAuthenticator(f.authenticator)
	for name, expectedStatus := range map[string]int{"new-password": 404, "lost-grant": 200, "removed": 200, "recreated": 200} {
		user := auth.User{Name: name, Grants: buildGrants([]string{"crew-1"}, "crew-1")}
		require.NoError(t, f.authenticator.PutUser(t.Context(), user, "first-password"))
		f.requireStatus(201, buildBasicHeader(name, "first-password"), "PUT", "/orders/"+name+"?new_edits=false", `{"_deleted":true,"_revisions":{"start":2,"ids":["b","a"]}}`)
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
		f.waitForReview(name, expectedStatus)
	}
}

// TestPendingRevisionOutlastsAPasswordButNotAGrant requires the opposite for the same requests, which the hub cannot tell apart.
func TestPendingRevisionOfAThiefEndsWithTheStolenPassword(t *testing.T) {
	knownbug.ExpectFailure(t, 833, "the hub has merged the thief's deletion")
	f := startHub(t)
	f.node.SetAuthenticator(f.authenticator)
	user := auth.User{Name: "victim", Grants: buildGrants([]string{"crew-1"}, "crew-1")}
	require.NoError(t, f.authenticator.PutUser(t.Context(), user, "stolen-password"))
	f.requireStatus(201, buildBasicHeader(user.Name, "stolen-password"), "PUT", "/orders/order?new_edits=false", `{"_deleted":true,"_revisions":{"start":2,"ids":["b","a"]}}`)
	require.NoError(t, f.authenticator.PutUser(t.Context(), user, "second-password"))
	f.requireStatus(201, f.admin, "PUT", "/orders/order?new_edits=false", `{"_rev":"1-a","channels":["crew-1"]}`)
	f.waitForVerdict("order")
	if f.send(f.admin, "GET", "/orders/order", "").status == http.StatusNotFound {
		t.Error("the hub has merged the thief's deletion")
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
		if len(rows) != 0 {
			t.Fatalf("the push of %s got %v, expected the depot to acknowledge it", id, rows)
		}
	}
	foreign := f.putDocument(f.hub1, "foreign", "", "", "crew-4")
	pushRevision("foreign", foreign, map[string]any{"_deleted": true})
	pushRevision("deleted", f.putDocument(f.hub1, "deleted", "", "", "crew-3"), map[string]any{"_deleted": true})
	pushRevision("edited", f.putDocument(f.hub1, "edited", "", "", "crew-3", "office"), map[string]any{"channels": []string{"crew-3", "office"}})
	f.waitForLeaves(f.hub1, "deleted")
	f.waitForLeaves(f.hub1, "edited", "2-offline")
	f.waitForQuarantine(f.hub2, "foreign")
	f.waitForLeaves(f.hub1, "foreign", foreign)
}

func TestKeyRevocationKeepsAPendingRevisionInTheQuarantine(t *testing.T) {
	f := startHub(t)
	f.node.SetAuthenticator(f.authenticator)
	header := f.getHeader("tablet")
	f.requireStatus(201, header, "PUT", "/orders/order?new_edits=false", `{"_deleted":true,"_revisions":{"start":2,"ids":["b","a"]}}`)
	credential, _ := auth.ParseServerCredential(auth.FormatServerCredential(strings.TrimPrefix(header.Get("Authorization"), "Bearer ")))
	require.NoError(t, f.authenticator.RevokeKey(credential.KeyID))
	f.requireStatus(201, f.admin, "PUT", "/orders/order?new_edits=false", `{"_rev":"1-a","channels":["crew-1"]}`)
	f.waitForReview("order", 200)
}
