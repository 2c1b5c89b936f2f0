package store

import (
	"errors"
	"testing"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

func TestDeviceThatOnlyPullsGetsAMigratedDeletion(t *testing.T) {
	knownbug.ExpectFailure(t, 15, "feed of the crew")
	hub := newServerFixture(t, ProfileServer)
	hub.apply(newStockEdit(t, nil, "2-t", "1-a"))
	requireEqual(t, "feed of the crew", getIDs(scanAll(t, hub.db.WithAccess(buildAccess("crew")), "")), []string{"a"})
}

func TestStockResolutionHasOneResultAcrossARestart(t *testing.T) {
	hub := newServerFixture(t, ProfileServer)
	hub.addBranch("a", []string{"crew"}, "1-root")
	hub.addBranch("a", []string{"crew"}, "2-loser", "1-root")
	tombstone, winner := newStockEdit(t, nil, "3-deleted", "2-loser"), newStockEdit(t, []string{"crew"}, "2-winner", "1-root")
	_, err := hub.DiffRevisions([]RevisionsRequest{{ID: "a", Revisions: []revtree.RevisionID{tombstone.Path[0], winner.Path[0]}}})
	require.NoError(t, err)
	hub.reopen()
	hub.apply(tombstone)
	hub.apply(winner)
	hub.requireDeleteConflict("a", false)
}

// Another tool's export has only the leaves and their paths.
func TestImportWithoutRoutingReturnsNoConflictToAFormerCrew(t *testing.T) {
	hub := newServerFixture(t, ProfileServer)
	hub.addBranch("a", []string{"former"}, "3-stale", "2-stale", "1-root")
	hub.addBranch("a", []string{"current"}, "2-moved", "1-root")
	hub.requireCurrentChannels("a", "current")
}

func TestDeviceWithoutAnyGrantDropsALeafThatAnInflatedCounterCovers(t *testing.T) {
	hub, tablet := newServerFixture(t, ProfileServer), newFixture(t)
	require.NoError(t, errors.Join(hub.db.SetRevsLimit(1), tablet.db.SetSubscription([]string{"crew"})))
	tablet.put("order", "first", "crew")
	pullDocument(t, tablet, hub, "order")
	hub.put("order", "second", "crew")
	inflated := tablet.getVersionVector("order")
	inflated[0].Counter = 1 << 62
	defective := buildDefectiveTransfer(newPathEdit(t, "order", "defective", 5000, 5000, "crew"), inflated)
	require.NoError(t, mergeIncoming(t, hub.getDeviceHandle("defective"), defective, false).Err)
	if !sendRemovalAfterLostGrant(t, hub, tablet).Dropped {
		require.NoError(t, copyDocument(t, tablet.Handle, hub.db.WithAccess(buildAccess("other")), "order", false).Err)
	}
}
