package simulation

import (
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/test/bubbletest"
)

// quietTime exceeds every timeout of readiness and every delay between connections.
const quietTime = 90 * time.Second

// runAuthScenario runs scenario on a converged mesh of hubCount hubs and one depot.
func runAuthScenario(t *testing.T, hubCount int, scenario func(t *testing.T, f *authFleet, depot *authServer)) {
	t.Helper()
	bubbletest.Run(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 1))
		f := newAuthFleet(newFleet(configuration{HubCount: hubCount, DepotCount: 1, HubTopology: peerMesh}, random), random)
		defer f.stopServers()
		f.startServers()
		f.waitUntilServersAgree()
		if f.hasFailed() {
			t.Fatal(f.failure)
		}
		scenario(t, f, f.servers[hubCount])
	})
}

// requireReply sends request, such as "GET /_up", without a body.
func (s *authServer) requireReply(t *testing.T, token, request string, expectedStatus int, expectedText string) {
	t.Helper()
	method, path, _ := strings.Cut(request, " ")
	if status, reply := s.sendRequest(token, method, path, ""); status != expectedStatus || !strings.Contains(reply, expectedText) {
		t.Fatalf("%s on %s: %d %.500s, expected %d and %q", request, s.name, status, reply, expectedStatus, expectedText)
	}
}

func TestDepotThatItsHubRejectsRefusesCredentials(t *testing.T) {
	runAuthScenario(t, 1, func(t *testing.T, f *authFleet, depot *authServer) {
		hub := f.hubs[0]
		hub.requireReply(t, f.fleetToken, "POST /_password_check", http.StatusForbidden, "Only depots")
		depot.requireReply(t, "", "GET /metrics", http.StatusOK, "coppice_auth_lag_seconds 0\n")
		hub.requireReply(t, "", "DELETE /_credentials/depot0", http.StatusOK, "")
		time.Sleep(quietTime)
		depot.requireReply(t, f.fleetToken, "GET /orders", http.StatusServiceUnavailable, "cannot receive revocations")
		if lag := depot.process.node.AuthStatus().LagSeconds; lag < quietTime.Seconds()-1 || lag > quietTime.Seconds() {
			t.Errorf("LagSeconds = %v, expected %v", lag, quietTime.Seconds())
		}

		hub.losePower()
		depot.losePower()
		depot.startProcess()
		time.Sleep(quietTime)
		depot.requireReply(t, "", "GET /_up", http.StatusServiceUnavailable, "was revoked")
		depot.requireReply(t, "", "GET /orders", http.StatusOK, "")

		hub.startProcess()
		depot.link.Token = f.requestToken(hub, depot.name, "", time.Hour).Token
		f.requireNoError(depot.process.node.SetLink(depot.link))
		time.Sleep(quietTime)
		depot.requireReply(t, f.fleetToken, "GET /orders", http.StatusOK, "")
	})
}

func TestEmptyHubWithAnExpiredTokenDeniesNoDocument(t *testing.T) {
	runAuthScenario(t, 2, func(t *testing.T, f *authFleet, _ *authServer) {
		hub := f.hubs[1]
		hub.link.Token = f.requestToken(f.hubs[0], "short-lived", auth.RoleHub, time.Minute).Token
		f.requireNoError(hub.process.node.SetLink(hub.link))
		time.Sleep(2 * quietTime)
		hub.requireReply(t, f.fleetToken, "GET /orders/absent", http.StatusNotFound, "")

		hub.replaceDisk(nil)
		hub.startProcess()
		time.Sleep(quietTime)
		hub.requireReply(t, "", "GET /_up", http.StatusServiceUnavailable, "expired")
		hub.requireReply(t, "", "GET /orders/absent", http.StatusServiceUnavailable, "expired")
		f.hubs[0].requireReply(t, f.fleetToken, "GET /orders", http.StatusOK, "")
	})
}

func TestRestoredHubsWaitForTheThirdUntilOneIsOverridden(t *testing.T) {
	runAuthScenario(t, 3, func(t *testing.T, f *authFleet, _ *authServer) {
		f.hubs[2].losePower()
		for _, hub := range f.hubs[:2] {
			hub.takeBackup()
			hub.replaceDisk(hub.backup)
		}
		f.hubs[0].startProcess()
		f.hubs[1].startProcess()
		time.Sleep(quietTime)
		f.hubs[1].requireReply(t, "", "GET /orders/absent", http.StatusServiceUnavailable, "every hub must answer")
		f.hubs[0].requireReply(t, "", "POST /orders/_override_recovery", http.StatusOK, "")
		time.Sleep(quietTime)
		f.hubs[1].requireReply(t, f.fleetToken, "GET /orders/absent", http.StatusNotFound, "")
	})
}

func TestRevokedHubCreatesNoUserInTheFleet(t *testing.T) {
	runAuthScenario(t, 3, func(t *testing.T, f *authFleet, depot *authServer) {
		restored, current, revoked := f.hubs[0], f.hubs[1], f.hubs[2]
		requireNoUser := func() {
			t.Helper()
			time.Sleep(quietTime)
			restored.requireReply(t, "", "GET /_users", http.StatusOK, `"users":[]`)
			current.requireReply(t, "", "GET /_users", http.StatusOK, `"users":[]`)
		}
		restored.takeBackup()
		current.requireReply(t, "", "DELETE /_credentials/hub2", http.StatusOK, "")
		time.Sleep(time.Second)
		f.requireNoError(revoked.process.authenticator.PutUser(t.Context(), auth.User{Name: "late", Admin: true}, "late-password"))
		requireNoUser() // The other hubs still list it as a peer.

		// The current hub answers 503 while it waits for the revoked one, which reaches only the restored one.
		current.losePower()
		restored.replaceDisk(restored.backup)
		restored.link.Peers, current.link.Peers = []string{urlPrefix + current.name}, []string{urlPrefix + revoked.name}
		depot.losePower() // The restored hub awaits it, and its only upstream was the revoked one.
		depot.link.Upstreams = []string{urlPrefix + restored.name}
		defer f.blockRoutes(f.replicas[1:2], f.replicas[2:3], false)()
		f.startServers()
		requireNoUser()
		restored.requireReply(t, f.fleetToken, "GET /orders", http.StatusOK, "")
	})
}

func TestRestoredSingleHubWaitsForTheRevocationsOfItsDepot(t *testing.T) {
	runAuthScenario(t, 1, func(t *testing.T, f *authFleet, depot *authServer) {
		hub := f.hubs[0]
		hub.requireReply(t, "", "DELETE /_credentials/fleet", http.StatusOK, "")
		time.Sleep(time.Second)
		depot.losePower()
		hub.replaceDisk(hub.backup)
		hub.startProcess()
		time.Sleep(3 * time.Second)
		hub.requireReply(t, f.fleetToken, "GET /orders", http.StatusServiceUnavailable, "depots")
		depot.startProcess()
		time.Sleep(3 * time.Second)
		hub.requireReply(t, f.fleetToken, "GET /orders", http.StatusUnauthorized, "was revoked")
	})
}

func TestDepotGetsARevocationThatItsFirstUpstreamLacks(t *testing.T) {
	runAuthScenario(t, 2, func(t *testing.T, f *authFleet, depot *authServer) {
		depot.link.Upstreams = listURLs(f.replicas[:2])
		f.requireNoError(depot.process.node.SetLink(depot.link))
		defer f.blockRoutes(f.replicas[:1], f.replicas[1:2], false)()
		f.hubs[1].requireReply(t, "", "DELETE /_credentials/fleet", http.StatusOK, "")
		time.Sleep(quietTime)
		depot.requireReply(t, f.fleetToken, "GET /orders", http.StatusUnauthorized, "was revoked")
	})
}
