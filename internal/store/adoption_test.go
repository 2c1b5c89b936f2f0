package store

import (
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/test/require"
)

func TestHolderOfAMigratedTombstoneSuppliesItsChannels(t *testing.T) {
	hub := newFixture(t)
	hub.apply(newStockEdit(t, nil, "2-t", "1-a"))
	requireForbiddenEdit(t, hub.db.WithAccess(buildAccess("other")), newStockEdit(t, []string{"other"}, "2-x", "1-x"))
	requireEqual(t, "feed of a crew that shares no revision", scanAll(t, hub.Handle, "other"), nil)

	_, err := writeEdit(hub.db.WithAccess(buildAccess("crew")), newStockEdit(t, []string{"crew"}, "1-a"))
	require.NoError(t, err)
	requireEqual(t, "leaves", hub.getLeaves("a"), parsePath(t, "2-t"))
	requireEqual(t, "feed of the holder", getIDs(scanAll(t, hub.db.WithAccess(buildAccess("crew")), "")), []string{"a"})

	editor := hub.db.WithAccess(buildAccess("second"))
	_, err = writeEdit(editor, newStockEdit(t, []string{"second"}, "2-b", "1-a"))
	require.NoError(t, err)
	require.NoError(t, editor.View("a", func(d *Document) error {
		requireEqual(t, "HasDeleteConflict", d.State.HasDeleteConflict(), true)
		return nil
	}))
	_, err = writeEdit(hub.db.WithAccess(buildAccess("other")), newStockEdit(t, []string{"other"}, "2-x", "1-a"))
	require.NoError(t, err)
	hub.requireCurrentChannels("a", "second")
}

func TestDepotSuppliesTheChannelsOfAMigratedTombstone(t *testing.T) {
	hub, depot := newFixture(t), newFixture(t)
	hub.apply(newStockEdit(t, nil, "2-t", "1-a"))
	depot.addBranch("a", []string{"crew"}, "1-a")
	server := hub.db.WithAccess(Access{Name: "depot", Read: []string{"crew"}, WriteAll: true, Tier: TierDepot})
	require.NoError(t, copyDocument(t, depot.Handle, server, "a", false).Err)
	require.NoError(t, copyDocument(t, server, depot.Handle, "a", true).Err)
	requireEqual(t, "leaves of the depot", depot.getLeaves("a"), parsePath(t, "2-t"))
}

func TestTombstoneWithKnownRoutingAdoptsNoChannel(t *testing.T) {
	for _, channels := range [][]string{{}, {"other"}} {
		hub := newFixture(t)
		hub.addBranch("a", channels, "1-a")
		hub.apply(newStockEdit(t, nil, "2-t", "1-a"))
		requireForbiddenEdit(t, hub.db.WithAccess(buildAccess("crew")), newStockEdit(t, []string{"crew"}, "2-b", "1-a"))
	}
}

// uploadEdit delivers a stock device's edit to server, as a write or through a Coppice node.
func uploadEdit(t *testing.T, server *Handle, edit Edit, isMerged bool) (err error) {
	if !isMerged {
		_, err = writeEdit(server, edit)
		return err
	}
	device := newFixture(t)
	device.apply(edit)
	return copyDocument(t, device.Handle, server, "a", false).Err
}

// runWriteAndMerge runs test with each value of the parameter isMerged of uploadEdit.
func runWriteAndMerge(t *testing.T, test func(t *testing.T, hub *fixture, isMerged bool)) {
	t.Run("write", func(t *testing.T) { test(t, newServerFixture(t, ProfileServer), false) })
	t.Run("merge", func(t *testing.T) { test(t, newServerFixture(t, ProfileServer), true) })
}

func TestFormerHolderOfAMigratedLiveDocumentUploadsItsEdit(t *testing.T) {
	for name, channels := range map[string][]string{"edit": {"crew"}, "deletion": nil, "edit with a removed channel": {"crew", "office"}} {
		t.Run(name, func(t *testing.T) {
			runWriteAndMerge(t, func(t *testing.T, hub *fixture, isMerged bool) {
				hub.addBranch("a", []string{"other"}, "2-m", "1-a")
				former := hub.db.WithAccess(buildAccess("crew"))
				require.NoError(t, uploadEdit(t, former, newStockEdit(t, channels, "3-z", "2-b", "1-a"), isMerged))
				requireEqual(t, "leaf count", len(hub.getLeaves("a")), 2)
				hub.requireCurrentChannels("a", "other")
				require.ErrorIs(t, former.View("a", nil), ErrNotFound)
			})
		})
	}
}

func TestOnlyAnUnseenRevisionProvesAFormerHolder(t *testing.T) {
	runWriteAndMerge(t, func(t *testing.T, hub *fixture, isMerged bool) {
		hub.addBranch("a", []string{"other"}, "2-m", "1-a")
		stranger := hub.db.WithAccess(buildAccess("crew"))
		require.ErrorIs(t, uploadEdit(t, stranger, newStockEdit(t, []string{"crew"}, "2-b", "1-x"), isMerged), ErrForbidden)
		require.ErrorIs(t, uploadEdit(t, stranger, newStockEdit(t, []string{"crew"}, "3-b", "2-m", "1-a"), isMerged), ErrForbidden)
		reader := hub.db.WithAccess(Access{Name: "reader", Read: []string{"crew", "other"}, Write: []string{"crew"}})
		require.ErrorIs(t, uploadEdit(t, reader, newStockEdit(t, []string{"crew"}, "2-b", "1-a"), isMerged), ErrForbidden)
		requireEqual(t, "feed of the stranger", scanAll(t, hub.Handle, "crew"), nil)
	})
}

func TestAdoptedChannelDoesNotReadAnotherChannelsEdit(t *testing.T) {
	for _, arrival := range []string{"write", "trusted write", "merge", "trusted merge"} {
		t.Run(arrival, func(t *testing.T) {
			hub, device := newFixture(t), newFixture(t)
			hub.apply(newStockEdit(t, nil, "3-t", "2-b", "1-a"))
			former, current := hub.db.WithAccess(buildAccess("former")), hub.db.WithAccess(buildAccess("current"))
			_, err := writeEdit(former, newStockEdit(t, []string{"former"}, "1-a"))
			require.NoError(t, err)
			writer, edit := current, newStockEdit(t, []string{"current"}, "3-c", "2-b", "1-a")
			if strings.HasPrefix(arrival, "trusted") {
				writer = hub.Handle
			}
			if device.apply(edit); strings.HasSuffix(arrival, "merge") {
				err = copyDocument(t, device.Handle, writer, "a", false).Err
			} else {
				_, err = writeEdit(writer, edit)
			}
			require.NoError(t, err)
			checkReaders := func() {
				t.Helper()
				require.NoError(t, current.View("a", func(*Document) error { return nil }))
				require.ErrorIs(t, former.View("a", func(*Document) error { return nil }), ErrNotFound)
			}
			checkReaders()
			_, err = writeEdit(former, newStockEdit(t, []string{"former"}, "4-z", "3-z", "2-z", "1-a"))
			require.NoError(t, err)
			checkReaders()
		})
	}
}

func TestHolderOfAMigratedTombstoneUploadsAnEditWithAnUngrantedChannel(t *testing.T) {
	runWriteAndMerge(t, func(t *testing.T, hub *fixture, isMerged bool) {
		hub.apply(newStockEdit(t, nil, "2-t", "1-a"))
		crew, both := hub.db.WithAccess(buildAccess("crew")), []string{"crew", "office"}
		require.NoError(t, uploadEdit(t, crew, newStockEdit(t, both, "2-b", "1-a"), isMerged))
		hub.requireDeleteConflict("a", true)
		hub.requireCurrentChannels("a", "crew")

		// Neither a move nor a resolution by the crew publishes the document in the other channel.
		tablet := newSubscriber(t, hub, "crew")
		tablet.put("a", "moved", "office")
		require.NoError(t, copyDocument(t, tablet.Handle, crew, "a", false).Err)
		hub.requireCurrentChannels("a", "crew")
		resolve := func(h *Handle) {
			t.Helper()
			winner := hub.getLeaves("a")[0]
			_, err := h.Resolve("a", []revtree.RevisionID{winner}, newEdit("a", winner, "resolved", both...))
			require.NoError(t, err)
		}
		resolve(crew)
		hub.requireCurrentChannels("a", "crew")
		requireForbiddenEdit(t, hub.db.WithAccess(buildAccess("office")), newStockEdit(t, []string{"office"}, "2-x", "1-x"))

		resolve(hub.Handle)
		hub.requireCurrentChannels("a", both...)
	})
}

func TestDeviceConfirmsNoChannelWithoutItsGrant(t *testing.T) {
	hub, forger := newServerFixture(t, ProfileServer), newServerFixture(t, ProfileServer)
	hub.apply(newStockEdit(t, nil, "2-t", "1-a"))
	crew := hub.db.WithAccess(buildAccess("crew"))
	require.NoError(t, uploadEdit(t, crew, newStockEdit(t, []string{"crew", "office"}, "2-b", "1-a"), false))
	require.NoError(t, copyDocument(t, hub.Handle, forger.Handle, "a", true).Err)
	forger.put("a", "moved", "office")
	forger.requireCurrentChannels("a", "office")
	require.ErrorIs(t, copyDocument(t, forger.Handle, crew, "a", false).Err, ErrForbidden)
}

func TestFormerHolderThatEditsAMigratedTombstoneFirstReadsNoLaterEdit(t *testing.T) {
	type upload struct {
		channel string
		path    []string
	}
	formerEdit, currentEdit := upload{"former", []string{"4-z", "3-z", "2-z", "1-a"}}, upload{"current", []string{"3-c", "2-b", "1-a"}}
	for name, uploads := range map[string][]upload{
		"after the adoption":  {{"current", []string{"2-b", "1-a"}}, formerEdit, currentEdit},
		"before the adoption": {formerEdit, currentEdit},
		"last":                {currentEdit, formerEdit},
		"beside a deletion":   {formerEdit, {"former", []string{"6-y", "5-y", "4-z"}}, currentEdit, {"former", []string{"5-x", "4-z"}}},
	} {
		t.Run(name, func(t *testing.T) {
			runWriteAndMerge(t, func(t *testing.T, hub *fixture, isMerged bool) {
				hub.apply(newStockEdit(t, nil, "3-t", "2-b", "1-a"))
				for _, upload := range uploads {
					edit := newStockEdit(t, []string{upload.channel}, upload.path...)
					edit.Deleted = upload.path[0] == "6-y"
					require.NoError(t, uploadEdit(t, hub.db.WithAccess(buildAccess(upload.channel)), edit, isMerged))
				}
				hub.requireCurrentChannels("a", "current")
				hub.requireDeleteConflict("a", true)
			})
		})
	}
}

func TestHubsAgreeOnTheLastHolderOfAMigratedTombstone(t *testing.T) {
	first, second := newServerFixture(t, ProfileServer), newServerFixture(t, ProfileServer)
	first.apply(newStockEdit(t, nil, "3-t", "2-b", "1-a"))
	require.NoError(t, copyDocument(t, first.Handle, second.Handle, "a", true).Err)
	require.NoError(t, uploadEdit(t, first.db.WithAccess(buildAccess("former")), newStockEdit(t, []string{"former"}, "2-z", "1-a"), false))
	require.NoError(t, uploadEdit(t, second.db.WithAccess(buildAccess("current")), newStockEdit(t, []string{"current"}, "3-c", "2-b", "1-a"), false))
	transfer := readTransfer(t, second.Handle, TransferRequest{ID: "a"}, nil)
	require.NoError(t, copyDocument(t, first.Handle, second.Handle, "a", true).Err)
	require.NoError(t, mergeIncoming(t, first.Handle, Incoming{ID: "a", Transfer: transfer.Data}, true).Err)
	first.requireCurrentChannels("a", "current")
	second.requireCurrentChannels("a", "current")
}

func TestServersMoveOfAMigratedTombstoneHoldsAgainstALaterFork(t *testing.T) {
	hub := newServerFixture(t, ProfileServer)
	hub.apply(newStockEdit(t, nil, "3-t", "2-b", "1-a"))
	require.NoError(t, uploadEdit(t, hub.db.WithAccess(buildAccess("former")), newStockEdit(t, []string{"former"}, "2-z", "1-a"), false))
	hub.put("a", "dispatched", "third")
	require.NoError(t, uploadEdit(t, hub.db.WithAccess(buildAccess("current")), newStockEdit(t, []string{"current"}, "3-c", "2-b", "1-a"), false))
	hub.requireCurrentChannels("a", "third")
}

func TestSecondHubTakesAnAdoptedChannelForNoMove(t *testing.T) {
	runWriteAndMerge(t, func(t *testing.T, hub *fixture, isMerged bool) {
		second := newServerFixture(t, ProfileServer)
		hub.addBranch("a", []string{"current"}, "2-m", "1-a")
		hub.deleteWinner("a")
		require.NoError(t, copyDocument(t, hub.Handle, second.Handle, "a", true).Err)
		require.NoError(t, uploadEdit(t, hub.db.WithAccess(buildAccess("former")), newStockEdit(t, nil, "2-z", "1-a"), isMerged))
		require.NoError(t, copyDocument(t, hub.Handle, second.Handle, "a", true).Err)
		hub.requireCurrentChannels("a", "current")
		second.requireCurrentChannels("a", "current")
	})
}

func TestAttestationProvesTheConfirmationOfAChannel(t *testing.T) {
	both := []string{"crew", "office"}
	for name, confirm := range map[string]func(hub *fixture){
		"move": func(hub *fixture) { hub.put("a", "moved", "crew", "office", "urgent") },
		"adoption": func(hub *fixture) {
			require.NoError(t, uploadEdit(t, hub.db.WithAccess(buildAccess("office")), newStockEdit(t, both, "1-a"), false))
		},
	} {
		t.Run(name, func(t *testing.T) {
			lost, survivor := newServerFixture(t, ProfileServer), newServerFixture(t, ProfileServer)
			lost.apply(newStockEdit(t, nil, "2-t", "1-a"))
			require.NoError(t, uploadEdit(t, lost.db.WithAccess(buildAccess("crew")), newStockEdit(t, both, "2-b", "1-a"), false))
			require.NoError(t, copyDocument(t, lost.Handle, survivor.Handle, "a", true).Err)
			attest := func() *Handle {
				transfer := readTransfer(t, lost.db.WithAccess(buildAccess("crew")), TransferRequest{ID: "a"}, nil)
				attestation := Attestation{Signer: lost.Access(), History: transfer.History, AssignmentNumber: transfer.AssignmentNumber}
				return survivor.db.WithAccess(buildAccess("crew")).WithAttestations(func(string) []Attestation { return []Attestation{attestation} })
			}
			earlier := attest()
			confirm(lost)
			tablet := newSubscriber(t, lost, "crew")
			require.ErrorIs(t, copyDocument(t, tablet.Handle, earlier, "a", false).Err, ErrForbidden)
			require.NoError(t, copyDocument(t, tablet.Handle, attest(), "a", false).Err)
		})
	}
}

func TestCarrierConfirmsNoChannelOfAnothersEdit(t *testing.T) {
	for name, access := range map[string]Access{
		"hub in a one-shot sync": FullAccess,
		"tablet":                 {Name: "carrier", Read: []string{"crew"}, Write: []string{"crew", "secret"}},
	} {
		t.Run(name, func(t *testing.T) {
			first, second := newServerFixture(t, ProfileServer), newServerFixture(t, ProfileServer)
			first.apply(newStockEdit(t, nil, "2-t", "1-a"))
			require.NoError(t, copyDocument(t, first.Handle, second.Handle, "a", true).Err)
			require.NoError(t, uploadEdit(t, first.db.WithAccess(buildAccess("crew")), newStockEdit(t, []string{"secret"}, "2-b", "1-a"), false))
			require.NoError(t, copyDocument(t, first.Handle, second.db.WithAccess(access), "a", false).Err)
			require.NoError(t, copyDocument(t, second.Handle, first.Handle, "a", false).Err)
			first.requireCurrentChannels("a", "crew")
			second.requireCurrentChannels("a", "crew")
		})
	}
}

func TestSecondHubKeepsAMigratedTombstoneOpenToItsLastHolder(t *testing.T) {
	first, second := newServerFixture(t, ProfileServer), newServerFixture(t, ProfileServer)
	first.apply(newStockEdit(t, nil, "5-t", "4-d", "3-c", "2-b", "1-a"))
	exchangeStates := func() {
		require.NoError(t, copyDocument(t, first.Handle, second.Handle, "a", true).Err)
		require.NoError(t, copyDocument(t, second.Handle, first.Handle, "a", true).Err)
	}
	exchangeStates()
	require.NoError(t, uploadEdit(t, first.db.WithAccess(buildAccess("former")), newStockEdit(t, nil, "2-z", "1-a"), false))
	exchangeStates()
	last := first.db.WithAccess(buildAccess("last"))
	require.NoError(t, uploadEdit(t, last, newStockEdit(t, []string{"last"}, "2-b", "1-a"), false))
	exchangeStates()
	require.NoError(t, last.View("a", func(*Document) error { return nil }))
	require.NoError(t, uploadEdit(t, last, newStockEdit(t, []string{"last"}, "4-e", "3-c", "2-b", "1-a"), false))
	exchangeStates()
	second.requireCurrentChannels("a", "last")
}

// One depot has only a tombstone of the document, which a device has adopted there.
func TestAdoptionElsewhereTakesNoLiveDocumentFromItsCrew(t *testing.T) {
	hub, depot := newServerFixture(t, ProfileServer), newServerFixture(t, ProfileDepot)
	hub.addBranch("a", []string{"crew"}, "1-a")
	depot.apply(newStockEdit(t, nil, "3-t", "2-x", "1-x"))
	require.NoError(t, uploadEdit(t, depot.db.WithAccess(buildAccess("other")), newStockEdit(t, []string{"crew"}, "2-y", "1-x"), true))
	tablet := newSubscriber(t, hub, "crew", "other")
	require.NoError(t, copyDocument(t, depot.Handle, tablet.Handle, "a", true).Err)
	require.NoError(t, copyDocument(t, tablet.Handle, hub.db.WithAccess(buildAccess("crew", "other")), "a", false).Err)
	hub.requireCurrentChannels("a", "crew")
}

func TestMigratedTombstoneOverrulesNoCreationThatADepotHasJoinedWithIt(t *testing.T) {
	hub, depot := newServerFixture(t, ProfileServer), newDepot(t)
	hub.apply(newStockEdit(t, nil, "2-t", "1-a"))
	depot.addBranch("a", []string{"crew", "other"}, "1-a")
	depot.apply(newStockEdit(t, nil, "2-t", "1-a"))
	depot.apply(newStockEdit(t, []string{"crew"}, "1-b"))
	server := hub.db.WithAccess(Access{Name: "depot", ReadAll: true, WriteAll: true, Tier: TierDepot})
	require.NoError(t, copyDocument(t, depot.Handle, server, "a", false).Err)
	hub.requireCurrentChannels("a", "crew", "other")
}

func TestSecondHubPublishesNothingInAnUnconfirmedChannel(t *testing.T) {
	first, second := newServerFixture(t, ProfileServer), newServerFixture(t, ProfileServer)
	first.apply(newStockEdit(t, nil, "2-t", "1-a"))
	require.NoError(t, copyDocument(t, first.Handle, second.Handle, "a", true).Err)
	require.NoError(t, uploadEdit(t, first.db.WithAccess(buildAccess("crew")), newStockEdit(t, []string{"secret"}, "2-b", "1-a"), false))
	for range 2 {
		require.NoError(t, copyDocument(t, first.Handle, second.Handle, "a", true).Err)
		require.NoError(t, copyDocument(t, second.Handle, first.Handle, "a", true).Err)
		first.requireCurrentChannels("a", "crew")
		second.requireCurrentChannels("a", "crew")
	}
}

func TestSecondHubKeepsAMigratedDocumentWithTheCrewThatDeletedItsLaterFork(t *testing.T) {
	first, second := newServerFixture(t, ProfileServer), newServerFixture(t, ProfileServer)
	first.apply(newStockEdit(t, nil, "3-t", "2-b", "1-a"))
	require.NoError(t, copyDocument(t, first.Handle, second.Handle, "a", true).Err)
	last := first.db.WithAccess(buildAccess("last"))
	require.NoError(t, uploadEdit(t, first.db.WithAccess(buildAccess("former")), newStockEdit(t, []string{"former"}, "2-f", "1-a"), false))
	require.NoError(t, uploadEdit(t, last, newStockEdit(t, []string{"last"}, "3-l", "2-b", "1-a"), false))
	require.NoError(t, uploadEdit(t, last, newStockEdit(t, nil, "4-l", "3-l"), false))
	require.NoError(t, copyDocument(t, first.Handle, second.Handle, "a", true).Err)
	second.requireCurrentChannels("a", "last")
}
