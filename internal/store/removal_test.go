package store

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/test/require"
)

// hideDocument delivers the hub's unconfirmed removal of "a" from the channel "crew".
func hideDocument(t *testing.T, hub, target *fixture) {
	t.Helper()
	removal := readTransfer(t, hub.Handle, TransferRequest{ID: "a"}, []string{"crew"}).Removal
	removal.IsComplete = true
	requireEqual(t, "result", mergeIncoming(t, target.Handle, Incoming{ID: "a", Removal: removal}, true), MergeResult{Changed: true})
}

func TestHiddenDocumentReadsAsRemovedAndKeepsItsState(t *testing.T) {
	hub, tablet := newHub(t), newFixture(t)
	require.NoError(t, tablet.db.SetSubscription([]string{"crew"}))
	edit := newEdit("a", noParent, "1", "other")
	edit.Attachments = []revtree.Attachment{tablet.putBlob("photo", "pixels")}
	first := tablet.apply(edit)
	tablet.addBranch("a", []string{"other"}, "1-x")
	hub.putBlob("photo", "pixels")
	copyDocument(t, tablet.Handle, hub.Handle, "a", false)
	hideDocument(t, hub, tablet)
	require.NoError(t, tablet.db.Compact(t.Context()))
	tablet.reopen()
	tablet.checkInvariants()

	requireEqual(t, "leaves", tablet.getLeaves("a"), nil)
	requireEqual(t, "Info", tablet.db.Info(), Info{UpdateSequence: 3})
	entry := scanAll(t, tablet.Handle, "")[0]
	requireEqual(t, "Departed and Dropped", entry.Departed && entry.Dropped, true)
	conflicts, err := tablet.ListConflicts("", "", 0)
	require.NoError(t, err)
	requireEqual(t, "conflicts", conflicts, nil)
	require.NoError(t, tablet.ListDocuments(IDRange{}, func(entry Entry) bool {
		t.Errorf("ListDocuments() visited %+v, expected nothing", entry)
		return true
	}))
	_, err = tablet.OpenAttachment("a", edit.Attachments[0].SHA256)
	require.ErrorIs(t, err, ErrNotFound)
	_, err = writeEdit(tablet.Handle, newEdit("a", first, "2", "crew"))
	require.ErrorIs(t, err, ErrConflict)
	requireEqual(t, "Confirmed", readTransfer(t, tablet.Handle, TransferRequest{ID: "a"}, nil).Removal.Confirmed, false)

	content, err := tablet.WithHidden().OpenAttachment("a", edit.Attachments[0].SHA256)
	require.NoError(t, err)
	require.NoError(t, content.Close())
	restored := newFixture(t)
	restored.putBlob("photo", "pixels")
	copyDocument(t, tablet.WithHidden(), restored.Handle, "a", false)
	requireEqual(t, "uploaded leaves", restored.getLeaves("a"), hub.getLeaves("a"))

	requireEqual(t, "generation of a new branch", tablet.put("a", "created again", "crew").Generation(), 1)
	requireEqual(t, "leaf count", len(tablet.getLeaves("a")), 3)
}

func TestRetainedDocumentRelaysTheWholeConfirmedRemoval(t *testing.T) {
	hub := newHub(t)
	hub.put("a", "1", "crew")
	depot, tablet := newSubscriber(t, hub, "crew"), newSubscriber(t, hub, "crew")
	hub.put("a", "2", "other")
	sendRemoval(t, hub.Handle, depot, true)
	depot.put("a", "created again", "other")
	copyDocument(t, depot.Handle, hub.Handle, "a", false)
	mergeIncoming(t, depot.Handle, Incoming{ID: "a", Removal: &Removal{VersionVector: hub.getVersionVector("a"), Confirmed: true, IsSingleCopy: true}}, true)

	relayed := readTransfer(t, depot.Handle, TransferRequest{ID: "a"}, []string{"crew"}).Removal
	requireEqual(t, "Dropped", mergeIncoming(t, tablet.Handle, Incoming{ID: "a", Removal: relayed}, true).Dropped, true)
}

func TestRemovalOfADocumentThatWasNeverHeldLeavesNoRecord(t *testing.T) {
	hub, tablet := newHub(t), newFixture(t)
	require.NoError(t, tablet.db.SetSubscription([]string{"crew"}))
	hub.put("a", "1", "crew")
	hub.put("a", "2", "other")
	for _, isConfirmed := range []bool{false, true} {
		requireEqual(t, "result", sendRemoval(t, hub.Handle, tablet, isConfirmed), MergeResult{})
	}
	tablet.requireRefetches()
	requireEqual(t, "Info", tablet.db.Info(), Info{})
}

func TestDropReplacesOnlyTheWriterOfItsDocument(t *testing.T) {
	hub, tablet := newHub(t), newFixture(t)
	require.NoError(t, tablet.db.SetSubscription([]string{"crew"}))
	for index := range 3 {
		tablet.put("hot", fmt.Sprint(index), "crew")
		tablet.put("a", fmt.Sprint(index), "other")
		copyDocument(t, tablet.Handle, hub.Handle, "a", false)
		requireEqual(t, "Dropped", sendRemoval(t, hub.Handle, tablet, true).Dropped, true)
	}
	requireEqual(t, "leaf count of the dropped document", len(hub.getLeaves("a")), 3)
	requireEqual(t, "writer count of the dropped document", len(hub.getVersionVector("a")), 3)
	requireEqual(t, "writer count of another document", len(tablet.getVersionVector("hot")), 1)
}

func TestRoundOfRefetchesRequestsOneUnconfirmedRemoval(t *testing.T) {
	hub, tablet := newHub(t), newFixture(t)
	require.NoError(t, tablet.db.SetSubscription([]string{"crew"}))
	hide := func(id string) {
		mergeIncoming(t, tablet.Handle, Incoming{ID: id, Removal: &Removal{VersionVector: hub.getVersionVector(id), IsComplete: true}}, true)
	}
	for _, id := range []string{"b", "a", "c"} {
		hub.put(id, "1", "crew")
		copyDocument(t, hub.Handle, tablet.Handle, id, true)
		hide(id)
	}
	for _, id := range []string{"b", "a", "c", "b"} {
		tablet.requireRefetches()
		tablet.db.WithAccess(FullAccess).ProbeUnconfirmedRemoval()
		tablet.requireRefetches(id)
		hide(id)
	}
	ids, err := tablet.db.WithAccess(FullAccess).ListDueRefetches(8, "", 0)
	require.NoError(t, err)
	requireEqual(t, "rechecks with another upstream", ids, []string{"a", "b", "c"})
	requireEqual(t, "ReleaseUnconfirmedRemovals", tablet.db.WithAccess(FullAccess).ReleaseUnconfirmedRemovals(), 3)
	tablet.requireRefetches("a", "b", "c")
}

func TestRevivedMarkerOfFormat2IsPending(t *testing.T) {
	value := append(revtree.AppendVersionVector(nil, nil), markerNotPending|markerRevived, 0, 7, 0, 0, 0, 0, 0, 0, 0)
	requireEqual(t, "marker", decodeRefetchRequest(value), refetchRequest{isPending: true})
}

func TestRefetchRequestOfFormat1IsPending(t *testing.T) {
	announced := revtree.VersionVector{{Writer: 5, Counter: 2}}
	requireEqual(t, "marker", decodeRefetchRequest(revtree.AppendVersionVector(nil, announced)), refetchRequest{isPending: true, announced: announced})
}

func TestInflatedCounterInARemovalDoesNotLoseALaterEdit(t *testing.T) {
	hub, tablet := newHub(t), newFixture(t)
	tablet.put("a", "1", "crew")
	copyDocument(t, tablet.Handle, hub.Handle, "a", false)
	depot := newSubscriber(t, hub, "crew")
	hub.put("a", "2", "other")
	sendRemoval(t, hub.Handle, depot, true)
	inflated := tablet.getVersionVector("a")
	// One counter in 32,768 has a valid checksum.
	inflated[0].Counter = 1 << 40
	if inflated.Proves("a", tablet.getVersionVector("a")) {
		inflated[0].Counter++
	}
	mergeIncoming(t, depot.Handle, Incoming{ID: "a", Removal: &Removal{VersionVector: hub.getVersionVector("a").Union(inflated), Confirmed: true}}, true)

	edited := tablet.put("a", "offline", "crew")
	copyDocument(t, tablet.Handle, depot.Handle, "a", false)
	copyDocument(t, depot.WithHidden(), hub.Handle, "a", false)
	requireEqual(t, "the hub has the edit", slices.Contains(hub.getLeaves("a"), edited), true)

	hub.apply(newEdit("a", edited, "returned", "crew", "other"))
	copyDocument(t, hub.Handle, depot.Handle, "a", true)
	requireEqual(t, "leaves after the return", depot.getLeaves("a"), hub.getLeaves("a"))
}

func TestOldRemovalKeepsTheRequestForAForwardedEdit(t *testing.T) {
	for _, stage := range []string{"hidden", "dropped", "never held"} {
		t.Run(stage, func(t *testing.T) {
			hub, depot := newHub(t), openFixture(t, Options{Directory: fixtureDirectory, FS: vfs.NewMem(), Profile: ProfileDepot})
			hub.put("a", "1", "crew")
			require.NoError(t, depot.db.SetSubscription([]string{"crew"}))
			tablet := newSubscriber(t, hub, "crew")
			tablet.put("a", "late", "crew")
			if stage != "never held" {
				copyDocument(t, hub.Handle, depot.Handle, "a", true)
			}
			hub.put("a", "2", "other")
			if stage == "hidden" {
				hideDocument(t, hub, depot)
			} else {
				sendRemoval(t, hub.Handle, depot, true)
			}
			hub.put("a", "3", "other")
			oldRemoval := &Removal{VersionVector: hub.getVersionVector("a"), Channels: []string{"crew"}, Confirmed: true}

			record := PendingRecord{ID: "record", DocumentID: "a"}
			push := &pendingPush{Transfer: readTransfer(t, tablet.Handle, TransferRequest{ID: "a"}, nil).Data}
			require.NoError(t, depot.db.storeRecord(&record, push))
			require.NoError(t, depot.db.WaitUntilDurable())
			require.NoError(t, depot.db.requestRemoval(&record))
			require.NoError(t, mergeIncoming(t, depot.Handle, Incoming{ID: "a", Removal: oldRemoval}, true).Err)
			depot.requireRefetches("a")

			copyDocument(t, tablet.Handle, hub.Handle, "a", false)
			sendRemoval(t, hub.Handle, depot, true)
			depot.requireRefetches()
			requireEqual(t, "Dropped on the tablet", sendRemoval(t, depot.Handle, tablet, false).Dropped, true)
		})
	}
}
