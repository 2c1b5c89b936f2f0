package node_test

import (
	"testing"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

// The depot has the hub's descendant of the author's leaf from the carrier, without the fingerprints of the pruned ids.
func TestEditOfAnotherLeafRevivesNoAcknowledgedLeafAtACutOffDepot(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		hub := f.add("hub", node.RoleHub, node.Link{})
		depot := f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub"), Manual: true})
		depot.sync()
		author, carrier := f.addTablet("author", "crew", "hub"), f.addTablet("carrier", "crew", "hub")
		author.edit("order", "crew")
		author.edit("order", "crew")
		hub.edit("order", "crew")
		author.sync()
		author.sync()
		author.requireGenerations("order", 2, 1)
		hub.editRepeatedly("order", "crew", 20)
		carrier.sync()
		f.setUnreachable("hub")
		carrier.setUpstream("depot")
		carrier.sync()
		depot.requireGenerations("order", 22, 1)

		edit := store.Edit{ID: "order", Parent: author.listLeaves("order")[1], Body: []byte(`{"channels":["crew"]}`), Channels: crewChannels}
		results, err := author.getHandle().Write([]store.Edit{edit})
		require.NoError(t, err)
		require.NoError(t, results[0].Err)
		author.setUpstream("depot")
		author.sync()
		depot.requireGenerations("order", 22, 2)
	})
}
