package node_test

import (
	"net/http"
	"strings"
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

func TestHubDoesNotIssueAfterItsPeerHasRevokedBothSigningKeys(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		parseKeyID := func(token string) string {
			credential, _ := auth.ParseServerCredential(auth.FormatServerCredential(token))
			return credential.KeyID
		}
		peer := f.add("peer", node.RoleHub, node.Link{}).startAuthentication()
		hubToken := peer.issueToken("hub", auth.RoleHub)
		hub := f.add("hub", node.RoleHub, node.Link{Peers: buildURLs("peer")})
		issuer := hub.startAuthentication()
		hub.SetAuthenticator(issuer.Authenticator)
		waitUntilQuiescent()
		peerKeyID, hubKeyID := parseKeyID(hubToken), parseKeyID(issuer.issueToken("tablet-1", auth.RoleTablet))
		if peerKeyID == hubKeyID {
			t.Fatalf("both hubs sign with the key %s, expected two keys", hubKeyID)
		}
		hub.sync()

		// The fleet's connections are not authenticated, so the test ends them and injects the peer's refusal.
		hub.SetOnline(false)
		waitUntilQuiescent()
		require.NoError(t, peer.RevokeKey(peerKeyID))
		require.NoError(t, peer.RevokeKey(hubKeyID))
		_, refusal := peer.VerifyToken(hubToken)
		require.ErrorIs(t, refusal, auth.ErrUnauthorized)
		f.dialError.Store(new(error(&remote.StatusError{StatusCode: http.StatusUnauthorized, Kind: "unauthorized", Reason: refusal.Error()})))
		hub.SetOnline(true)
		waitUntilQuiescent()
		if reason := hub.GetVerdict(auth.DatabaseName).Reason; !strings.Contains(reason, peerKeyID) {
			t.Fatalf("the hub's verdict has the reason %q, expected the revocation of %s", reason, peerKeyID)
		}
		if hub.CheckSigningKey() == nil && parseKeyID(issuer.issueToken("tablet-2", auth.RoleTablet)) == hubKeyID {
			t.Errorf("the hub issued a token with its revoked key %s", hubKeyID)
		}
	})
}
