package store

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

// measureAllocatedBytes is a measure of cost that does not depend on the machine's load.
func measureAllocatedBytes(work func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func requireCostRatio(t *testing.T, maxRatio uint64, baseline, work func()) {
	t.Helper()
	// The minimum excludes cold caches and background work.
	measure := func(run func()) uint64 {
		return min(measureAllocatedBytes(run), measureAllocatedBytes(run), measureAllocatedBytes(run))
	}
	baselineBytes, workBytes := measure(baseline), measure(work)
	// In a race build sync.Pool discards items at random, so CI also runs this package without the detector.
	if workBytes > maxRatio*baselineBytes && !bubbletest.IsRaceBuild {
		t.Errorf("allocated %d bytes, expected at most %d times %d", workBytes, maxRatio, baselineBytes)
	}
}

func (f *fixture) writeAll(edits []Edit) {
	f.t.Helper()
	results, err := f.Write(edits)
	require.NoError(f.t, err)
	for _, result := range results {
		require.NoError(f.t, result.Err)
	}
}

// putShuffled writes count documents, in an order that is unrelated to their ids.
func (f *fixture) putShuffled(count int, getChannels func(index int) []string) {
	var edits []Edit
	for _, index := range rand.New(rand.NewPCG(1, 1)).Perm(count) {
		edits = append(edits, newEdit(fmt.Sprintf("%05d", index), revtree.RevisionID{}, "", getChannels(index)...))
	}
	f.writeAll(edits)
}

func TestGrantedListingIsCompleteAndCostsTheCheaperIndex(t *testing.T) {
	const documentCount = 20000
	f := newFixture(t)
	// "middle" begins after a gap in both directions, and exceeds maxGrantCandidates.
	isMember := map[string]func(int) bool{
		"all":    func(int) bool { return true },
		"middle": func(index int) bool { return index == 3 || index >= 10000 && index < 19000 && index%10 != 0 },
		"sparse": func(index int) bool { return index%5000 == 7 },
	}
	f.putShuffled(documentCount, func(index int) []string {
		return slices.DeleteFunc([]string{"all", "middle", "sparse"}, func(channel string) bool { return !isMember[channel](index) })
	})
	const reassignedIndex = 10007
	f.put(fmt.Sprint(reassignedIndex), "", "other")
	listIDs := func(access Access, ids IDRange, limit int) (listed []string) {
		require.NoError(t, f.db.WithAccess(access).ListDocuments(ids, func(entry Entry) bool {
			listed = append(listed, entry.ID)
			return len(listed) < limit
		}))
		return listed
	}
	for channel := range isMember {
		var expected []string
		for index := 1; index < 18001; index++ {
			if isMember[channel](index) && index != reassignedIndex {
				expected = append(expected, fmt.Sprintf("%05d", index))
			}
		}
		access := Access{Read: []string{channel}}
		ascending := listIDs(access, IDRange{Start: new("00001"), End: new("18001"), ExclusiveEnd: true}, documentCount)
		descending := listIDs(access, IDRange{Start: new("18000"), End: new("00001"), Descending: true}, documentCount)
		slices.Reverse(descending)
		if !slices.Equal(ascending, expected) || !slices.Equal(descending, expected) {
			t.Errorf("channel %q lists %d ids ascending and %d descending, expected the same %d", channel, len(ascending), len(descending), len(expected))
		}
	}
	listPage := func(access Access, limit int) func() { return func() { listIDs(access, IDRange{}, limit) } }
	requireCostRatio(t, 2, listPage(FullAccess, 100), listPage(Access{Read: []string{"all"}}, 100))
	requireCostRatio(t, 2, listPage(FullAccess, grantPageLength), listPage(Access{Read: []string{"sparse"}}, documentCount))
}

func TestScanOfManyChannelsDoesNotCopyThePageForEach(t *testing.T) {
	const channelCount, limit = 500, 1000
	f := newFixture(t)
	f.putShuffled(10*channelCount, func(index int) []string { return []string{"all", fmt.Sprint(index % channelCount)} })
	f.reopen() // No channel has changed since the database was opened.
	cursors := make([]Cursor, channelCount)
	for index := range cursors {
		cursors[index].Channel = fmt.Sprint(index)
	}
	scanPage := func(cursors ...Cursor) []Entry {
		page, err := f.Scan(ScanOptions{Cursors: cursors, Limit: limit})
		require.NoError(t, err)
		requireEqual(t, "entry count", len(page.Entries), limit)
		return page.Entries
	}
	requireEqual(t, "entries", scanPage(cursors...), scanPage(Cursor{Channel: "all"}))
	requireCostRatio(t, 20, func() { scanPage(Cursor{Channel: "all"}) }, func() { scanPage(cursors...) })
}

func TestManyPrunedRevisionsCostAsMuchAsOne(t *testing.T) {
	const branchCount = 40
	f := newFixture(t)
	require.NoError(t, f.db.SetRevsLimit(2))
	for index := range branchCount {
		f.addBranch("wide", nil, fmt.Sprintf("1-a%d", index))
	}
	pruned := f.getLeaves("wide")
	for _, revision := range pruned {
		for range 2 {
			revision = f.apply(newEdit("wide", revision, ""))
		}
	}
	unknown, err := revtree.ParseRevisionID("1-unknown")
	require.NoError(t, err)
	require.NoError(t, f.View("wide", func(d *Document) error {
		resolve := func(revisions []revtree.RevisionID) func() {
			return func() {
				leaves, missing, err := d.ListPossibleDescendants(append(slices.Clone(revisions), unknown)...)
				require.NoError(t, err)
				requireEqual(t, "leaf count", len(leaves), branchCount)
				requireEqual(t, "missing revisions", missing, []revtree.RevisionID{unknown})
			}
		}
		requireCostRatio(t, 10, resolve(pruned[:1]), resolve(pruned))
		return nil
	}))
}
