package store

import (
	"slices"
	"testing"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/test/require"
)

func TestStockDeletionAgainstSeveralEditsIsListed(t *testing.T) {
	for parent, tombstone := range map[string]string{"1-a": "2-t", "2-b": "3-t"} {
		hub := newServerFixture(t, ProfileServer)
		hub.addBranch("a", []string{"crew"}, "3-c", "2-b", "1-a")
		hub.addBranch("a", []string{"crew"}, "2-x", "1-a")
		hub.apply(newStockEdit(t, nil, tombstone, parent))
		hub.requireDeleteConflict("a", parent == "1-a")
	}
}

func TestDeletionOfAHiddenDocumentIsListed(t *testing.T) {
	for _, isReplicated := range []bool{true, false} {
		hub, depot := newServerFixture(t, ProfileServer), newDepot(t)
		hub.addBranch("a", []string{"crew"}, "2-b", "1-a")
		require.NoError(t, copyDocument(t, hub.Handle, depot.Handle, "a", true).Err)
		hub.put("a", "moved", "third")
		hideDocument(t, hub, depot)
		edit := newStockEdit(t, nil, "2-t", "1-a")
		if !isReplicated {
			edit.Path = nil
		}
		require.NoError(t, forwardStockEdit(t, depot, hub.db.WithAccess(depotAccess), buildAccess("crew"), edit))
		hub.requireDeleteConflict("a", true)
		hub.requireCurrentChannels("a", "third")
		requireEqual(t, "visible leaves of the depot", depot.getLeaves("a"), nil)
	}
}

func TestStockHandoverThroughAFormerDepotRoutes(t *testing.T) {
	for _, isDropped := range []bool{true, false} {
		hub, depot, first := newDepotAfterRemoval(t, isDropped)
		device := Access{Name: "tablet", Read: []string{"third"}, Write: []string{"crew", "third"}}
		edit := newStockEdit(t, []string{"crew"}, "3-back", hub.getLeaves("a")[0].String(), first.String())
		require.NoError(t, forwardStockEdit(t, depot, hub.db.WithAccess(depotAccess), device, edit))
		hub.requireCurrentChannels("a", "crew")
	}
}

// pushForwardedHandover returns the error of a foreign depot's upload after a roaming stock device's edit and handover.
func pushForwardedHandover(t *testing.T, isHidden bool) error {
	hub, depot := newServerFixture(t, ProfileServer), newForeignDepot(t)
	hub.addBranch("a", []string{"crew"}, "1-a")
	server := hub.db.WithAccess(foreignDepotAccess)
	require.NoError(t, forwardStockEdit(t, depot, server, handoverAccess, newStockEdit(t, []string{"crew"}, "2-edit", "1-a")))
	if isHidden {
		require.NoError(t, mergeIncoming(t, depot.Handle, Incoming{ID: "a", Removal: &Removal{VersionVector: hub.getVersionVector("a"), IsComplete: true}}, true).Err)
	}
	return forwardStockEdit(t, depot, server, handoverAccess, newStockEdit(t, []string{"next"}, "3-handover", "2-edit", "1-a"))
}

func TestLaterHandoverFailsNoUploadOfAHiddenDocument(t *testing.T) {
	require.NoError(t, pushForwardedHandover(t, true))
}

func TestLaterHandoverFailsNoUploadOfAVisibleDocument(t *testing.T) {
	require.NoError(t, pushForwardedHandover(t, false))
}

// uploadCreationAfterHandover requires that hub accepts a depot's edit of the revision before a handover to "next".
func uploadCreationAfterHandover(t *testing.T, hub *fixture) {
	require.NoError(t, forwardStockEdit(t, newDepot(t), hub.db.WithAccess(depotAccess), handoverAccess, newStockEdit(t, []string{"crew"}, "2-edit", "1-a")))
	requireEqual(t, "leaf count", len(hub.getLeaves("a")), 2)
	hub.requireCurrentChannels("a", "next")
}

func TestHubAcceptsACreationAfterItsStockHandover(t *testing.T) {
	for _, device := range []Access{handoverAccess, buildAccess("crew", "next")} {
		hub := newServerFixture(t, ProfileServer)
		require.NoError(t, pushStockEdit(hub.db.WithAccess(device), newStockEdit(t, []string{"next"}, "2-handover", "1-a")))
		uploadCreationAfterHandover(t, hub)
	}
}

func TestHubAcceptsACreationAfterItsStockHandoverAtAnotherDepot(t *testing.T) {
	hub, depot := newServerFixture(t, ProfileServer), newServerFixture(t, ProfileDepot)
	require.NoError(t, depot.db.SetSubscription([]string{"next"}))
	require.NoError(t, forwardStockEdit(t, depot, hub.Handle, handoverAccess, newStockEdit(t, []string{"next"}, "2-handover", "1-a")))
	uploadCreationAfterHandover(t, hub)
}

func TestCreationWithoutAHandoverGrantHasNoUnseenRevision(t *testing.T) {
	hub := newServerFixture(t, ProfileServer)
	require.NoError(t, pushStockEdit(hub.db.WithAccess(buildAccess("other")), newStockEdit(t, []string{"other"}, "2-b", "1-a")))
	requireForbiddenEdit(t, hub.db.WithAccess(buildAccess("crew")), newStockEdit(t, []string{"crew"}, "2-x", "1-a"))
}

func TestSplitStockPushRoutesLikeOneRequest(t *testing.T) {
	movedTombstone := newStockEdit(t, []string{"other"}, "3-t", "2-moved", "1-a")
	movedTombstone.Deleted = true
	for name, edits := range map[string][]Edit{
		"the rejected branch has moved":    {movedTombstone, newStockEdit(t, []string{"crew"}, "2-w", "1-a")},
		"the winner has moved too":         {movedTombstone, newStockEdit(t, []string{"third"}, "2-w", "1-a")},
		"a second leaf shares its channel": {movedTombstone, newStockEdit(t, []string{"crew"}, "2-w", "1-a"), newStockEdit(t, []string{"other"}, "2-x", "1-a")},
	} {
		t.Run(name, func(t *testing.T) {
			joined, split := newServerFixture(t, ProfileServer), newServerFixture(t, ProfileServer)
			joined.addBranch("a", []string{"crew"}, "1-a")
			split.addBranch("a", []string{"crew"}, "1-a")
			device := Access{Name: "tablet", Read: []string{"crew"}, Write: []string{"crew", "other", "third"}}
			_, err := joined.db.WithAccess(device).Write(edits)
			require.NoError(t, err)
			var offered []string
			for _, edit := range edits {
				offered = append(offered, edit.Path[0].String())
			}
			offerRevisions(t, split.db.WithAccess(device), offered...)
			for _, edit := range edits {
				require.NoError(t, pushStockEdit(split.db.WithAccess(device), edit))
			}
			require.NoError(t, joined.View("a", func(d *Document) error {
				split.requireCurrentChannels("a", d.State.CurrentChannels()...)
				return nil
			}))
			split.requireDeleteConflict("a", false)
		})
	}
}

func TestSplitStockPushRevertsNoConcurrentReassignment(t *testing.T) {
	hub := newServerFixture(t, ProfileServer)
	hub.addBranch("a", []string{"crew"}, "2-b", "1-a")
	device := hub.db.WithAccess(buildAccess("crew"))
	offerRevisions(t, device, "3-t", "2-w")
	require.NoError(t, pushStockEdit(device, newStockEdit(t, nil, "3-t", "2-x", "1-a")))
	hub.put("a", "moved", "other")
	require.NoError(t, pushStockEdit(device, newStockEdit(t, []string{"crew"}, "2-w", "1-a")))
	hub.requireCurrentChannels("a", "other")
}

// repeatResolution returns a hub that has resolved a conflict for the former crew, and a depot that has those revisions from a stock peer.
func repeatResolution(t *testing.T, isDeletedFirst bool) (hub, depot *fixture) {
	hub, depot, moved := repeatWinner(t, isDeletedFirst)
	depot.apply(newStockEdit(t, nil, hub.getLeaves("a")[1].String(), moved.String()))
	return hub, depot
}

// repeatWinner is repeatResolution without the stock peer's tombstone of moved.
func repeatWinner(t *testing.T, isDeletedFirst bool) (hub, depot *fixture, moved revtree.RevisionID) {
	hub, depot = newServerFixture(t, ProfileServer), newDepot(t)
	hub.addBranch("a", []string{"crew"}, "1-a")
	moved, edited := hub.put("a", "moved", "other"), parsePath(t, "2-edit")[0]
	hub.addBranch("a", []string{"crew"}, "2-edit", "1-a")
	server := hub.db.WithAccess(depotAccess)
	require.NoError(t, copyDocument(t, server, depot.Handle, "a", true).Err)
	winner, err := hub.Resolve("a", []revtree.RevisionID{moved, edited}, newEdit("a", edited, "resolved", "crew"))
	require.NoError(t, err)
	if isDeletedFirst {
		depot.apply(Edit{ID: "a", Parent: moved, Deleted: true})
	}
	depot.apply(newStockEdit(t, []string{"crew"}, winner.String(), "2-edit"))
	return hub, depot, moved
}

func TestResolutionThatAStockPeerRepeatsIsNoDeleteConflict(t *testing.T) {
	for _, isDeletedFirst := range []bool{false, true} {
		for _, pullsFirst := range []bool{false, true} {
			hub, depot := repeatResolution(t, isDeletedFirst)
			server := hub.db.WithAccess(depotAccess)
			if pullsFirst {
				require.NoError(t, copyDocument(t, server, depot.Handle, "a", true).Err)
			}
			require.NoError(t, copyDocument(t, depot.Handle, server, "a", false).Err)
			require.NoError(t, copyDocument(t, server, depot.Handle, "a", true).Err)
			for _, node := range []*fixture{hub, depot} {
				node.requireCurrentChannels("a", "crew")
				node.requireDeleteConflict("a", false) // The deletion of one of two live leaves is a resolution too.
			}
		}
	}
}

func TestStockDeviceCorrectsItsHandoverUntilAnotherEdit(t *testing.T) {
	for expectedChannel, isEdited := range map[string]bool{"crew": false, "next": true} {
		hub := newServerFixture(t, ProfileServer)
		hub.addBranch("a", []string{"crew"}, "1-a")
		device := hub.db.WithAccess(handoverAccess)
		require.NoError(t, pushStockEdit(device, newStockEdit(t, []string{"next"}, "2-handover", "1-a")))
		if isEdited {
			hub.put("a", "started", "next")
		}
		require.NoError(t, pushStockEdit(device, newStockEdit(t, []string{"crew"}, "3-correction", "2-handover", "1-a")))
		hub.requireCurrentChannels("a", expectedChannel)
	}
}

func TestStockDeviceEditsAnOrderThatItCreatedAndHandedOverOffline(t *testing.T) {
	hub := newServerFixture(t, ProfileServer)
	device := hub.db.WithAccess(handoverAccess)
	require.NoError(t, pushStockEdit(device, newStockEdit(t, []string{"next"}, "2-handover", "1-a")))
	reader := hub.db.WithAccess(Access{Name: "reader", Read: []string{"next", "other"}, Write: []string{"other"}})
	requireForbiddenEdit(t, reader, newStockEdit(t, []string{"next"}, "3-x", "2-handover", "1-a"))
	require.NoError(t, pushStockEdit(device, newStockEdit(t, []string{"next"}, "3-edit", "2-handover", "1-a")))
	hub.requireCurrentChannels("a", "next")
	require.ErrorIs(t, device.View("a", nil), ErrNotFound)
}

func TestReaderGainsNoWriteAccessToAHandedOverOrderThroughADepot(t *testing.T) {
	hub := newServerFixture(t, ProfileServer)
	require.NoError(t, pushStockEdit(hub.db.WithAccess(handoverAccess), newStockEdit(t, []string{"next"}, "2-handover", "1-a")))
	reader := Access{Name: "reader", Read: []string{"next", "other"}, Write: []string{"other"}}
	edit := newStockEdit(t, []string{"other"}, "3-x", "2-handover", "1-a")
	require.ErrorIs(t, forwardStockEdit(t, newForeignDepot(t), hub.db.WithAccess(foreignDepotAccess), reader, edit), ErrForbidden)
}

func TestRepeatedResolutionIsNoDeleteConflictAfterAnEdit(t *testing.T) {
	hub, depot := repeatResolution(t, false)
	depot.put("a", "edited", "crew")
	require.NoError(t, copyDocument(t, depot.Handle, hub.db.WithAccess(depotAccess), "a", false).Err)
	hub.requireDeleteConflict("a", false)
}

// A former crew can compute the id of a move that changed only the channels.
func TestFormerCrewCannotCorrectAServersMove(t *testing.T) {
	hub := newServerFixture(t, ProfileServer)
	first, move := hub.put("a", "order", "crew"), hub.put("a", "order", "next")
	requireForbiddenEdit(t, hub.db.WithAccess(handoverAccess), newStockEdit(t, []string{"crew"}, "3-back", move.String(), first.String()))
	hub.requireCurrentChannels("a", "next")
}

func TestFormerCrewCannotCorrectAnotherClientsMove(t *testing.T) {
	hub := newServerFixture(t, ProfileServer)
	hub.addBranch("a", []string{"crew"}, "1-a")
	dispatcher := hub.db.WithAccess(Access{Name: "dispatcher", Read: []string{"crew", "next"}, Write: []string{"crew", "next"}})
	require.NoError(t, pushStockEdit(dispatcher, newStockEdit(t, []string{"next"}, "2-move", "1-a")))
	requireForbiddenEdit(t, hub.db.WithAccess(handoverAccess), newStockEdit(t, []string{"crew"}, "3-back", "2-move", "1-a"))
	hub.requireCurrentChannels("a", "next")
}

func TestFormerCrewCannotTakeAnOrderBackThroughItsDepot(t *testing.T) {
	hub, depot, first := newDepotAfterRemoval(t, true)
	edit := newStockEdit(t, []string{"crew"}, "3-back", hub.getLeaves("a")[0].String(), first.String())
	require.ErrorIs(t, forwardStockEdit(t, depot, hub.db.WithAccess(depotAccess), buildCrewAccess("crew"), edit), ErrForbidden)
	require.ErrorIs(t, hub.db.WithAccess(buildCrewAccess("crew")).View("a", func(*Document) error { return nil }), ErrNotFound)
}

func TestSplitStockPushWithTwoTombstonesRoutesLikeOneRequest(t *testing.T) {
	crew := []string{"crew"}
	pushes := [][]Edit{
		{newStockEdit(t, nil, "3-r3", "2-r1", "1-r0"), newStockEdit(t, crew, "2-r2", "1-r0")},
		{
			newStockEdit(t, []string{"other"}, "5-r7", "4-r6", "3-r5", "2-r2", "1-r0"),
			newStockEdit(t, crew, "5-r8", "4-r6", "3-r5", "2-r2", "1-r0"),
			newStockEdit(t, []string{"third"}, "3-r4", "2-r2", "1-r0"),
		},
		{
			newStockEdit(t, nil, "4-r10", "3-r4", "2-r2", "1-r0"),
			newStockEdit(t, nil, "6-r9", "5-r7", "4-r6", "3-r5", "2-r2", "1-r0"),
			newStockEdit(t, crew, "6-r11", "5-r8", "4-r6", "3-r5", "2-r2", "1-r0"),
		},
	}
	routePushes := func(editsPerRequest int) (channels []string) {
		server := newServerFixture(t, ProfileServer)
		for _, edits := range pushes {
			var offered []string
			for _, edit := range edits {
				offered = append(offered, edit.Path[0].String())
			}
			offerRevisions(t, server.Handle, offered...)
			for request := range slices.Chunk(edits, editsPerRequest) {
				results, err := server.Write(request)
				require.NoError(t, err)
				for _, result := range results {
					require.NoError(t, result.Err)
				}
			}
		}
		require.NoError(t, server.View("a", func(d *Document) error {
			channels = slices.Clone(d.State.CurrentChannels())
			return nil
		}))
		return channels
	}
	if split, joined := routePushes(1), routePushes(3); !slices.Equal(split, joined) {
		t.Errorf("the split push routes to %v, expected %v as in one request", split, joined)
	}
}

func TestReaderTakesNoOrderInADeleteConflictThroughADepot(t *testing.T) {
	hub := newServerFixture(t, ProfileServer)
	hub.addBranch("a", []string{"crew"}, "1-a")
	hub.apply(newStockEdit(t, nil, "3-t", "2-b", "1-a"))
	require.NoError(t, pushStockEdit(hub.db.WithAccess(buildAccess("crew")), newStockEdit(t, []string{"crew"}, "2-edit", "1-a")))
	reader := Access{Name: "reader", Read: []string{"crew", "other"}, Write: []string{"other"}}
	edit := newStockEdit(t, []string{"other"}, "3-x", "2-b", "1-a")
	_ = forwardStockEdit(t, newForeignDepot(t), hub.db.WithAccess(foreignDepotAccess), reader, edit) // A refusal is correct.
	hub.requireCurrentChannels("a", "crew")
}

func TestSharedGrantOfACreatorOpensNoOrder(t *testing.T) {
	hub := newServerFixture(t, ProfileServer)
	creator := Access{Name: "creator", Read: []string{"bulletins", "crew"}, Write: []string{"bulletins", "crew", "next"}}
	require.NoError(t, pushStockEdit(hub.db.WithAccess(creator), newStockEdit(t, []string{"next"}, "2-b", "1-a")))
	requireForbiddenEdit(t, hub.db.WithAccess(buildAccess("bulletins", "third")), newStockEdit(t, []string{"third"}, "1-x"))
}

// Such a tablet requests a creation, which counts as an edit of the existing document.
func TestStockPushToATabletWithoutTheDocumentMovesNothing(t *testing.T) {
	hub, tablet := newHub(t), newFixture(t)
	hub.addBranch("a", []string{"other"}, "1-a")
	tablet.addBranch("a", []string{"crew"}, "3-c", "2-b", "1-a")
	require.NoError(t, copyDocument(t, tablet.Handle, hub.Handle, "a", false).Err)
	requireEqual(t, "leaves", hub.getLeaves("a"), tablet.getLeaves("a"))
	hub.requireCurrentChannels("a", "other")
	require.NoError(t, hub.View("a", func(d *Document) error {
		requireEqual(t, "HasChannelConflict", d.State.Conflicts().HasChannelConflict, true)
		return nil
	}))
}
