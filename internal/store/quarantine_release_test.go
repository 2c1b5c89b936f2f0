package store

import (
	"testing"

	"github.com/portmere/coppice/test/require"
)

func TestHubAcceptsTheRepetitionOfAReleasedRecord(t *testing.T) {
	depot, hub := newDepot(t), newHub(t)
	_ = pushStockEdit(depot.db.WithAccess(crewAccess), newStockEdit(t, []string{"mistyped"}, "1-a")) // The depot stores a record either way.
	require.ErrorIs(t, forwardRecords(t, depot, hub, crewAccess), ErrForbidden)
	require.NoError(t, hub.db.ReleasePendingRecord(hub.db.ListPendingRecords()[0].ID, true))
	_, err := hub.db.ReviewPendingRecords(t.Context(), func(string, uint64) (bool, bool) { return true, false })
	require.NoError(t, err)
	requireEqual(t, "the number of records", len(hub.db.ListPendingRecords()), 0)
	if err := forwardRecords(t, depot, hub, crewAccess); err != nil {
		t.Fatalf("the hub refuses the released record again: %v", err)
	}
}

// The hub deletes the record of a right guess, and keeps that of a wrong one. Both get the same answer at the next attempt.
func TestHubRefusesTheRepetitionOfAGuessedRevision(t *testing.T) {
	depot, hub := newDepot(t), newHub(t)
	require.NoError(t, pushStockEdit(hub.db.WithAccess(FullAccess), newStockEdit(t, []string{"secret"}, "1-a")))
	_ = pushStockEdit(depot.db.WithAccess(crewAccess), newStockEdit(t, []string{"secret"}, "1-a")) // The depot stores a record either way.
	for range 2 {
		require.ErrorIs(t, forwardRecords(t, depot, hub, crewAccess), ErrForbidden)
		_, err := hub.db.ReviewPendingRecords(t.Context(), func(string, uint64) (bool, bool) { return true, false })
		require.NoError(t, err)
		requireEqual(t, "the number of records", len(hub.db.ListPendingRecords()), 0)
	}
}
