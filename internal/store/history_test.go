package store

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/fieldmerge"
	"github.com/portmere/coppice/internal/revhistory"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

func (f *fixture) setHistoryDays(dayCount int) {
	f.t.Helper()
	policy, err := fieldmerge.ParsePolicy(fmt.Appendf(nil, `{"history_days":%d}`, dayCount))
	require.NoError(f.t, err)
	require.NoError(f.t, f.store.SetPolicy(f.db.Name(), policy))
}

func (f *fixture) countHistoryKeys() int {
	keyCount, _ := f.measureKeys(layout.KindHistory)
	return keyCount
}

func (f *fixture) getDiffRows(id string) []revhistory.DiffRow {
	f.t.Helper()
	diff, err := f.GetDiff(id)
	require.NoError(f.t, err)
	return diff.Rows
}

// describeChanges lists the path, the base, and the writer on each changed side.
func describeChanges(row revhistory.DiffRow) (descriptions []string) {
	for _, change := range row.Changes {
		for _, edit := range []*revhistory.Edit{change.WinnerEdit, change.LoserEdit} {
			if edit != nil {
				descriptions = append(descriptions,
					fmt.Sprintf("%s from %s at %d by %q via %q", change.Path, change.Base, edit.Revision.Generation(), edit.Author, edit.UploadedBy))
			}
		}
	}
	return descriptions
}

func (f *fixture) withName(name string) *Handle {
	access := FullAccess
	access.Name = name
	return f.db.WithAccess(access)
}

// writeOrder extends parent in the document "a".
func writeOrder(t testing.TB, h *Handle, parent revtree.RevisionID, due, result int) revtree.RevisionID {
	t.Helper()
	revision, err := writeEdit(h, Edit{ID: "a", Parent: parent, Body: fmt.Appendf(nil, `{"due":%d,"result":%d}`, due, result)})
	require.NoError(t, err)
	return revision
}

func TestDiffExplainsAConflictAcrossPrunedHistoryAfterACrash(t *testing.T) {
	hub, tablet := newHub(t), newFixture(t)
	hub.setHistoryDays(45)
	require.NoError(t, hub.db.SetRevsLimit(10))
	var winner, loser revtree.RevisionID
	for generation := 1; generation <= 900; generation++ {
		if winner = writeOrder(t, hub.withName("dispatch"), winner, min(generation, 700), 0); generation == 60 {
			require.NoError(t, copyDocument(t, hub.Handle, tablet.Handle, "a", true).Err)
			loser = winner
		}
	}
	for result := range 5 {
		loser = writeOrder(t, tablet.Handle, loser, 60, result+1)
	}
	require.NoError(t, copyDocument(t, tablet.Handle, hub.withName("crew"), "a", false).Err)
	hub.crash(vfs.CrashCloneCfg{})
	rows := hub.getDiffRows("a")
	requireEqual(t, "state", rows[0].State, revhistory.StateMergeable)
	requireEqual(t, "changes", describeChanges(rows[0]), []string{`/due from 60 at 700 by "dispatch" via ""`, `/result from 0 at 65 by "" via "crew"`})
	requireEqual(t, "history_days", hub.db.Policy().HistoryDays, 45)
	requireEqual(t, "history keys under the default policy", tablet.countHistoryKeys(), 0)
}

// uploadBranch uploads a child of root, as a stock client does.
func (f *fixture) uploadBranch(root revtree.RevisionID, result int) revtree.RevisionID {
	f.t.Helper()
	path := append(parsePath(f.t, fmt.Sprintf("2-branch%d", result)), root)
	_, err := writeEdit(f.withName("pouch"), Edit{ID: "a", Path: path, Body: fmt.Appendf(nil, `{"due":0,"result":%d}`, result)})
	require.NoError(f.t, err)
	return path[0]
}

func TestWideDocumentKeepsHistory(t *testing.T) {
	const branchCount = 200
	hub := newHub(t)
	hub.setHistoryDays(45)
	root := writeOrder(t, hub.Handle, revtree.RevisionID{}, 0, 0)
	winner := writeOrder(t, hub.Handle, writeOrder(t, hub.Handle, root, 1, 0), 2, 0)
	for index := range branchCount {
		hub.uploadBranch(root, index+1)
	}
	winner = writeOrder(t, hub.withName("dispatch"), winner, 3, 0)
	rows := hub.getDiffRows("a")
	requireEqual(t, "row count", len(rows), branchCount)
	for _, row := range rows {
		requireEqual(t, "changes", describeChanges(row), []string{`/due from 0 at 4 by "dispatch" via ""`, `/result from 0 at 2 by "" via "pouch"`})
	}

	// The edits of the winner beside the tombstones of the resolution make it a base again.
	resolved, err := hub.Resolve("a", hub.getLeaves("a"), Edit{ID: "a", Parent: winner, Body: []byte(`{"due":4,"result":0}`)})
	require.NoError(t, err)
	hub.reopen()
	writeOrder(t, hub.Handle, writeOrder(t, hub.Handle, resolved, 5, 0), 6, 0)
	hub.apply(Edit{ID: "a", Path: append(parsePath(t, "6-late"), resolved), Body: []byte(`{"due":4,"result":1}`)})
	requireEqual(t, "state", hub.getDiffRows("a")[0].State, revhistory.StateMergeable)
}

func newConflictedHub(t *testing.T) *fixture {
	hub := newHub(t)
	hub.setHistoryDays(2)
	root := writeOrder(t, hub.Handle, revtree.RevisionID{}, 0, 0)
	writeOrder(t, hub.Handle, root, 1, 0)
	hub.uploadBranch(root, 1)
	return hub
}

func TestCompactionExpiresHistory(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		hub := newConflictedHub(t)
		for _, expected := range []revhistory.ConflictState{revhistory.StateMergeable, revhistory.StateUnknownBase} {
			time.Sleep(25 * time.Hour)
			hub.put("b", "recent")
			require.NoError(t, hub.db.Compact(t.Context()))
			requireEqual(t, "state", hub.getDiffRows("a")[0].State, expected)
		}
		requireEqual(t, "history keys", hub.countHistoryKeys(), 2)
		hub.setHistoryDays(0)
		require.NoError(t, hub.db.Compact(t.Context()))
		requireEqual(t, "history keys with history off", hub.countHistoryKeys(), 0)
	})
}

func TestDamagedHistoryRaisesAnAlarmAndLeavesTheBaseUnknown(t *testing.T) {
	hub := newConflictedHub(t)
	require.NoError(t, hub.db.scanPaged(kv.NewPrefixRange(hub.db.buildHistoryPrefix("a")), func(key, value []byte) error {
		value[len(value)-1]++
		return hub.db.commitDurably(func(batch kv.Batch) { batch.Set(key, value) })
	}))
	requireEqual(t, "state", hub.getDiffRows("a")[0].State, revhistory.StateUnknownBase)
	requireEqual(t, "alarms", hub.store.metrics.AlarmCount.Load(), 3)
}

func TestDiffOfAnUnreadableOrMissingDocumentIsNotFound(t *testing.T) {
	hub := newConflictedHub(t)
	for _, id := range []string{"a", "missing"} {
		if _, err := hub.db.WithAccess(crewAccess).GetDiff(id); !errors.Is(err, ErrNotFound) {
			t.Errorf("GetDiff(%q) with a channel grant = %v, expected ErrNotFound", id, err)
		}
	}
}

// BenchmarkEditWithHistory changes two members of a 1.5 KB document, on a file system in memory.
func BenchmarkEditWithHistory(b *testing.B) {
	text := strings.Repeat("x", 1500)
	for _, dayCount := range []int{0, 45} {
		b.Run(fmt.Sprintf("history_days=%d", dayCount), func(b *testing.B) {
			f := openFixture(b, Options{Directory: fixtureDirectory, FS: vfs.NewMem()})
			f.setHistoryDays(dayCount)
			h, edits := f.withName("dispatch"), make([]Edit, 100)
			for round := 0; b.Loop(); round++ {
				for index := range edits {
					edits[index].ID = fmt.Sprintf("order-%06d", index)
					edits[index].Body = fmt.Appendf(nil, `{"updated_at":%d,"text":%q,"due":%d}`, round, text, round*7)
				}
				results, err := h.Write(edits)
				require.NoError(b, err)
				for index, result := range results {
					require.NoError(b, result.Err)
					edits[index].Parent = result.Revision
				}
			}
			_, byteCount := f.measureKeys(layout.KindHistory)
			_, logByteCount := f.measureKeys(layout.KindHistoryLog)
			b.ReportMetric(float64(byteCount+logByteCount)/float64(b.N*len(edits)), "history-B/edit")
		})
	}
}

// newAgedHub has a wide document whose tombstones name no merge, and returns its winner.
func newAgedHub(t testing.TB, dayCount, tombstoneCount int) (*fixture, revtree.RevisionID) {
	hub := openFixture(t, Options{Directory: fixtureDirectory, FS: vfs.NewMem()})
	hub.setHistoryDays(dayCount)
	root := writeOrder(t, hub.Handle, revtree.RevisionID{}, 0, 0)
	winner := writeOrder(t, hub.Handle, writeOrder(t, hub.Handle, root, 1, 0), 2, 0)
	for index := range tombstoneCount {
		hub.apply(Edit{ID: "a", Parent: hub.uploadBranch(root, index+1), Deleted: true})
	}
	return hub, winner
}

func TestEditWithoutTombstonesRecordsTheirHash(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		hub, winner := newAgedHub(t, 1, 40)
		winner = writeOrder(t, hub.Handle, winner, 3, 0)
		time.Sleep(25 * time.Hour)
		require.NoError(t, hub.db.ExpireHistory(t.Context()))
		fork := winner
		for due := range 3 {
			hub.db.evictWideState("a")
			winner = writeOrder(t, hub.Handle, winner, due+4, 0)
			requireEqual(t, "OmitsTombstones", hub.db.findWideState("a").OmitsTombstones(), true)
		}
		hub.apply(Edit{ID: "a", Path: append(parsePath(t, "5-late"), fork), Body: []byte(`{"due":3,"result":1}`)})
		requireEqual(t, "state", hub.getDiffRows("a")[0].State, revhistory.StateMergeable)
	})
}

func BenchmarkEditOfAnAgedDocument(b *testing.B) {
	for _, dayCount := range []int{0, 45} {
		b.Run(fmt.Sprintf("history_days=%d", dayCount), func(b *testing.B) {
			hub, winner := newAgedHub(b, dayCount, 716)
			for due := 3; b.Loop(); due++ {
				results, err := hub.applyEdits([]Edit{{ID: "a", Parent: winner, Body: fmt.Appendf(nil, `{"due":%d}`, due)}}, new(durabilityPoint))
				require.NoError(b, errors.Join(err, results[0].Err))
				winner = results[0].Revision
			}
		})
	}
}
