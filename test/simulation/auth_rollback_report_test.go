package simulation

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/portmere/coppice/test/require"
)

func TestDepotTellsTheOnlyHubThatItsDiskIsOld(t *testing.T) {
	for _, test := range []struct {
		name                                            string
		restartsAfterSnapshot, usesSnapshot, usesBackup bool
	}{
		{name: "power loss"},
		{name: "backup", restartsAfterSnapshot: true, usesBackup: true},
		{name: "snapshot", usesSnapshot: true},
		{name: "snapshot of an earlier start", restartsAfterSnapshot: true, usesSnapshot: true},
	} {
		t.Run(test.name, func(t *testing.T) {
			runAuthScenario(t, 1, func(t *testing.T, f *authFleet, depot *authServer) {
				hub := f.hubs[0]
				hub.takeBackup()
				before, err := hub.process.node.Store().Database(databaseName)
				require.NoError(t, err)
				snapshot, keySeed := hub.process.disk.CaptureAfterPowerLoss(0), hub.keySeed
				if test.restartsAfterSnapshot {
					hub.losePower()
					hub.startProcess()
					time.Sleep(quietTime)
				}
				if status, reply := hub.sendRequest("", http.MethodPut, "/orders/later", "{}"); status != http.StatusCreated {
					t.Fatalf("PUT /orders/later: %d %s, expected 201", status, reply)
				}
				time.Sleep(quietTime)
				if hub.losePower(); test.usesSnapshot {
					hub.image, hub.keySeed = snapshot, keySeed
				} else if test.usesBackup {
					hub.replaceDisk(hub.backup)
				}
				hub.startProcess()
				time.Sleep(quietTime)

				after, err := hub.process.node.Store().Database(databaseName)
				require.NoError(t, err)
				rollbackCount := hub.process.node.Statistics().Rollbacks
				if (rollbackCount > 0) != test.usesSnapshot {
					t.Errorf("the hub has counted %d rollbacks, expected any: %t", rollbackCount, test.usesSnapshot)
				}
				if isRenewed, expected := after.IncarnationID() != before.IncarnationID(), test.usesSnapshot || test.usesBackup; isRenewed != expected {
					t.Errorf("IncarnationID has changed: %t, expected %t", isRenewed, expected)
				}
				report := fmt.Sprintf("POST /orders/_rollback_report?epoch=%x", before.CurrentEpoch().ID)
				hub.requireReply(t, f.fleetToken, report, http.StatusForbidden, "Only depots")
				hub.requireReply(t, depot.link.Token, report+"z", http.StatusBadRequest, "hexadecimal")
				if test.usesSnapshot {
					hub.requireReply(t, depot.link.Token, report, http.StatusOK, "")
					if count := hub.process.node.Statistics().Rollbacks; count != rollbackCount {
						t.Errorf("the hub has counted %d rollbacks after a second report, expected %d", count, rollbackCount)
					}
				}
			})
		})
	}
}
