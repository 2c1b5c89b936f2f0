package node_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

func TestRestoredHubGetsItsWritesBackAndSkipsNothing(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		hub := f.add("hub", node.RoleHub, node.Link{})
		tablet := f.addTablet("tablet", "crew", "hub")
		hub.editMany("crew", 40)
		tablet.sync()
		backup := hub.copyDisk()
		hub.editMany("crew", 10)
		tablet.edit("from-tablet", "crew")
		tablet.sync()

		hub.restartFrom(backup)
		hub.edit("after-restore", "crew")
		tablet.sync()
		for _, m := range []*member{hub, tablet} {
			m.requireDocumentCount(42)
			m.requireGenerations("crew-0003", 2)
		}
	})
}

// addDepotWithOldDisk leaves 301 documents on hub and depot, and one on oldDisk.
func (f *fleet) addDepotWithOldDisk() (hub, depot *member, oldDisk *vfs.MemFS) {
	hub = f.add("hub", node.RoleHub, node.Link{})
	depot = f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub")})
	depot.edit("a", "crew")
	waitUntilQuiescent()
	oldDisk = depot.copyDisk()
	depot.editMany("crew", 300)
	waitUntilQuiescent()
	return hub, depot, oldDisk
}

func TestOldDiskRefusesClientsUntilCaughtUp(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		hub, depot, oldDisk := f.addDepotWithOldDisk()

		// The handshake gets through, but no document does.
		f.byteLimit.Store(200)
		depot.restartFrom(oldDisk)
		waitUntilQuiescent()
		hub.stop()
		depot.restartFrom(depot.copyDisk())
		waitUntilQuiescent()
		if err := depot.CheckReady(databaseName); !errors.Is(err, node.ErrNotReady) {
			t.Fatalf("CheckReady() = %v with %d documents, expected ErrNotReady", err, depot.getDatabase().Info().DocumentCount)
		}
		f.byteLimit.Store(0)
		hub.start()
		require.NoError(t, depot.WaitUntilReady(t.Context(), ""))
		depot.requireDocumentCount(301)
	})
}

func TestNodeThatReachesNoServerServes(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		f.silent = "hub"
		depot := f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub")})
		if err := depot.CheckReady(databaseName); !errors.Is(err, node.ErrNotReady) {
			t.Fatalf("CheckReady() = %v before the first attempt ended, expected ErrNotReady", err)
		}
		waitUntilQuiescent()
		require.NoError(t, depot.CheckReady(""))
	})
}

func TestEmptyNodeWaitsForAnUpstreamThatIsCatchingUp(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		f.silent = "hub"
		f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub")})
		tablet := f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs("depot"), Channels: []string{"crew"}})
		time.Sleep(5 * time.Second)
		if err := tablet.CheckReady(databaseName); !errors.Is(err, node.ErrNotReady) {
			t.Fatalf("CheckReady() = %v, expected ErrNotReady", err)
		}
		require.NoError(t, tablet.WaitUntilReady(t.Context(), databaseName))
	})
}

// The tablet's position is inside the restored log, but the first document was never offered to
// it, because a change that the restore undoes had moved that document to the end of the feed.
func TestRestoreBelowTheHighWatermarkInvalidatesTheCheckpoint(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFleet(t)
		f.tuning = replicate.Tuning{PageOffers: 5}
		hub := f.add("hub", node.RoleHub, node.Link{})
		tablet := f.addTablet("tablet", "crew", "hub")
		hub.editMany("crew", 200)
		backup := hub.copyDisk()
		hub.edit("crew-0000", "crew")

		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		_, err := tablet.Sync(ctx, databaseName, func(progress replicate.Progress) {
			if progress.Pull.Done >= 20 {
				cancel()
			}
		})
		if !errors.Is(err, context.Canceled) {
			t.Fatalf("error %v, expected the sync to be cancelled", err)
		}
		tablet.requireGenerations("crew-0000")
		hub.restartFrom(backup)
		tablet.sync()
		tablet.requireGenerations("crew-0000", 1)
	})
}

func TestPercentOfARebuildCountsDocumentsNotYetOffered(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFleet(t)
		f.tuning = replicate.Tuning{PageOffers: 5}
		f.add("hub", node.RoleHub, node.Link{}).editMany("crew", 200)
		replica := f.add("replica", node.RoleHub, node.Link{Upstreams: buildURLs("hub"), Manual: true})
		percentAtHalf := 0
		_, err := replica.Sync(t.Context(), databaseName, func(progress replicate.Progress) {
			if progress.Pull.Done == 100 {
				percentAtHalf = progress.Percent()
			}
		})
		if err != nil || percentAtHalf != 49 {
			t.Fatalf("%d%% after 100 of 200 documents, error %v; expected 49%%", percentAtHalf, err)
		}
	})
}
