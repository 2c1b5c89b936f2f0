package store

import (
	"strings"
	"testing"

	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

var (
	crewDepotAccess = Access{Name: "crew-depot", Read: []string{"bulletins", "crew"}, WriteAll: true, Tier: TierDepot}
	// sharedGrantAccess shares its first channel with other crews.
	sharedGrantAccess = Access{Name: "holder", Read: []string{"bulletins", "crew"}, Write: []string{"bulletins", "crew", "next"}}
)

// runOnEachRoute runs test for a stock device that pushes to the hub, to a new depot of "crew", or to a new foreign depot.
// push reports whether the hub has the revision afterwards.
func runOnEachRoute(t *testing.T, test func(t *testing.T, hub *fixture, push func(Access, Edit) bool)) {
	for name, depotAccess := range map[string]*Access{"hub": nil, "own depot": &crewDepotAccess, "foreign depot": &foreignDepotAccess} {
		t.Run(name, func(t *testing.T) {
			hub := newServerFixture(t, ProfileServer)
			test(t, hub, func(device Access, edit Edit) (isStored bool) {
				var err error
				if depotAccess == nil {
					err = uploadEdit(t, hub.db.WithAccess(device), edit, false)
				} else {
					depot := newServerFixture(t, ProfileDepot)
					require.NoError(t, depot.db.SetSubscription(depotAccess.Read))
					err = forwardStockEdit(t, depot, hub.db.WithAccess(*depotAccess), device, edit)
				}
				require.NoError(t, hub.View("a", func(d *Document) error {
					isStored = err == nil && d.State.Contains(edit.Path[0])
					return nil
				}))
				return isStored
			})
		})
	}
}

// migrateOrder stores an order of "owner" whose first revision is unseen. A foreign depot forwards no second revision
// with a new channel (bug 14), so on that route the order has had "next".
func migrateOrder(t *testing.T, hub *fixture) {
	hub.addBranch("a", []string{"owner"}, "2-m", "1-a")
	if strings.HasSuffix(t.Name(), "foreign_depot") {
		hub.put("a", "moved", "next")
		hub.put("a", "returned", "owner")
	}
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

func TestReaderTakesNoOrderFromItsLastHolder(t *testing.T) {
	runOnEachRoute(t, func(t *testing.T, hub *fixture, push func(Access, Edit) bool) {
		hub.addBranch("a", []string{"seen"}, "1-a")
		hub.apply(newStockEdit(t, nil, "4-t", "3-c", "2-b", "1-a"))
		require.NoError(t, uploadEdit(t, hub.db.WithAccess(buildAccess("last")), newStockEdit(t, []string{"last"}, "3-edit", "2-b", "1-a"), false))
		push(Access{Name: "reader", Read: []string{"crew", "last"}, Write: []string{"crew"}}, newStockEdit(t, []string{"crew"}, "4-x", "3-c", "2-b", "1-a"))
		hub.requireCurrentChannels("a", "last")
	})
}

func TestHolderEditsAgainAfterItsDepotHasRelayedAnEdit(t *testing.T) {
	for name, channels := range map[string][]string{"edit": {"crew"}, "handover": {"next"}, "deletion": nil} {
		t.Run(name, func(t *testing.T) {
			runOnEachRoute(t, func(t *testing.T, hub *fixture, push func(Access, Edit) bool) {
				migrateOrder(t, hub)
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
					expectedChannel = "next"
					require.NoError(t, uploadEdit(t, hub.db.WithAccess(sharedGrantAccess), first, false))
				} else {
					migrateOrder(t, hub)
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

func TestHolderWithASharedGrantPublishesNoMigratedTombstoneInIt(t *testing.T) {
	for channel, expected := range map[string][]string{"next": {"next"}, "secret": nil} {
		hub := newServerFixture(t, ProfileServer)
		hub.apply(newStockEdit(t, nil, "2-t", "1-a"))
		require.NoError(t, uploadEdit(t, hub.db.WithAccess(sharedGrantAccess), newStockEdit(t, []string{channel}, "2-b", "1-a"), false))
		hub.requireCurrentChannels("a", expected...)
		hub.requireDeleteConflict("a", true)
	}
}

func TestHubAdoptsNoChannelThatIsUnconfirmedOnTheDepot(t *testing.T) {
	hub, depot := newServerFixture(t, ProfileServer), newServerFixture(t, ProfileDepot)
	hub.apply(newStockEdit(t, nil, "2-t", "1-a"))
	depot.apply(newStockEdit(t, nil, "2-t", "1-a"))
	require.NoError(t, uploadEdit(t, depot.db.WithAccess(buildAccess("crew")), newStockEdit(t, []string{"crew", "secret"}, "2-b", "1-a"), false))
	require.NoError(t, copyDocument(t, depot.Handle, hub.db.WithAccess(foreignDepotAccess), "a", false).Err)
	hub.requireCurrentChannels("a", "crew")
	requireForbiddenEdit(t, hub.db.WithAccess(buildAccess("secret")), newStockEdit(t, []string{"secret"}, "1-x"))
}

func TestLastHolderBeforeADeletionGetsItsEdit(t *testing.T) {
	runOnEachRoute(t, func(t *testing.T, hub *fixture, push func(Access, Edit) bool) {
		hub.addBranch("a", []string{"seen"}, "1-a")
		hub.apply(newStockEdit(t, nil, "3-t", "2-b", "1-a"))
		requireEqual(t, "edit is stored", push(handoverAccess, newStockEdit(t, []string{"crew"}, "3-edit", "2-b", "1-a")), true)
		hub.requireCurrentChannels("a", "crew")
	})
}

func TestReaderOfAnUnseenRevisionAddsNoBranch(t *testing.T) {
	reader := Access{Name: "reader", Read: []string{"crew", "owner"}, Write: []string{"crew"}}
	runOnEachRoute(t, func(t *testing.T, hub *fixture, push func(Access, Edit) bool) {
		migrateOrder(t, hub)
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
		require.NoError(t, uploadEdit(t, hub.db.WithAccess(creator), newStockEdit(t, []string{"next"}, "2-b", "1-a"), false))
		requireEqual(t, "edit is stored", push(reader, newStockEdit(t, []string{"crew"}, "3-x", "2-b", "1-a")), false)
	})
}

func TestCrewReturnsAnOrderToItsFormerHolder(t *testing.T) {
	for _, isCreator := range []bool{false, true} {
		hub := newServerFixture(t, ProfileServer)
		if isCreator {
			require.NoError(t, uploadEdit(t, hub.db.WithAccess(handoverAccess), newStockEdit(t, []string{"next"}, "2-m", "1-a"), false))
		} else {
			hub.addBranch("a", []string{"next"}, "2-m", "1-a")
			uploadCreationAfterHandover(t, hub)
		}
		_, err := writeEdit(hub.db.WithAccess(buildAccess("next")), newEdit("a", parsePath(t, "2-m")[0], "returned", "crew"))
		require.NoError(t, err)
		hub.requireCurrentChannels("a", "crew")
	}
}

func TestReadersTabletAddsNoBranchThroughADepot(t *testing.T) {
	knownbug.ExpectFailure(t, 284, "expected forbidden")
	hub, depot := newServerFixture(t, ProfileServer), newDepot(t)
	migrateOrder(t, hub)
	reader := depot.db.WithAccess(Access{Name: "reader", Read: []string{"crew", "owner"}, Write: []string{"crew"}})
	require.NoError(t, uploadEdit(t, reader, newStockEdit(t, []string{"crew"}, "2-x", "1-a"), true))
	require.ErrorIs(t, copyDocument(t, depot.Handle, hub.db.WithAccess(depotAccess), "a", false).Err, ErrForbidden)
}
