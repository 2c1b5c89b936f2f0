package store

import (
	"testing"

	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

var (
	prunedPath         = []string{"6-f", "5-e", "4-d", "3-c", "2-b", "1-a"}
	foreignDepotAccess = Access{Name: "depot", Read: []string{"site"}, WriteAll: true, Tier: TierDepot}
)

// migrateWithPruning stores prunedPath, of which hub retains generations 4 to 6.
func migrateWithPruning(t *testing.T, hub *fixture, channels []string) {
	require.NoError(t, hub.db.SetRevsLimit(3))
	hub.apply(newStockEdit(t, channels, prunedPath...))
}

func offerRevisions(t *testing.T, h *Handle, revisions ...string) {
	t.Helper()
	_, err := h.DiffRevisions([]RevisionsRequest{{ID: "a", Revisions: parsePath(t, revisions...)}})
	require.NoError(t, err)
}

func newForeignDepot(t *testing.T) *fixture {
	depot := newServerFixture(t, ProfileDepot)
	require.NoError(t, depot.db.SetSubscription(foreignDepotAccess.Read))
	return depot
}

// forwardStockEdit pushes edit to depot, where it may become pending, and returns the error of the depot's upload to server.
func forwardStockEdit(t *testing.T, depot *fixture, server *Handle, device Access, edit Edit) error {
	t.Helper()
	depot.enablePendingRevisions(false)
	if _, err := writeEdit(depot.db.WithAccess(device), edit); err != nil {
		require.ErrorIs(t, err, ErrForbidden)
	}
	_, err := depot.db.QueryPendingRevisions(t.Context(), 0, server.AnswerHistoryQuery)
	require.NoError(t, err)
	require.NoError(t, depot.db.WaitUntilDurable())
	return copyDocument(t, depot.WithHidden(), server, "a", false).Err
}

func TestPrunedRevisionProvesAHolderOfAMigratedDocument(t *testing.T) {
	for expectedChannel, channels := range map[string][]string{"other": {"other"}, "crew": nil} {
		t.Run(expectedChannel, func(t *testing.T) {
			runWriteAndMerge(t, func(t *testing.T, hub *fixture, isMerged bool) {
				migrateWithPruning(t, hub, channels)
				crew := hub.db.WithAccess(buildAccess("crew"))
				require.ErrorIs(t, uploadEdit(t, crew, newStockEdit(t, []string{"crew"}, "2-x", "1-x"), isMerged), ErrForbidden)
				require.NoError(t, uploadEdit(t, crew, newStockEdit(t, []string{"crew"}, "1-a"), isMerged))
				requireEqual(t, "leaves after an unedited copy", hub.getLeaves("a"), parsePath(t, "6-f"))
				require.NoError(t, uploadEdit(t, crew, newStockEdit(t, []string{"crew"}, "2-edit", "1-a"), isMerged))
				requireEqual(t, "leaf count", len(hub.getLeaves("a")), 2)
				hub.requireCurrentChannels("a", expectedChannel)
			})
		})
	}
}

func TestLatestPrunedForkRoutesAMigratedTombstone(t *testing.T) {
	runWriteAndMerge(t, func(t *testing.T, hub *fixture, isMerged bool) {
		migrateWithPruning(t, hub, nil)
		require.NoError(t, uploadEdit(t, hub.db.WithAccess(buildAccess("former")), newStockEdit(t, []string{"former"}, "2-z", "1-a"), isMerged))
		require.NoError(t, uploadEdit(t, hub.db.WithAccess(buildAccess("last")), newStockEdit(t, []string{"last"}, "3-z", "2-b", "1-a"), isMerged))
		hub.requireCurrentChannels("a", "last")
	})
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
		migrateWithPruning(t, hub, []string{"other"})
		require.NoError(t, copyDocument(t, hub.Handle, depot.Handle, "a", true).Err)
		require.NoError(t, forwardStockEdit(t, depot, hub.db.WithAccess(depotAccess), device, newStockEdit(t, []string{"crew"}, "2-edit", "1-a")))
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
		"no offer":                       {nil, false, true},
		"the only leaf":                  {[]string{"2-t"}, false, true},
		"beside an old tombstone":        {[]string{"2-t", "2-u"}, false, true},
		"a depot without fingerprints":   {[]string{"2-t"}, true, true},
		"resolution of a false conflict": {[]string{"2-t", "6-f"}, false, false},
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
			server.requireDeleteConflict("a", test.hasDeleteConflict)
		})
	}
}

func TestStockDeletionOfAPrunedRevisionIsListedAfterAPull(t *testing.T) {
	knownbug.ExpectFailure(t, 258, "HasDeleteConflict")
	hub := newServerFixture(t, ProfileServer)
	migrateWithPruning(t, hub, []string{"crew"})
	offerRevisions(t, hub.Handle, "2-t", "6-f")
	hub.apply(newStockEdit(t, nil, "2-t", "1-a"))
	hub.requireDeleteConflict("a", true)
}

func TestFormerHoldersDeletionOfAPrunedRevisionIsListedWithoutFingerprints(t *testing.T) {
	hub, depot := newServerFixture(t, ProfileServer), newDepot(t)
	migrateWithPruning(t, hub, []string{"crew"})
	hub.put("a", "moved", "other")
	require.NoError(t, copyDocument(t, hub.Handle, depot.Handle, "a", true).Err)
	former := depot.db.WithAccess(buildAccess("crew"))
	offerRevisions(t, former, "2-t")
	require.NoError(t, uploadEdit(t, former, newStockEdit(t, nil, "2-t", "1-a"), false))
	depot.requireDeleteConflict("a", true)
}

func TestHubAcceptsADeletionWhosePathTheForwardingDepotHasPruned(t *testing.T) {
	hub, depot := newServerFixture(t, ProfileServer), newForeignDepot(t)
	hub.addBranch("a", []string{"crew"}, "1-a")
	require.NoError(t, depot.db.SetRevsLimit(3))
	require.NoError(t, forwardStockEdit(t, depot, hub.db.WithAccess(foreignDepotAccess), buildAccess("crew"), newStockEdit(t, nil, prunedPath...)))
	hub.requireCurrentChannels("a", "crew")
}
