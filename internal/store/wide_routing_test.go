package store

import (
	"fmt"
	"testing"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/test/require"
)

// runNarrowAndWide runs test on a hub whose document "a" in the channel "crew" has 2 resolved conflicts, and then 20.
func runNarrowAndWide(t *testing.T, test func(t *testing.T, hub *fixture)) {
	for _, conflictCount := range []int{2, 20} {
		t.Run(fmt.Sprint(conflictCount, " resolved conflicts"), func(t *testing.T) {
			hub := newServerFixture(t, ProfileServer)
			for index := range conflictCount + 1 {
				hub.addBranch("a", []string{"crew"}, fmt.Sprint("2-", index), "1-root")
			}
			leaves := hub.getLeaves("a")
			_, err := hub.Resolve("a", leaves, newEdit("a", leaves[0], "resolved", "crew"))
			require.NoError(t, err)
			test(t, hub)
		})
	}
}

func (f *fixture) requireDeleteConflict(id string, expected bool) {
	f.t.Helper()
	require.NoError(f.t, f.View(id, func(d *Document) error {
		requireEqual(f.t, "HasDeleteConflict", d.State.HasDeleteConflict(), expected)
		return nil
	}))
}

func (f *fixture) deleteWinner(id string) {
	f.t.Helper()
	f.apply(Edit{ID: id, Parent: f.getLeaves(id)[0], Deleted: true})
}

// pushDocument uploads "a" from source to target, under the grants of a crew.
func pushDocument(t *testing.T, source, target *fixture, crew string) {
	t.Helper()
	require.NoError(t, copyDocument(t, source.WithHidden(), target.db.WithAccess(buildCrewAccess(crew)), "a", false).Err)
}

func TestOfflineDeletionConflictsWithAnEditAtAnyWidth(t *testing.T) {
	runNarrowAndWide(t, func(t *testing.T, hub *fixture) {
		tablet := newSubscriber(t, hub, "crew")
		tablet.deleteWinner("a")
		hub.put("a", "edited", "crew")
		pushDocument(t, tablet, hub, "crew")
		hub.requireDeleteConflict("a", true)
	})
}

func TestCancellationStaysWithTheNewCrewAtAnyWidth(t *testing.T) {
	runNarrowAndWide(t, func(t *testing.T, hub *fixture) {
		former := newSubscriber(t, hub, "crew")
		hub.put("a", "moved", "other")
		current := newSubscriber(t, hub, "other")
		former.put("a", "offline", "crew")
		pushDocument(t, former, hub, "crew")
		current.deleteWinner("a")
		pushDocument(t, current, hub, "other")
		hub.requireCurrentChannels("a", "other")
		hub.requireDeleteConflict("a", true)
	})
}

func TestTabletCorrectsItsMoveAtAnyWidth(t *testing.T) {
	runNarrowAndWide(t, func(t *testing.T, hub *fixture) {
		tablet, access := newSubscriber(t, hub, "crew"), Access{Name: "tablet", Read: []string{"crew"}, WriteAll: true}
		for _, channel := range []string{"mistyped", "other"} {
			tablet.put("a", "moved", channel)
			// The have set of a reader is a sketch if the document is wide.
			transfer := readTransfer(t, tablet.Handle, TransferRequest{ID: "a", HaveSet: getHaveSet(t, hub.Handle, "a")}, nil)
			require.NoError(t, mergeIncoming(t, hub.db.WithAccess(access), Incoming{ID: "a", Transfer: transfer.Data}, false).Err)
			hub.requireCurrentChannels("a", channel)
		}
	})
}

// requestDocument is readTransfer with the have set of target, which is repeated if source refuses a sketch.
func requestDocument(t *testing.T, source *Handle, target *fixture) Transfer {
	t.Helper()
	transfer := readTransfer(t, source, TransferRequest{ID: "a", HaveSet: getHaveSet(t, target.Handle, "a")}, nil)
	if len(transfer.Data) == 1 {
		require.ErrorIs(t, mergeIncoming(t, target.Handle, Incoming{ID: "a", Transfer: transfer.Data}, true).Err, revtree.ErrStaleHaveSet)
		transfer = readTransfer(t, source, TransferRequest{ID: "a", HaveSet: getHaveSet(t, target.Handle, "a")}, nil)
	}
	return transfer
}

func TestDiscardIsReportedAtAnyWidth(t *testing.T) {
	runNarrowAndWide(t, func(t *testing.T, hub *fixture) {
		depot := newSubscriber(t, hub, "crew")
		depot.put("a", "refused", "crew")
		tablet := newSubscriber(t, depot, "crew")
		require.NoError(t, depot.db.Discard("a", scanAll(t, depot.Handle, "")[0].Digest))
		copyDocument(t, hub.Handle, depot.Handle, "a", true)
		requireEqual(t, "Discarded", requestDocument(t, depot.Handle, tablet).Discarded, tablet.getVersionVector("a"))
	})
}

func TestRemovalWithoutAGrantIsEchoedAtAnyWidth(t *testing.T) {
	runNarrowAndWide(t, func(t *testing.T, hub *fixture) {
		tablet, outsider := newSubscriber(t, hub, "crew"), hub.db.WithAccess(buildCrewAccess("other"))
		haveSet := getHaveSet(t, tablet.Handle, "a")
		if revtree.IsSketch(haveSet) {
			existing := readTransfer(t, outsider, TransferRequest{ID: "a", HaveSet: haveSet}, nil)
			requireEqual(t, "reply for an absent id", readTransfer(t, outsider, TransferRequest{ID: "absent", HaveSet: haveSet}, nil), existing)
		}
		requireEqual(t, "Removal", requestDocument(t, outsider, tablet).Removal, &Removal{VersionVector: tablet.getVersionVector("a")})
	})
}
