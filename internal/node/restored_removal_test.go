package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

// One of the delays puts the reassignment between the hub's scan and the end of the sync.
func TestRestoreReturnsADocumentThatWasReassignedDuringASync(t *testing.T) {
	const readDelay = time.Second
	for delay := readDelay / 2; delay < 12*readDelay; delay += readDelay {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			runFleetTest(t, func(t *testing.T, f *fleet) {
				hub := f.add("hub", node.RoleHub, node.Link{})
				tablet := f.addTablet("tablet", "crew", "hub")
				hub.edit("order", "crew")
				backup := hub.copyDisk()
				f.readDelay.Store(int64(readDelay))
				time.AfterFunc(delay, func() { hub.edit("order", "other") })
				tablet.sync()
				waitUntilQuiescent()

				hub.restartFrom(backup)
				tablet.sync()
				tablet.requireGenerations("order", 1)
			})
		})
	}
}

func TestRestoreOfBothHubsReturnsADocumentThatWasDroppedElsewhere(t *testing.T) {
	runRestoreOfBothHubs(t, 0)
}

func TestRestoreOfBothHubsReturnsADroppedDocumentToAnOldTablet(t *testing.T) {
	knownbug.ExpectFailure(t, 1310, `tablet holds generations [] of "order", expected [1]`)
	runRestoreOfBothHubs(t, protocol.CapabilityVersion6)
}

func runRestoreOfBothHubs(t *testing.T, disabledTabletCapabilities protocol.Capabilities) {
	runWithTwoHubs(t, func(t *testing.T, f *fleet, hub1, hub2 *member) {
		f.tuning.DisabledCapabilities = disabledTabletCapabilities
		tablet := f.addTablet("tablet", "crew", "hub-1", "hub-2")
		f.tuning.DisabledCapabilities = 0
		hub1.edit("order", "crew")
		waitUntilQuiescent()
		tablet.sync()
		waitUntilQuiescent()
		backup1, backup2 := hub1.backUpToDisk(), hub2.backUpToDisk()
		hub1.edit("order", "other")
		waitUntilQuiescent()
		f.unreachable = "hub-1"
		tablet.sync()
		tablet.requireDocumentCount(0)

		hub2.stop()
		f.unreachable = ""
		hub1.restartFrom(backup1)
		hub2.restartFrom(backup2)
		waitUntilQuiescent()
		tablet.sync()
		tablet.requireGenerations("order", 1)
	})
}

// undoMoveThatDepotMissed returns a tablet that dropped "order" before both hubs were restored. Its upstream is a depot that never saw the move.
func (f *fleet) undoMoveThatDepotMissed(hub1, hub2 *member) (tablet *member) {
	depotLink := node.Link{Database: databaseName, Upstreams: buildURLs("hub-1"), Channels: []string{"crew"}}
	depot := f.add("depot", node.RoleDepot, depotLink)
	tablet = f.addTablet("tablet", "crew", "depot", "hub-1")
	hub1.edit("order", "crew")
	waitUntilQuiescent()
	tablet.sync()
	waitUntilQuiescent()
	backup1, backup2 := hub1.backUpToDisk(), hub2.backUpToDisk()
	depot.stop()
	hub1.edit("order", "other")
	waitUntilQuiescent()
	tablet.sync()
	tablet.requireHidden("order", false)

	hub2.stop()
	hub1.restartFrom(backup1)
	hub2.restartFrom(backup2)
	depot.restartFrom(depot.disk, depotLink)
	waitUntilQuiescent()
	tablet.setUpstream("depot")
	return tablet
}

func TestRestoreOfBothHubsReturnsADocumentThroughADepotThatMissedTheMove(t *testing.T) {
	runWithTwoHubs(t, func(t *testing.T, f *fleet, hub1, hub2 *member) {
		tablet := f.undoMoveThatDepotMissed(hub1, hub2)
		tablet.sync()
		tablet.requireGenerations("order", 1)
	})
}

func TestSyncIsNotCaughtUpWhileADepotDisputesARemoval(t *testing.T) {
	runWithTwoHubs(t, func(t *testing.T, f *fleet, hub1, hub2 *member) {
		tablet := f.undoMoveThatDepotMissed(hub1, hub2)
		hub1.stop() // The depot must answer without its hub.
		waitUntilQuiescent()
		result, err := tablet.Sync(t.Context(), databaseName, nil)
		require.NoError(t, err)
		if result.CaughtUp {
			tablet.requireGenerations("order", 1)
		}
	})
}

// requireRemovalOutlastsStaleDepot follows undoMoveThatDepotMissed. It cuts the depot off, reassigns id, and returns the tablet to the depot.
func (f *fleet) requireRemovalOutlastsStaleDepot(id string, hub1, hub2, tablet *member) {
	f.setUnreachable("hub-1") // It is the only upstream of the depot.
	hub1.restartFrom(hub1.disk)
	time.Sleep(time.Minute)
	tablet.setUpstream("hub-2")
	tablet.sync()
	tablet.requireGenerations("order", 1)
	hub2.edit(id, "other")
	waitUntilQuiescent()
	tablet.sync()
	tablet.requireHidden(id, false)

	f.members["depot"].requireGenerations(id, 1)
	tablet.restartFrom(tablet.disk)
	tablet.setUpstream("depot")
	tablet.sync()
	tablet.requireGenerations(id)
}

// A tablet pulls from the start only once for each restore, also across its restart.
func TestStaleDepotReturnsNoDocumentThatWasDroppedAfterARestore(t *testing.T) {
	runWithTwoHubs(t, func(t *testing.T, f *fleet, hub1, hub2 *member) {
		hub1.edit("second-order", "crew")
		f.requireRemovalOutlastsStaleDepot("second-order", hub1, hub2, f.undoMoveThatDepotMissed(hub1, hub2))
	})
}

// Bug 1720.
func TestStaleDepotReturnsNoDocumentThatWasDroppedAgainAfterARestore(t *testing.T) {
	runWithTwoHubs(t, func(t *testing.T, f *fleet, hub1, hub2 *member) {
		tablet := f.undoMoveThatDepotMissed(hub1, hub2)
		tablet.setUpstream("hub-1")
		tablet.sync()
		f.requireRemovalOutlastsStaleDepot("order", hub1, hub2, tablet)
	})
}

func TestOverriddenHubReturnsNoDroppedDocument(t *testing.T) {
	runWithTwoHubs(t, func(t *testing.T, f *fleet, hub1, hub2 *member) {
		tablet := f.addTablet("tablet", "crew", "hub-1")
		hub1.edit("order", "crew")
		waitUntilQuiescent()
		tablet.sync()
		backup := hub1.backUpToDisk()
		hub1.edit("order", "other")
		waitUntilQuiescent()
		tablet.setUpstream("hub-2")
		tablet.sync()
		tablet.requireDocumentCount(0)

		hub2.stop()
		hub1.restartFrom(backup)
		require.NoError(t, hub1.OverrideRecovery(databaseName))
		tablet.setUpstream("hub-1")
		tablet.sync()
		tablet.requireDocumentCount(0)
	})
}

// Bug 1540.
func TestDepotBehindAStaleDepotDoesNotReturnADroppedDocument(t *testing.T) {
	runWithTwoHubs(t, func(t *testing.T, f *fleet, hub1, _ *member) {
		staleDepot := f.add("stale-depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub-1"), Channels: []string{"crew"}})
		f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("stale-depot"), Channels: []string{"crew"}})
		tablet := f.addTablet("tablet", "crew", "depot")
		hub1.edit("order", "crew")
		time.Sleep(time.Minute)
		tablet.sync()
		tablet.requireGenerations("order", 1)
		staleDepot.setLink("crew", "unreachable")
		waitUntilQuiescent()
		hub1.edit("order", "other")
		waitUntilQuiescent()
		tablet.setUpstream("hub-1")
		tablet.sync()
		tablet.requireDocumentCount(0)

		tablet.setUpstream("depot")
		tablet.sync()
		time.Sleep(time.Minute)
		tablet.sync()
		tablet.requireGenerations("order")
	})
}

func TestReplicatedRemovalsCostNoRoundTripAtAnotherUpstream(t *testing.T) {
	const orderCount, removedCount = 100, 50
	runResumeTest(t, func(f *resumeFixture) {
		require.NoError(f.t, f.hub.SetLink(node.Link{Database: databaseName, Peers: buildURLs("second")}))
		f.add("second", node.RoleHub, node.Link{Peers: buildURLs("hub")})
		f.createFirstOrders(orderCount)
		time.Sleep(time.Minute)
		for _, upstream := range []string{"second", "hub"} {
			f.tablet.setUpstream(upstream)
			f.tablet.sync()
		}
		for index := range removedCount {
			f.hub.edit(formatOrderID(index), "other")
		}
		time.Sleep(time.Minute)
		f.requireCatchUpCost(2, 100*removedCount)
		f.tablet.requireDocumentCount(orderCount - removedCount + 1)
		f.requireCatchUpCost(2, 700)
		f.tablet.setUpstream("second")
		f.requireCatchUpCost(2, 700+25*removedCount)
		f.requireCatchUpCost(2, 700)
	})
}

func TestAdHocPushDoesNotMoveTheLinkPastAHiddenEdit(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		hub := f.add("hub", node.RoleHub, node.Link{})
		f.setGrant("crew", []string{"crew"}, []string{"crew"})
		tablet := f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs("hub"), Channels: []string{"crew"}, Token: "crew", Manual: true})
		hub.edit("order", "crew")
		tablet.sync()
		hub.edit("order", "other")
		backup := hub.copyDisk()
		tablet.edit("order", "crew")
		tablet.sync()
		tablet.sync()
		tablet.requireHidden("order", true)

		hub.restartFrom(backup)
		conn, err := f.dial(t.Context(), buildURLs("hub")[0], databaseName, "crew")
		require.NoError(t, err)
		options := replicate.Options{Handle: tablet.getDatabase().WithAccess(store.FullAccess), Name: "tablet", Role: string(node.RoleTablet)}
		_, err = replicate.NewEngine(replicate.Tuning{}).RunClient(t.Context(), conn, replicate.ClientOptions{Options: options, Push: true})
		require.NoError(t, err)
		tablet.sync()
		hub.requireGenerations("order", 2, 2)
	})
}
