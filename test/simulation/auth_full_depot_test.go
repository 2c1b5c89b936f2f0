package simulation

import (
	"net/http"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/auth"
)

func TestDepotThatCouldNotStoreARevocationRefusesCredentialsAfterARestart(t *testing.T) {
	runAuthScenario(t, 1, func(t *testing.T, f *authFleet, depot *authServer) {
		hub := f.hubs[0]
		token := f.requestToken(hub, "stolen", auth.RoleTablet, auth.DefaultLifetime).Token
		time.Sleep(quietTime)
		depot.process.disk.SetFull(true)
		hub.requireReply(t, "", "DELETE /_credentials/stolen", http.StatusOK, "")
		time.Sleep(quietTime)
		depot.requireReply(t, token, "GET /_all_dbs", http.StatusServiceUnavailable, "")

		hub.losePower()
		depot.losePower()
		depot.startProcess()
		time.Sleep(quietTime)
		depot.requireReply(t, token, "GET /orders", http.StatusServiceUnavailable, "")

		hub.startProcess()
		time.Sleep(quietTime)
		depot.requireReply(t, token, "GET /orders", http.StatusUnauthorized, "revoked")
		hub.losePower()
		depot.losePower()
		depot.startProcess()
		time.Sleep(quietTime)
		depot.requireReply(t, f.fleetToken, "GET /orders", http.StatusOK, "")
	})
}
