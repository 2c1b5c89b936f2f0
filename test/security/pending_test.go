package security_test

import (
	"testing"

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
