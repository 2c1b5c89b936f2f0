package node_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

// requireHidden requires that id reads as missing, and that its state is kept or dropped.
func (m *member) requireHidden(id string, isKept bool) {
	m.fleet.t.Helper()
	m.requireGenerations(id)
	if err := m.getHandle().WithHidden().View(id, func(*store.Document) error { return nil }); isKept {
		require.NoError(m.fleet.t, err)
	} else {
		require.ErrorIs(m.fleet.t, err, store.ErrNotFound)
	}
}

func TestReassignmentDropsOnlyWhenTwoHubsKeepTheDocument(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		a, b := f.addHubPair()
		depot := f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub-a"), Channels: []string{"crew"}})
		tablet := f.addTablet("tablet", "crew", "depot")
		a.edit("moved", "crew")
		a.edit("edited", "crew")
		waitUntilQuiescent()
		tablet.sync()

		b.stop()
		a.edit("moved", "other")
		waitUntilQuiescent()
		tablet.sync()
		a.edit("edited", "other")
		depot.requireHidden("moved", true)
		tablet.requireHidden("moved", true)

		b.start()
		waitUntilQuiescent()
		depot.requireDocumentCount(0)
		tablet.edit("edited", "crew")
		tablet.sync()
		waitUntilQuiescent()
		tablet.sync()
		tablet.requireHidden("moved", false)
		a.requireGenerations("edited", 2, 2)
		b.requireGenerations("edited", 2, 2)
		depot.requireHidden("edited", false)
		tablet.requireHidden("edited", false)

		a.edit("moved", "crew")
		waitUntilQuiescent()
		tablet.sync()
		tablet.requireGenerations("moved", 3)
	})
}

func TestChangedSubscriptionBackfillsAndDrops(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		hub := f.add("hub", node.RoleHub, node.Link{})
		hub.editMany("first", 30)
		hub.editMany("second", 40)
		tablet := f.addTablet("tablet", "first", "hub")
		for _, step := range []struct {
			channels []string
			count    uint64
		}{{[]string{"first"}, 30}, {[]string{"first", "second"}, 70}, {[]string{"second"}, 40}, {[]string{"first"}, 30}, {nil, 70}} {
			require.NoError(t, tablet.SetLink(node.Link{Database: databaseName, Upstreams: buildURLs("hub"), Channels: step.channels, Manual: true}))
			tablet.sync()
			tablet.requireDocumentCount(step.count)
		}
	})
}

func TestUpstreamThatLacksAChannelIsNotEnough(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		f.add("hub", node.RoleHub, node.Link{}).editMany("crew", 5)
		f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub"), Channels: []string{"other"}})
		waitUntilQuiescent()
		if _, err := f.addTablet("limited", "crew", "depot").Sync(t.Context(), databaseName, nil); !errors.Is(err, node.ErrIncomplete) {
			t.Fatalf("error %v, expected ErrIncomplete", err)
		}
		tablet := f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs("depot", "hub"), Channels: []string{"crew"}})
		waitUntilQuiescent()
		tablet.requireDocumentCount(5)
	})
}

func TestDepotVouchesOnlyForBackfilledChannels(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		hub := f.add("hub", node.RoleHub, node.Link{})
		hub.editMany("crew", 5)
		link := node.Link{Database: databaseName, Upstreams: buildURLs("hub"), Channels: []string{"crew", "other"}}
		depot := f.add("depot", node.RoleDepot, link)
		waitUntilQuiescent()
		tablet := f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs("depot"), Channels: []string{"crew"}})
		waitUntilQuiescent()

		narrowed := link
		narrowed.Channels = []string{"other"}
		require.NoError(t, depot.SetLink(narrowed))
		waitUntilQuiescent()
		depot.requireDocumentCount(0)
		tablet.requireDocumentCount(5)

		hub.stop()
		require.NoError(t, depot.SetLink(link))
		waitUntilQuiescent()
		tablet.requireDocumentCount(5)
		if status := tablet.getStatus(); status.CaughtUp {
			t.Fatalf("status %+v, expected a missing channel", status)
		}
		hub.start()
		waitUntilQuiescent()
		if status := tablet.getStatus(); !status.CaughtUp {
			t.Fatalf("status %+v, expected it to be caught up", status)
		}
	})
}

func TestDepotVouchesForNoChannelWhileItDefersADroppedDocument(t *testing.T) {
	for _, documentCount := range []int{1, protocol.MaxReportedDeferred + 1} {
		runFleetTest(t, func(t *testing.T, f *fleet) {
			hub, _ := f.addHubPair()
			link := node.Link{Database: databaseName, Upstreams: buildURLs(hub.name), Channels: []string{"crew", "other"}}
			depot := f.add("depot", node.RoleDepot, link)
			tablet := f.addTablet("tablet", "crew", "depot")
			for index := range documentCount {
				tablet.edit(fmt.Sprint("order-", index), "crew", tablet.storeAttachment(fmt.Append(nil, "pixels ", index)))
			}
			waitUntilQuiescent()
			tablet.sync()
			waitUntilQuiescent()
			narrowed := link
			narrowed.Channels = []string{"other"}
			require.NoError(t, depot.SetLink(narrowed))
			waitUntilQuiescent()
			depot.requireHidden("order-0", false)

			depot.SetAttachmentsPaused(true)
			require.NoError(t, depot.SetLink(link))
			waitUntilQuiescent()
			depot.requireDocumentCount(0)
			_, err := tablet.Sync(t.Context(), databaseName, nil)
			tablet.requireDocumentCount(uint64(documentCount))
			require.ErrorIs(t, err, node.ErrIncomplete)

			depot.SetAttachmentsPaused(false)
			waitUntilQuiescent()
			tablet.sync()
			tablet.requireDocumentCount(uint64(documentCount))
		})
	}
}
