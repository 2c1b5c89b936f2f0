package store

import (
	"testing"

	"github.com/portmere/coppice/test/require"
)

// A client takes a removal for backed up if the backup covers its sequence.
func TestRepeatedRemovalGetsANewSequenceWhenItCoversMoreEdits(t *testing.T) {
	hub := newHub(t)
	hub.put("a", "1", "crew")
	depot := newSubscriber(t, hub, "crew")
	readSequence := func() uint64 {
		return readTransfer(t, depot.Handle, TransferRequest{ID: "a"}, []string{"crew"}).Sequence
	}
	repeatRemoval := func() {
		_, err := depot.RepeatRemovals([]string{"a"}, []string{"crew"})
		require.NoError(t, err)
		require.NoError(t, depot.db.WaitUntilDurable())
	}
	hub.put("a", "2", "other")
	removal := readTransfer(t, hub.Handle, TransferRequest{ID: "a"}, []string{"crew"}).Removal
	removal.IsComplete = true
	require.NoError(t, mergeIncoming(t, depot.Handle, Incoming{ID: "a", Removal: removal}, true).Err)
	repeatRemoval()
	requireEqual(t, "Dropped", sendRemoval(t, hub.Handle, depot, true).Dropped, true)
	droppedSequence := depot.getPointer("a").Sequence
	repeatRemoval()
	requireEqual(t, "sequence of the repeated removal", readSequence(), droppedSequence)

	hub.put("a", "3", "other")
	sendRemoval(t, hub.Handle, depot, true)
	requireEqual(t, "sequence of the later removal", readSequence(), depot.getPointer("a").Sequence)
}

func TestRetainedDocumentEntersTheFeedOnceForOneRemoval(t *testing.T) {
	hub := newHub(t)
	hub.put("a", "1", "crew")
	tablet := newSubscriber(t, hub, "crew")
	tablet.put("a", "edited", "crew")
	require.NoError(t, copyDocument(t, tablet.Handle, hub.Handle, "a", false).Err)
	hub.put("a", "moved", "other")
	removal := readTransfer(t, hub.Handle, TransferRequest{ID: "a"}, []string{"crew"}).Removal
	removal.Confirmed, removal.IsSingleCopy, removal.IsComplete, removal.RequestsFingerprints = true, true, true, true
	var sequences []uint64
	for range 2 {
		tablet.db.SetUploadedSequence(tablet.getPointer("a").Sequence)
		for range 2 { // The second removal precedes the acknowledgement of the new sequence.
			require.NoError(t, mergeIncoming(t, tablet.Handle, Incoming{ID: "a", Removal: removal}, true).Err)
		}
		sequences = append(sequences, tablet.getPointer("a").Sequence)
	}
	requireEqual(t, "sequence after the repeated removals", sequences[1], sequences[0])
}
