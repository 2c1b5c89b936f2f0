package store

import (
	"slices"
	"testing"

	"github.com/portmere/coppice/test/require"
)

var prunedPath = []string{"6-f", "5-e", "4-d", "3-c", "2-b", "1-a"}

// migrateWithPruning stores prunedPath, of which hub retains generations 4 to 6.
func migrateWithPruning(t *testing.T, hub *fixture, channels []string) {
	require.NoError(t, hub.db.SetRevsLimit(3))
	hub.apply(newStockEdit(t, channels, prunedPath...))
}

func TestHubAcceptsAForwardedDeletionOfAPrunedRevision(t *testing.T) {
	hub := newServerFixture(t, ProfileServer)
	migrateWithPruning(t, hub, []string{"crew"})
	require.NoError(t, forwardStockEdit(t, newForeignDepot(t), hub.db.WithAccess(foreignDepotAccess), buildAccess("crew"), newStockEdit(t, nil, "2-t", "1-a")))
	hub.requireDeleteConflict("a", true)
	hub.requireCurrentChannels("a", "crew")
}

func TestDepotWithoutFingerprintsForwardsAFormerHoldersEdit(t *testing.T) {
	for expectedLeafCount, device := range map[int]Access{
		1: {Name: "reader", Read: []string{"crew", "other"}, Write: []string{"crew"}},
		2: buildAccess("crew"),
	} {
		hub, depot := newServerFixture(t, ProfileServer), newDepot(t)
		if expectedLeafCount == 2 {
			hub.addBranch("a", []string{"crew"}, "1-a")
		}
		migrateWithPruning(t, hub, []string{"other"})
		require.NoError(t, copyDocument(t, hub.Handle, depot.Handle, "a", true).Err)
		err := forwardStockEdit(t, depot, hub.db.WithAccess(depotAccess), device, newStockEdit(t, []string{"crew"}, "2-edit", "1-a"))
		requireEqual(t, "edit is accepted", err == nil, expectedLeafCount == 2)
		requireEqual(t, "leaf count", len(hub.getLeaves("a")), expectedLeafCount)
		hub.requireCurrentChannels("a", "other")
		depot.requireCurrentChannels("a", "other")
	}
}

func TestStockDeletionOfAPrunedRevisionIsListed(t *testing.T) {
	for name, test := range map[string]struct {
		offered                              []string
		lacksFingerprints, hasDeleteConflict bool
	}{
		"no offer":                     {nil, false, true},
		"the only leaf":                {[]string{"2-t"}, false, true},
		"beside an old tombstone":      {[]string{"2-t", "2-u"}, false, true},
		"a depot without fingerprints": {[]string{"2-t"}, true, true},
		"after a pull":                 {[]string{"2-t", "6-f"}, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			server := newServerFixture(t, ProfileServer)
			migrateWithPruning(t, server, []string{"crew"})
			if hub := server; test.lacksFingerprints {
				server = newDepot(t)
				require.NoError(t, copyDocument(t, hub.Handle, server.Handle, "a", true).Err)
			}
			offerRevisions(t, server.Handle, test.offered...)
			server.apply(newStockEdit(t, nil, "2-t", "1-a"))
			if slices.Contains(test.offered, "2-u") {
				server.apply(newStockEdit(t, nil, "2-u", "1-u"))
			}
			server.requireDeleteConflict("a", test.hasDeleteConflict)
		})
	}
}

func TestPendingRecordCarriesTheOfferOfATombstone(t *testing.T) {
	hub, depot := newServerFixture(t, ProfileServer), newDepot(t)
	migrateWithPruning(t, hub, []string{"crew"})
	hub.put("a", "moved", "other")
	require.NoError(t, copyDocument(t, hub.Handle, depot.Handle, "a", true).Err)
	former := depot.db.WithAccess(buildAccess("crew"))
	offerRevisions(t, former, "2-t")
	require.NoError(t, forwardStockEdit(t, depot, hub.db.WithAccess(depotAccess), buildAccess("crew"), newStockEdit(t, nil, "2-t", "1-x")))
	hub.requireDeleteConflict("a", true)
}

func TestHubAcceptsADeletionWhosePathTheForwardingDepotHasPruned(t *testing.T) {
	hub, depot := newServerFixture(t, ProfileServer), newForeignDepot(t)
	hub.addBranch("a", []string{"crew"}, "1-a")
	require.NoError(t, depot.db.SetRevsLimit(3))
	require.NoError(t, forwardStockEdit(t, depot, hub.db.WithAccess(foreignDepotAccess), buildAccess("crew"), newStockEdit(t, nil, prunedPath...)))
	hub.requireCurrentChannels("a", "crew")
}
