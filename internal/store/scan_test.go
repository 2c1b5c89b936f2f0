package store

import (
	"flag"
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/test/require"
)

// A modelDocument is what the feed must say about a document with one leaf.
type modelDocument struct {
	id                       string
	sequence                 uint64
	isDeleted                bool
	currentChannels, history []string
}

func meetsAny(channels []string, cursors []Cursor, after func(Cursor) bool) bool {
	return slices.ContainsFunc(cursors, func(c Cursor) bool { return after(c) && (c.Channel == "" || slices.Contains(channels, c.Channel)) })
}

func TestScanAndListDocumentsMatchModel(t *testing.T) {
	// The seed is fixed unless -rapid.seed gives another.
	if seed := flag.Lookup("rapid.seed"); seed.Value.String() == "0" {
		require.NoError(t, seed.Value.Set("1"))
	}
	rapid.Check(t, func(r *rapid.T) {
		f := newPropertyFixture(t, r)
		channels := []string{"a", "ab", "b", "c"}
		ids := []string{"a", "a\x00", "ab", "b", "c", "d", "e", "é"}
		var model []modelDocument // in sequence order
		for step := range rapid.IntRange(0, 30).Draw(r, "steps") {
			next := modelDocument{id: rapid.SampledFrom(ids).Draw(r, "id"), sequence: uint64(step + 1)}
			if index := slices.IndexFunc(model, func(d modelDocument) bool { return d.id == next.id }); index >= 0 {
				next.currentChannels, next.history, next.isDeleted = model[index].currentChannels, model[index].history, rapid.IntRange(0, 3).Draw(r, "delete") == 0
				model = slices.Delete(model, index, index+1)
			}
			if next.isDeleted {
				f.apply(Edit{ID: next.id, Parent: f.getLeaves(next.id)[0], Deleted: true})
			} else {
				next.currentChannels = rapid.SliceOfNDistinct(rapid.SampledFrom(channels), 0, 3, rapid.ID).Draw(r, "channels")
				next.history = revtree.UnionChannels(next.history, sortChannels(next.currentChannels))
				f.put(next.id, fmt.Sprint(step), next.currentChannels...)
			}
			model = append(model, next)
		}

		options := ScanOptions{Limit: rapid.IntRange(0, 4).Draw(r, "limit"), Descending: rapid.Bool().Draw(r, "descending")}
		for range rapid.IntRange(0, 4).Draw(r, "cursors") {
			options.Cursors = append(options.Cursors, Cursor{
				Channel: rapid.SampledFrom(append(channels, "")).Draw(r, "channel"), After: rapid.Uint64Range(0, 31).Draw(r, "after"),
			})
		}
		var expected []string
		for _, d := range model {
			if meetsAny(d.history, options.Cursors, func(c Cursor) bool { return d.sequence > c.After }) {
				isDeparted := !meetsAny(d.currentChannels, options.Cursors, func(Cursor) bool { return true })
				expected = append(expected, fmt.Sprint(d.id, d.sequence, d.isDeleted, isDeparted))
			}
		}
		if options.Descending {
			slices.Reverse(expected)
		}
		requireEqual(f.t, "entries", readPages(f, options), expected)

		checkListing(r, f, model, ids)
	})
}

func readPages(f *fixture, options ScanOptions) (entries []string) {
	for {
		page, err := f.Scan(options)
		require.NoError(f.t, err)
		for _, entry := range page.Entries {
			entries = append(entries, fmt.Sprint(entry.ID, entry.Sequence, entry.Deleted, entry.Departed))
		}
		if page.Complete {
			requireEqual(f.t, "Horizon", page.HighWatermark, f.db.DurableSequence())
			return entries
		}
		requireEqual(f.t, "length of an incomplete page", len(page.Entries), options.Limit)
		options.Before = page.Through
		if !options.Descending {
			for index := range options.Cursors {
				options.Cursors[index].After = max(options.Cursors[index].After, page.Through)
			}
		}
	}
}

func checkListing(r *rapid.T, f *fixture, model []modelDocument, ids []string) {
	bound := rapid.Ptr(rapid.SampledFrom(ids), true)
	selected := IDRange{bound.Draw(r, "start"), bound.Draw(r, "end"), rapid.Bool().Draw(r, "exclusive"), rapid.Bool().Draw(r, "descending")}
	access := Access{ReadAll: rapid.Bool().Draw(r, "readAll"), Read: []string{"a", "c"}}
	precedes := func(first, second string) bool { return first != second && (first < second) != selected.Descending }
	var expected, actual []string
	for _, d := range model {
		if !d.isDeleted && (access.ReadAll || slices.Contains(d.currentChannels, "a") || slices.Contains(d.currentChannels, "c")) &&
			(selected.Start == nil || !precedes(d.id, *selected.Start)) &&
			(selected.End == nil || precedes(d.id, *selected.End) || d.id == *selected.End && !selected.ExclusiveEnd) {
			expected = append(expected, d.id)
		}
	}
	slices.Sort(expected)
	if selected.Descending {
		slices.Reverse(expected)
	}
	require.NoError(f.t, f.db.WithAccess(access).ListDocuments(selected, func(entry Entry) bool {
		actual = append(actual, entry.ID)
		return true
	}))
	requireEqual(f.t, "listed ids", actual, expected)
}

func TestScanUnderWritesReturnsEveryAcknowledgedDocument(t *testing.T) {
	f := newFixture(t)
	const documentCount = 20
	for index := range documentCount {
		f.put(fmt.Sprint(index), "0", "crew")
	}
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		for step := range 1000 {
			f.put(fmt.Sprint(step%documentCount), fmt.Sprint(step), "crew")
		}
	}()
	defer func() { <-finished }()
	for !isSignalled(finished) {
		page, err := f.Scan(ScanOptions{Cursors: []Cursor{{Channel: "crew"}}})
		require.NoError(t, err)
		requireEqual(t, "entry count", len(page.Entries), documentCount)
		requireEqual(t, "Through", page.Through, page.Entries[documentCount-1].Sequence)
		requireEqual(t, "Horizon is durable", page.HighWatermark <= f.db.DurableSequence(), true)
	}
}

func TestListConflictsPagesAcrossGrantedChannels(t *testing.T) {
	f := newFixture(t)
	for index, channels := range [][]string{{"x"}, {"y"}, {"x", "y"}, {"hidden"}, {"y"}} {
		f.addBranch(fmt.Sprint(index), channels, "1-a")
		f.addBranch(fmt.Sprint(index), channels, "1-b")
	}
	h := f.db.WithAccess(Access{Read: []string{"x", "y"}})
	for afterID, expected := range map[string][]string{"": {"0", "1"}, "1": {"2", "4"}, "4": nil} {
		conflicts, err := h.ListConflicts("", afterID, 2)
		require.NoError(t, err)
		requireEqual(t, "conflicts after "+afterID, getIDs(conflicts), expected)
	}
}

func TestWatchSignalsOnlyChannelsInHistory(t *testing.T) {
	f := newFixture(t)
	f.put("a", "1", "former")
	watchers := map[string]*Watcher{"all": f.db.Watch(nil)}
	for _, channel := range []string{"former", "current", "other", "closed"} {
		watchers[channel] = f.db.Watch([]string{channel})
	}
	watchers["closed"].Close()
	f.put("a", "2", "current", "closed")
	// Watchers are signalled before the next fsync begins.
	require.NoError(t, f.db.PutMetadata(MetadataEntry{Key: "barrier"}))
	for name, watcher := range watchers {
		requireEqual(t, "signal of "+name, isSignalled(watcher.C), name != "other" && name != "closed")
	}
}

func TestUnawaitedMergeReachesWatchers(t *testing.T) {
	source, target := newFixture(t), newFixture(t)
	source.put("a", "1")
	watcher := target.db.Watch(nil)
	_, err := target.Merge(MergeBatch{Documents: []Incoming{{ID: "a", Transfer: readTransfer(t, source.Handle, TransferRequest{ID: "a"}, nil).Data}}})
	require.NoError(t, err)
	require.WaitUntil(t, "the watcher is signalled", func() bool { return isSignalled(watcher.C) })
	requireEqual(t, "DurableSequence", target.db.DurableSequence(), 1)
}
