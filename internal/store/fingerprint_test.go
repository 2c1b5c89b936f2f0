package store

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/layout"
	"github.com/portmere/coppice/test/require"
)

func newFingerprintFixture(t testing.TB, budgetBytes int64) *fixture {
	f := openFixture(t, Options{FS: vfs.NewCrashableMem(), FingerprintBytes: budgetBytes})
	require.NoError(t, f.db.SetRevsLimit(10))
	return f
}

// extendTrunk adds the generations from first to last one at a time, in one request.
func (f *fixture) extendTrunk(id string, first, last uint64) {
	f.t.Helper()
	var edits []Edit
	for generation := first; generation <= last; generation++ {
		edits = append(edits, newPathEdit(f.t, id, "trunk", generation, max(1, generation-1), "crew"))
	}
	_, err := f.Write(edits)
	require.NoError(f.t, err)
}

func (f *fixture) isMissing(edit Edit) bool {
	f.t.Helper()
	diffs, err := f.DiffRevisions([]RevisionsRequest{{ID: edit.ID, Revisions: edit.Path[:1]}})
	require.NoError(f.t, err)
	return len(diffs[0].Missing) == 1
}

// loseFingerprints deletes the fingerprints and the gap record of id.
func (f *fixture) loseFingerprints(id string) {
	f.t.Helper()
	require.NoError(f.t, f.db.update([]string{id}, new(durabilityPoint), func(t *transaction) error {
		t.deleteFingerprints(id)
		return nil
	}))
}

func TestPrunedRevisionWithoutDotsIsRecognized(t *testing.T) {
	for losesFingerprints, expectedLeafCount := range map[bool]int{false: 2, true: 3} {
		f := newFingerprintFixture(t, 0)
		f.extendTrunk("order", 1, 300)
		f.crash(vfs.CrashCloneCfg{})
		if losesFingerprints {
			f.loseFingerprints("order")
		}
		stale, branch := newPathEdit(t, "order", "trunk", 60, 51, "crew"), newPathEdit(t, "order", "offline", 60, 59, "crew")
		requireEqual(t, "stale revision is missing", f.isMissing(stale), losesFingerprints)
		requireEqual(t, "new branch is missing", f.isMissing(branch), true)
		f.apply(stale)
		f.apply(branch)
		requireEqual(t, "leaf count", len(f.getLeaves("order")), expectedLeafCount)
	}
}

func TestPrunedChildOfAFalseConflictEndsThatConflict(t *testing.T) {
	f := newFingerprintFixture(t, 0)
	f.apply(newPathEdit(t, "order", "trunk", 3, 3, "crew"))
	f.apply(newPathEdit(t, "order", "trunk", 40, 4, "crew"))
	requireEqual(t, "leaf count beside a truncated path", len(f.getLeaves("order")), 2)
	f.apply(newPathEdit(t, "order", "trunk", 4, 3, "crew"))
	requireEqual(t, "leaf count", len(f.getLeaves("order")), 1)
}

func TestEveryPrunedRevisionHasFingerprint(t *testing.T) {
	f := newFingerprintFixture(t, 0)
	f.extendTrunk("order", 1, 70)
	f.apply(newPathEdit(t, "order", "trunk", 140, 65, "crew")) // longer than revs_limit
	require.NoError(t, f.db.SetRevsLimit(2))
	require.NoError(t, f.db.Compact(t.Context()))
	for generation := uint64(1); generation <= 141; generation++ {
		requireEqual(t, fmt.Sprint("generation ", generation, " is missing"),
			f.isMissing(newPathEdit(t, "order", "trunk", generation, generation)), generation == 141)
	}
}

func TestStaleRevisionInTheSameBatchIsRecognized(t *testing.T) {
	f := newFingerprintFixture(t, 0)
	_, err := f.Write([]Edit{newPathEdit(t, "order", "trunk", 100, 1), newPathEdit(t, "order", "trunk", 20, 11)})
	require.NoError(t, err)
	requireEqual(t, "leaf count", len(f.getLeaves("order")), 1)
}

func TestIdenticalEditOnTwoNodesIsRepairedEverywhere(t *testing.T) {
	hub, tablet := newFingerprintFixture(t, 0), newFingerprintFixture(t, -1)
	requireEqual(t, "revision", tablet.put("order", "same", "crew"), hub.put("order", "same", "crew"))
	for index := range 30 {
		hub.put("order", fmt.Sprint(index), "crew")
	}
	copyDocument(t, hub.Handle, tablet.Handle, "order", true)
	requireEqual(t, "leaf count before the repair", len(tablet.getLeaves("order")), 2)
	requireEqual(t, "Changed", copyDocument(t, tablet.Handle, hub.Handle, "order", false).Changed, true)
	copyDocument(t, hub.Handle, tablet.Handle, "order", true)
	requireEqual(t, "leaf count on the hub", len(hub.getLeaves("order")), 1)
	requireEqual(t, "leaves", tablet.getLeaves("order"), hub.getLeaves("order"))
}

// After a drop the node no longer holds the descendants that its fingerprints stood for.
func TestDropDeletesFingerprints(t *testing.T) {
	for _, budgetBytes := range []int64{0, -1} {
		f := newFingerprintFixture(t, 0)
		f.extendTrunk("order", 1, 100)
		f.options.FingerprintBytes = budgetBytes
		f.reopen()
		require.NoError(t, f.db.SetSubscription([]string{"other"}))
		removal := &Removal{VersionVector: f.getVersionVector("order"), Channels: []string{"crew"}, Confirmed: true}
		requireEqual(t, "Dropped", mergeIncoming(t, f.Handle, Incoming{ID: "order", Removal: removal}, true).Dropped, true)
		f.options.FingerprintBytes = 0
		f.reopen()
		f.apply(newPathEdit(t, "order", "other", 200, 200, "crew"))
		f.apply(newPathEdit(t, "order", "trunk", 20, 11, "crew"))
		requireEqual(t, "leaf count", len(f.getLeaves("order")), 2)
	}
}

func TestOldestFingerprintsAreEvicted(t *testing.T) {
	const budgetBytes, documentCount = 8 << 10, 20
	f := newFingerprintFixture(t, budgetBytes)
	for index := range documentCount {
		for first := uint64(1); first < 200; first += 50 {
			f.extendTrunk(fmt.Sprint("order", index), first, first+49)
			require.WaitUntil(t, "eviction ends", func() bool { return !f.db.fingerprints.isEvicting.Load() })
			// An eviction does not see the commit that started it.
			if _, byteCount := f.measureKeys(layout.KindFingerprints); byteCount > budgetBytes+1024 {
				t.Fatalf("fingerprints occupy %d bytes, expected at most %d and one commit", byteCount, budgetBytes)
			}
		}
	}
	requireEqual(t, "oldest is missing", f.isMissing(newPathEdit(t, "order0", "trunk", 5, 5)), true)
	requireEqual(t, "newest is missing", f.isMissing(newPathEdit(t, fmt.Sprint("order", documentCount-1), "trunk", 5, 5)), false)
}

func TestEvictionBeforeTheLinkIsRestoredKeepsFingerprintsOfOwnEdits(t *testing.T) {
	f := newFingerprintFixture(t, -1)
	require.NoError(t, f.db.PutMetadata(MetadataEntry{Key: SyncStatusKey, Value: []byte("{}")}))
	f.db.SetUploadedSequence(0)
	f.extendTrunk("order", 1, 50)
	f.reopen()
	require.NoError(t, f.db.fingerprints.evictDocuments())
	requireEqual(t, "pruned edit is missing", f.isMissing(newPathEdit(t, "order", "trunk", 5, 5)), false)
}

func TestFingerprintsOfManyBranchesAreKept(t *testing.T) {
	const branchCount = 300
	f := newFingerprintFixture(t, 1<<20)
	for index := range branchCount {
		f.apply(newPathEdit(t, "order", fmt.Sprint("branch", index), 100, 2, "crew"))
	}
	f.reopen()
	for index := range branchCount {
		stale := newPathEdit(t, "order", fmt.Sprint("branch", index), uint64(2+index%89), 2, "crew")
		requireEqual(t, fmt.Sprint(stale.Path[0], " is missing"), f.isMissing(stale), false)
		f.apply(stale)
	}
	requireEqual(t, "leaf count", len(f.getLeaves("order")), branchCount)
	requireEqual(t, "new branch is missing", f.isMissing(newPathEdit(t, "order", "other", 5, 5)), true)
	if _, byteCount := f.measureKeys(layout.KindFingerprints); byteCount > 9*89*branchCount {
		t.Errorf("%d fingerprints occupy %d bytes, expected at most 9 each", 89*branchCount, byteCount)
	}
}

// The first page of a block is its oldest, but the newest page is reachable only through it.
func TestEvictionKeepsAncestorsOfRecentPages(t *testing.T) {
	f := newFingerprintFixture(t, 1<<20)
	for index := range 5 {
		f.apply(newPathEdit(t, "hot", fmt.Sprint("branch", index), 70, 1, "crew"))
	}
	for index := range 20 {
		f.apply(newPathEdit(t, fmt.Sprint("cold", index), "trunk", 70, 1, "crew"))
	}
	f.apply(newPathEdit(t, "hot", "recent", 70, 1, "crew"))
	f.options.FingerprintBytes = 8 << 10
	f.reopen()
	require.NoError(t, f.db.fingerprints.evictDocuments())
	requireEqual(t, "oldest is missing", f.isMissing(newPathEdit(t, "cold0", "trunk", 5, 5)), true)
	requireEqual(t, "newest is missing", f.isMissing(newPathEdit(t, "hot", "recent", 5, 5)), false)
}

// BenchmarkFingerprints edits hot documents in batches, so that fsync does not hide the cost.
func BenchmarkFingerprints(b *testing.B) {
	for _, budgetBytes := range []int64{-1, 0} {
		b.Run(fmt.Sprint("enabled=", budgetBytes == 0), func(b *testing.B) {
			f := openFixture(b, Options{Directory: b.TempDir(), FingerprintBytes: budgetBytes})
			require.NoError(b, f.db.SetRevsLimit(100))
			edits := make([]Edit, 250)
			for index := range edits {
				edits[index] = newEdit(fmt.Sprint("order", index), revtree.RevisionID{}, fmt.Sprintf("%02000d", index), "crew", "depot")
			}
			editAll := func() {
				results, err := f.Write(edits)
				require.NoError(b, err)
				for index, result := range results {
					require.NoError(b, result.Err)
					edits[index].Parent = result.Revision
				}
			}
			for range 100 {
				editAll()
			}
			previousBytes := f.db.engine.Metrics().WAL.BytesIn
			for b.Loop() {
				editAll()
			}
			editCount := float64(b.N * len(edits))
			_, byteCount := f.measureKeys(layout.KindFingerprints)
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/editCount, "ns/edit")
			b.ReportMetric(float64(f.db.engine.Metrics().WAL.BytesIn-previousBytes)/editCount, "logged-B/edit")
			b.ReportMetric(float64(byteCount)/editCount, "stored-B/edit")
		})
	}
}
