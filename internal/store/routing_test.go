package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/layout"
	"github.com/portmere/coppice/test/require"
)

func newServerFixture(t *testing.T, profile Profile) *fixture {
	return openFixture(t, Options{Directory: fixtureDirectory, FS: vfs.NewCrashableMem(), Profile: profile})
}

func newHub(t *testing.T) *fixture { return newServerFixture(t, ProfileServer) }

func (f *fixture) requireCurrentChannels(id string, expected ...string) {
	f.t.Helper()
	require.NoError(f.t, f.View(id, func(d *Document) error {
		requireEqual(f.t, "Audience", d.State.CurrentChannels(), expected)
		return nil
	}))
}

func buildCrewAccess(channel string) Access {
	return Access{Name: channel, Read: []string{channel}, Write: []string{channel}}
}

func TestFormerHolderReadsNothingAfterItsPush(t *testing.T) {
	hub := newServerFixture(t, ProfileServer)
	hub.put("a", "1", "crew")
	tablet, former := newSubscriber(t, hub, "crew"), hub.db.WithAccess(buildCrewAccess("crew"))
	hub.put("a", "secret", "other")
	for _, text := range []string{"offline 1", "offline 2"} {
		tablet.put("a", text, "crew")
	}
	require.NoError(t, copyDocument(t, tablet.Handle, former, "a", false).Err)
	requireEqual(t, "winner", hub.getLeaves("a")[0], tablet.getLeaves("a")[0])
	require.ErrorIs(t, former.View("a", nil), ErrNotFound)
	requireEqual(t, "Dropped", sendRemoval(t, former, tablet, true).Dropped, true)
	conflicts, err := hub.db.WithAccess(buildCrewAccess("other")).ListConflicts("", "", 0)
	require.NoError(t, err)
	requireEqual(t, "conflicts of the new crew", getIDs(conflicts), []string{"a"})
}

func TestRegisterHoldsInAWideDocument(t *testing.T) {
	hub := newServerFixture(t, ProfileServer)
	for _, hash := range "0123456789abcdefghijklmnopqrstuvwxyz" {
		hub.addBranch("a", []string{"crew"}, "1-"+string(hash))
	}
	tablet := newSubscriber(t, hub, "crew")
	hub.put("a", "moved", "other")
	hub.reopen()
	tablet.put("a", "offline", "crew")
	require.NoError(t, copyDocument(t, tablet.Handle, hub.db.WithAccess(buildCrewAccess("crew")), "a", false).Err)
	hub.requireCurrentChannels("a", "other")
	requireEqual(t, "leaf count", len(hub.getLeaves("a")), 37)
}

func TestOverlappingFirstSyncListsALaterRemoval(t *testing.T) {
	hub := newServerFixture(t, ProfileServer)
	hub.put("a", "1", "crew")
	requireEqual(t, "entry count of the first session", len(scanAll(t, hub.WithoutPastRemovals(1), "crew")), 1)
	hub.put("a", "2", "other")
	requireEqual(t, "entry count of the second session", len(scanAll(t, hub.WithoutPastRemovals(1), "crew")), 1)
	requireEqual(t, "entry count of another subscriber", len(scanAll(t, hub.WithoutPastRemovals(2), "crew")), 0)
}

func TestDepotMovesNoDocumentThatItDoesNotServe(t *testing.T) {
	hub, depot := newHub(t), newDepot(t)
	hub.put("a", "1", "crew")
	copyDocument(t, hub.Handle, depot.Handle, "a", true)
	require.NoError(t, depot.db.SetSubscription([]string{"site"}))
	depot.reopen()
	parent := depot.put("a", "same channels", "crew")
	parent = depot.apply(newEdit("a", parent, "claimed", "site"))
	claim, err := depot.Resolve("a", []revtree.RevisionID{parent}, newEdit("a", parent, "claimed again", "site"))
	require.NoError(t, err)
	depot.requireCurrentChannels("a", "crew")
	require.ErrorIs(t, depot.db.WithAccess(buildCrewAccess("site")).View("a", nil), ErrNotFound)
	require.NoError(t, copyDocument(t, depot.Handle, hub.db.WithAccess(depotAccess), "a", false).Err)
	hub.requireCurrentChannels("a", "crew")
	requireEqual(t, "leaves", hub.getLeaves("a"), []revtree.RevisionID{claim})
	requireEqual(t, "is listed", hub.getPointer("a").Flags&layout.FlagConflicted != 0, true)

	depot.put("own", "mistyped", "sight")
	depot.put("own", "corrected", "site")
	depot.requireCurrentChannels("own", "site")
}

// Two depots that are each other's clients would otherwise offer the document without end.
func TestDepotsThatExchangeAMovedDocumentStop(t *testing.T) {
	first, second := newDepot(t), newDepot(t)
	first.put("a", "1", "other")
	first.put("a", "2", "crew")
	var changeCounts []int
	for range 3 {
		changeCount := 0
		for _, pair := range [][2]*fixture{{first, second}, {second, first}} {
			result := copyDocument(t, pair[0].Handle, pair[1].db.WithAccess(depotAccess), "a", false)
			if require.NoError(t, result.Err); result.Changed {
				changeCount++
			}
		}
		changeCounts = append(changeCounts, changeCount)
	}
	requireEqual(t, "changes of the later rounds", changeCounts[1:], []int{0, 0})
	requireEqual(t, "leaves", second.getLeaves("a"), first.getLeaves("a"))
	second.requireCurrentChannels("a", "crew")
}

func TestLaggingHubsRemovalCoversNoMoveThatItLacks(t *testing.T) {
	first, lagging := newHub(t), newHub(t)
	first.put("a", "1", "former")
	first.put("a", "2", "other")
	copyDocument(t, first.Handle, lagging.Handle, "a", true)
	mover := newSubscriber(t, first, "other")
	mover.put("a", "handed over", "crew")
	// Only the first hub knows that the mover may read "other". The second merges the same leaf, and overrules the move.
	require.NoError(t, copyDocument(t, mover.Handle, first.db.WithAccess(buildAccess("crew", "other")), "a", false).Err)
	require.NoError(t, copyDocument(t, mover.Handle, lagging.db.WithAccess(buildAccess("crew", "former")), "a", false).Err)
	lagging.requireCurrentChannels("a", "other")
	tablet := newSubscriber(t, first, "crew")
	requireEqual(t, "Dropped", sendRemoval(t, lagging.Handle, tablet, true).Dropped, false)
	tablet.requireCurrentChannels("a", "crew")
}

func TestDeletionThatNamesOtherChannelsMovesTheDocument(t *testing.T) {
	hub := newHub(t)
	deletion := newEdit("a", hub.put("a", "1", "crew"), "archived", "archive")
	deletion.Deleted = true
	hub.apply(deletion)
	hub.requireCurrentChannels("a", "archive")
}
