package store

import (
	"strings"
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

func TestAdoptedChannelDoesNotReadAnotherChannelsEdit(t *testing.T) {
	for _, arrival := range []string{"write", "trusted write", "merge", "trusted merge"} {
		t.Run(arrival, func(t *testing.T) {
			hub, device := newFixture(t), newFixture(t)
			hub.apply(newStockEdit(t, nil, "3-t", "2-b", "1-a"))
			former, current := hub.db.WithAccess(buildAccess("former")), hub.db.WithAccess(buildAccess("current"))
			_, err := writeEdit(former, newStockEdit(t, []string{"former"}, "1-a"))
			require.NoError(t, err)
			writer, edit := current, newStockEdit(t, []string{"current"}, "3-c", "2-b", "1-a")
			if strings.HasPrefix(arrival, "trusted") {
				writer = hub.Handle
			}
			if device.apply(edit); strings.HasSuffix(arrival, "merge") {
				err = copyDocument(t, device.Handle, writer, "a", false).Err
			} else {
				_, err = writeEdit(writer, edit)
			}
			require.NoError(t, err)
			checkReaders := func() {
				t.Helper()
				require.NoError(t, current.View("a", func(*Document) error { return nil }))
				require.ErrorIs(t, former.View("a", func(*Document) error { return nil }), ErrNotFound)
			}
			checkReaders()
			_, err = writeEdit(former, newStockEdit(t, []string{"former"}, "4-z", "3-z", "2-z", "1-a"))
			require.NoError(t, err)
			checkReaders()
		})
	}
}

func TestHolderOfAMigratedTombstoneUploadsAnEditWithAnUngrantedChannel(t *testing.T) {
	knownbug.ExpectFailure(t, 163, `no write grant for channel "office"`)
	hub := newFixture(t)
	hub.apply(newStockEdit(t, nil, "2-t", "1-a"))
	_, err := writeEdit(hub.db.WithAccess(buildAccess("crew")), newStockEdit(t, []string{"crew", "office"}, "2-b", "1-a"))
	require.NoError(t, err)
}

func TestFormerHolderThatEditsAMigratedTombstoneFirstReadsNoLaterEdit(t *testing.T) {
	knownbug.ExpectFailure(t, 169, "expected document not found")
	hub := newFixture(t)
	hub.apply(newStockEdit(t, nil, "3-t", "2-b", "1-a"))
	former, current := hub.db.WithAccess(buildAccess("former")), hub.db.WithAccess(buildAccess("current"))
	_, err := writeEdit(current, newStockEdit(t, []string{"current"}, "2-b", "1-a"))
	require.NoError(t, err)
	_, err = writeEdit(former, newStockEdit(t, []string{"former"}, "2-z", "1-a"))
	require.NoError(t, err)
	_, err = writeEdit(current, newStockEdit(t, []string{"current"}, "3-c", "2-b", "1-a"))
	require.NoError(t, err)
	require.ErrorIs(t, former.View("a", func(*Document) error { return nil }), ErrNotFound)
}
