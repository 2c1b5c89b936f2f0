package store

import (
	"testing"

	"github.com/portmere/coppice/test/require"
)

// sharedGrantAccess shares its first channel with other crews.
var sharedGrantAccess = Access{Name: "holder", Read: []string{"bulletins", "crew"}, Write: []string{"bulletins", "crew", "next"}}

// reassignOrder stores an order that has moved from "crew" to "owner".
func reassignOrder(hub *fixture) {
	hub.addBranch("a", []string{"crew"}, "1-a")
	hub.addBranch("a", []string{"owner"}, "2-m", "1-a")
}

func TestReaderOfAnUnseenRevisionMovesNoOrder(t *testing.T) {
	reader := Access{Name: "reader", Read: []string{"crew", "owner", "second"}, Write: []string{"crew", "second"}}
	tombstone := newStockEdit(t, nil, "4-t", "3-c", "2-b", "1-a")
	for name, edits := range map[string][]Edit{
		"live":            {newStockEdit(t, []string{"owner"}, "4-d", "3-c", "2-b", "1-a")},
		"deleted":         {tombstone},
		"delete conflict": {tombstone, newStockEdit(t, []string{"owner"}, "2-edit", "1-a")},
	} {
		t.Run(name, func(t *testing.T) {
			runOnEachRoute(t, func(t *testing.T, hub *fixture, push func(Access, Edit) bool) {
				hub.addBranch("a", []string{"owner"}, "1-a")
				for _, edit := range edits {
					hub.apply(edit)
				}
				push(reader, newStockEdit(t, []string{"crew"}, "4-x", "3-c", "2-b", "1-a"))
				push(reader, newStockEdit(t, []string{"crew", "second"}, "5-x", "4-x", "3-c", "2-b", "1-a"))
				requireForbiddenEdit(t, hub.db.WithAccess(reader), newEdit("a", hub.getLeaves("a")[0], "moved", "second"))
				hub.requireCurrentChannels("a", "owner")
			})
		})
	}
}

func TestHolderEditsAgainAfterItsDepotHasRelayedAnEdit(t *testing.T) {
	for name, channels := range map[string][]string{"edit": {"crew"}, "handover": {"next"}, "deletion": nil} {
		t.Run(name, func(t *testing.T) {
			runOnEachRoute(t, func(t *testing.T, hub *fixture, push func(Access, Edit) bool) {
				reassignOrder(hub)
				first := newStockEdit(t, []string{"crew"}, "2-edit", "1-a")
				require.NoError(t, forwardStockEdit(t, newDepot(t), hub.db.WithAccess(depotAccess), sharedGrantAccess, first))
				requireEqual(t, "second revision is stored", push(sharedGrantAccess, newStockEdit(t, channels, "3-edit", "2-edit", "1-a")), true)
				hub.requireCurrentChannels("a", "owner")
			})
		})
	}
}

func TestHolderWithASharedGrantOpensTheOrderToNoOtherCrew(t *testing.T) {
	for name, channels := range map[string][]string{"creation": {"next"}, "handover": {"next"}, "deletion": nil} {
		t.Run(name, func(t *testing.T) {
			runOnEachRoute(t, func(t *testing.T, hub *fixture, push func(Access, Edit) bool) {
				first, expectedChannel := newStockEdit(t, channels, "2-b", "1-a"), "owner"
				if name == "creation" {
					expectedChannel = "crew" // The author corrects its own handover.
					require.NoError(t, pushStockEdit(hub.db.WithAccess(sharedGrantAccess), first))
				} else {
					reassignOrder(hub)
					requireEqual(t, "first revision is stored", push(sharedGrantAccess, first), true)
				}
				requireEqual(t, "second revision is stored", push(sharedGrantAccess, newStockEdit(t, []string{"next"}, "3-c", "2-b", "1-a")), true)
				stranger := buildAccess("bulletins", "third")
				for _, channel := range stranger.Write {
					requireEqual(t, "stranger's revision is stored", push(stranger, newStockEdit(t, []string{channel}, "2-x", "1-x")), false)
				}
				requireEqual(t, "correction is stored", push(sharedGrantAccess, newStockEdit(t, []string{"crew"}, "4-d", "3-c", "2-b", "1-a")), true)
				hub.requireCurrentChannels("a", expectedChannel)
			})
		})
	}
}

func TestReaderOfAnUnseenRevisionAddsNoBranch(t *testing.T) {
	reader := Access{Name: "reader", Read: []string{"crew", "owner"}, Write: []string{"crew"}}
	runOnEachRoute(t, func(t *testing.T, hub *fixture, push func(Access, Edit) bool) {
		hub.addBranch("a", []string{"owner"}, "2-m", "1-a")
		requireEqual(t, "deletion is stored", push(reader, newStockEdit(t, nil, "2-t", "1-a")), false)
		requireEqual(t, "edit is stored", push(reader, newStockEdit(t, []string{"crew"}, "2-x", "1-a")), false)
	})
}

func TestReaderPushesNoRevisionWithoutChannels(t *testing.T) {
	reader := Access{Name: "reader", Read: []string{"crew", "owner"}, Write: []string{"crew"}}
	runOnEachRoute(t, func(t *testing.T, hub *fixture, push func(Access, Edit) bool) {
		hub.addBranch("a", []string{"owner"}, "1-a")
		edit := newStockEdit(t, nil, "2-b", "1-a")
		requireEqual(t, "deletion is stored", push(reader, edit), false)
		edit.Deleted = false
		requireEqual(t, "edit is stored", push(reader, edit), false)
		requireEqual(t, "writer's edit is stored", push(buildAccess("owner"), edit), true)
	})
}

func TestReaderOverwritesNoOrderOfACreatorWithASharedGrant(t *testing.T) {
	creator := Access{Name: "creator", Read: []string{"crew", "home"}, Write: []string{"crew", "home", "next"}}
	reader := Access{Name: "reader", Read: []string{"crew", "next"}, Write: []string{"crew"}}
	runOnEachRoute(t, func(t *testing.T, hub *fixture, push func(Access, Edit) bool) {
		require.NoError(t, pushStockEdit(hub.db.WithAccess(creator), newStockEdit(t, []string{"next"}, "2-b", "1-a")))
		requireEqual(t, "edit is stored", push(reader, newStockEdit(t, []string{"crew"}, "3-x", "2-b", "1-a")), false)
	})
}

func TestCrewReturnsAnOrderToItsFormerHolder(t *testing.T) {
	for _, isCreator := range []bool{false, true} {
		hub := newServerFixture(t, ProfileServer)
		crew := buildAccess("next")
		if isCreator {
			crew.Write = []string{"crew", "next"} // The hub has never seen the order in "crew".
			require.NoError(t, pushStockEdit(hub.db.WithAccess(handoverAccess), newStockEdit(t, []string{"next"}, "2-m", "1-a")))
		} else {
			hub.addBranch("a", []string{"crew"}, "1-a")
			hub.addBranch("a", []string{"next"}, "2-m", "1-a")
			uploadCreationAfterHandover(t, hub)
		}
		_, err := writeEdit(hub.db.WithAccess(crew), newEdit("a", parsePath(t, "2-m")[0], "returned", "crew"))
		require.NoError(t, err)
		hub.requireCurrentChannels("a", "crew")
	}
}

func TestReadersTabletAddsNoBranchThroughADepot(t *testing.T) {
	hub, depot, tablet := newServerFixture(t, ProfileServer), newDepot(t), newFixture(t)
	hub.addBranch("a", []string{"owner"}, "2-m", "1-a")
	tablet.addBranch("a", []string{"crew"}, "2-x", "1-a")
	reader := depot.db.WithAccess(Access{Name: "reader", Read: []string{"crew", "owner"}, Write: []string{"crew"}})
	require.NoError(t, copyDocument(t, tablet.Handle, reader, "a", false).Err)
	require.ErrorIs(t, copyDocument(t, depot.Handle, hub.db.WithAccess(depotAccess), "a", false).Err, ErrForbidden)
}
