package simulation

import (
	"net/http"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/auth"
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
	for name, disguise := range map[string]func(t *testing.T, f *authFleet, hub *authServer){
		"same name": func(*testing.T, *authFleet, *authServer) {},
		"other name": func(t *testing.T, f *authFleet, hub *authServer) {
			hub.nodeName, hub.link.Token = "other", f.requestToken(hub, "other", auth.RoleHub, auth.DefaultLifetime).Token
			hub.losePower()
			hub.startProcess()
			time.Sleep(quietTime)
			require.NoError(t, hub.process.node.OverrideRecovery(databaseName))
		},
		"no link": func(t *testing.T, _ *authFleet, hub *authServer) {
			require.NoError(t, hub.process.node.RemoveLink(databaseName))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runAuthScenario(t, 2, func(t *testing.T, f *authFleet, depot *authServer) {
				current, revoked := f.hubs[0], f.hubs[1]
				depot.setUpstreams(t, revoked, current)
				current.putOrder(t, "early")
				current.revokeHubAndKeys(t, revoked)
				f.writeWithSelfIssuedToken(t, revoked)
				disguise(t, f, revoked)
				depot.losePower()
				depot.startProcess()
				current.losePower()
				current.startProcess()
				time.Sleep(quietTime)
				for _, server := range []*authServer{depot, current} {
					server.requireReply(t, "", "GET /_users", http.StatusOK, `"users":[]`)
					server.requireReply(t, "", "GET /orders/late", http.StatusNotFound, "")
					server.requireReply(t, "", "GET /orders/early", http.StatusOK, "")
				}
			})
		})
	}
}

// The depot has the revocation, and can learn the new credential and its key only from the replaced hub.
func TestDepotSyncsWithAHubThatWasReplacedUnderItsName(t *testing.T) {
	runAuthScenario(t, 2, func(t *testing.T, f *authFleet, depot *authServer) {
		current, replaced := f.hubs[0], f.hubs[1]
		depot.setUpstreams(t, current)
		replaced.replaceDisk(nil)
		require.NoError(t, current.process.authenticator.Revoke(replaced.name, false))
		time.Sleep(quietTime)
		defer f.blockRoutes(f.replicas[2:3], f.replicas[:1], false)()
		for range 2 {
			current.requireReply(t, "", "POST /_keys", http.StatusCreated, "")
		}
		replaced.link.Token = f.requestToken(current, replaced.name, auth.RoleHub, auth.DefaultLifetime).Token
		replaced.startProcess()
		current.putOrder(t, "late")
		depot.setUpstreams(t, replaced)
		depot.requireReply(t, f.fleetToken, "GET /orders/late", http.StatusOK, "")
	})
}

func TestDepotSyncsWithTheOnlyHubThatHasRevokedItsOwnName(t *testing.T) {
	runAuthScenario(t, 1, func(t *testing.T, f *authFleet, depot *authServer) {
		hub := f.hubs[0]
		f.requestToken(hub, hub.name, auth.RoleHub, auth.DefaultLifetime)
		time.Sleep(quietTime)
		require.NoError(t, hub.process.authenticator.Revoke(hub.name, false))
		time.Sleep(quietTime)
		depot.losePower()
		depot.startProcess()
		hub.putOrder(t, "late")
		time.Sleep(quietTime)
		depot.requireReply(t, f.fleetToken, "GET /orders/late", http.StatusOK, "")
	})
}
