package store

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

func TestReviewDuringADisplacementKeepsItsRecord(t *testing.T) {
	const documentCount = 200
	first, second := newHub(t), newHub(t)
	for _, hub := range []*fixture{first, second} {
		channel := fmt.Sprintf("crew-%t", hub == first)
		for index := range documentCount {
			_, err := writeEdit(hub.db.WithAccess(buildCrewAccess(channel)), Edit{ID: fmt.Sprint(index), Channels: []string{channel}, Body: fmt.Appendf(nil, `{"channels":[%q]}`, channel)})
			require.NoError(t, err)
		}
	}
	var isDone atomic.Bool
	var reviewer sync.WaitGroup
	reviewer.Go(func() {
		for !isDone.Load() {
			if _, err := second.db.ReviewPendingRecords(t.Context(), func(string, uint64) (bool, bool) { return true, false }); err != nil {
				t.Errorf("ReviewPendingRecords: %v", err)
			}
		}
	})
	defer reviewer.Wait()
	defer isDone.Store(true)
	for index := range documentCount {
		require.NoError(t, copyDocument(t, first.Handle, second.Handle, fmt.Sprint(index), false).Err)
		entries := second.db.pending.listAll()
		if len(entries) != 1 || entries[0].isAccepted {
			t.Fatalf("the records of document %d are %+v, expected one that is open", index, entries)
		}
		require.NoError(t, second.db.deleteRecord(&entries[0])) // A short list lets the review reach the next record in time.
	}
}

// newHubsBeforeADisplacement returns a hub with the creation of "a" that holds, and another that lacks it.
// That one has the losing creation as its document, and in the record of a third hub which has displaced it.
func newHubsBeforeADisplacement(t *testing.T) (winning, lagging *fixture) {
	winning, lagging = newHub(t), newHub(t)
	displaced := newHub(t)
	for index, hub := range []*fixture{winning, displaced} {
		channel := fmt.Sprint("crew-", index)
		_, err := writeEdit(hub.db.WithAccess(buildCrewAccess(channel)), newEdit("a", noParent, "created", channel))
		require.NoError(t, err)
		time.Sleep(time.Second)
	}
	require.NoError(t, copyDocument(t, displaced.Handle, lagging.Handle, "a", false).Err)
	require.NoError(t, copyDocument(t, winning.Handle, displaced.Handle, "a", false).Err)
	recordID := displaced.listRecordIDs()[0]
	record := readTransfer(t, displaced.WithHidden(), TransferRequest{ID: recordID}, nil)
	_, err := lagging.mergeDocument(MergeBatch{FromHub: true, Documents: []Incoming{{ID: recordID, Transfer: record.Data}}})
	require.NoError(t, err)
	return winning, lagging
}

func TestHubsDisplacedStateReplacesNoRecordOfItsPeer(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		winning, lagging := newHubsBeforeADisplacement(t)
		lagging.put("a", "edited", "crew-1")
		require.NoError(t, copyDocument(t, winning.Handle, lagging.Handle, "a", false).Err)
		requireEqual(t, "record count", len(lagging.db.ListPendingRecords()), 2)
	})
}

func TestHubThatLacksTheWinningCreationKeepsTheRecordOfItsPeer(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		winning, lagging := newHubsBeforeADisplacement(t)
		requireRecordCount := func(expected int) {
			t.Helper()
			_, err := lagging.db.ReviewPendingRecords(t.Context(), func(string, uint64) (bool, bool) { return true, false })
			require.NoError(t, err)
			requireEqual(t, "record count", len(lagging.db.pending.listAll()), expected)
		}
		requireRecordCount(1)
		require.NoError(t, copyDocument(t, winning.Handle, lagging.Handle, "a", false).Err)
		requireRecordCount(1)
		require.NoError(t, lagging.db.ReleasePendingRecord(lagging.db.ListPendingRecords()[0].ID, false))
		requireRecordCount(0)
	})
}

// The hub has lost the acknowledged creation with its disk, and so has no record of it.
func TestRemovalOfAnotherCreationRepeatsTheUpload(t *testing.T) {
	hub := newHub(t)
	tablet := newFixture(t)
	require.NoError(t, tablet.db.SetSubscription([]string{"crew"}))
	tablet.put("a", "lost", "reports")
	sequence := tablet.getPointer("a").Sequence
	tablet.db.SetUploadedSequence(sequence)
	hub.put("a", "created again", "other")
	for range 2 {
		sendRemoval(t, hub.Handle, tablet, true)
		requireEqual(t, "sequence", tablet.getPointer("a").Sequence, sequence+1)
		tablet.db.SetUploadedSequence(sequence + 1)
	}
}
