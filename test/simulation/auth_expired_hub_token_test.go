package simulation

import (
	"net/http"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/test/require"
)

func TestHubRenewsItsExpiredTokenUnlessItWasRevoked(t *testing.T) {
	for _, isRevoked := range []bool{false, true} {
		runAuthScenario(t, 2, func(t *testing.T, f *authFleet, _ *authServer) {
			hub, expectedStatus := f.hubs[0], http.StatusOK
			hub.link.Token = f.requestToken(hub, "short-lived", auth.RoleHub, 10*time.Second).Token
			if isRevoked {
				require.NoError(t, hub.process.authenticator.Revoke("short-lived", false))
				expectedStatus = http.StatusServiceUnavailable
			}
			time.Sleep(10 * quietTime)
			hub.losePower()
			hub.startProcess()
			time.Sleep(quietTime)
			hub.requireReply(t, f.fleetToken, "GET /orders", expectedStatus, "")
		})
	}
}

func TestRestoredHubsWithExpiredTokensRecover(t *testing.T) {
	runAuthScenario(t, 2, func(t *testing.T, f *authFleet, _ *authServer) {
		for _, hub := range f.hubs {
			hub.link.Token = f.requestToken(hub, hub.name+"-short-lived", auth.RoleHub, time.Hour).Token
			hub.takeBackup()
		}
		for _, hub := range f.hubs {
			hub.replaceDisk(hub.backup)
		}
		time.Sleep(2 * time.Hour)
		for _, hub := range f.hubs {
			hub.startProcess()
		}
		time.Sleep(quietTime)
		f.hubs[0].requireReply(t, f.fleetToken, "GET /orders", http.StatusOK, "")
	})
}
