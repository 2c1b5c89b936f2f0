package store

import (
	"testing"

	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

func TestHolderOfAMigratedTombstoneSuppliesItsChannels(t *testing.T) {
	hub := newFixture(t)
	hub.apply(newStockEdit(t, nil, "2-t", "1-a"))
	requireForbiddenEdit(t, hub.db.WithAccess(buildAccess("other")), newStockEdit(t, []string{"other"}, "2-x", "1-x"))
	requireEqual(t, "feed of a crew that shares no revision", scanAll(t, hub.Handle, "other"), nil)

	_, err := writeEdit(hub.db.WithAccess(buildAccess("crew")), newStockEdit(t, []string{"crew"}, "1-a"))
	require.NoError(t, err)
	requireEqual(t, "leaves", hub.getLeaves("a"), parsePath(t, "2-t"))
	requireEqual(t, "feed of the holder", getIDs(scanAll(t, hub.db.WithAccess(buildAccess("crew")), "")), []string{"a"})

	editor := hub.db.WithAccess(buildAccess("second"))
	_, err = writeEdit(editor, newStockEdit(t, []string{"second"}, "2-b", "1-a"))
	require.NoError(t, err)
	require.NoError(t, editor.View("a", func(d *Document) error {
		requireEqual(t, "HasDeleteConflict", d.State.HasDeleteConflict(), true)
		return nil
	}))
	requireForbiddenEdit(t, hub.db.WithAccess(buildAccess("other")), newStockEdit(t, []string{"other"}, "2-x", "1-a"))
}

func TestDepotSuppliesTheChannelsOfAMigratedTombstone(t *testing.T) {
	hub, depot := newFixture(t), newFixture(t)
	hub.apply(newStockEdit(t, nil, "2-t", "1-a"))
	depot.addBranch("a", []string{"crew"}, "1-a")
	server := hub.db.WithAccess(Access{Name: "depot", Read: []string{"crew"}, WriteAll: true, Tier: TierDepot})
	require.NoError(t, copyDocument(t, depot.Handle, server, "a", false).Err)
	require.NoError(t, copyDocument(t, server, depot.Handle, "a", true).Err)
	requireEqual(t, "leaves of the depot", depot.getLeaves("a"), parsePath(t, "2-t"))
}

func TestTombstoneWithKnownRoutingAdoptsNoChannel(t *testing.T) {
	for _, channels := range [][]string{{}, {"other"}} {
		hub := newFixture(t)
		hub.addBranch("a", channels, "1-a")
		hub.apply(newStockEdit(t, nil, "2-t", "1-a"))
		requireForbiddenEdit(t, hub.db.WithAccess(buildAccess("crew")), newStockEdit(t, []string{"crew"}, "2-b", "1-a"))
	}
}

func TestFormerHolderOfAMigratedLiveDocumentUploadsItsEdit(t *testing.T) {
	knownbug.ExpectFailure(t, 15, "outside the granted channels")
	hub := newFixture(t)
	hub.addBranch("a", []string{"other"}, "2-m", "1-a")
	_, err := writeEdit(hub.db.WithAccess(buildAccess("crew")), newStockEdit(t, []string{"crew"}, "2-b", "1-a"))
	require.NoError(t, err)
}
