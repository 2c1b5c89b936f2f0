package simulation

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/auth"
)

func TestRestoredHubAcceptsOnlySignedRevocationsFromADepot(t *testing.T) {
	runAuthScenario(t, 1, func(t *testing.T, f *authFleet, depot *authServer) {
		hub := f.hubs[0]
		other := f.requestToken(hub, "other", auth.RoleTablet, 24*time.Hour).Token
		hub.takeBackup()
		hub.requireReply(t, "", "POST /_keys", http.StatusCreated, "")
		hub.requireReply(t, "", "POST /_keys", http.StatusCreated, "")
		hub.requireReply(t, "", "DELETE /_credentials/fleet", http.StatusOK, "")
		time.Sleep(time.Second)
		depot.losePower()
		hub.replaceDisk(hub.backup)
		hub.startProcess()
		time.Sleep(quietTime)
		// The depot returns after the hub has stopped waiting for it, and has restarted.
		hub.losePower()
		hub.startProcess()
		depot.startProcess()
		time.Sleep(quietTime)
		hub.requireReply(t, f.fleetToken, "GET /orders", http.StatusUnauthorized, "was revoked")

		forged := fmt.Sprintf(`{"statements":[{"record":"revocation:other","body":{"enrolled_before_ms":%d}}],"last":true}`, time.Now().UnixMilli())
		if status, reply := hub.sendRequest(depot.link.Token, http.MethodPost, auth.StatementsPath, forged); status != http.StatusOK {
			t.Fatalf("POST %s: %d %s", auth.StatementsPath, status, reply)
		}
		hub.requireReply(t, other, "GET /orders", http.StatusOK, "")
	})
}

func TestServerWithARevokedTokenCreatesNoUserInTheFleet(t *testing.T) {
	for _, variant := range []string{"replaced", "renamed", "renamed without a token"} {
		t.Run(variant, func(t *testing.T) {
			runAuthScenario(t, 2, func(t *testing.T, f *authFleet, depot *authServer) {
				current, revoked := f.hubs[0], f.hubs[1]
				revoked.losePower()
				current.requireReply(t, "", "DELETE /_credentials/"+revoked.name, http.StatusOK, "")
				link := revoked.link
				if variant == "replaced" {
					link.Token = f.requestToken(current, revoked.name, auth.RoleHub, 24*time.Hour).Token
				} else {
					revoked.nodeName = "other"
				}
				if variant == "renamed without a token" {
					revoked.link.Token = ""
				}
				time.Sleep(quietTime)
				revoked.startProcess()
				f.requireNoError(revoked.process.authenticator.PutUser(t.Context(), auth.User{Name: "late", Admin: true}, "late-password"))
				time.Sleep(quietTime)
				current.requireReply(t, "", "GET /_users", http.StatusOK, `"users":[]`)
				if variant != "replaced" {
					return
				}
				depot.link.Upstreams = listURLs(f.replicas[1:2])
				f.requireNoError(depot.process.node.SetLink(depot.link))
				time.Sleep(quietTime)
				depot.requireReply(t, "", "GET /_users", http.StatusOK, `"users":[]`)

				f.requireNoError(revoked.process.node.SetLink(link))
				time.Sleep(quietTime)
				current.requireReply(t, "", "GET /_users", http.StatusOK, `"late"`)
				depot.requireReply(t, "", "GET /_users", http.StatusOK, `"late"`)
			})
		})
	}
}

func TestHubOnAVolumeSnapshotGetsItsLaterKeysFromADepot(t *testing.T) {
	runAuthScenario(t, 1, func(t *testing.T, f *authFleet, _ *authServer) {
		hub := f.hubs[0]
		snapshot := hub.process.disk.CaptureAfterPowerLoss(0)
		for range 4 {
			hub.requireReply(t, "", "POST /_keys", http.StatusCreated, "")
		}
		laterToken := f.requestToken(hub, "later", auth.RoleTablet, time.Hour).Token
		hub.requireReply(t, "", "DELETE /_credentials/fleet", http.StatusOK, "")
		time.Sleep(time.Second)
		hub.losePower()
		hub.image = snapshot
		hub.startProcess()
		time.Sleep(quietTime)
		hub.requireReply(t, f.fleetToken, "GET /orders", http.StatusUnauthorized, "was revoked")
		hub.requireReply(t, laterToken, "GET /orders", http.StatusOK, "")
	})
}
