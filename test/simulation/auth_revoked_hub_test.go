package simulation

import (
	"net/http"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

// revokeHubAndKeys follows docs/security.md for a stolen hub, except that the links still name it.
func (s *authServer) revokeHubAndKeys(t *testing.T, revoked *authServer) {
	authenticator := s.process.authenticator
	keys, err := authenticator.ListKeys()
	require.NoError(t, err)
	identities, err := authenticator.ListIdentities()
	require.NoError(t, err)
	require.NoError(t, authenticator.Revoke(revoked.name, false))
	for _, key := range keys {
		if key.Issuer == revoked.name {
			require.NoError(t, authenticator.RevokeKey(key.ID))
		}
	}
	for _, identity := range identities {
		if identity.Name == revoked.name {
			require.NoError(t, authenticator.RevokeKey(identity.ID))
		}
	}
	time.Sleep(quietTime)
}

// writeWithSelfIssuedToken gives hub a token of a new key, creates the order "late" and the admin "late" on it, and makes it serve.
func (f *authFleet) writeWithSelfIssuedToken(t *testing.T, hub *authServer) {
	hub.requireReply(t, "", "POST /_keys", http.StatusCreated, "")
	hub.link.Token = f.requestToken(hub, hub.name, auth.RoleHub, auth.DefaultLifetime).Token
	require.NoError(t, hub.process.node.SetLink(hub.link))
	require.NoError(t, hub.process.authenticator.PutUser(t.Context(), auth.User{Name: "late", Admin: true}, "late-password"))
	hub.putOrder(t, "late")
	time.Sleep(quietTime)
	require.NoError(t, hub.process.node.OverrideRecovery(auth.DatabaseName))
}

func TestPeerTakesNothingFromARevokedHubWithASelfIssuedToken(t *testing.T) {
	runAuthScenario(t, 2, func(t *testing.T, f *authFleet, depot *authServer) {
		current, revoked := f.hubs[0], f.hubs[1]
		depot.setUpstreams(t, current)
		current.putOrder(t, "early")
		current.revokeHubAndKeys(t, revoked)
		f.writeWithSelfIssuedToken(t, revoked)
		current.losePower()
		current.startProcess()
		time.Sleep(quietTime)
		current.requireReply(t, "", "GET /orders/late", http.StatusNotFound, "")
		current.requireReply(t, "", "GET /_users", http.StatusOK, `"users":[]`)
	})
}

func TestDepotTakesNothingFromARevokedHubWithASelfIssuedToken(t *testing.T) {
	knownbug.ExpectFailure(t, 1401, "GET /_users on depot0: 200")
	runAuthScenario(t, 2, func(t *testing.T, f *authFleet, depot *authServer) {
		current, revoked := f.hubs[0], f.hubs[1]
		depot.setUpstreams(t, revoked, current)
		current.putOrder(t, "early")
		current.revokeHubAndKeys(t, revoked)
		f.writeWithSelfIssuedToken(t, revoked)
		depot.losePower()
		depot.startProcess()
		time.Sleep(quietTime)
		depot.requireReply(t, "", "GET /_users", http.StatusOK, `"users":[]`)
	})
}
