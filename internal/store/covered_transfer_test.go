package store

import (
	"testing"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/test/require"
)

func TestTabletsPushOfADepotsCreationWaitsForTheDepot(t *testing.T) {
	hub, depot := newHub(t), newDepot(t)
	depot.put("a", "created", "crew")
	moved := depot.put("a", "moved", "other")
	tablet, server := newSubscriber(t, depot, "other"), hub.db.WithAccess(buildAccess("other"))
	require.ErrorIs(t, pushWholeState(t, tablet.Handle, server, "a").Err, ErrForbidden)
	require.NoError(t, copyDocument(t, depot.Handle, hub.db.WithAccess(depotAccess), "a", false).Err)
	require.NoError(t, copyDocument(t, tablet.Handle, server, "a", false).Err)
	hub.requireCurrentChannels("a", "other")
	requireEqual(t, "leaves", hub.getLeaves("a"), []revtree.RevisionID{moved})
}
