package simulation

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/portmere/coppice/test/require"
)

func listCustomerChannels(count int) (channels []string) {
	for index := range count {
		channels = append(channels, fmt.Sprint("customer-", index))
	}
	return channels
}

func checkLongFormerGrants(t *testing.T, areInBackup, hasDepot bool) {
	runAuthScenario(t, 1, func(t *testing.T, f *authFleet, depot *authServer) {
		hub, channels := f.hubs[0], listCustomerChannels(500)
		if !hasDepot {
			depot.losePower()
		}
		hub.takeBackup()
		if hub.replaceCredential(t, "moved", 0, channels...); areInBackup {
			hub.takeBackup()
		}
		token := hub.replaceCredential(t, "moved", 0, "crew-1")
		if hasDepot && !areInBackup {
			time.Sleep(quietTime) // The depot receives the only copy that survives.
		}
		hub.restoreWithoutDepot(t, depot)
		hub.requireReply(t, token, "GET /orders", http.StatusOK, "")
		principal, err := hub.process.authenticator.VerifyToken(token)
		require.NoError(t, err)
		access, _ := principal.Access(databaseName)
		if former, err := hub.process.authenticator.ListFormerAccess(databaseName, access); !areInBackup && !hasDepot {
			if err != nil || len(former) > 0 {
				t.Errorf("the credential has %d former grants and the error %v, expected none", len(former), err)
			}
		} else if err != nil || len(former) != 1 || len(former[0].Write) != len(channels) {
			t.Errorf("the credential has %d former grants and the error %v, expected 1 with every channel", len(former), err)
		}
	})
}

func TestRestoredHubKeepsLongFormerGrantsOfItsBackup(t *testing.T) {
	checkLongFormerGrants(t, true, true)
	checkLongFormerGrants(t, true, false)
}

func TestRestoredHubGetsLongFormerGrantsFromADepot(t *testing.T) {
	checkLongFormerGrants(t, false, true)
}

func TestRestoredHubOmitsLongFormerGrantsThatNoNodeHolds(t *testing.T) {
	checkLongFormerGrants(t, false, false)
}

func TestTokenThatWasIssuedBetweenTwoRestoresStaysValid(t *testing.T) {
	runAuthScenario(t, 1, func(t *testing.T, f *authFleet, _ *authServer) {
		hub := f.hubs[0]
		hub.restoreBackup()
		token := hub.replaceCredential(t, "later", 0, "crew-1")
		time.Sleep(quietTime)
		hub.restoreBackup()
		hub.requireReply(t, token, "GET /orders", http.StatusOK, "")
	})
}

func TestTokenWithLongGrantsOutlastsARestoreWhileItsDepotIsDown(t *testing.T) {
	runAuthScenario(t, 1, func(t *testing.T, f *authFleet, depot *authServer) {
		hub := f.hubs[0]
		token := hub.replaceCredential(t, "sales", 0, listCustomerChannels(2000)...)
		time.Sleep(quietTime)
		hub.restoreWithoutDepot(t, depot)
		hub.requireReply(t, token, "GET /orders", http.StatusOK, "")
	})
}

func TestTokenWhoseLongGrantsNoNodeHoldsIsRefused(t *testing.T) {
	runAuthScenario(t, 1, func(t *testing.T, f *authFleet, depot *authServer) {
		hub := f.hubs[0]
		depot.losePower()
		token := hub.replaceCredential(t, "sales", 0, listCustomerChannels(2000)...)
		hub.restoreWithoutDepot(t, depot)
		hub.requireReply(t, token, "GET /orders", http.StatusUnauthorized, "refers to grants")
	})
}

func TestHubOnAVolumeSnapshotFollowsARevocationAfterALaterRestore(t *testing.T) {
	runAuthScenario(t, 1, func(t *testing.T, f *authFleet, _ *authServer) {
		hub := f.hubs[0]
		snapshot, keySeed := hub.process.disk.CaptureAfterPowerLoss(0), hub.keySeed
		hub.restoreBackup()
		hub.requireReply(t, "", "DELETE /_credentials/fleet", http.StatusOK, "")
		time.Sleep(quietTime)
		hub.losePower()
		hub.image, hub.keySeed = snapshot, keySeed
		hub.startProcess()
		time.Sleep(quietTime)
		hub.requireReply(t, f.fleetToken, "GET /orders", http.StatusUnauthorized, "was revoked")
	})
}
