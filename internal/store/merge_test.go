package store

import (
	"fmt"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/test/require"
)

func (f *fixture) requireRefetches(expected ...string) {
	f.t.Helper()
	ids, err := f.db.WithAccess(FullAccess).ListDueRefetches(7, "", 0)
	require.NoError(f.t, err)
	requireEqual(f.t, "rechecks", ids, expected)
}

// newSubscriber returns a node that subscribes to channels and holds the hub's copy of "a".
func newSubscriber(t *testing.T, hub *fixture, channels ...string) *fixture {
	f := newFixture(t)
	require.NoError(t, f.db.SetSubscription(channels))
	copyDocument(t, hub.Handle, f.Handle, "a", true)
	return f
}

// sendRemoval delivers the source's removal of "a" from the channel "crew".
func sendRemoval(t *testing.T, source *Handle, target *fixture, isConfirmed bool) MergeResult {
	t.Helper()
	removal := readTransfer(t, source, TransferRequest{ID: "a", HaveSet: getHaveSet(t, target.Handle, "a")}, []string{"crew"}).Removal
	removal.Confirmed = removal.Confirmed || isConfirmed
	result := mergeIncoming(t, target.Handle, Incoming{ID: "a", Removal: removal}, true)
	require.NoError(t, result.Err)
	return result
}

func TestOriginIsSetOnlyForAnExactCopy(t *testing.T) {
	hub, tablet := newHub(t), newFixture(t)
	hub.put("a", "1")
	copyDocument(t, hub.Handle, tablet.Handle, "a", true)
	entry := scanAll(t, tablet.Handle, "")[0]
	requireEqual(t, "Origin of a copy", entry.Origin, 7)
	requireEqual(t, "repeated merge", copyDocument(t, hub.Handle, tablet.Handle, "a", true), MergeResult{})
	comparisons, err := hub.CompareOffers([]Offer{{ID: "b", Digest: 1}, {ID: "a", Digest: entry.Digest}})
	require.NoError(t, err)
	requireEqual(t, "holdings", comparisons, []OfferComparison{{}, {Equal: true, Held: true}})

	tablet.put("a", "offline")
	requireEqual(t, "Origin of an edit", scanAll(t, tablet.Handle, "")[0].Origin, 0)
	hub.put("a", "2")
	copyDocument(t, hub.Handle, tablet.Handle, "a", true)
	requireEqual(t, "Origin of a merge", scanAll(t, tablet.Handle, "")[0].Origin, 0)
}

func TestStaleHintReturnsCurrentState(t *testing.T) {
	f := newFixture(t)
	f.put("a", "1", "crew")
	entry := scanAll(t, f.Handle, "")[0]
	request := TransferRequest{ID: "a", LocalityKey: entry.LocalityKey, Sequence: entry.Sequence}
	requireEqual(t, "transfer", readTransfer(t, f.Handle, request, nil), readTransfer(t, f.Handle, TransferRequest{ID: "a"}, nil))
	f.put("a", "2", "crew")
	requireEqual(t, "Sequence", readTransfer(t, f.Handle, request, nil).Sequence, 2)
}

func TestMergeWaitsForBodiesAndBlobs(t *testing.T) {
	source, target := newFixture(t), newFixture(t)
	for index := range 3 {
		edit := newEdit("a", noParent, strings.Repeat("x", MaxTransferBodyBytes/2))
		edit.Path, edit.Attachments = parsePath(t, fmt.Sprint("1-", index)), []revtree.Attachment{source.putBlob("photo", "pixels")}
		source.apply(edit)
	}
	result := copyDocument(t, source.Handle, target.Handle, "a", true)
	requireEqual(t, "missing bodies and blobs", []int{len(result.MissingBodies), len(result.MissingBlobs)}, []int{3, 1})
	requireEqual(t, "Summary", result.VersionVector, source.getVersionVector("a"))

	var bodies []StagedBody
	require.NoError(t, source.ReadBodies("a", result.MissingBodies, func(revision revtree.RevisionID, body []byte) bool {
		bodies = append(bodies, StagedBody{Revision: revision, Body: []byte(string(body))})
		return true
	}))
	require.NoError(t, target.db.WithAccess(crewAccess).StageBodies("a", bodies))
	require.NoError(t, target.StageBodies("a", bodies[:2]))
	target.reopen()
	requireEqual(t, "MissingBodies", copyDocument(t, source.Handle, target.Handle, "a", true).MissingBodies, []revtree.RevisionID{bodies[2].Revision})
	require.NoError(t, target.StageBodies("a", bodies[2:]))
	requireEqual(t, "missing blob count", len(copyDocument(t, source.Handle, target.Handle, "a", true).MissingBlobs), 1)
	requireEqual(t, "Info", target.db.Info(), Info{})

	target.putBlob("photo", "pixels")
	requireEqual(t, "result", copyDocument(t, source.Handle, target.Handle, "a", true), MergeResult{Changed: true, HasLiveConflict: true})
	requireEqual(t, "leaves", target.getLeaves("a"), source.getLeaves("a"))
	staged, err := target.db.readDurableValue(target.buildStagedKey("a", bodies[0].Revision))
	require.NoError(t, err)
	requireEqual(t, "staged body length", len(staged), 0)
}

func TestDropNeedsConfirmedRemovalThatCoversLocalEdits(t *testing.T) {
	hub := newHub(t)
	hub.put("a", "1", "crew")
	tablet := newSubscriber(t, hub, "crew")
	hub.put("a", "2", "other")
	requireEqual(t, "unconfirmed removal", sendRemoval(t, hub.Handle, tablet, false), MergeResult{})
	tablet.requireRefetches("a")

	offline := tablet.put("a", "offline", "crew")
	requireEqual(t, "removal that misses an edit", sendRemoval(t, hub.Handle, tablet, true), MergeResult{})
	tablet.reopen()
	tablet.requireRefetches("a")

	copyDocument(t, tablet.Handle, hub.Handle, "a", false)
	hub.apply(Edit{ID: "a", Parent: offline, Deleted: true})
	requireEqual(t, "covering removal", sendRemoval(t, hub.Handle, tablet, true), MergeResult{Changed: true, Dropped: true, HasDroppedUpload: true})
	requireEqual(t, "repeated removal", sendRemoval(t, hub.Handle, tablet, true), MergeResult{})
	tablet.requireRefetches()
	requireEqual(t, "leaves", tablet.getLeaves("a"), nil)
	requireEqual(t, "Info", tablet.db.Info(), Info{UpdateSequence: 3})
	requireEqual(t, "feed", scanAll(t, tablet.Handle, "crew"), []Entry{{ID: "a", Sequence: 3, Origin: 7, Departed: true, Dropped: true}})

	hub.put("a", "returned", "crew")
	copyDocument(t, hub.Handle, tablet.Handle, "a", true)
	requireEqual(t, "leaves", tablet.getLeaves("a"), hub.getLeaves("a"))
	tablet.requireRefetches()
}

func TestDepotForwardsRemovalAndRefetchesStaleState(t *testing.T) {
	hub := newHub(t)
	hub.put("a", "1", "crew")
	depot, tablet := newSubscriber(t, hub, "crew"), newSubscriber(t, hub, "crew")
	stale := newSubscriber(t, hub, "crew")
	hub.put("a", "2", "other")
	sendRemoval(t, hub.Handle, depot, true)
	requireEqual(t, "Dropped", sendRemoval(t, depot.Handle, tablet, false).Dropped, true)

	copyDocument(t, stale.Handle, depot.Handle, "a", false)
	depot.requireRefetches("a")
	requireEqual(t, "Dropped", sendRemoval(t, hub.Handle, depot, true).Dropped, true)
}

func TestStaleUpstreamDoesNotClearRefetch(t *testing.T) {
	for _, isConfirmed := range []bool{false, true} {
		hub, staleHub := newHub(t), newFixture(t)
		hub.put("a", "1", "crew")
		copyDocument(t, hub.Handle, staleHub.Handle, "a", true)
		tablet := newSubscriber(t, hub, "crew")
		hub.put("a", "2", "other")
		sendRemoval(t, hub.Handle, tablet, isConfirmed)
		tablet.reopen()
		copyDocument(t, staleHub.Handle, tablet.Handle, "a", true)
		tablet.requireRefetches("a")
		hub.put("a", "returned", "crew")
		copyDocument(t, hub.Handle, tablet.Handle, "a", true)
		tablet.requireRefetches()
	}
}

func TestWidenedSubscriptionRefetchesEvictedDocuments(t *testing.T) {
	for _, subscription := range [][]string{nil, {"crew", "other"}} {
		hub := newHub(t)
		hub.put("a", "1", "crew")
		tablet := newSubscriber(t, hub, "crew")
		hub.put("a", "2", "other")
		sendRemoval(t, hub.Handle, tablet, true)
		require.NoError(t, tablet.db.SetSubscription(subscription))
		tablet.requireRefetches("a")
		copyDocument(t, hub.Handle, tablet.Handle, "a", true)
		tablet.requireRefetches()
	}
}

func TestLostGrantDropsWideDocument(t *testing.T) {
	hub := newHub(t)
	for index := range 40 {
		hub.addBranch("a", []string{"crew"}, fmt.Sprint("1-", index))
	}
	tablet := newSubscriber(t, hub, "crew")
	require.NoError(t, tablet.db.SetSubscription([]string{"new"}))
	requireEqual(t, "Dropped", sendRemoval(t, hub.db.WithAccess(Access{Read: []string{"new"}}), tablet, true).Dropped, true)
}

func TestRemovalIsIgnoredOutsideItsScope(t *testing.T) {
	hub := newHub(t)
	hub.put("a", "1", "crew", "second")
	hub.put("a", "2", "second")
	for _, subscription := range [][]string{nil, {"crew", "second"}} {
		f := newSubscriber(t, hub, subscription...)
		// The sync layer confirms only the removals of a server with every subscribed channel.
		requireEqual(t, "result", sendRemoval(t, hub.Handle, f, subscription == nil), MergeResult{})
		requireEqual(t, "leaves", f.getLeaves("a"), hub.getLeaves("a"))
	}
}

func TestLostGrantEchoesOnlyTheRequestersVersionVector(t *testing.T) {
	hub := newHub(t)
	hub.put("a", "1", "crew")
	tablet := newSubscriber(t, hub, "crew")
	hub.put("a", "2", "crew")
	revoked := hub.db.WithAccess(Access{Read: []string{"new"}})
	request := TransferRequest{ID: "a", HaveSet: getHaveSet(t, tablet.Handle, "a")}
	requireEqual(t, "Removal", *readTransfer(t, revoked, request, nil).Removal, Removal{VersionVector: tablet.getVersionVector("a")})
	tablet.put("a", "offline", "crew")
	request.HaveSet = getHaveSet(t, tablet.Handle, "a")
	requireEqual(t, "transfer", readTransfer(t, revoked, request, nil), Transfer{})
}

func TestSubscriptionMarksDocumentsOutsideIt(t *testing.T) {
	f := newFixture(t)
	f.put("inside", "1", "crew")
	f.put("outside", "1", "other")
	require.NoError(t, f.db.SetSubscription([]string{"crew", "crew"}))
	f.requireRefetches("outside")
	f.put("inside", "2", "other")
	f.requireRefetches("inside", "outside")
	requireEqual(t, "Retained", readTransfer(t, f.Handle, TransferRequest{ID: "inside"}, nil).Retained, false)
	for _, subscription := range [][]string{{"crew"}, {}, nil} {
		require.NoError(t, f.db.SetSubscription(subscription))
		f.reopen()
		requireEqual(t, "Subscription", fmt.Sprintf("%#v", f.db.Subscription()), fmt.Sprintf("%#v", subscription))
	}
}

func TestUnissuedCounterReplacesWriter(t *testing.T) {
	f, clone := newFixture(t), newFixture(t)
	writer := f.db.writers.getWriter("a")
	clone.db.writers.current.Store(uint64(writer))
	clone.put("a", "1")
	copyDocument(t, clone.Handle, f.Handle, "a", false)
	requireEqual(t, "writer was replaced", f.db.writers.getWriter("a") != writer, true)
	requireEqual(t, "AlarmCount", f.store.Statistics().AlarmCount, 1)
}
