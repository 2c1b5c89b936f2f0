package node_test

import (
	"testing"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

func TestTabletWithoutASubscriptionFollowsADiscard(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFleet(t)
		hub := f.add("hub", node.RoleHub, node.Link{})
		depot := f.addGrantedDepot("crew", "crew")
		tablet := f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs("depot")})
		hub.edit("order", "crew")
		waitUntilQuiescent()
		depot.writeChannels("order", "archive", "crew")
		waitUntilQuiescent()
		tablet.requireGenerations("order", 2)
		require.NoError(t, depot.discardRefused("order"))
		waitUntilQuiescent()
		tablet.requireGenerations("order", 1)
	})
}
