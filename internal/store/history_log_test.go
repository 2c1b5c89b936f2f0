package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/fieldmerge"
	"github.com/portmere/coppice/internal/revhistory"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/layout"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

func readHistoryPage(t *testing.T, h *Handle, after uint64) HistoryPage {
	t.Helper()
	page, err := h.ReadHistoryPage(HistoryRequest{After: after, PeerOrigin: 1, MaxBytes: 1 << 20, MaxDeltaBytes: 1 << 20})
	require.NoError(t, err)
	return page
}

func newRecordingTablet(t *testing.T) *fixture {
	tablet := newFixture(t)
	require.NoError(t, tablet.db.SetUpstreamKeepsHistory(true))
	return tablet
}

func TestTabletDeletesUploadedRecordsAndReusesNoPosition(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		tablet := newRecordingTablet(t)
		writeOrder(t, tablet.Handle, writeOrder(t, tablet.Handle, revtree.RevisionID{}, 0, 0), 1, 0)
		page := readHistoryPage(t, tablet.Handle, 0)
		requireEqual(t, "uploaded records", len(page.Items), 2)
		require.NoError(t, tablet.ReleaseHistory(page.Through))
		requireEqual(t, "history keys", tablet.countHistoryKeys(), 0)
		tablet.reopen()
		tablet.put("b", "at the same time")
		requireEqual(t, "later records", len(readHistoryPage(t, tablet.Handle, page.Through).Items), 1)
		require.NoError(t, tablet.ReleaseHistory(readHistoryPage(t, tablet.Handle, page.Through).Through))
		logKeyCount, _ := tablet.measureKeys(layout.KindHistoryLog)
		requireEqual(t, "log keys", logKeyCount, 1)
	})
}

func TestDeviceClaimsNoOtherNameAndWritesNoForeignHistory(t *testing.T) {
	hub, tablet := newHub(t), newRecordingTablet(t)
	hub.setHistoryDays(45)
	for id, channel := range map[string]string{"own": "crew", "foreign": "other"} {
		_, err := writeEdit(tablet.withName("supervisor"), newEdit(id, revtree.RevisionID{}, "text", channel))
		require.NoError(t, err)
		require.NoError(t, copyDocument(t, tablet.Handle, hub.Handle, id, true).Err)
	}
	// The role that a peer states does not count.
	_, err := hub.db.WithAccess(buildCrewAccess("crew")).ReceiveHistory(readHistoryPage(t, tablet.Handle, 0).Items, 2, false)
	require.NoError(t, err)
	for id, expected := range map[string][]string{"own": {"crew"}, "foreign": nil} {
		rows, _, err := hub.ListHistory(id, revtree.RevisionID{}, 10)
		require.NoError(t, err)
		var authors []string
		for _, row := range rows {
			authors = append(authors, row.Author)
		}
		requireEqual(t, "authors of "+id, authors, expected)
	}
}

func TestMovedDeviceIsTheAuthorOfItsEditsInItsFormerCrew(t *testing.T) {
	hub, tablet := newHub(t), newRecordingTablet(t)
	hub.setHistoryDays(45)
	_, err := writeEdit(tablet.Handle, newEdit("a", revtree.RevisionID{}, "text", "former"))
	require.NoError(t, err)
	require.NoError(t, copyDocument(t, tablet.Handle, hub.Handle, "a", true).Err)
	moved := hub.db.WithAccess(buildCrewAccess("crew")).WithHistoryAccess(func() ([]Access, error) { return []Access{buildCrewAccess("former")}, nil })
	_, err = moved.ReceiveHistory(readHistoryPage(t, tablet.Handle, 0).Items, 2, true)
	require.NoError(t, err)
	rows, _, err := hub.ListHistory("a", revtree.RevisionID{}, 10)
	require.NoError(t, err)
	if len(rows) != 1 || rows[0].Author != "crew" {
		t.Errorf("history = %+v, expected one row with the author crew", rows)
	}
}

func TestDeviceRecordRebuildsOnlyTheContentOfItsRevision(t *testing.T) {
	for _, isForged := range []bool{false, true} {
		hub, tablet := newHub(t), newRecordingTablet(t)
		hub.setHistoryDays(45)
		root := writeOrder(t, tablet.Handle, revtree.RevisionID{}, 0, 0)
		loser := writeOrder(t, tablet.Handle, root, 0, 1)
		require.NoError(t, copyDocument(t, tablet.Handle, hub.Handle, "a", true).Err)
		hub.apply(Edit{ID: "a", Path: append(parsePath(t, "2-winner"), root), Body: []byte(`{"due":1,"result":0}`)})
		items, expected := readHistoryPage(t, tablet.Handle, 0).Items, revhistory.StateMergeable
		if isForged {
			next := loadedTree{leaves: []*revtree.Leaf{{ID: loser, Body: []byte(`{"due":0,"result":1}`)}}, parents: map[revtree.RevisionID]revtree.RevisionID{loser: root}}
			forged := revhistory.BuildRecords([]*revtree.Leaf{{ID: root, Body: []byte(`{"due":1,"result":0}`)}}, next, revhistory.Provenance{}, 0)
			items, expected = []HistoryItem{{"a", revhistory.AppendRecord(nil, &forged[0])}}, revhistory.StateUnknownBase
		}
		_, err := hub.ReceiveHistory(items, 2, true)
		require.NoError(t, err)
		requireEqual(t, "state", hub.getDiffRows("a")[0].State, expected)
	}
}

// newMergingHub has branchCount branches of "a" with a member each, and merges them with access.
func newMergingHub(t testing.TB, branchCount int, access Access) *fixture {
	hub := openFixture(t, Options{Directory: fixtureDirectory, FS: vfs.NewMem()})
	policy, err := fieldmerge.ParsePolicy([]byte(`{"history_days":45,"auto_merge":true}`))
	require.NoError(t, err)
	require.NoError(t, hub.store.SetPolicy(hub.db.Name(), policy))
	hub.store.SetMergeAuthority(func(*Database) (Access, bool) { return access, true })
	root, edits := hub.apply(Edit{ID: "a", Body: []byte(`{"channels":["crew"]}`), Channels: []string{"crew"}}), make([]Edit, branchCount)
	for index := range edits {
		id, err := revtree.ParseRevisionID(fmt.Sprint("2-branch", index))
		require.NoError(t, err)
		edits[index] = Edit{ID: "a", Path: []revtree.RevisionID{id, root}, Body: fmt.Appendf(nil, `{"channels":["crew"],"member%d":1}`, index), Channels: []string{"crew"}}
	}
	_, err = hub.Write(edits)
	require.NoError(t, err)
	return hub
}

func (f *fixture) mergeDueConflicts() (conflictCount uint64) {
	_, err := f.db.MergeDueConflicts(f.t.Context())
	require.NoError(f.t, err)
	return f.db.Info().ConflictCount
}

func TestWideConflictMergesOnlyInTheBackgroundAfterTheDelay(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		hub := newMergingHub(t, 200, FullAccess)
		requireEqual(t, "sequence of an immediate merge", hub.db.MergeUploadedConflicts([]string{"a"}), 0)
		time.Sleep(MergeDelay - time.Millisecond)
		requireEqual(t, "conflicts before the delay", hub.mergeDueConflicts(), 1)
		time.Sleep(time.Millisecond)
		requireEqual(t, "conflicts", hub.mergeDueConflicts(), 0)
		rows, _, err := hub.ListHistory("a", revtree.RevisionID{}, 1)
		require.NoError(t, err)
		requireEqual(t, "members that the merge adds", len(rows[0].Changes), 199)
	})
}

func TestNodeWithoutAWriteGrantDoesNotMerge(t *testing.T) {
	for channel, expectsMerge := range map[string]bool{"crew": true, "other": false} {
		hub := newMergingHub(t, 2, Access{ReadAll: true, Write: []string{channel}, Tier: TierDepot})
		requireEqual(t, "merged with a grant for "+channel, hub.db.MergeUploadedConflicts([]string{"a"}) != 0, expectsMerge)
	}
}

func BenchmarkMergeOf2000Branches(b *testing.B) {
	for b.Loop() {
		b.StopTimer()
		hub := newMergingHub(b, 2000, FullAccess)
		clear(hub.db.mergeSchedule.entries)
		b.StartTimer()
		sequence, err := hub.db.mergeConflict("a", FullAccess, false)
		require.NoError(b, err)
		requireEqual(b, "has merged", sequence != 0, true)
	}
}

func TestMergeStepsAllocateInProportionToTheLeaves(t *testing.T) {
	countAllocations := func(branchCount int) float64 {
		hub := newMergingHub(t, branchCount, FullAccess)
		return testing.AllocsPerRun(1, func() {
			diff, err := hub.GetMergeSteps("a")
			require.NoError(t, err)
			requireEqual(t, "row count", len(diff.Rows), branchCount-1)
		})
	}
	if smallCount, largeCount := countAllocations(50), countAllocations(500); largeCount > 25*smallCount {
		t.Errorf("50 leaves took %.0f allocations and 500 took %.0f, expected at most 25 times as many", smallCount, largeCount)
	}
}

func TestAutomaticMergeDoesNotOutlastAConcurrentDeletion(t *testing.T) {
	hub, tablet := newMergingHub(t, 2, FullAccess), newFixture(t)
	copyDocument(t, hub.Handle, tablet.Handle, "a", true)
	hub.db.MergeUploadedConflicts([]string{"a"})
	for _, leaf := range tablet.getLeaves("a") {
		tablet.apply(Edit{ID: "a", Parent: leaf, Deleted: true})
	}
	requireEqual(t, "HasLiveConflict", copyDocument(t, tablet.Handle, hub.Handle, "a", false).HasLiveConflict, true)
	hub.db.MergeUploadedConflicts([]string{"a"})
	require.NoError(t, hub.db.WaitUntilDurable())
	info := hub.db.Info()
	requireEqual(t, "document and conflict counts", []uint64{info.DocumentCount, info.ConflictCount}, []uint64{0, 0})
}

func TestTombstoneOfAMergeFromAStockPeerIsNoDeletion(t *testing.T) {
	hub := newHub(t)
	root := hub.put("a", "1", "crew")
	merge := revhistory.MarkRevisionID(hub.put("a", "2", "crew"), revhistory.AutomaticMerge, []revtree.RevisionID{root})
	tombstone := revhistory.BuildTombstone(root, merge)
	hub.apply(Edit{ID: "a", Path: []revtree.RevisionID{tombstone.ID, root}, Deleted: true, Body: tombstone.Body})
	hub.requireDeleteConflict("a", false)
}
