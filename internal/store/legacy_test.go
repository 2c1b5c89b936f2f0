package store

import (
	"testing"

	"github.com/portmere/coppice/internal/legacy"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/routing"
	"github.com/portmere/coppice/test/require"
)

// pushAlteredState pushes the document "a" of source after alter has changed a copy of it.
func pushAlteredState(t *testing.T, source *fixture, target *Handle, alter func(*revtree.State)) error {
	t.Helper()
	var transfer []byte
	require.NoError(t, source.View("a", func(d *Document) (err error) {
		state := d.State.Clone()
		alter(state)
		transfer, err = revtree.AppendTransfer(nil, state, nil, revtree.TransferOptions{LoadBody: d.loadBody})
		return err
	}))
	return mergeIncoming(t, target, Incoming{ID: "a", Transfer: transfer}, false).Err
}

// buildLegacyAlteration gives a state the encoding of release 0.4.0, with numbers as its reserved numbers.
func buildLegacyAlteration(numbers map[string]uint64) func(*revtree.State) {
	return func(state *revtree.State) {
		state.SetRouting(routing.State{})
		for name, number := range numbers {
			state.RaiseReservedNumber(name, number)
		}
	}
}

// requireAssignment also requires that a tablet of 0.4.0 derives the same from the register.
func (f *fixture) requireAssignment(expectedNumber uint64, expectedChannels ...string) {
	f.t.Helper()
	require.NoError(f.t, f.View("a", func(d *Document) error {
		states := map[string]routing.State{"stored": d.State.Routing(), "derived": legacy.DeriveRouting(legacy.DescribeState(d.State), nil, false)}
		for _, name := range []string{"stored", "derived"} { // An expected failure names the first message.
			state := states[name]
			requireEqual(f.t, name+" number", state.Current().Number, expectedNumber)
			requireEqual(f.t, name+" channels", state.Channels(), expectedChannels)
		}
		return nil
	}))
}

var dispatchAccess = Access{Name: "tablet", Read: []string{"crew"}, Write: []string{"crew", "other"}}

func TestMigratedMoveOfADeviceHasABoundedNumber(t *testing.T) {
	for name, test := range map[string]struct{ claimedNumber, expectedNumber uint64 }{
		"three moves":               {3, 3},
		"many moves on a server":    {routing.HubStep - 1, routing.MaxMigratedStep},
		"an unknown write on a hub": {routing.HubStep + 1, 0},
		"the highest number":        {routing.MaxNumber, 0},
	} {
		for _, hasRouting := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				hub := newHub(t)
				hub.put("a", "1", "crew")
				tablet := newSubscriber(t, hub, "crew")
				tablet.put("a", "2", "other")
				alter := buildLegacyAlteration(map[string]uint64{"other": 2 * test.claimedNumber})
				if hasRouting {
					alter = func(state *revtree.State) {
						move := routing.Assignment{Number: test.claimedNumber, Channels: []string{"other"}, IsMigrated: true, Time: 1}
						state.SetRouting(routing.Join(state.Routing(), routing.State{History: move.Channels, Assignments: []routing.Assignment{move}}))
					}
				}
				err := pushAlteredState(t, tablet, hub.db.WithAccess(dispatchAccess), alter)
				if test.expectedNumber == 0 {
					require.ErrorIs(t, err, ErrForbidden)
					hub.requireAssignment(0, "crew")
				} else {
					require.NoError(t, err)
					hub.requireAssignment(test.expectedNumber, "other")
				}
			})
		}
	}
}

func TestMigratedMoveNeedsTheWriteGrantOfItsTarget(t *testing.T) {
	hub := newHub(t)
	hub.put("a", "1", "crew")
	tablet := newSubscriber(t, hub, "crew")
	tablet.put("a", "2", "other")
	err := pushAlteredState(t, tablet, hub.db.WithAccess(buildCrewAccess("crew")), buildLegacyAlteration(map[string]uint64{"other": 2}))
	require.ErrorIs(t, err, ErrForbidden)
	hub.requireAssignment(0, "crew")
}

func TestFormerHolderRegainsNothingByItsRegister(t *testing.T) {
	const aboveHubMove = 2*routing.HubStep + 2
	for name, numbers := range map[string]map[string]uint64{
		"a move after the hub's":      {"other": 2 * routing.HubStep, "crew": aboveHubMove},
		"a server's move":             {"other": 2 * routing.HubStep, "crew": 2*routing.HubStep + 256},
		"a forced number in advance":  {"crew": aboveHubMove, "\xffforced": aboveHubMove + 100},
		"the rank of the restatement": {"crew": aboveHubMove, "\xferank/131075/other": aboveHubMove + 1},
		"the highest register":        {"crew": revtree.MaxAssignmentNumber, "\xferank/281474976710655/crew": 3},
	} {
		t.Run(name, func(t *testing.T) {
			hub := newHub(t)
			hub.put("a", "1", "crew")
			tablet, former := newSubscriber(t, hub, "crew"), hub.db.WithAccess(dispatchAccess)
			hub.put("a", "secret", "other")
			tablet.put("a", "offline", "crew")
			if err := pushAlteredState(t, tablet, former, buildLegacyAlteration(numbers)); err != nil {
				require.ErrorIs(t, err, ErrForbidden)
			}
			hub.requireAssignment(routing.HubStep, "other")
			require.ErrorIs(t, former.View("a", nil), ErrNotFound)
		})
	}
}

// The first creator may write the channel "other" and not read it, and takes its document back.
func TestCreationOfAnOldTabletDoesNotJoinAnotherCrewsDocument(t *testing.T) {
	hub, first, second := newHub(t), newFixture(t), newFixture(t)
	for _, channel := range []string{"other", "crew"} {
		first.put("a", channel, channel)
		require.NoError(t, copyDocument(t, first.Handle, hub.db.WithAccess(dispatchAccess), "a", false).Err)
	}
	hub.requireCurrentChannels("a", "crew")
	second.put("a", "secret", "other")
	require.ErrorIs(t, pushAlteredState(t, second, hub.db.WithAccess(buildCrewAccess("other")), buildLegacyAlteration(nil)), ErrForbidden)
	requireEqual(t, "leaves", hub.getLeaves("a"), first.getLeaves("a"))
}

func TestOldTabletsOfOneCrewCreateOneDocument(t *testing.T) {
	hub := newHub(t)
	for _, name := range []string{"first", "second"} {
		tablet, access := newFixture(t), buildCrewAccess("crew")
		tablet.put("a", name, "crew")
		access.Name = name
		require.NoError(t, pushAlteredState(t, tablet, hub.db.WithAccess(access), buildLegacyAlteration(nil)))
	}
	requireEqual(t, "leaf count", len(hub.getLeaves("a")), 2)
}

// The tablet has joined a deletion with an edit, and cannot tell which of its tombstones is that deletion.
func TestOldTabletDoesNotTurnAResolutionIntoADeletion(t *testing.T) {
	hub := newHub(t)
	hub.put("a", "1", "crew")
	hub.addBranch("a", []string{"crew"}, "1-0")
	hub.apply(Edit{ID: "a", Parent: hub.getLeaves("a")[1], Deleted: true, Body: []byte("{}")})
	tablet := newSubscriber(t, hub, "crew")
	tablet.put("a", "edited", "crew")
	deletion := hub.apply(Edit{ID: "a", Parent: hub.getLeaves("a")[0], Deleted: true, Body: []byte("{}")})
	copyDocument(t, hub.Handle, tablet.Handle, "a", true)
	require.NoError(t, pushAlteredState(t, tablet, hub.db.WithAccess(dispatchAccess), buildLegacyAlteration(map[string]uint64{"\xffdelete": 1})))
	require.NoError(t, hub.View("a", func(d *Document) error {
		requireEqual(t, "Deletions", d.State.Routing().Deletions, []routing.Deletion{{Revision: deletion.RoutingRevision()}})
		return nil
	}))
}

// The hub has lost the document, whose history has the channel "crew" from an overruled branch.
func TestMigratedDocumentDoesNotJoinALaterCreationInAnotherChannel(t *testing.T) {
	hub, creator, holder := newHub(t), newFixture(t), newFixture(t)
	creator.put("a", "created again", "crew")
	require.NoError(t, copyDocument(t, creator.Handle, hub.db.WithAccess(buildCrewAccess("crew")), "a", false).Err)
	copyDocument(t, creator.Handle, holder.Handle, "a", true)
	holder.put("a", "secret", "other")
	access := Access{Name: "holder", ReadAll: true, WriteAll: true}
	require.ErrorIs(t, pushAlteredState(t, holder, hub.db.WithAccess(access), func(state *revtree.State) {
		state.SetRouting(routing.Normalize(routing.State{
			History: []string{"crew", "other"}, Assignments: []routing.Assignment{{Channels: []string{"other"}, IsFinal: true, IsMigrated: true}},
		}))
	}), ErrForbidden)
	requireEqual(t, "leaves", hub.getLeaves("a"), creator.getLeaves("a"))
}

func TestMoveOfAnOldTabletFollowsEitherOfTwoServersMoves(t *testing.T) {
	hub, depot, tablet := newHub(t), newFixture(t), newFixture(t)
	depot.put("a", "1", "site")
	copyDocument(t, depot.Handle, tablet.Handle, "a", true)
	depot.put("a", "moved by a depot", "crew", "site")
	require.NoError(t, pushAlteredState(t, depot, hub.Handle, buildLegacyAlteration(map[string]uint64{"crew": 256, "site": 256})))
	tablet.put("a", "moved by a hub", "crew")
	tablet.put("a", "handed over", "other")
	require.NoError(t, pushAlteredState(t, tablet, hub.db.WithAccess(dispatchAccess), buildLegacyAlteration(map[string]uint64{"crew": 256, "other": 258})))
	hub.requireAssignment(129, "other")
}

func TestOldTabletCarriesNoLeafOfAHubsMoveWithoutItsAssignment(t *testing.T) {
	first, second := newHub(t), newHub(t)
	first.put("a", "1", "site")
	copyDocument(t, first.Handle, second.Handle, "a", false)
	first.put("a", "moved first", "crew")
	second.put("a", "moved second", "other")
	tablet, access := newSubscriber(t, first, "crew"), Access{Name: "tablet", Read: []string{"crew", "site"}, Write: []string{"crew", "site"}}
	tablet.put("a", "edited", "crew")
	require.ErrorIs(t, pushAlteredState(t, tablet, second.db.WithAccess(access), buildLegacyAlteration(nil)), ErrForbidden)
	copyDocument(t, first.Handle, second.Handle, "a", false)
	require.NoError(t, pushAlteredState(t, tablet, second.db.WithAccess(access), buildLegacyAlteration(nil)))
	requireEqual(t, "winner", second.getLeaves("a")[0], tablet.getLeaves("a")[0])
}

func TestFormerGrantAdmitsAMigratedMove(t *testing.T) {
	hub, tablet := newHub(t), newFixture(t)
	hub.put("a", "1", "crew")
	copyDocument(t, hub.Handle, tablet.Handle, "a", true)
	tablet.put("a", "2", "other")
	buildAccess := func(channels ...string) Access { return Access{Name: "tablet", Read: channels, Write: channels} }
	server := hub.db.WithAccess(buildAccess("other")).WithFormerAccess(func() ([]Access, error) { return []Access{buildAccess("crew", "other")}, nil })
	require.NoError(t, pushAlteredState(t, tablet, server, buildLegacyAlteration(map[string]uint64{"other": 2})))
	hub.requireAssignment(1, "other")
}

func TestFormerGrantKeepsTheHistoryOfAMigratedHandover(t *testing.T) {
	hub, depot, tablet := newHub(t), newDepot(t), newFixture(t)
	depot.put("a", "1", "crew")
	copyDocument(t, depot.Handle, tablet.Handle, "a", true)
	tablet.put("a", "2", "office")
	depot.put("a", "edit at the depot", "crew")
	buildAccess := func(crew string) Access {
		return Access{Name: "tablet", Read: []string{crew}, Write: []string{crew, "office"}}
	}
	server := hub.db.WithAccess(buildAccess("other")).WithFormerAccess(func() ([]Access, error) { return []Access{buildAccess("crew")}, nil })
	require.NoError(t, pushAlteredState(t, tablet, server, buildLegacyAlteration(map[string]uint64{"office": 2})))
	require.NoError(t, pushWholeState(t, depot.Handle, hub.db.WithAccess(depotAccess), "a").Err)
	requireEqual(t, "leaf count", len(hub.getLeaves("a")), 2)
}

// pullRestatement returns a tablet with an unsent move of 0.4.0 to targetChannel. A leaf of another channel has made
// the hub restate the register above the entries of that move, and the tablet has pulled the result.
func pullRestatement(t *testing.T, targetChannel string) (hub, tablet *fixture) {
	hub, tablet = newHub(t), newFixture(t)
	oldTablet, creator := newFixture(t), newFixture(t)
	hub.put("a", "1", "crew", "site")
	copyDocument(t, hub.Handle, oldTablet.Handle, "a", true)
	oldTablet.put("a", "moved", targetChannel)
	require.NoError(t, pushAlteredState(t, oldTablet, tablet.Handle, buildLegacyAlteration(map[string]uint64{targetChannel: 2})))
	creator.put("a", "created again", "office")
	require.NoError(t, copyDocument(t, creator.Handle, hub.Handle, "a", false).Err)
	hub.requireAssignment(0, "crew", "site")
	require.NoError(t, copyDocument(t, hub.Handle, tablet.Handle, "a", true).Err)
	return hub, tablet
}

var moverAccess = Access{Name: "tablet", Read: []string{"crew"}, WriteAll: true}

func TestMigratedMoveHoldsAfterThePullOfARestatement(t *testing.T) {
	for name, targetChannel := range map[string]string{"to another channel": "other", "to one of the current channels": "site"} {
		t.Run(name, func(t *testing.T) {
			hub, tablet := pullRestatement(t, targetChannel)
			require.NoError(t, copyDocument(t, tablet.Handle, hub.db.WithAccess(moverAccess), "a", false).Err)
			hub.requireAssignment(1, targetChannel)
		})
	}
}

func TestMoveOfAnOldTabletHoldsAfterThePullOfARestatement(t *testing.T) {
	hub, tablet := pullRestatement(t, "other")
	require.NoError(t, pushAlteredState(t, tablet, hub.db.WithAccess(moverAccess), buildLegacyAlteration(nil)))
	hub.requireAssignment(1, "other")
}

func TestMoveOfAnOldTabletToACurrentChannelHoldsAfterThePullOfARestatement(t *testing.T) {
	hub, tablet := pullRestatement(t, "site")
	require.NoError(t, pushAlteredState(t, tablet, hub.db.WithAccess(moverAccess), buildLegacyAlteration(nil)))
	hub.requireAssignment(1, "site")
}

// A server of 0.5.0 has overruled a former crew's move to "other", and has written no mark. The hub then writes the same restatement.
func TestOldTabletDoesNotReviveAMoveThatAnOldServerHasOverruled(t *testing.T) {
	hub, carrier, mover := newHub(t), newFixture(t), newFixture(t)
	hub.put("a", "1", "site")
	copyDocument(t, hub.Handle, carrier.Handle, "a", true)
	copyDocument(t, hub.Handle, mover.Handle, "a", true)
	hub.put("a", "reassigned", "crew")
	carrier.put("a", "overruled", "other")
	mover.put("a", "moved", "office")
	const entry = 2*routing.HubStep + 2
	access := Access{Name: "office", Read: []string{"site"}, Write: []string{"site", "office"}}
	require.NoError(t, pushAlteredState(t, mover, hub.db.WithAccess(access), buildLegacyAlteration(map[string]uint64{"office": entry})))
	copyDocument(t, hub.Handle, carrier.Handle, "a", true)
	require.NoError(t, pushAlteredState(t, carrier, hub.db.WithAccess(moverAccess), buildLegacyAlteration(map[string]uint64{"other": entry, "crew": entry + 1})))
	hub.requireAssignment(routing.HubStep, "crew")
}

// Each hub overrules another former holder's move, and so writes the same restatement.
func TestOldTabletDoesNotReviveAMoveThatAnotherHubHasOverruled(t *testing.T) {
	first, second := newHub(t), newHub(t)
	movers := map[string]*fixture{"other": newFixture(t), "office": newFixture(t)}
	first.put("a", "1", "site")
	for _, mover := range movers {
		copyDocument(t, first.Handle, mover.Handle, "a", true)
	}
	first.put("a", "reassigned", "crew")
	copyDocument(t, first.Handle, second.Handle, "a", false)
	for channel, hub := range map[string]*fixture{"other": first, "office": second} {
		movers[channel].put("a", "moved", channel)
		access := Access{Name: channel, Read: []string{"site"}, Write: []string{"site", channel}}
		alter := buildLegacyAlteration(map[string]uint64{channel: 2*routing.HubStep + 2})
		require.NoError(t, pushAlteredState(t, movers[channel], hub.db.WithAccess(access), alter))
		hub.requireAssignment(routing.HubStep, "crew")
	}
	carrier := newFixture(t)
	copyDocument(t, first.Handle, carrier.Handle, "a", true)
	require.NoError(t, pushAlteredState(t, carrier, second.db.WithAccess(moverAccess), buildLegacyAlteration(nil)))
	second.requireAssignment(routing.HubStep, "crew")
}

// The hub has regained the document from a tablet that may not write its first channel, so its history lacks that channel.
func TestFormerHolderOfAMigratedDocumentGetsItsChannelByARelease(t *testing.T) {
	for name, access := range map[string]Access{"own channel": buildCrewAccess("crew"), "every channel": {Name: "holder", Read: []string{"crew"}, WriteAll: true}} {
		t.Run("the holder writes "+name, func(t *testing.T) {
			hub, holder, mover := newHub(t), newFixture(t), newFixture(t)
			mover.put("a", "1", "crew", "other")
			require.NoError(t, pushAlteredState(t, mover, holder.Handle, buildLegacyAlteration(nil)))
			mover.put("a", "moved", "other")
			require.NoError(t, pushAlteredState(t, mover, hub.db.WithAccess(buildCrewAccess("other")), buildLegacyAlteration(map[string]uint64{"other": 2})))

			require.ErrorIs(t, pushWholeState(t, holder.Handle, hub.db.WithAccess(access), "a").Err, ErrForbidden)
			records := hub.db.ListPendingRecords()
			requireEqual(t, "record count", len(records), 1)
			require.NoError(t, hub.db.ReleasePendingRecord(records[0].ID, false))
			require.NoError(t, pushWholeState(t, holder.Handle, hub.db.WithAccess(access), "a").Err)
			hub.requireCurrentChannels("a", "other")
			repeatedIDs, err := hub.db.WithAccess(access).RepeatRemovals([]string{"a"}, []string{"crew"})
			require.NoError(t, err)
			requireEqual(t, "repeated removals", repeatedIDs, []string{"a"})
		})
	}
}

// The depot has its own creation of the id, in the channel to which the tablet has moved the hub's document.
func TestMigratedMoveHoldsThroughADepotsCreationInItsTarget(t *testing.T) {
	hub, depot, tablet := newHub(t), newDepot(t), newFixture(t)
	tablet.put("a", "1", "crew")
	require.NoError(t, pushAlteredState(t, tablet, hub.Handle, buildLegacyAlteration(nil)))
	tablet.put("a", "moved", "other")
	depot.put("a", "created again", "other")
	require.NoError(t, pushAlteredState(t, tablet, depot.Handle, buildLegacyAlteration(map[string]uint64{"other": 2})))
	require.NoError(t, copyDocument(t, depot.Handle, hub.db.WithAccess(Access{Name: "depot", ReadAll: true, WriteAll: true}), "a", false).Err)
	hub.requireCurrentChannels("a", "other")
}

func TestReleaseAcceptsTheClaimedChannelsOfAnOverruledMigratedMove(t *testing.T) {
	hub, source, holder := newHub(t), newFixture(t), newFixture(t)
	source.put("a", "1", "crew")
	mover := newSubscriber(t, source, "crew")
	mover.put("a", "moved", "other")
	require.NoError(t, pushAlteredState(t, mover, holder.Handle, buildLegacyAlteration(map[string]uint64{"other": 256})))
	source.put("a", "moved twice", "site")
	require.NoError(t, pushAlteredState(t, source, hub.Handle, buildLegacyAlteration(map[string]uint64{"site": 512})))

	require.ErrorIs(t, pushWholeState(t, holder.Handle, hub.db.WithAccess(buildCrewAccess("other")), "a").Err, ErrForbidden)
	require.NoError(t, hub.db.ReleasePendingRecord(hub.db.ListPendingRecords()[0].ID, true))
	hub.requireCurrentChannels("a", "other")
}
