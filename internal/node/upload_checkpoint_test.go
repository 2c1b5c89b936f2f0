package node_test

import (
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node"
)

func TestDepotForwardsRecordsThroughADepotThatHasPulledFromIt(t *testing.T) {
	runWithTwoHubs(t, func(t *testing.T, f *fleet, hub, _ *member) {
		buildLink := func(upstream string, channels ...string) node.Link {
			return node.Link{Database: databaseName, Upstreams: buildURLs(upstream), Channels: channels}
		}
		hub.edit("held", "crew")
		first, second := f.add("first", node.RoleDepot, buildLink("hub-1", "crew")), f.add("second", node.RoleDepot, buildLink("hub-1"))
		time.Sleep(time.Minute)
		first.SetOnline(false)
		tablet := f.addTablet("tablet", "other", "first")
		tablet.edit("order", "other")
		_, _ = tablet.Sync(t.Context(), databaseName, nil) // The pull is incomplete, because the depot lacks the channel.
		if records := first.getDatabase().ListPendingRecordsOf("order"); len(records) != 1 {
			t.Fatalf("the first depot has the records %v, expected 1", records)
		}

		second.stop()
		second.start(buildLink("first"))
		time.Sleep(time.Minute)
		second.stop()
		second.start(buildLink("hub-1"))
		first.stop()
		first.start(buildLink("second", "crew"))
		time.Sleep(5 * time.Minute)
		hub.requireGenerations("order", 1)
	})
}

func TestTabletOffersItsDownloadsOnceItsDepotHoldsTheirChannel(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		hub := f.add("hub", node.RoleHub, node.Link{})
		link := node.Link{Database: databaseName, Upstreams: buildURLs("hub"), Channels: []string{"other"}}
		depot, tablet := f.add("depot", node.RoleDepot, link), f.addTablet("tablet", "crew", "hub", "depot")
		backup := hub.copyDisk()
		hub.edit("order", "crew")
		tablet.sync()
		hub.stop()
		_, _ = tablet.Sync(t.Context(), databaseName, nil) // The pull is incomplete, because the depot lacks the channel.

		hub.restartFrom(backup)
		link.Channels = []string{"crew", "other"}
		depot.stop()
		depot.start(link)
		time.Sleep(time.Minute)
		f.setUnreachable("hub")
		tablet.sync()
		depot.requireGenerations("order", 1)
	})
}
