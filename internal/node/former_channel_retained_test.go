package node_test

import (
	"testing"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/store"
)

// Bug 1663. The depot retains the first state of the order for a backup of the only hub, and the tablet has the second.
func TestTabletOfAnotherCrewRemovesAnOrderThatItsDepotRetains(t *testing.T) {
	runFleetTest(t, func(_ *testing.T, f *fleet) {
		setDepotGrant := func(channels ...string) {
			f.mutex.Lock()
			defer f.mutex.Unlock()
			f.grants["depot"] = store.Access{Name: "depot", Read: channels, WriteAll: true, Tier: store.TierDepot}
		}
		hub := f.add("hub", node.RoleHub, node.Link{})
		setDepotGrant("crew", "other")
		depot := f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub"), Token: "depot"})
		waitUntilQuiescent()
		depot.edit("order", "crew")
		waitUntilQuiescent()
		setDepotGrant("other")
		depot.reconnect()
		depot.requireHidden("order", true)

		hub.edit("order", "crew")
		f.setGrant("tablet", []string{"crew"}, []string{"crew"})
		tablet := f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs("hub"), Token: "tablet"})
		waitUntilQuiescent()
		tablet.requireGenerations("order", 2)

		tablet.SetOnline(false)
		f.setGrant("tablet", []string{"other"}, []string{"other"})
		tablet.setUpstream("depot")
		tablet.reconnect()
		tablet.sync()
		tablet.requireGenerations("order")
	})
}
