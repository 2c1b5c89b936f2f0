package store

import (
	"testing"

	"github.com/portmere/coppice/test/require"
)

func TestHubAcceptsADepotsStateThatATabletHasDeliveredWithoutAFormerChannel(t *testing.T) {
	hub, depot := newServerFixture(t, ProfileServer), newDepot(t)
	depot.put("a", "created", "crew")
	depot.put("a", "moved", "third")
	require.NoError(t, copyDocument(t, newSubscriber(t, depot, "third").Handle, hub.db.WithAccess(buildAccess("third")), "a", false).Err)
	require.NoError(t, copyDocument(t, depot.Handle, hub.db.WithAccess(depotAccess), "a", false).Err)
	hub.requireCurrentChannels("a", "third")
	requireEqual(t, "feed of the omitted channel", scanAll(t, hub.Handle, "crew"), nil)
}
