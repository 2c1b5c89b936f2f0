package security_test

import (
	"testing"

	"github.com/portmere/coppice/internal/auth"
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
