package store

import (
	"testing"

	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

func TestHubAcceptsTheRepetitionOfAReleasedRecord(t *testing.T) {
	knownbug.ExpectFailure(t, 1337, "the hub refuses the released record again")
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
