package node_test

import (
	"net/http"
	"testing"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

func TestHubDoesNotIssueWithAKeyThatItsPeerHasRevoked(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFleet(t)
		hub := f.add("hub", node.RoleHub, node.Link{})
		authenticator := hub.startAuthentication()
		hub.SetAuthenticator(authenticator.Authenticator)
		issued, err := authenticator.Issue(auth.IssueRequest{Credentials: []auth.Credential{{Name: "hub", Role: auth.RoleHub}}})
		require.NoError(t, err)
		credential, _ := auth.ParseServerCredential(auth.FormatServerCredential(issued[0].Token))
		for keyID, isRefused := range map[string]bool{"0123456789abcdef": false, credential.KeyID: true} {
			f.dialError.Store(new(error(&remote.StatusError{StatusCode: http.StatusUnauthorized, Kind: "unauthorized", Reason: "signing key " + keyID + " was revoked"})))
			require.NoError(t, hub.SetLink(node.Link{Database: databaseName, Peers: buildURLs("peer")}))
			waitUntilQuiescent()
			if err := hub.CheckSigningKey(); (err != nil) != isRefused {
				t.Errorf("CheckSigningKey() = %v after the revocation of %s, expected an error: %t; reason %q", err, keyID, isRefused, hub.GetVerdict(auth.DatabaseName).Reason)
			}
			require.NoError(t, hub.RemoveLink(databaseName))
		}
	})
}
