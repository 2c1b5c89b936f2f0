package simulation

import (
	"net/http"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/auth"
)

func TestHubOnAVolumeSnapshotNeverServesARevokedToken(t *testing.T) {
	// A hub applies the revocations of a peer that answers within this time before it admits any credential.
	const silentPeerTimeout = 12 * time.Second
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
			for deadline := time.Now().Add(silentPeerTimeout + 5*time.Second); hub.process.node.CheckUp() != nil && time.Now().Before(deadline); {
				time.Sleep(time.Millisecond)
			}
			hub.requireReply(t, token, "GET /orders", http.StatusUnauthorized, "revoked")
			hub.requireReply(t, f.fleetToken, "GET /orders", http.StatusOK, "")
		})
	}
}
