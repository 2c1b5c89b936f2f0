package store

import (
	"slices"
	"testing"

	"github.com/portmere/coppice/test/require"
)

func TestNoteContactFailsAfterClose(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.store.Close())
	require.ErrorIs(t, f.database.NoteContact(), ErrClosed)
	f.open()
}

func TestOfflineStartsWithoutWritesKeepTheEpochOfTheLastWrite(t *testing.T) {
	for _, writingEpochCount := range []int{1, 3} {
		f := newFixture(t)
		require.NoError(t, f.database.NoteContact())
		contactID, ownerIDs := f.database.CurrentEpoch().ID, map[uint64]bool{}
		for index := range 2 * maxEpochCount {
			require.NoError(t, f.store.Close())
			if f.open(); index < writingEpochCount {
				f.put("order", "body")
			}
			epochs := f.database.Epochs()
			if index >= writingEpochCount {
				ownerIDs[epochs[slices.IndexFunc(epochs, func(e Epoch) bool { return e.FirstSequence > f.database.DurableSequence() })-1].ID] = true
			}
			if epochs[0].ID != contactID || len(epochs) > maxEpochCount {
				t.Fatalf("epochs = %v, expected at most %d that start with %d", epochs, maxEpochCount, contactID)
			}
		}
		// A join with earlier writes changes the id once.
		if expected := min(writingEpochCount, 2); len(ownerIDs) != expected {
			t.Errorf("the last write of %d epochs had %d epoch ids, expected %d", writingEpochCount, len(ownerIDs), expected)
		}
	}
}
