package node_test

import (
	"slices"
	"testing"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/test/require"
)

func TestLinkWithoutChannelsFollowsItsGrants(t *testing.T) {
	for _, isManual := range []bool{false, true} {
		runFleetTest(t, func(_ *testing.T, f *fleet) {
			hub := f.add("hub", node.RoleHub, node.Link{})
			hub.edit("order", "crew")
			f.setGrant("tablet", []string{"crew"}, []string{"crew"})
			link := node.Link{Database: databaseName, Upstreams: buildURLs("hub"), Token: "tablet", Manual: isManual}
			tablet := f.add("tablet", node.RoleTablet, link)
			tablet.sync()
			tablet.requireGenerations("order", 1)

			tablet.restartFrom(tablet.copyDisk(), link)
			hub.edit("order", "other")
			tablet.sync()
			waitUntilQuiescent()
			tablet.requireGenerations("order")

			f.setGrant("tablet", []string{"crew", "other"}, []string{"crew"})
			tablet.reconnect()
			tablet.sync()
			tablet.requireGenerations("order", 2)
		})
	}
}

func TestDepotWithoutOneGrantRemovesAndDisclaims(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		hub := f.add("hub", node.RoleHub, node.Link{})
		depot := f.addSubscriber("depot", node.RoleDepot, "hub", []string{"crew", "other"}, nil)
		crewTablet, otherTablet := f.addTablet("crew", "crew", "depot"), f.addTablet("other", "other", "depot", "hub")
		hub.edit("moved", "crew")
		hub.edit("kept", "other")
		waitUntilQuiescent()
		crewTablet.sync()
		crewTablet.requireGenerations("moved", 1)

		f.setGrant("depot", []string{"crew"}, nil)
		depot.reconnect()
		hub.edit("moved", "third")
		hub.edit("later", "other")
		waitUntilQuiescent()
		crewTablet.sync()
		otherTablet.sync()
		depot.requireDocumentCount(0)
		crewTablet.requireDocumentCount(0)
		otherTablet.requireDocumentCount(2)
		if status := depot.getStatus(); status.CaughtUp || !slices.Equal(status.Progress.MissingChannels, []string{"other"}) {
			t.Errorf("the depot has CaughtUp %v and MissingChannels %v, expected false and [other]", status.CaughtUp, status.Progress.MissingChannels)
		}

		f.setGrant("depot", []string{"crew", "other"}, nil)
		depot.reconnect()
		_, err := depot.Sync(t.Context(), databaseName, nil)
		require.NoError(t, err)
		depot.requireDocumentCount(2)
	})
}
