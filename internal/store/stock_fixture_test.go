package store

import (
	"testing"

	"github.com/portmere/coppice/test/require"
)

var (
	handoverAccess     = Access{Name: "tablet", Read: []string{"crew"}, Write: []string{"crew", "next"}}
	foreignDepotAccess = Access{Name: "depot", Read: []string{"site"}, WriteAll: true, Tier: TierDepot}
)

func newForeignDepot(t *testing.T) *fixture {
	depot := newServerFixture(t, ProfileDepot)
	require.NoError(t, depot.db.SetSubscription(foreignDepotAccess.Read))
	return depot
}

func offerRevisions(t *testing.T, h *Handle, revisions ...string) {
	t.Helper()
	_, err := h.DiffRevisions([]RevisionsRequest{{ID: "a", Revisions: parsePath(t, revisions...)}})
	require.NoError(t, err)
}

func pushStockEdit(h *Handle, edit Edit) error {
	_, err := writeEdit(h, edit)
	return err
}

// forwardStockEdit pushes edit to depot, and returns the verdict of the hub behind server on what depot has stored.
// The credential of device lists depot as a forwarder.
func forwardStockEdit(t *testing.T, depot *fixture, server *Handle, device Access, edit Edit) error {
	t.Helper()
	if err := pushStockEdit(depot.db.WithAccess(device), edit); err != nil {
		require.ErrorIs(t, err, ErrForbidden)
	}
	records := depot.db.ListPendingRecords()
	if len(records) == 0 {
		return copyDocument(t, depot.WithHidden(), server, "a", false).Err
	}
	requireEqual(t, "record count", len(records), 1)
	_, push, err := depot.db.findPush(records[0].ID)
	require.NoError(t, err)
	entry, _ := depot.db.pending.findEntry(records[0].ID)
	require.NoError(t, depot.db.deleteRecord(&entry))
	err = server.database.newReplayHandle(SenderRights{Access: device}).replayPush("a", push)
	require.NoError(t, server.database.WaitUntilDurable())
	return err
}

// runOnEachRoute runs test for a stock device that pushes to the hub, to a new depot of "crew", or to a new foreign depot.
// push reports whether the hub has the revision afterwards.
func runOnEachRoute(t *testing.T, test func(t *testing.T, hub *fixture, push func(Access, Edit) bool)) {
	crewDepotAccess := Access{Name: "crew-depot", Read: []string{"bulletins", "crew"}, WriteAll: true, Tier: TierDepot}
	for name, depotAccess := range map[string]*Access{"hub": nil, "own depot": &crewDepotAccess, "foreign depot": &foreignDepotAccess} {
		t.Run(name, func(t *testing.T) {
			hub := newServerFixture(t, ProfileServer)
			test(t, hub, func(device Access, edit Edit) (isStored bool) {
				var err error
				if depotAccess == nil {
					err = pushStockEdit(hub.db.WithAccess(device), edit)
				} else {
					depot := newServerFixture(t, ProfileDepot)
					require.NoError(t, depot.db.SetSubscription(depotAccess.Read))
					err = forwardStockEdit(t, depot, hub.db.WithAccess(*depotAccess), device, edit)
				}
				require.NoError(t, hub.View("a", func(d *Document) error {
					isStored = err == nil && d.State.Contains(edit.Path[0])
					return nil
				}))
				return isStored
			})
		})
	}
}

// releaseOnlyRecord requires that the quarantine of hub has one record, and releases it.
func releaseOnlyRecord(t *testing.T, hub *fixture, acceptsMove bool) {
	t.Helper()
	records := hub.db.ListPendingRecords()
	requireEqual(t, "size of the quarantine", len(records), 1)
	require.NoError(t, hub.db.ReleasePendingRecord(records[0].ID, acceptsMove))
}
