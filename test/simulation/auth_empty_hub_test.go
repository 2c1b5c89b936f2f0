package simulation

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/auth"
)

// A hub with upstreams instead of peers serves on an empty disk while it reaches none. Only the depot has the revocation.
func TestEmptyHubThatHasIssuedTokensAcceptsNoRevokedOne(t *testing.T) {
	runAuthScenario(t, 2, func(t *testing.T, f *authFleet, depot *authServer) {
		restored, empty := f.hubs[0], f.hubs[1]
		token := f.requestToken(restored, "stolen", auth.RoleTablet, auth.DefaultLifetime).Token
		restored.takeBackup()
		restored.requireReply(t, "", "DELETE /_credentials/stolen", http.StatusOK, "")
		time.Sleep(quietTime)
		depot.losePower()
		restored.replaceDisk(restored.backup)
		empty.replaceDisk(nil)
		empty.link.Upstreams, empty.link.Peers = empty.link.Peers, nil
		empty.startProcess()
		time.Sleep(quietTime)
		for index := range 20 {
			if f.requestToken(empty, fmt.Sprint("device", index), auth.RoleTablet, time.Hour).Token == "" {
				t.Fatal("the empty hub issues no token")
			}
		}

		restored.startProcess()
		for deadline := time.Now().Add(quietTime); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
			empty.requireReply(t, token, "GET /_all_dbs", http.StatusServiceUnavailable, "")
		}
		depot.startProcess()
		time.Sleep(quietTime)
		empty.requireReply(t, token, "GET /_all_dbs", http.StatusUnauthorized, "revoked")
		empty.requireReply(t, f.fleetToken, "GET /_all_dbs", http.StatusOK, "")
	})
}
