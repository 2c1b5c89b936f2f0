package node_test

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/httpapi"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

// authenticatingServer is a running member behind the HTTP API.
type authenticatingServer struct {
	*auth.Authenticator
	t       *testing.T
	handler http.Handler
}

func (m *member) startAuthentication() authenticatingServer {
	t := m.fleet.t
	// A hub keeps its identity key across restarts. Each new one would add a record for every earlier one.
	identitySeed := sha256.Sum256([]byte(m.name))
	authenticator, err := auth.New(auth.Options{Store: m.Store(), Role: auth.Role(m.role), IdentitySeed: identitySeed[:]})
	require.NoError(t, err)
	t.Cleanup(authenticator.Close)
	return authenticatingServer{authenticator, t, httpapi.New(httpapi.Options{Node: m.Node, Authenticator: authenticator})}
}

func (s authenticatingServer) issueToken(name string, role auth.Role) string {
	credential := auth.Credential{Name: name, Role: role}
	if role != auth.RoleHub {
		credential.Grants = auth.Grants{databaseName: {Read: []string{"crew"}}}
	}
	issued, err := s.Issue(auth.IssueRequest{Credentials: []auth.Credential{credential}})
	require.NoError(s.t, err)
	return issued[0].Token
}

// revokeAfterOtherRecords puts the revocation several pages behind the current end of the feed.
func (s authenticatingServer) revokeAfterOtherRecords(name string) {
	for index := range 60 {
		s.issueToken(fmt.Sprint("tablet-", index), auth.RoleTablet)
	}
	require.NoError(s.t, s.Revoke(name, false))
}

// requireRefusals presents token for duration, and returns the status of the last response.
func (s authenticatingServer) requireRefusals(token string, duration time.Duration) (status int) {
	s.t.Helper()
	for startTime := time.Now(); time.Since(startTime) < duration; time.Sleep(200 * time.Millisecond) {
		request, recorder := httptest.NewRequestWithContext(s.t.Context(), http.MethodGet, "/_all_dbs", nil), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+token)
		s.handler.ServeHTTP(recorder, request)
		if status = recorder.Code; status != http.StatusUnauthorized && status != http.StatusServiceUnavailable {
			s.t.Fatalf("status %d for a revoked token after %v, expected 401 or 503", status, time.Since(startTime))
		}
	}
	return status
}

func (s authenticatingServer) requireRefusalsUntilCaughtUp(token string) {
	s.t.Helper()
	if status := s.requireRefusals(token, 3*time.Minute); status != http.StatusUnauthorized {
		s.t.Fatalf("status %d after the catch-up, expected 401", status)
	}
}

// runRevocationTest runs test for each role of the recovering server and of the token named "stolen".
func runRevocationTest(t *testing.T, test func(f *fleet, hub *member, issuer authenticatingServer, serverRole node.Role, token string)) {
	for _, serverRole := range []node.Role{node.RoleHub, node.RoleDepot} {
		for _, tokenRole := range []auth.Role{auth.RoleTablet, auth.RoleHub} {
			t.Run(fmt.Sprintf("server=%s,token=%s", serverRole, tokenRole), func(t *testing.T) {
				bubbletest.Run(t, func(t *testing.T) {
					f := newFleet(t)
					f.tuning = replicate.Tuning{PageOffers: 5}
					hub := f.add("hub", node.RoleHub, node.Link{})
					issuer := hub.startAuthentication()
					test(f, hub, issuer, serverRole, issuer.issueToken("stolen", tokenRole))
				})
			})
		}
	}
}

func TestEmptyServerRestartedBeforeItsFirstSyncRefusesRevokedTokens(t *testing.T) {
	runRevocationTest(t, func(f *fleet, hub *member, issuer authenticatingServer, serverRole node.Role, token string) {
		issuer.revokeAfterOtherRecords("stolen")
		hub.stop()
		server := f.add("server", serverRole, node.Link{Upstreams: buildURLs("hub")})
		server.startAuthentication()
		f.credentialReadDelay.Store(int64(time.Second))
		// Each power loss comes later in the catch-up, and is followed by a start without the hub.
		for uptime := time.Second; uptime < 20*time.Second; uptime *= 2 {
			hub.start()
			server.restartFrom(server.copyDisk())
			server.startAuthentication().requireRefusals(token, uptime)
			disk := server.copyDisk()
			hub.stop()
			server.restartFrom(disk)
			server.startAuthentication().requireRefusals(token, time.Second)
		}
		hub.start()
		server.startAuthentication().requireRefusalsUntilCaughtUp(token)
	})
}

func TestSyncOfAHubFailsWithoutItsCredentials(t *testing.T) {
	for _, isManual := range []bool{false, true} {
		bubbletest.Run(t, func(t *testing.T) {
			f := newFleet(t)
			peer := f.add("hub-2", node.RoleHub, node.Link{})
			peer.startAuthentication()
			hub := f.add("hub-1", node.RoleHub, node.Link{Peers: buildURLs("hub-2"), Manual: isManual})
			hub.sync()
			f.areCredentialsUnreachable.Store(true)
			hub.edit("order", "crew")
			if result, err := hub.Sync(t.Context(), databaseName, nil); err == nil || result.CaughtUp {
				t.Errorf("manual=%t: result %+v and error %v, expected a failure", isManual, result, err)
			}
			peer.requireGenerations("order", 1)
		})
	}
}

// The default role is hub, so a server may have it with a credential that cannot upload credentials.
func TestSyncOfAHubWithoutPeersNeedsNoCredentials(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFleet(t)
		f.add("hub", node.RoleHub, node.Link{}).startAuthentication()
		server := f.add("server", node.RoleHub, node.Link{Upstreams: buildURLs("hub"), Manual: true})
		server.sync()
		f.areCredentialsUnreachable.Store(true)
		server.sync()
	})
}

func TestServerLinkedAfterItsStartRefusesRevokedTokens(t *testing.T) {
	runRevocationTest(t, func(f *fleet, _ *member, issuer authenticatingServer, serverRole node.Role, token string) {
		issuer.revokeAfterOtherRecords("stolen")
		server := f.add("server", serverRole, node.Link{})
		api := server.startAuthentication()
		f.credentialReadDelay.Store(int64(time.Second))
		f.byteLimit.Store(3000)
		require.NoError(f.t, server.SetLink(node.Link{Database: databaseName, Upstreams: buildURLs("hub")}))
		api.requireRefusals(token, 90*time.Second)
		f.byteLimit.Store(0)
		api.requireRefusalsUntilCaughtUp(token)
	})
}

// No document changes, so the hub cannot tell a depot that its disk is old.
func TestOldServerOnASlowLinkRefusesRevokedTokens(t *testing.T) {
	runRevocationTest(t, func(f *fleet, _ *member, issuer authenticatingServer, serverRole node.Role, token string) {
		server := f.add("server", serverRole, node.Link{Upstreams: buildURLs("hub")})
		waitUntilQuiescent()
		oldDisk := server.copyDisk()
		issuer.revokeAfterOtherRecords("stolen")
		waitUntilQuiescent()

		f.credentialReadDelay.Store(int64(time.Second))
		f.byteLimit.Store(500)
		server.restartFrom(oldDisk)
		api := server.startAuthentication()
		api.requireRefusals(token, 20*time.Second)
		f.byteLimit.Store(0)
		api.requireRefusalsUntilCaughtUp(token)
	})
}

func TestRollbackOfADataDatabaseAlsoRecoversCredentials(t *testing.T) {
	runRevocationTest(t, func(f *fleet, _ *member, issuer authenticatingServer, serverRole node.Role, token string) {
		server := f.add("server", serverRole, node.Link{Upstreams: buildURLs("hub")})
		waitUntilQuiescent()
		oldDisk := server.copyDisk()
		server.edit("a", "crew")
		issuer.revokeAfterOtherRecords("stolen")
		waitUntilQuiescent()

		f.areCredentialsUnreachable.Store(true)
		server.restartFrom(oldDisk)
		waitUntilQuiescent()
		server.requireDocumentCount(1)
		server.restartFrom(server.copyDisk())
		api := server.startAuthentication()
		api.requireRefusals(token, time.Minute)
		f.areCredentialsUnreachable.Store(false)
		api.requireRefusalsUntilCaughtUp(token)
	})
}

// The upstream refuses this hub's own signing key, so its link has pulled everything but is never complete.
func TestHubThatHasPulledCredentialsDoesNotRecoverAgain(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		f.grants["reader"] = store.Access{Name: "middle", ReadAll: true, Write: []string{"crew"}}
		f.add("top", node.RoleHub, node.Link{}).startAuthentication()
		middle := f.add("middle", node.RoleHub, node.Link{})
		middle.startAuthentication()
		require.NoError(t, middle.SetLink(node.Link{Database: databaseName, Upstreams: buildURLs("top"), Token: "reader"}))
		waitUntilQuiescent()
		require.NoError(t, middle.CheckReady(""))

		bottom := f.add("bottom", node.RoleHub, node.Link{})
		bottom.startAuthentication().revokeAfterOtherRecords("tablet-0")
		require.NoError(t, bottom.SetLink(node.Link{Database: databaseName, Upstreams: buildURLs("middle")}))
		waitUntilQuiescent()
		require.NoError(t, middle.CheckReady(""))
	})
}
