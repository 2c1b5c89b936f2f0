package store

import (
	"errors"
	"testing"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/routing"
	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

// newOtherCreation returns a tablet that has pulled "a" from a depot that has created it in "other".
func newOtherCreation(t *testing.T) (depot, tablet *fixture) {
	depot = newDepot(t)
	_, err := writeEdit(depot.db.WithAccess(buildCrewAccess("other")), newEdit("a", noParent, "created again", "other"))
	require.NoError(t, err)
	return depot, newSubscriber(t, depot, "other")
}

func TestCreationThroughADepotReadsNothingOfTheHubsDocument(t *testing.T) {
	for name, isDeleted := range map[string]bool{"live": false, "deleted": true} {
		t.Run(name, func(t *testing.T) {
			runNarrowAndWide(t, func(t *testing.T, hub *fixture) {
				if isDeleted {
					hub.deleteWinner("a")
				}
				leaves := hub.getLeaves("a")
				depot, _ := newOtherCreation(t)
				require.NoError(t, copyDocument(t, hub.Handle, depot.Handle, "a", true).Err)
				depot.requireCurrentChannels("a", "crew")
				requireEqual(t, "leaves of the depot", depot.getLeaves("a"), leaves)
				require.ErrorIs(t, depot.db.WithAccess(buildCrewAccess("other")).View("a", nil), ErrNotFound)

				require.ErrorIs(t, forwardRecords(t, depot, hub), ErrForbidden)
				requireEqual(t, "quarantined record count", len(hub.listRecordIDs()), 1)
				requireEqual(t, "leaves of the hub", hub.getLeaves("a"), leaves)
				hub.requireCurrentChannels("a", "crew")
				hub.requireDeleteConflict("a", false)
			})
		})
	}
}

func TestDepotKeepsItsDocumentAgainstAClientsOtherCreation(t *testing.T) {
	for _, isFromHub := range []bool{false, true} {
		author, depot := newDepot(t), newDepot(t)
		if isFromHub {
			author = newHub(t)
		}
		first := author.put("a", "1", "crew")
		copyDocument(t, author.Handle, depot.Handle, "a", true)
		depot.reopen()
		_, claimant := newOtherCreation(t)
		require.ErrorIs(t, pushWholeState(t, claimant.Handle, depot.db.WithAccess(depotAccess), "a").Err, ErrForbidden)
		depot.requireCurrentChannels("a", "crew")
		requireEqual(t, "leaves", depot.getLeaves("a"), []revtree.RevisionID{first})
	}
}

func TestDepotWithAnotherCreationForwardsARoamingEdit(t *testing.T) {
	hub, depot, access := newHub(t), newDepot(t), buildCrewAccess("third")
	hub.put("a", "the real order", "third")
	tablet := newSubscriber(t, hub, "third")
	claim, edited := depot.put("a", "second creation", "crew"), tablet.put("a", "edit of the real order", "third")
	_ = pushWholeState(t, tablet.Handle, depot.db.WithAccess(access), "a")
	requireEqual(t, "leaves of the depot", depot.getLeaves("a"), []revtree.RevisionID{claim})
	require.NoError(t, forwardRecords(t, depot, hub, access))
	requireEqual(t, "leaves of the hub", hub.getLeaves("a"), []revtree.RevisionID{edited})
}

// The hub may refuse the forwarded creation, and would then refuse every state that has merged it.
func TestDepotJoinsNoClientsDocumentWithAForwardedCreation(t *testing.T) {
	hub, depot, roaming := newHub(t), newDepot(t), newFixture(t)
	roaming.put("a", "second creation", "third")
	require.NoError(t, pushWholeState(t, roaming.Handle, depot.db.WithAccess(buildCrewAccess("third")), "a").Err)
	requireEqual(t, "forwarded record count", len(depot.listRecordIDs()), 1)
	hub.put("a", "the real order", "crew")
	tablet := newSubscriber(t, hub, "crew")
	edited := tablet.put("a", "edit of the real order", "crew")
	require.NoError(t, pushWholeState(t, tablet.Handle, depot.db.WithAccess(buildCrewAccess("crew")), "a").Err)
	requireEqual(t, "leaves", depot.getLeaves("a"), []revtree.RevisionID{edited})
}

func TestTabletsEditSurvivesThePullOfAnEarlierCreation(t *testing.T) {
	hub := newHub(t)
	real := hub.put("a", "the real order", "crew", "other")
	_, tablet := newOtherCreation(t)
	tablet.put("a", "offline", "other")
	require.NoError(t, copyDocument(t, hub.Handle, tablet.Handle, "a", true).Err)
	requireEqual(t, "leaves", tablet.getLeaves("a"), []revtree.RevisionID{real})
	requireEqual(t, "record count", len(tablet.listRecordIDs()), 1)
}

// The first transfer answers the have set of the displaced state, and so omits the body of the revision that both have.
func TestDisplacingTransferIsCompletedWithoutTheDisplacedState(t *testing.T) {
	hub, depot := newHub(t), newDepot(t)
	for f, author := range map[*fixture]string{hub: "first", depot: "second"} {
		_, err := writeEdit(f.db.WithAccess(Access{Name: author, Write: []string{"crew"}}), newEdit("a", noParent, "equal", "crew"))
		require.NoError(t, err)
	}
	hub.addBranch("a", []string{"crew"}, "1-b")
	result := copyDocument(t, hub.Handle, depot.Handle, "a", true)
	if result.IsIncomplete || errors.Is(result.Err, revtree.ErrStaleHaveSet) {
		result = copyDocument(t, hub.Handle, depot.Handle, "a", true)
	}
	requireEqual(t, "result", result, MergeResult{Changed: true, HasLiveConflict: true})
	requireEqual(t, "bodies", depot.listLiveTexts("a"), hub.listLiveTexts("a"))
	requireEqual(t, "record count", len(depot.listRecordIDs()), 1)
}

// The database was created again, and the device holds the earlier document of that id.
func TestForgedCounterDoesNotRelateAnotherCreation(t *testing.T) {
	hub, earlier := newHub(t), newHub(t)
	recreated := hub.put("order", "recreated", "other")
	earlier.put("order", "earlier", "crew")
	var claimed routing.State
	require.NoError(t, earlier.View("order", func(d *Document) error {
		claimed = d.State.Routing()
		return nil
	}))
	forged, err := revtree.DecodeTransfer(buildDefectiveTransfer(newPathEdit(t, "order", "earlier", 5000, 5000, "crew"), hub.getVersionVector("order")).Transfer)
	require.NoError(t, err)
	var state revtree.State
	_, err = state.MergeTransfer(forged, revtree.Options{DocumentID: "order", Writer: 1})
	require.NoError(t, err)
	claimed.History = []string{"crew", "other"}
	state.SetRouting(claimed)
	transfer, err := revtree.AppendTransfer(nil, &state, nil, revtree.TransferOptions{})
	require.NoError(t, err)
	require.ErrorIs(t, mergeIncoming(t, hub.db.WithAccess(crewAccess), Incoming{ID: "order", Transfer: transfer}, false).Err, ErrForbidden)
	requireEqual(t, "leaves", hub.getLeaves("order"), []revtree.RevisionID{recreated})
}

// pushOverruledCreationFirst returns a hub on an empty disk that has received the creation in "other", and then its own in "crew".
func pushOverruledCreationFirst(t *testing.T) *fixture {
	lost, empty, claimant := newHub(t), newHub(t), newFixture(t)
	lost.put("a", "the real order", "crew")
	claimant.put("a", "second creation", "other")
	require.NoError(t, copyDocument(t, claimant.Handle, empty.db.WithAccess(buildCrewAccess("other")), "a", false).Err)
	_ = pushWholeState(t, newSubscriber(t, lost, "crew").Handle, empty.db.WithAccess(buildCrewAccess("crew")), "a")
	return empty
}

// A tablet could forge the lost hub's assignment. See docs/limits.md.
func TestEmptyHubQuarantinesTheSecondOfTwoCreations(t *testing.T) {
	empty := pushOverruledCreationFirst(t)
	empty.requireCurrentChannels("a", "other")
	releaseOnlyRecord(t, empty, true)
	empty.requireCurrentChannels("a", "crew")
}

func TestEmptyHubRegainsTheCreationThatItHadChosen(t *testing.T) {
	knownbug.ExpectFailure(t, 271, "[other], expected [crew]")
	pushOverruledCreationFirst(t).requireCurrentChannels("a", "crew")
}
