package simulation

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

func (s *authServer) restoreBackup() {
	s.replaceDisk(s.backup)
	s.startProcess()
	time.Sleep(quietTime)
}

// restoreWithoutDepot restores the hub while depot is down, and then starts that.
func (s *authServer) restoreWithoutDepot(t *testing.T, depot *authServer) {
	t.Helper()
	depot.losePower()
	s.restoreBackup()
	s.requireReply(t, s.fleet.fleetToken, "GET /orders", http.StatusServiceUnavailable, "revocations that depots hold")
	depot.startProcess()
	time.Sleep(quietTime)
}

// replaceCredential returns a token that reads and writes channels.
func (s *authServer) replaceCredential(t *testing.T, name string, lifetime time.Duration, channels ...string) string {
	t.Helper()
	credential := auth.Credential{Name: name, Grants: auth.Grants{databaseName: {Read: channels, Write: channels}}}
	issued, err := s.process.authenticator.Issue(auth.IssueRequest{Credentials: []auth.Credential{credential}, Lifetime: lifetime, Replace: true})
	require.NoError(t, err)
	return issued[0].Token
}

func (s *authServer) describeUser(name, password string) string {
	request := httptest.NewRequest(http.MethodGet, "/", nil)
	request.SetBasicAuth(name, password)
	principal, err := s.process.authenticator.Authenticate(request)
	if err != nil {
		return "refused"
	}
	return fmt.Sprint("admin=", principal.Admin)
}

func TestRestoredHubGetsItsUsersFromADepot(t *testing.T) {
	const firstPassword, password = "first-password", "second-password"
	runAuthScenario(t, 1, func(t *testing.T, _ *authFleet, depot *authServer) {
		hub := depot.fleet.hubs[0]
		putUser := func(name string, isAdmin bool, password string) {
			time.Sleep(time.Second)
			require.NoError(t, hub.process.authenticator.PutUser(t.Context(), auth.User{Name: name, Admin: isAdmin}, password))
		}
		putUser("unchanged", true, password)
		putUser("promoted", false, password)
		putUser("new-password", true, firstPassword)
		hub.takeBackup()
		putUser("promoted", true, "")
		putUser("new-password", true, password)
		putUser("created", true, password) // No depot holds the hash of an admin.
		putUser("clerk", false, password)
		time.Sleep(time.Second)
		hub.restoreBackup()

		requireUsers := func(expected map[string]string) {
			t.Helper()
			for name, description := range expected {
				if onHub, onDepot := hub.describeUser(name, password), depot.describeUser(name, password); onHub != description || onDepot != description {
					t.Errorf("user %s: %s on the hub and %s on the depot, expected %s", name, onHub, onDepot, description)
				}
			}
		}
		requireUsers(map[string]string{"unchanged": "admin=true", "promoted": "admin=true", "new-password": "refused", "created": "refused", "clerk": "admin=false"})
		putUser("new-password", false, password)
		putUser("created", false, password)
		time.Sleep(quietTime)
		requireUsers(map[string]string{"new-password": "admin=false", "created": "admin=false"})
	})
}

func TestRestoredHubRebuildsACredentialFromItsToken(t *testing.T) {
	runAuthScenario(t, 1, func(t *testing.T, f *authFleet, depot *authServer) {
		hub := f.hubs[0]
		depot.losePower()
		replaced := hub.replaceCredential(t, "moved", 0, "crew-1")
		hub.replaceCredential(t, "reissued", 0, "crew-1")
		hub.takeBackup()
		hub.replaceCredential(t, "moved", 0, "crew-2")
		hub.requireReply(t, "", "DELETE /_credentials/reissued", http.StatusOK, "")
		tokens := map[string]string{"crew-2 crew-1": hub.replaceCredential(t, "moved", 0, "crew-3"), "": hub.replaceCredential(t, "reissued", 0, "crew-2")}
		hub.restoreWithoutDepot(t, depot)

		for expected, token := range tokens {
			hub.requireReply(t, token, "GET /orders", http.StatusOK, "")
			principal, err := hub.process.authenticator.VerifyToken(token)
			require.NoError(t, err)
			access, _ := principal.Access(databaseName)
			former, err := hub.process.authenticator.ListFormerAccess(databaseName, access)
			var channels []string
			for _, access := range former {
				channels = append(channels, access.Write...)
			}
			if err != nil || strings.Join(channels, " ") != expected {
				t.Errorf("the former grants of %s are %q with error %v, expected %q", principal.Name, channels, err, expected)
			}
		}
		hub.requireReply(t, replaced, "GET /orders", http.StatusUnauthorized, "was revoked")
	})
}

func TestRestoredHubGetsTheGrantsOfADigestFromADepot(t *testing.T) {
	runAuthScenario(t, 1, func(t *testing.T, f *authFleet, depot *authServer) {
		hub, channels := f.hubs[0], []string{auth.AllChannels}
		for index := range 2000 {
			channels = append(channels, fmt.Sprint("customer-", index))
		}
		hub.takeBackup()
		tabletToken := hub.replaceCredential(t, "sales", 0, channels[1:]...)
		depot.link.Token = hub.replaceCredential(t, depot.name, 0, channels...)
		require.NoError(t, depot.process.node.SetLink(depot.link))
		time.Sleep(quietTime)
		hub.restoreBackup()

		hub.requireReply(t, depot.link.Token, "GET /orders", http.StatusOK, "")
		hub.requireReply(t, tabletToken, "GET /orders", http.StatusOK, "")
		depot.requireReply(t, f.fleetToken, "GET /orders", http.StatusOK, "")
	})
}

func TestLinkStaysConnectedIfTheKeyOfItsRenewalIsLost(t *testing.T) {
	const lifetime = time.Hour
	runAuthScenario(t, 1, func(t *testing.T, f *authFleet, depot *authServer) {
		hub := f.hubs[0]
		depot.link.Token = hub.replaceCredential(t, depot.name, lifetime, auth.AllChannels)
		require.NoError(t, depot.process.node.SetLink(depot.link))
		time.Sleep(lifetime + lifetime/6) // The configured token expires.
		hub.takeBackup()
		hub.restoreBackup()
		time.Sleep(lifetime / 4)
		depot.losePower()
		hub.restoreBackup()
		depot.startProcess()
		for range 2 {
			time.Sleep(quietTime)
			depot.requireReply(t, f.fleetToken, "GET /orders", http.StatusOK, "")
			depot.requireReply(t, "", "GET /orders/_sync_status", http.StatusOK, `"connected":true`)
			time.Sleep(lifetime)
		}
	})
}

func TestDepotThatMissesTwoRestoresFollowsTheUsersOfItsHub(t *testing.T) {
	const password = "first-password"
	runAuthScenario(t, 1, func(t *testing.T, f *authFleet, depot *authServer) {
		hub := f.hubs[0]
		putUser := func(isAdmin bool, password string) {
			require.NoError(t, hub.process.authenticator.PutUser(t.Context(), auth.User{Name: "clerk", Admin: isAdmin}, password))
			time.Sleep(time.Second)
		}
		putUser(false, password)
		hub.takeBackup()
		putUser(false, "lost-password")
		depot.losePower()
		hub.restoreBackup()
		putUser(true, password)
		hub.takeBackup()
		hub.restoreBackup()
		depot.startProcess()
		time.Sleep(quietTime)
		// The lost change has withdrawn a password, so the concurrent one adds no right until it is repeated.
		for _, expected := range []string{"admin=false", "admin=true"} {
			if onHub, onDepot := hub.describeUser("clerk", password), depot.describeUser("clerk", password); onHub != expected || onDepot != expected {
				t.Errorf("the user is %s on the hub and %s on the depot, expected %s", onHub, onDepot, expected)
			}
			putUser(true, "")
		}
	})
}

func TestAdminOutlastsARestoreOnlyIfAHubHoldsItsPasswordHash(t *testing.T) {
	const password = "first-password"
	for peerState, expected := range map[string]string{"intact": "admin=true", "restored": "refused", "unlinked": "refused"} {
		t.Run(peerState, func(t *testing.T) {
			runAuthScenario(t, 2, func(t *testing.T, f *authFleet, depot *authServer) {
				hub, peer := f.hubs[0], f.hubs[1]
				hub.takeBackup()
				peer.takeBackup()
				require.NoError(t, peer.process.authenticator.PutUser(t.Context(), auth.User{Name: "clerk", Admin: true}, password))
				time.Sleep(quietTime)
				peer.losePower()
				hub.restoreBackup()
				require.NoError(t, hub.process.node.OverrideRecovery(databaseName))
				time.Sleep(quietTime)
				// The depot's report is not repeated after this restart.
				hub.losePower()
				hub.startProcess()
				servers := f.servers
				switch peerState {
				case "intact":
					peer.startProcess()
				case "restored":
					peer.restoreBackup()
				case "unlinked":
					require.NoError(t, hub.process.node.RemoveLink(databaseName))
					servers = []*authServer{hub, depot}
				}
				time.Sleep(quietTime)
				for _, server := range servers {
					if description := server.describeUser("clerk", password); description != expected {
						t.Errorf("the user is %s on %s, expected %s", description, server.name, expected)
					}
				}
			})
		})
	}
}

func TestHubWithAReplacedDiskAcceptsTheRevocationOfALostKey(t *testing.T) {
	runAuthScenario(t, 2, func(t *testing.T, f *authFleet, depot *authServer) {
		peer, hub := f.hubs[0], f.hubs[1]
		peer.losePower()
		time.Sleep(quietTime)
		hub.requireReply(t, "", "POST /_keys", http.StatusCreated, "")
		hub.requireReply(t, "", "POST /_keys", http.StatusCreated, "")
		hub.requireReply(t, "", "DELETE /_credentials/fleet", http.StatusOK, "")
		time.Sleep(quietTime)
		depot.losePower()
		hub.replaceDisk(nil)
		peer.startProcess()
		hub.startProcess()
		time.Sleep(quietTime)
		peer.losePower()
		depot.startProcess()
		time.Sleep(quietTime)
		hub.requireReply(t, f.fleetToken, "GET /orders", http.StatusUnauthorized, "was revoked")
	})
}

func TestRestoredHubsAcceptTokensOfLostKeysWhileTheyWaitForEachOther(t *testing.T) {
	const lifetime = time.Hour
	runAuthScenario(t, 2, func(t *testing.T, f *authFleet, _ *authServer) {
		for _, hub := range f.hubs {
			issued, err := hub.process.authenticator.Issue(auth.IssueRequest{Credentials: []auth.Credential{{Name: hub.name, Role: auth.RoleHub}}, Lifetime: lifetime, Replace: true})
			require.NoError(t, err)
			hub.link.Token = issued[0].Token
			require.NoError(t, hub.process.node.SetLink(hub.link))
			time.Sleep(quietTime)
		}
		for _, hub := range f.hubs {
			hub.takeBackup()
		}
		restoreHubs := func() {
			for _, hub := range f.hubs {
				hub.replaceDisk(hub.backup)
			}
			for _, hub := range f.hubs {
				hub.startProcess()
			}
			time.Sleep(quietTime)
		}
		restoreHubs() // generates keys that the backups lack
		time.Sleep(lifetime * 2 / 5)
		for _, hub := range f.hubs {
			// As after a renewal that TOKEN_FILE.renewed has kept.
			hub.link.Token = hub.readRenewedToken(t)
		}
		restoreHubs()
		for _, hub := range f.hubs {
			hub.requireReply(t, f.fleetToken, "GET /orders", http.StatusOK, "")
		}
	})
}

func (s *authServer) readRenewedToken(t *testing.T) string {
	t.Helper()
	database, err := s.process.node.Store().Database(databaseName)
	require.NoError(t, err)
	token, err := database.GetMetadata(store.RenewedTokenKey)
	if err != nil || token == nil {
		t.Fatalf("%s has no renewed token: %v", s.name, err)
	}
	return string(token)
}
