package simulation

import (
	"net/http"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/test/require"
)

// revokeWhileUnlinked runs revoke while no session can carry its records.
func (f *authFleet) revokeWhileUnlinked(revoke func()) {
	// The credentials may agree before the link of the documents has caught up. A rejection would then start its recovery.
	time.Sleep(quietTime)
	for _, isOnline := range []bool{false, true} {
		for _, hub := range f.hubs {
			hub.process.node.SetOnline(isOnline)
		}
		if time.Sleep(quietTime); !isOnline {
			revoke()
		}
	}
}

func TestTwoHubsDoNotIgnoreAThirdThatHasRevokedTheirKey(t *testing.T) {
	runAuthScenario(t, 3, func(t *testing.T, f *authFleet, _ *authServer) {
		credential, _ := auth.ParseServerCredential(auth.FormatServerCredential(f.fleetToken))
		f.revokeWhileUnlinked(func() { require.NoError(t, f.hubs[0].process.authenticator.RevokeKey(credential.KeyID)) })
		for _, hub := range f.hubs[1:] {
			hub.requireReply(t, f.fleetToken, "GET /orders", http.StatusServiceUnavailable, "was revoked")
		}
		for _, hub := range f.hubs {
			issued, err := f.hubs[0].process.authenticator.Issue(auth.IssueRequest{Credentials: []auth.Credential{{Name: hub.name}}, Replace: true})
			require.NoError(t, err)
			hub.link.Token = issued[0].Token
		}
		// A link that resumes writes credential records, which would conflict with a later issue.
		for _, hub := range f.hubs {
			require.NoError(t, hub.process.node.SetLink(hub.link))
		}
		time.Sleep(quietTime)
		for _, hub := range f.hubs {
			hub.requireReply(t, f.fleetToken, "GET /orders", http.StatusUnauthorized, "was revoked")
		}
	})
}

// Bug 1171. The other two are blocked when the last hub returns, so they answer 503 instead of rejecting it.
func TestHubWithARevokedKeyIsBlockedBesideBlockedPeers(t *testing.T) {
	runAuthScenario(t, 3, func(t *testing.T, f *authFleet, _ *authServer) {
		credential, _ := auth.ParseServerCredential(auth.FormatServerCredential(f.fleetToken))
		time.Sleep(quietTime)
		f.hubs[1].process.node.SetOnline(false)
		require.NoError(t, f.hubs[0].process.authenticator.RevokeKey(credential.KeyID))
		time.Sleep(quietTime)
		f.hubs[1].process.node.SetOnline(true)
		time.Sleep(quietTime)
		f.hubs[1].requireReply(t, f.fleetToken, "GET /orders", http.StatusServiceUnavailable, "was revoked")
	})
}

func TestRevokedHubDoesNotStopTheOtherTwo(t *testing.T) {
	runAuthScenario(t, 3, func(t *testing.T, f *authFleet, depot *authServer) {
		depot.losePower()
		revoked := f.hubs[2]
		require.NoError(t, f.hubs[0].process.authenticator.Revoke(revoked.name, false))
		time.Sleep(quietTime)
		f.revokeWhileUnlinked(func() {
			for _, hub := range f.hubs[:2] {
				require.NoError(t, revoked.process.authenticator.Revoke(hub.name, false))
			}
		})
		for _, hub := range f.hubs[:2] {
			hub.requireReply(t, f.fleetToken, "GET /orders", http.StatusOK, "")
		}
	})
}

func TestBlockOfARevokedKeySurvivesARestart(t *testing.T) {
	runAuthScenario(t, 3, func(t *testing.T, f *authFleet, depot *authServer) {
		depot.losePower()
		credential, _ := auth.ParseServerCredential(auth.FormatServerCredential(f.fleetToken))
		f.revokeWhileUnlinked(func() { require.NoError(t, f.hubs[0].process.authenticator.RevokeKey(credential.KeyID)) })
		for _, hub := range f.hubs {
			hub.losePower()
		}
		for _, hub := range f.hubs[1:] {
			hub.startProcess()
		}
		time.Sleep(quietTime)
		f.hubs[1].requireReply(t, f.fleetToken, "GET /orders", http.StatusServiceUnavailable, "")
	})
}

// The revocations of a hub that was trusted at the time hold, so its own revocation does not undo them.
func TestHubsThatAStoppedHubHasRevokedServeWithNewTokens(t *testing.T) {
	runAuthScenario(t, 3, func(t *testing.T, f *authFleet, depot *authServer) {
		depot.losePower()
		f.revokeWhileUnlinked(func() {
			for _, hub := range f.hubs[:2] {
				require.NoError(t, f.hubs[2].process.authenticator.Revoke(hub.name, false))
			}
		})
		f.hubs[2].losePower()
		require.NoError(t, f.hubs[0].process.authenticator.Revoke(f.hubs[2].name, false))
		time.Sleep(quietTime)
		f.hubs[0].requireReply(t, f.fleetToken, "GET /orders", http.StatusServiceUnavailable, "was revoked")
		// A hub issues nothing while it checks its credentials after a change of its link.
		for _, hub := range f.hubs[:2] {
			hub.link.Token = f.requestToken(f.hubs[0], hub.name, auth.RoleHub, auth.DefaultLifetime).Token
		}
		for _, hub := range f.hubs[:2] {
			require.NoError(t, hub.process.node.SetLink(hub.link))
		}
		f.hubs[2].startProcess()
		time.Sleep(quietTime)
		for _, hub := range f.hubs[:2] {
			hub.requireReply(t, f.fleetToken, "GET /orders", http.StatusOK, "")
			hub.requireReply(t, f.hubs[2].link.Token, "GET /orders", http.StatusUnauthorized, "was revoked")
		}
	})
}

func TestRefusedHubDoesNotIssueAfterItsPeerHasRevokedBothSigningKeys(t *testing.T) {
	runAuthScenario(t, 2, func(t *testing.T, f *authFleet, _ *authServer) {
		peer, hub := f.hubs[0], f.hubs[1]
		parseKeyID := func(token string) string {
			credential, _ := auth.ParseServerCredential(auth.FormatServerCredential(token))
			return credential.KeyID
		}
		hubKeyID := parseKeyID(hub.replaceCredential(t, "tablet-1", 0, "crew-1"))
		time.Sleep(quietTime)
		f.revokeWhileUnlinked(func() {
			require.NoError(t, peer.process.authenticator.RevokeKey(parseKeyID(hub.link.Token)))
			require.NoError(t, peer.process.authenticator.RevokeKey(hubKeyID))
		})
		if parseKeyID(hub.replaceCredential(t, "tablet-2", 0, "crew-1")) == hubKeyID {
			t.Errorf("the hub issued a token with its revoked key %s", hubKeyID)
		}
	})
}
