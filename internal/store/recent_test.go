package store

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/delta"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

// newFollowedFixture has a ring of slotCount recent changes.
func newFollowedFixture(t *testing.T, slotCount int64) *fixture {
	return openFixture(t, Options{FS: vfs.NewMem(), Directory: fixtureDirectory, Profile: ProfileDepot, CacheBytes: 4 * slotCount * cacheBytesPerRecentChange})
}

func encodeEntries(t *testing.T, h *Handle, entries []Entry, usesSequences bool) delta.Block {
	t.Helper()
	var encoder delta.Encoder
	requests := make([]DeltaRequest, len(entries))
	for index, entry := range entries {
		requests[index].ID = entry.ID
		if usesSequences {
			requests[index].LocalityKey, requests[index].Sequence = entry.LocalityKey, entry.Sequence
		}
	}
	require.NoError(t, h.ReadDeltas(&encoder, requests, DeltaOptions{}, func(int, Transfer, bool) bool { return true }))
	return encoder.Finish()
}

func TestTakenPagesEqualScans(t *testing.T) {
	f, random := newFollowedFixture(t, 16), rand.New(rand.NewPCG(1, 2))
	type reader struct {
		*Follower
		cursors                   []Cursor
		takenCount, fallbackCount int
	}
	tablet := f.db.WithAccess(Access{Name: "tablet", Read: []string{"a"}})
	readers := []*reader{
		{Follower: f.Follow(nil, func() {}), cursors: []Cursor{{}}},
		{Follower: f.Follow([]string{"b", "a"}, func() {}), cursors: []Cursor{{Channel: "b"}, {Channel: "a"}}},
		{Follower: tablet.Follow([]string{"a"}, func() {}), cursors: []Cursor{{Channel: "a"}}},
		{Follower: tablet.Follow(nil, func() {}), cursors: []Cursor{{}}},
	}
	for step := range 1500 {
		switch document := random.IntN(12); {
		case step%300 == 299:
			var edits []Edit
			for index := range maxRecentCommitCount + 1 {
				edits = append(edits, newEdit(fmt.Sprint("bulk", step, index), Edit{}.Parent, "", "a"))
			}
			f.writeAll(edits)
		case document < 2: // These two move between channels.
			f.put(fmt.Sprint(document), fmt.Sprint(step), string(rune('a'+random.IntN(3))))
		default:
			f.put(fmt.Sprint(document), fmt.Sprint(step), string(rune('a'+document%3)))
		}
		for _, r := range readers {
			if random.IntN(5) > 0 {
				continue
			}
			taken, isTaken := r.TakePage(r.cursors, 100)
			expected, err := r.handle.Scan(ScanOptions{Cursors: r.cursors, SyncOnly: true})
			require.NoError(t, err)
			for index := range r.cursors {
				r.cursors[index].After = expected.Through
			}
			if !isTaken {
				r.fallbackCount++
				continue
			}
			r.takenCount += len(taken.Entries)
			if !slices.Equal(taken.Entries, expected.Entries) || taken.Through != expected.Through || taken.HighWatermark != expected.HighWatermark || !taken.Complete {
				t.Fatalf("step %d: TakePage(%v) = %+v, expected %+v", step, r.cursors, taken, expected)
			}
			if shared, stored := encodeEntries(t, r.handle, taken.Entries, true), encodeEntries(t, r.handle, taken.Entries, false); !reflect.DeepEqual(shared, stored) {
				t.Fatalf("step %d: the recent records encode to %v, expected %v", step, shared, stored)
			}
		}
	}
	for index, r := range readers {
		if r.takenCount < 10 || r.fallbackCount == 0 {
			t.Errorf("reader %d took %d entries and scanned %d times, expected both", index, r.takenCount, r.fallbackCount)
		}
	}
}

func TestTakenPageShowsOnlyDurableChanges(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f, blockFsyncs := openBlockableFixture(t)
		f.db.engine.recent = make(recentChanges, 16)
		first, second := f.Follow([]string{"crew"}, func() {}), f.Follow([]string{"crew"}, func() {})
		revision, cursors := f.put("a", "1", "crew"), []Cursor{{Channel: "crew"}}
		unblock := blockFsyncs()
		startWrite := func(edit Edit) {
			go func() { _, _ = writeEdit(f.Handle, edit) }()
			synctest.Wait()
		}
		startWrite(newEdit("b", Edit{}.Parent, "1", "crew"))
		if page, isTaken := first.TakePage(cursors, 100); !isTaken || len(page.Entries) != 1 || page.Entries[0].ID != "a" || page.Through != 1 {
			t.Errorf("TakePage() = %+v, %v, expected only the durable document", page, isTaken)
		}
		startWrite(newEdit("a", revision, "2", "crew"))
		if page, isTaken := second.TakePage(cursors, 100); isTaken {
			t.Errorf("TakePage() = %+v, expected none while the replacement of its entry is not durable", page)
		}
		unblock()
		synctest.Wait()
	})
}
