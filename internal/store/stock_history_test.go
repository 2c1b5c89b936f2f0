package store

import (
	"testing"

	"github.com/portmere/coppice/test/require"
)

// A copy from CouchDB has only the channels of its leaves, and this sender's path shares no revision with it.
func TestEditFromAnUnseenChannelIsQuarantinedUntilItsRelease(t *testing.T) {
	for name, channels := range map[string][]string{"edit": {"crew"}, "deletion": nil, "edit with a removed channel": {"crew", "office"}} {
		t.Run(name, func(t *testing.T) {
			hub := newServerFixture(t, ProfileServer)
			hub.addBranch("a", []string{"other"}, "2-m", "1-a")
			former := hub.db.WithAccess(buildAccess("crew"))
			requireForbiddenEdit(t, former, newStockEdit(t, channels, "3-z", "2-b"))
			requireEqual(t, "leaves", hub.getLeaves("a"), parsePath(t, "2-m"))
			releaseOnlyRecord(t, hub, false)
			requireEqual(t, "leaf count", len(hub.getLeaves("a")), 2)
			hub.requireCurrentChannels("a", "other")
			require.ErrorIs(t, former.View("a", nil), ErrNotFound)
		})
	}
}

func TestPrunedEditOfACopiedTombstoneIsQuarantinedUntilItsRelease(t *testing.T) {
	hub := newServerFixture(t, ProfileServer)
	hub.apply(newStockEdit(t, nil, "2-t", "1-a"))
	crew := hub.db.WithAccess(buildAccess("crew"))
	requireForbiddenEdit(t, crew, newStockEdit(t, []string{"crew"}, "2-b"))
	requireEqual(t, "feed of the crew", scanAll(t, hub.Handle, "crew"), nil)
	releaseOnlyRecord(t, hub, true)
	hub.requireCurrentChannels("a", "crew")
	hub.requireDeleteConflict("a", true)
}

func TestUneditedCopyOfACopiedTombstoneIsNoError(t *testing.T) {
	hub := newServerFixture(t, ProfileServer)
	hub.apply(newStockEdit(t, nil, "2-t", "1-a"))
	crew := hub.db.WithAccess(buildAccess("crew"))
	require.NoError(t, pushStockEdit(crew, newStockEdit(t, []string{"crew"}, "1-a")))
	require.NoError(t, pushStockEdit(crew, newStockEdit(t, nil, "2-t", "1-a")))
	requireEqual(t, "leaves", hub.getLeaves("a"), parsePath(t, "2-t"))
	requireEqual(t, "size of the quarantine", hub.db.CountPendingRecords(), 0)
}

func TestSharedRevisionOpensNoTombstone(t *testing.T) {
	for _, channels := range [][]string{{}, {"other"}} {
		hub := newServerFixture(t, ProfileServer)
		hub.addBranch("a", channels, "1-a")
		hub.apply(newStockEdit(t, nil, "2-t", "1-a"))
		requireForbiddenEdit(t, hub.db.WithAccess(buildAccess("crew")), newStockEdit(t, []string{"crew"}, "2-b", "1-a"))
	}
}

func TestStrangerAddsNoBranchToACopiedDocument(t *testing.T) {
	runOnEachRoute(t, func(t *testing.T, hub *fixture, push func(Access, Edit) bool) {
		hub.addBranch("a", []string{"other"}, "2-m", "1-a")
		for _, path := range [][]string{{"1-b"}, {"2-b", "1-x"}, {"3-b", "2-m", "1-a"}} {
			requireEqual(t, "edit is stored", push(buildAccess("crew"), newStockEdit(t, []string{"crew"}, path...)), false)
		}
		requireEqual(t, "feed of the stranger", scanAll(t, hub.Handle, "crew"), nil)
	})
}

func TestFormerCrewEditsACopiedDocumentWithoutReadingIt(t *testing.T) {
	for name, copied := range map[string][]string{"reassigned": {"other"}, "deleted": nil} {
		for kind, channels := range map[string][]string{"edit": {"crew"}, "deletion": nil} {
			if copied == nil && channels == nil {
				continue // TestFormerCrewReadsACopiedDeletionOnlyWhileItHasNoLiveLeaf has this case.
			}
			t.Run(kind+" of a "+name+" document", func(t *testing.T) {
				runOnEachRoute(t, func(t *testing.T, hub *fixture, push func(Access, Edit) bool) {
					hub.apply(newStockEdit(t, copied, "2-m", "1-a"))
					requireEqual(t, "edit is stored", push(buildAccess("crew"), newStockEdit(t, channels, "2-c", "1-a")), true)
					hub.requireCurrentChannels("a", copied...)
					hub.requireDeleteConflict("a", (copied == nil) != (channels == nil))
					require.ErrorIs(t, hub.db.WithAccess(buildAccess("crew")).View("a", nil), ErrNotFound)

					push(buildAccess("crew"), newStockEdit(t, []string{"crew"}, "3-n", "2-m", "1-a"))
					hub.requireCurrentChannels("a", copied...)
				})
			})
		}
	}
}

func TestReaderOfACopiedDocumentGainsNoWriteAccessFromItsAncestors(t *testing.T) {
	hub := newServerFixture(t, ProfileServer)
	hub.addBranch("a", []string{"other"}, "2-m", "1-a")
	reader := Access{Name: "reader", Read: []string{"crew", "other"}, Write: []string{"crew"}}
	requireForbiddenEdit(t, hub.db.WithAccess(reader), newStockEdit(t, []string{"crew"}, "2-c", "1-a"))
}
