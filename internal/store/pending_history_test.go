package store

import (
	"testing"

	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

// forwardPendingEdits lets a roaming stock device push an edit and a handover to a depot, and returns the hub after the depot's upload.
func forwardPendingEdits(t *testing.T) (hub *fixture) {
	hub, depot := newServerFixture(t, ProfileServer), newServerFixture(t, ProfileDepot)
	require.NoError(t, depot.db.SetSubscription([]string{"site"}))
	depot.enablePendingRevisions(false)
	hub.addBranch("a", []string{"crew", "office"}, "1-a")
	device := depot.db.WithAccess(Access{Name: "tablet", Read: []string{"crew"}, Write: []string{"crew", "next"}})
	requireForbiddenEdit(t, device, newStockEdit(t, []string{"crew", "office"}, "2-edit", "1-a"))
	requireForbiddenEdit(t, device, newStockEdit(t, []string{"next", "office"}, "2-handover", "1-a"))
	server := hub.db.WithAccess(Access{Name: "depot", Read: []string{"site"}, WriteAll: true, Tier: TierDepot})
	_, err := depot.db.QueryPendingRevisions(t.Context(), 0, server.AnswerHistoryQuery)
	require.NoError(t, err)
	require.NoError(t, copyDocument(t, depot.Handle, server, "a", false).Err)
	return hub
}

func TestPendingHandoverBlocksNoForwardedEdit(t *testing.T) {
	hub := forwardPendingEdits(t)
	requireEqual(t, "the hub has the edit", hub.getLeaves("a")[len(hub.getLeaves("a"))-1], parsePath(t, "2-edit")[0])
}

func TestDepotForwardsARoamingStockDevicesHandover(t *testing.T) {
	knownbug.ExpectFailure(t, 14, "leaf count")
	requireEqual(t, "leaf count", len(forwardPendingEdits(t).getLeaves("a")), 2)
}
