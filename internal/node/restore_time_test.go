package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

// Bug 1900. A tablet pulls from the start at any server with a later time than its own, even a stale one.
// In about one run in five, the hubs end their recoveries in different seconds.
func TestRestoredHubsAgreeOnTheRestoreTime(t *testing.T) {
	for readDelay := 50 * time.Millisecond; readDelay < time.Second; readDelay += 220 * time.Millisecond {
		t.Run(fmt.Sprint(readDelay), func(t *testing.T) {
			runWithTwoHubs(t, func(t *testing.T, f *fleet, hub1, hub2 *member) {
				depot := f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub-1", "hub-2"), Channels: []string{"crew"}})
				hub1.edit("order", "crew")
				waitUntilQuiescent()
				backup1 := hub1.backUpToDisk()
				hub1.edit("second-order", "crew")
				waitUntilQuiescent()
				backup2 := hub2.backUpToDisk()

				hub2.stop()
				f.readDelay.Store(int64(readDelay))
				hub1.restartFrom(backup1)
				hub2.restartFrom(backup2)
				time.Sleep(2 * time.Minute)
				time1, time2, depotTime := hub1.getDatabase().GetRestoreTime(), hub2.getDatabase().GetRestoreTime(), depot.getDatabase().GetRestoreTime()
				if time1 == 0 || time2 != time1 || depotTime != time1 {
					t.Fatalf("restore times are %d on hub-1, %d on hub-2 and %d on the depot, expected one value above 0", time1, time2, depotTime)
				}
			})
		})
	}
}

// Bug 1900. The session that hub-2 has with hub-1 precedes the time.
func TestHubAnnouncesALaterRestoreTimeToAConnectedPeer(t *testing.T) {
	const restoreTime = 1000
	runWithTwoHubs(t, func(t *testing.T, f *fleet, hub1, hub2 *member) {
		hub3 := f.add("hub-3", node.RoleHub, node.Link{Peers: buildURLs("hub-1")})
		require.NoError(t, hub1.SetLink(node.Link{Database: databaseName, Peers: buildURLs("hub-2", "hub-3")}))
		hub1.edit("order", "crew")
		time.Sleep(time.Minute)
		_, err := hub3.getDatabase().AdvanceRestoreTime(restoreTime)
		require.NoError(t, err)
		hub3.restartFrom(hub3.disk, hub3.Links()...)
		time.Sleep(time.Minute)
		for _, hub := range []*member{hub1, hub2} {
			if actual := hub.getDatabase().GetRestoreTime(); actual != restoreTime {
				t.Errorf("%s has restore time %d, expected %d", hub.name, actual, restoreTime)
			}
		}
	})
}

// runSecondDropAfterRestore lets a client with role drop "order" before and after a restore of the only hub, and then use a stale depot.
func runSecondDropAfterRestore(t *testing.T, role node.Role) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		hub := f.add("hub", node.RoleHub, node.Link{})
		staleDepot := f.add("stale-depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub"), Channels: []string{"crew"}})
		client := f.add("client", role, node.Link{Upstreams: buildURLs("hub"), Channels: []string{"crew"}})
		syncWith := func(upstream string) {
			client.setUpstream(upstream)
			time.Sleep(time.Minute)
		}
		hub.edit("order", "crew")
		time.Sleep(time.Minute)
		backup := hub.backUpToDisk()
		hub.edit("order", "other")
		time.Sleep(time.Minute)
		client.requireHidden("order", false)

		hub.restartFrom(backup)
		time.Sleep(time.Minute)
		syncWith("stale-depot")
		syncWith("hub")
		client.requireGenerations("order", 1)
		staleDepot.setLink("crew", "unreachable")
		waitUntilQuiescent()
		hub.edit("order", "other")
		time.Sleep(time.Minute)
		client.requireHidden("order", false)

		syncWith("stale-depot")
		client.requireGenerations("order")
	})
}

// Bug 1720.
func TestTabletKeepsASecondDropAfterARestoreOfTheOnlyHub(t *testing.T) {
	runSecondDropAfterRestore(t, node.RoleTablet)
}

func TestDepotKeepsASecondDropAfterARestoreOfTheOnlyHub(t *testing.T) {
	knownbug.ExpectFailure(t, 1720, `client holds generations [1] of "order", expected []`)
	runSecondDropAfterRestore(t, node.RoleDepot)
}
