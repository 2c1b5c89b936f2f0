package store

import (
	"slices"
	"testing"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/test/require"
)

// newDepotAfterRemoval returns a depot that has hidden or dropped "a", which the hub has moved from "crew" to "third".
func newDepotAfterRemoval(t *testing.T, isDropped bool) (hub, depot *fixture, first revtree.RevisionID) {
	hub, depot = newServerFixture(t, ProfileServer), newDepot(t)
	first = hub.put("a", "only for crew", "crew")
	copyDocument(t, hub.Handle, depot.Handle, "a", true)
	hub.put("a", "moved", "third")
	if isDropped {
		sendRemoval(t, hub.Handle, depot, true)
	} else {
		hideDocument(t, hub, depot)
	}
	return hub, depot, first
}

// requireHiddenUpload requires that depot shows nothing of "a", and still delivers revision to hub.
func requireHiddenUpload(t *testing.T, depot, hub *fixture, revision revtree.RevisionID) {
	t.Helper()
	depot.reopen()
	requireEqual(t, "visible leaves", depot.getLeaves("a"), nil)
	require.NoError(t, copyDocument(t, depot.WithHidden(), hub.db.WithAccess(depotAccess), "a", false).Err)
	requireEqual(t, "the hub has the revision", slices.Contains(hub.getLeaves("a"), revision), true)
	hub.requireCurrentChannels("a", "third")
}

func TestCreationOnADepotDoesNotRevealAHiddenDocument(t *testing.T) {
	hub, depot, _ := newDepotAfterRemoval(t, false)
	requireHiddenUpload(t, depot, hub, depot.apply(newEdit("a", noParent, "only for other", "crew")))
}

func TestCreationWithTheFirstContentOfARemovedDocumentIsStored(t *testing.T) {
	for _, isDropped := range []bool{false, true} {
		hub, depot, _ := newDepotAfterRemoval(t, isDropped)
		revision := depot.apply(newEdit("a", noParent, "only for crew", "crew"))
		require.NoError(t, copyDocument(t, depot.WithHidden(), hub.db.WithAccess(depotAccess), "a", false).Err)
		requireEqual(t, "the hub has the revision", slices.Contains(hub.getLeaves("a"), revision), true)
		hub.requireCurrentChannels("a", "third")
	}
}

func TestRepeatedCreationOverAHiddenDocumentIsAnotherBranch(t *testing.T) {
	_, depot, _ := newDepotAfterRemoval(t, false)
	// The hub may have superseded the first branch, and a hidden state does not learn of that.
	edit := newEdit("a", noParent, "again", "crew")
	if first, second := depot.apply(edit), depot.apply(edit); first == second {
		t.Errorf("both creations have the revision %s", first)
	}
}

// requireForwardedEdit requires that depot shows nothing of "a", and delivers revision to hub in a pending record.
func requireForwardedEdit(t *testing.T, depot, hub *fixture, revision revtree.RevisionID) {
	t.Helper()
	depot.reopen()
	requireEqual(t, "visible leaves", depot.getLeaves("a"), nil)
	require.NoError(t, forwardRecords(t, depot, hub, crewAccess))
	requireEqual(t, "the hub has the revision", slices.Contains(hub.getLeaves("a"), revision), true)
	hub.requireCurrentChannels("a", "third")
}

func TestStockDevicesEditDoesNotReturnARemovedDocument(t *testing.T) {
	for _, isDropped := range []bool{false, true} {
		hub, depot, first := newDepotAfterRemoval(t, isDropped)
		edit := newEdit("a", noParent, "offline", "crew")
		edit.Path = append(parsePath(t, "2-offline"), first)
		revision, err := writeEdit(depot.db.WithAccess(crewAccess), edit)
		require.NoError(t, err)
		requireForwardedEdit(t, depot, hub, revision)
	}
}

func TestStalePushDoesNotMakeARemovedDocumentVisible(t *testing.T) {
	for _, isDropped := range []bool{false, true} {
		hub, depot := newHub(t), newDepot(t)
		hub.put("a", "1", "other")
		hub.put("a", "2", "crew")
		copyDocument(t, hub.Handle, depot.Handle, "a", true)
		hub.put("a", "3", "crew")
		tablet := newSubscriber(t, hub, "crew")
		hub.put("a", "4", "third")
		if isDropped {
			sendRemoval(t, hub.Handle, depot, true)
		} else {
			hideDocument(t, hub, depot)
		}
		require.NoError(t, pushWholeState(t, tablet.Handle, depot.db.WithAccess(crewAccess), "a").Err)
		requireEqual(t, "leaves after a stale push", depot.getLeaves("a"), nil)
		edited := tablet.put("a", "offline", "crew")
		require.NoError(t, pushWholeState(t, tablet.Handle, depot.db.WithAccess(crewAccess), "a").Err)
		requireForwardedEdit(t, depot, hub, edited)
	}
}

func TestOnlyAnUpstreamReturnsARemovedDocument(t *testing.T) {
	for _, isDropped := range []bool{false, true} {
		hub, depot, _ := newDepotAfterRemoval(t, isDropped)
		returned := hub.put("a", "returned", "crew")
		require.NoError(t, pushWholeState(t, newSubscriber(t, hub, "crew").Handle, depot.db.WithAccess(crewAccess), "a").Err)
		requireEqual(t, "leaves after a client's push", depot.getLeaves("a"), nil)
		require.NoError(t, copyDocument(t, hub.Handle, depot.Handle, "a", true).Err)
		requireEqual(t, "leaves", depot.getLeaves("a"), []revtree.RevisionID{returned})
	}
}

func TestEditWithoutAHistoryPassesADepotThatHasDroppedTheDocument(t *testing.T) {
	for _, isDeleted := range []bool{false, true} {
		hub, depot := newHub(t), newDepot(t)
		hub.put("a", "created", "dispatch")
		hub.put("a", "assigned", "crew")
		copyDocument(t, hub.Handle, depot.Handle, "a", true)
		hub.put("a", "moved", "third")
		sendRemoval(t, hub.Handle, depot, true)

		client, edit := depot.db.WithAccess(crewAccess), newEdit("a", noParent, "offline", "crew")
		edit.Deleted = isDeleted
		require.NoError(t, client.ConvertDroppedCreation(&edit))
		revision, err := writeEdit(client, edit)
		require.NoError(t, err)
		requireForwardedEdit(t, depot, hub, revision)
		hub.requireDeleteConflict("a", isDeleted)
	}
}

func TestEditWithoutAHistoryThatEqualsTheCreationIsKept(t *testing.T) {
	hub, depot, _ := newDepotAfterRemoval(t, true)
	client, edit := depot.db.WithAccess(crewAccess), newEdit("a", noParent, "only for crew", "crew")
	require.NoError(t, client.ConvertDroppedCreation(&edit))
	revision, err := writeEdit(client, edit)
	require.NoError(t, err)
	requireForwardedEdit(t, depot, hub, revision)
}

func TestRepeatedHandoverWithoutAHistoryAtADepotIsNoConflict(t *testing.T) {
	hub, depot := newHub(t), newDepot(t)
	access := Access{Name: crewAccess.Name, Read: []string{"crew"}, Write: []string{"crew", "office"}}
	first := hub.put("a", "open", "crew")
	copyDocument(t, hub.Handle, depot.Handle, "a", true)
	client := depot.db.WithAccess(access)
	require.NoError(t, pushStockEdit(client, newEdit("a", first, "done", "office")))
	require.NoError(t, copyDocument(t, depot.Handle, hub.db.WithAccess(depotAccess), "a", false).Err)
	sendRemoval(t, hub.Handle, depot, true)

	repeated := newEdit("a", noParent, "done", "office")
	require.NoError(t, client.ConvertDroppedCreation(&repeated))
	require.NoError(t, pushStockEdit(client, repeated))
	require.NoError(t, forwardRecords(t, depot, hub, access))
	requireEqual(t, "leaf count", len(hub.getLeaves("a")), 1)
}

func TestRepeatedEditWithoutAHistoryAtADepotAddsOneLeaf(t *testing.T) {
	hub, depot, _ := newDepotAfterRemoval(t, true)
	client, previousCount := depot.db.WithAccess(crewAccess), len(hub.getLeaves("a"))
	for _, text := range []string{"offline", "offline", "another"} {
		edit := newEdit("a", noParent, text, "crew")
		require.NoError(t, client.ConvertDroppedCreation(&edit))
		require.NoError(t, pushStockEdit(client, edit))
	}
	require.NoError(t, forwardRecords(t, depot, hub, crewAccess))
	requireEqual(t, "leaf count", len(hub.getLeaves("a")), previousCount+2)
}
