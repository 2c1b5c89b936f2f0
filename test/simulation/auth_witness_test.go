package simulation

import (
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

func TestHubOnAVolumeSnapshotNeverServesARevokedToken(t *testing.T) {
	for _, hubCount := range []int{1, 2} {
		runAuthScenario(t, hubCount, func(t *testing.T, f *authFleet, _ *authServer) {
			hub := f.hubs[0]
			token := f.requestToken(hub, "stolen", auth.RoleTablet, auth.DefaultLifetime).Token
			snapshot, keySeed := hub.process.disk.CaptureAfterPowerLoss(0), hub.keySeed
			hub.requireReply(t, "", "DELETE /_credentials/stolen", http.StatusOK, "")
			time.Sleep(quietTime)
			for _, stopped := range f.hubs {
				stopped.losePower()
			}
			time.Sleep(quietTime)
			hub.image, hub.keySeed = snapshot, keySeed
			hub.startProcess()
			for deadline := time.Now().Add(5 * time.Second); hub.process.node.CheckUp() != nil && time.Now().Before(deadline); {
				time.Sleep(time.Millisecond)
			}
			hub.requireReply(t, token, "GET /orders", http.StatusUnauthorized, "revoked")
			hub.requireReply(t, f.fleetToken, "GET /orders", http.StatusOK, "")
		})
	}
}

func TestRestartedHubGetsTheUploadOfADepotThatPrefersAnotherDepot(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 1))
		f := newAuthFleet(newFleet(configuration{HubCount: 1, DepotCount: 2, HubTopology: peerMesh}, random), random)
		defer f.stopServers()
		hub, first, second := f.hubs[0], f.servers[1], f.servers[2]
		first.link.Upstreams, second.link.Upstreams = listURLs(f.replicas[:1]), listURLs([]*replica{f.replicas[1], f.replicas[0]})
		f.startServers()
		f.waitUntilServersAgree()
		first.losePower()
		time.Sleep(quietTime) // The second depot becomes a witness.
		first.startProcess()
		time.Sleep(10 * time.Minute)
		snapshot, keySeed := hub.process.disk.CaptureAfterPowerLoss(0), hub.keySeed
		hub.losePower()
		hub.startProcess() // The depots see a later epoch than that of the snapshot.
		time.Sleep(quietTime)
		hub.losePower()
		hub.image, hub.keySeed = snapshot, keySeed
		hub.startProcess()
		time.Sleep(time.Minute)
		hub.requireReply(t, f.fleetToken, "GET /orders", http.StatusOK, "")
	})
}

func TestRemovedAdminCannotManageAHubOnAVolumeSnapshot(t *testing.T) {
	runAuthScenario(t, 1, func(t *testing.T, f *authFleet, depot *authServer) {
		hub := f.hubs[0]
		require.NoError(t, hub.process.authenticator.PutUser(t.Context(), auth.User{Name: "former", Admin: true}, adminPassword))
		snapshot := hub.process.disk.CaptureAfterPowerLoss(0)
		require.NoError(t, hub.process.authenticator.RemoveUser("former"))
		time.Sleep(quietTime)
		depot.losePower()
		hub.losePower()
		hub.image = snapshot
		for _, expected := range []int{http.StatusServiceUnavailable, http.StatusUnauthorized} {
			if hub.process == nil {
				hub.startProcess()
			} else {
				depot.startProcess()
			}
			time.Sleep(quietTime)
			request, response := httptest.NewRequest(http.MethodPost, "/_keys", nil), httptest.NewRecorder()
			request.SetBasicAuth("former", adminPassword)
			if hub.process.server.Handler.ServeHTTP(response, request); response.Code != expected {
				t.Errorf("POST /_keys: %d %s, expected %d", response.Code, response.Body, expected)
			}
		}
	})
}
