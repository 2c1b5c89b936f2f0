package node_test

import (
	"slices"
	"testing"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

func TestDepotUploadsItsCorrectionOfAnOverruledMove(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		f.grants["depot"] = store.Access{Name: "depot", Tier: store.TierDepot, Read: []string{"crew-1"}, WriteAll: true}
		f.grants["tablet"] = store.Access{Name: "tablet", Read: []string{"crew-1"}, Write: []string{"crew-1", "crew-3"}}
		hub := f.add("hub", node.RoleHub, node.Link{})
		depot := f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub"), Channels: []string{"crew-1"}, Token: "depot"})
		tablet := f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs("hub"), Channels: []string{"crew-1"}, Token: "tablet"})
		hub.edit("order", "crew-1")
		waitUntilQuiescent()
		depot.SetOnline(false)
		depot.edit("order", "crew-2")
		depot.edit("order", "crew-1")
		tablet.edit("order", "crew-3")
		waitUntilQuiescent()
		depot.SetOnline(true)
		waitUntilQuiescent()
		if records := hub.getDatabase().ListPendingRecords(); len(records) != 0 {
			t.Fatalf("the hub has the pending records %+v, expected none", records)
		}
		hub.requireGenerations("order", 3, 2)
		depot.requireGenerations("order")
	})
}

// An equalMoveFixture has an offline depot that has moved an order to crew-2 and back, and a hub on which a tablet has moved it to crew-2.
type equalMoveFixture struct{ hub, depot *member }

func newEqualMoveFixture(f *fleet) equalMoveFixture {
	f.grants["depot"] = store.Access{Name: "depot", Tier: store.TierDepot, Read: []string{"crew-1"}, WriteAll: true}
	f.grants["tablet"] = store.Access{Name: "tablet", Read: []string{"crew-1"}, Write: []string{"crew-1", "crew-2"}}
	hub := f.add("hub", node.RoleHub, node.Link{})
	depot := f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub"), Channels: []string{"crew-1"}, Token: "depot"})
	tablet := f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs("hub"), Channels: []string{"crew-1"}, Token: "tablet"})
	hub.edit("order", "crew-1")
	waitUntilQuiescent()
	depot.SetOnline(false)
	depot.edit("order", "crew-2")
	depot.edit("order", "crew-1")
	tablet.edit("order", "crew-2")
	waitUntilQuiescent()
	return equalMoveFixture{hub, depot}
}

func (f equalMoveFixture) requireChannels(t *testing.T, expected ...string) {
	t.Helper()
	waitUntilQuiescent()
	if records := f.hub.getDatabase().ListPendingRecords(); len(records) != 0 {
		t.Fatalf("the hub has the pending records %+v, expected none", records)
	}
	require.NoError(t, f.hub.getHandle().View("order", func(document *store.Document) error {
		if actual := document.State.CurrentChannels(); !slices.Equal(actual, expected) {
			t.Errorf("the current channels are %v, expected %v", actual, expected)
		}
		return nil
	}))
}

func TestHubOverrulesADepotsCorrectionInAPendingRecord(t *testing.T) {
	runFleetTest(t, func(t *testing.T, base *fleet) {
		f := newEqualMoveFixture(base)
		base.mutex.Lock()
		base.grants["forwarder"] = store.Access{Name: "forwarder", Tier: store.TierDepot, Read: []string{"crew-1"}, WriteAll: true}
		base.mutex.Unlock()
		base.add("forwarder", node.RoleDepot, node.Link{Upstreams: buildURLs("hub"), Channels: []string{"crew-1"}, Token: "forwarder"})
		waitUntilQuiescent()
		f.depot.setUpstream("forwarder")
		f.depot.SetOnline(true)
		f.requireChannels(t, "crew-2")
		f.hub.requireGenerations("order", 3, 2)
	})
}

func TestHoldersMoveHoldsBesideAnOverruledCorrection(t *testing.T) {
	runFleetTest(t, func(t *testing.T, base *fleet) {
		f := newEqualMoveFixture(base)
		base.mutex.Lock()
		base.grants["holder"] = store.Access{Name: "holder", Read: []string{"crew-2"}, Write: []string{"crew-2", "crew-3"}}
		base.mutex.Unlock()
		holder := base.add("holder", node.RoleTablet, node.Link{Upstreams: buildURLs("hub"), Channels: []string{"crew-2"}, Token: "holder"})
		waitUntilQuiescent()
		holder.SetOnline(false)
		holder.edit("order", "crew-3")
		f.depot.SetOnline(true)
		f.requireChannels(t, "crew-2")
		holder.SetOnline(true)
		f.requireChannels(t, "crew-3")
	})
}

// The pull replaces the depot's first move, so its state no longer shows that the second is a correction.
func TestDepotUploadsItsCorrectionAfterPullingTheWinningMove(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		channels := []string{"crew-1", "crew-2"}
		f.grants["depot"] = store.Access{Name: "depot", Tier: store.TierDepot, Read: channels, WriteAll: true}
		f.grants["tablet"] = store.Access{Name: "tablet", Read: []string{"crew-1"}, Write: channels}
		hub := f.add("hub", node.RoleHub, node.Link{})
		depot := f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub"), Channels: channels, Token: "depot"})
		tablet := f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs("hub"), Channels: []string{"crew-1"}, Token: "tablet"})
		hub.edit("order", "crew-1")
		waitUntilQuiescent()
		depot.SetOnline(false)
		depot.edit("order", "crew-3")
		depot.edit("order", "crew-1")
		tablet.edit("order", "crew-2")
		waitUntilQuiescent()

		// Without a write grant the depot only pulls.
		f.setGrant("depot", channels, []string{})
		depot.reconnect()
		depot.requireGenerations("order", 3, 2)
		f.mutex.Lock()
		f.grants["depot"] = store.Access{Name: "depot", Tier: store.TierDepot, Read: channels, WriteAll: true}
		f.mutex.Unlock()
		depot.reconnect()

		equalMoveFixture{hub, depot}.requireChannels(t, "crew-2")
		hub.requireGenerations("order", 3, 2)
		depot.requireBacklog(0, 0)
	})
}

func TestDepotUploadsItsCorrectionBesideAWinningChainOfEqualLength(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		depotChannels, tabletChannels := []string{"crew-1", "crew-2"}, []string{"crew-1", "crew-4"}
		f.grants["depot"] = store.Access{Name: "depot", Tier: store.TierDepot, Read: depotChannels, WriteAll: true}
		f.grants["tablet"] = store.Access{Name: "tablet", Read: tabletChannels, WriteAll: true}
		hub := f.add("hub", node.RoleHub, node.Link{})
		depot := f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub"), Channels: depotChannels, Token: "depot"})
		tablet := f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs("hub"), Channels: tabletChannels, Token: "tablet"})
		hub.edit("order", "crew-1")
		waitUntilQuiescent()
		depot.SetOnline(false)
		for _, channel := range []string{"crew-2", "crew-3", "crew-1"} {
			depot.edit("order", channel)
		}
		tablet.edit("order", "crew-4")
		tablet.edit("order", "crew-3")
		waitUntilQuiescent()
		depot.SetOnline(true)
		equalMoveFixture{hub, depot}.requireChannels(t, "crew-3")
	})
}

// The depot forgets its moves once the hub has its revisions, so only the carrier still has the correction.
func TestTabletUploadsAnEditThatFollowsAnOverruledCorrection(t *testing.T) {
	for name, winningChannel := range map[string]string{"after another move": "crew-4", "after an equal move": "crew-3"} {
		t.Run(name, func(t *testing.T) {
			runFleetTest(t, func(t *testing.T, f *fleet) {
				depotChannels := []string{"crew-1", "crew-2"}
				f.grants["depot"] = store.Access{Name: "depot", Tier: store.TierDepot, Read: depotChannels, WriteAll: true}
				f.grants["mover"] = store.Access{Name: "mover", Read: []string{"crew-1"}, WriteAll: true}
				f.grants["carrier"] = store.Access{Name: "carrier", Read: []string{"crew-2"}, Write: []string{"crew-2"}}
				hub := f.add("hub", node.RoleHub, node.Link{})
				depot := f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub"), Channels: depotChannels, Token: "depot"})
				mover := f.add("mover", node.RoleTablet, node.Link{Upstreams: buildURLs("hub"), Channels: []string{"crew-1"}, Token: "mover"})
				carrier := f.add("carrier", node.RoleTablet, node.Link{Upstreams: buildURLs("depot"), Channels: []string{"crew-2"}, Token: "carrier"})
				hub.edit("order", "crew-1")
				waitUntilQuiescent()
				depot.setUpstream("unreachable")
				depot.edit("order", "crew-3")
				depot.edit("order", "crew-2")
				mover.edit("order", winningChannel)
				waitUntilQuiescent()
				carrier.SetOnline(false)
				carrier.edit("order", "crew-2")
				depot.setUpstream("hub")
				waitUntilQuiescent()
				hub.requireGenerations("order", 3, 2)

				carrier.SetOnline(true)
				equalMoveFixture{hub, depot}.requireChannels(t, winningChannel)
				hub.requireGenerations("order", 4, 2)
				carrier.requireGenerations("order")
			})
		})
	}
}

func TestDepotUploadsItsCorrectionOfACreationOutsideItsChannels(t *testing.T) {
	knownbug.ExpectFailure(t, 1060, "the current channels are [mistyped], expected [crew-1]")
	runFleetTest(t, func(t *testing.T, f *fleet) {
		f.grants["depot"] = store.Access{Name: "depot", Tier: store.TierDepot, Read: []string{"crew-1"}, WriteAll: true}
		hub := f.add("hub", node.RoleHub, node.Link{})
		depot := f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub"), Channels: []string{"crew-1"}, Token: "depot", Manual: true})
		depot.edit("order", "mistyped")
		depot.edit("order", "crew-1")
		depot.sync()
		equalMoveFixture{hub, depot}.requireChannels(t, "crew-1")
	})
}
