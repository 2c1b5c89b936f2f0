package store

import (
	"fmt"
	"slices"
	"testing"

	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

// The hub has 1-a, and its children 2-b and, with hasConflict, 2-c.
func TestStockDeletionDoesNotDependOnTheOrderOfItsLeaves(t *testing.T) {
	crew := []string{"crew"}
	newTombstone := func(path ...string) Edit { return newStockEdit(t, nil, path...) }
	for name, test := range map[string]struct {
		known                          []string
		pushed                         []Edit
		hasConflict, hasDeleteConflict bool
	}{
		"offline edit and deletion":       {nil, []Edit{newTombstone("3-t", "2-x", "1-a")}, false, true},
		"deletion, then a pull":           {[]string{"2-b"}, []Edit{newTombstone("2-t", "1-a")}, false, true},
		"deletion and a carried edit":     {nil, []Edit{newTombstone("3-t", "2-b"), newStockEdit(t, crew, "3-e", "2-b")}, false, true},
		"deletion beside an unseen leaf":  {nil, []Edit{newTombstone("3-t", "2-b")}, true, true},
		"deletion of two leaves":          {nil, []Edit{newTombstone("3-t", "2-b"), newTombstone("3-u", "2-x", "1-a")}, true, true},
		"carried edit and an unseen leaf": {nil, []Edit{newTombstone("3-t", "2-b"), newStockEdit(t, crew, "3-e", "2-b")}, true, true},
		"resolution for the hub's leaf":   {[]string{"2-b"}, []Edit{newTombstone("3-t", "2-x", "1-a")}, false, false},
		"resolution for the own leaf":     {nil, []Edit{newTombstone("3-t", "2-b"), newStockEdit(t, crew, "2-x", "1-a")}, false, false},
		"resolution with a merge":         {nil, []Edit{newTombstone("3-t", "2-b"), newStockEdit(t, crew, "3-m", "2-c")}, true, false},
	} {
		for _, isReversed := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/reversed=", isReversed), func(t *testing.T) {
				hub := newServerFixture(t, ProfileServer)
				if hub.addBranch("a", crew, "2-b", "1-a"); test.hasConflict {
					hub.addBranch("a", crew, "2-c", "1-a")
				}
				device, offered, pushed := hub.db.WithAccess(buildAccess("crew")), slices.Clone(test.known), slices.Clone(test.pushed)
				for _, edit := range pushed {
					offered = append(offered, edit.Path[0].String())
				}
				if isReversed {
					slices.Reverse(pushed)
				}
				for _, edit := range pushed {
					offerRevisions(t, device, offered...) // A replicator repeats its offer after each lost connection.
					require.NoError(t, pushStockEdit(device, edit))
				}
				hub.requireDeleteConflict("a", test.hasDeleteConflict)
			})
		}
	}
}

// The device writes 2-x, deletes it, and then pulls 2-b. Its requests equal those of "resolution for the hub's leaf".
func TestStockEditAndDeletionBeforeAPullIsADeleteConflict(t *testing.T) {
	knownbug.ExpectFailure(t, 1761, "false, expected true")
	hub := newServerFixture(t, ProfileServer)
	hub.addBranch("a", []string{"crew"}, "2-b", "1-a")
	device := hub.db.WithAccess(buildAccess("crew"))
	offerRevisions(t, device, "2-b", "3-t")
	require.NoError(t, pushStockEdit(device, newStockEdit(t, nil, "3-t", "2-x", "1-a")))
	hub.requireDeleteConflict("a", true)
}

func TestTombstoneOfAnUnknownIDAwaitsItsDocument(t *testing.T) {
	for channel, expectedLeaf := range map[string]string{"crew": "2-t", "other": "1-a"} {
		hub := newServerFixture(t, ProfileServer)
		require.NoError(t, pushStockEdit(hub.db.WithAccess(buildAccess("crew")), newStockEdit(t, nil, "2-t", "1-a")))
		hub.reviewRecords(buildAccess("crew"))
		requireEqual(t, "size of the quarantine", hub.db.CountPendingRecords(), 0)
		hub.reopen()
		requireEqual(t, "size of the quarantine after a restart", hub.db.CountPendingRecords(), 0)
		hub.addBranch("a", []string{channel}, "1-a")
		hub.reviewRecords(buildAccess("crew"))
		requireEqual(t, "leaves", hub.getLeaves("a"), parsePath(t, expectedLeaf))
		requireEqual(t, "an outsider's deletion is in the quarantine", hub.db.CountPendingRecords() == 1, channel == "other")
	}
}

func TestTombstonesOfUnknownIDsStallNoPush(t *testing.T) {
	hub := newServerFixture(t, ProfileServer)
	edits := make([]Edit, MaxPendingRecords+10)
	for index := range edits {
		edits[index] = newStockEdit(t, nil, "2-t", "1-a")
		edits[index].ID = fmt.Sprint("draft-", index)
	}
	results, err := hub.db.WithAccess(buildAccess("crew")).Write(edits)
	require.NoError(t, err)
	for _, result := range results {
		require.NoError(t, result.Err)
	}
	requireEqual(t, "size of the quarantine", hub.db.CountPendingRecords(), 0)
	requireEqual(t, "record count", len(hub.db.pending.listAll()), MaxPendingRecords)
}

func TestForwardedTombstoneOfAnUnknownIDIsNotQuarantined(t *testing.T) {
	hub, depot, device := newServerFixture(t, ProfileServer), newDepot(t), buildAccess("crew")
	require.NoError(t, pushStockEdit(depot.db.WithAccess(device), newStockEdit(t, nil, "2-t", "1-a")))
	require.NoError(t, forwardRecords(t, depot, hub, device))
	requireEqual(t, "size of the quarantine", hub.db.CountPendingRecords(), 0)
	hub.addBranch("a", []string{"crew"}, "2-b", "1-a")
	hub.reviewRecords(device, depotAccess)
	hub.requireDeleteConflict("a", true)
}

// pushDrafts pushes the tombstones of count documents that a stock device has created and deleted offline, and then an edit.
func pushDrafts(t *testing.T, depot *fixture, count int) error {
	edits := make([]Edit, count)
	for index := range edits {
		edits[index] = newStockEdit(t, nil, "2-t", "1-a")
		edits[index].ID = fmt.Sprint("draft-", index)
	}
	results, err := depot.db.WithAccess(buildAccess("crew")).Write(slices.Concat(edits, []Edit{newStockEdit(t, []string{"crew"}, "2-b", "1-a")}))
	for _, result := range results {
		require.NoError(t, result.Err)
	}
	return err
}

func TestTombstonesOfUnknownIDsStallNoPushToADisconnectedDepot(t *testing.T) {
	depot := newDepot(t)
	require.NoError(t, pushDrafts(t, depot, MaxPendingRecords+10))
	depot.reopen()
	depot.db.SetUploadedSequence(0)
	require.NoError(t, pushDrafts(t, depot, MaxPendingRecords+20))
	// Each may delete a document that only the hubs have.
	requireEqual(t, "record count", len(depot.db.pending.listAll()), MaxPendingRecords+20+1)
}
