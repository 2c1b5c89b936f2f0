package store

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/portmere/coppice/internal/delta"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/test/require"
)

func newServerFixture(t *testing.T, profile Profile) *fixture {
	return openFixture(t, Options{Directory: fixtureDirectory, FS: vfs.NewCrashableMem(), Profile: profile})
}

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

// The survivor has the channel in its history, so only the number tells a lost move from a former holder's.
func TestLostMoveToAFormerChannelNeedsAnAttestation(t *testing.T) {
	lost, survivor := newServerFixture(t, ProfileServer), newServerFixture(t, ProfileServer)
	lost.put("a", "1", "crew")
	lost.put("a", "2", "other")
	copyDocument(t, lost.Handle, survivor.Handle, "a", true)
	survivor.put("a", "concurrent", "other")
	lost.put("a", "3", "crew")
	tablet := newSubscriber(t, lost, "crew")
	number := readTransfer(t, lost.Handle, TransferRequest{ID: "a"}, nil).AssignmentNumber

	history := []string{"crew", "other"}
	for _, test := range []struct {
		attestation     Attestation
		expected        error
		currentChannels string
	}{
		{Attestation{IsUnverified: true}, ErrForbidden, "other"},
		{Attestation{Signer: buildCrewAccess("crew"), History: history, AssignmentNumber: number}, ErrForbidden, "other"},
		{Attestation{Signer: FullAccess, History: history, AssignmentNumber: number - 256}, ErrForbidden, "other"},
		{Attestation{Signer: FullAccess, History: history, AssignmentNumber: number}, nil, "crew"},
	} {
		h := survivor.db.WithAccess(buildCrewAccess("crew")).WithAttestations(func(string) []Attestation { return []Attestation{test.attestation} })
		require.ErrorIs(t, copyDocument(t, tablet.Handle, h, "a", false).Err, test.expected)
		survivor.requireCurrentChannels("a", test.currentChannels)
	}
}

func TestTransferCarriesTheAssignmentNumberOfItsState(t *testing.T) {
	for _, branchCount := range []int{0, 40} {
		hub := newServerFixture(t, ProfileServer)
		hub.put("a", "1", "crew")
		hub.put("a", "2", "other")
		for index := range branchCount {
			hub.addBranch("a", []string{"other"}, fmt.Sprint("1-", index))
		}
		var expected uint64
		require.NoError(t, hub.View("a", func(document *Document) error {
			expected = document.State.Assignment().Number
			return nil
		}))
		requireEqual(t, "is reassigned", expected > 0, true)
		for _, sequence := range []uint64{0, hub.db.DurableSequence()} {
			requireEqual(t, "number", readTransfer(t, hub.Handle, TransferRequest{ID: "a", Sequence: sequence}, nil).AssignmentNumber, expected)
		}
		require.NoError(t, hub.ReadDeltas(new(delta.Encoder), []DeltaRequest{{ID: "a"}}, DeltaOptions{MaxEntryBytes: 1 << 10}, func(_ int, transfer Transfer, isEncoded bool) bool {
			requireEqual(t, "isEncoded", isEncoded, branchCount == 0)
			if isEncoded {
				requireEqual(t, "number of the delta", transfer.AssignmentNumber, expected)
			}
			return true
		}))
	}
}

func TestDepotAddsNoChannelToADocumentThatItForwards(t *testing.T) {
	depot, tablet := newServerFixture(t, ProfileDepot), newFixture(t)
	require.NoError(t, depot.db.SetSubscription([]string{"site"}))
	tablet.put("a", "roaming", "crew")
	copyDocument(t, tablet.Handle, depot.Handle, "a", false)
	depot.reopen()
	parent := depot.put("a", "same channels", "crew")
	_, err := writeEdit(depot.Handle, newEdit("a", parent, "claimed", "site"))
	require.ErrorIs(t, err, ErrForbidden)
	_, err = depot.Resolve("a", []revtree.RevisionID{parent}, newEdit("a", parent, "claimed", "site"))
	require.ErrorIs(t, err, ErrForbidden)

	depot.put("own", "mistyped", "sight")
	depot.put("own", "corrected", "site")
	depot.requireCurrentChannels("own", "site")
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

// Only one of two depots that are each other's clients may offer the document again, or neither would stop.
func TestDepotIgnoresAShorterHistoryFromAnotherDepot(t *testing.T) {
	first, second := newServerFixture(t, ProfileDepot), newServerFixture(t, ProfileDepot)
	first.put("a", "1", "former")
	first.put("a", "2", "crew")
	access := buildCrewAccess("crew")
	access.Tier = TierDepot
	require.NoError(t, copyDocument(t, first.Handle, second.db.WithAccess(access), "a", false).Err)
	sequence := first.db.DurableSequence()
	require.NoError(t, copyDocument(t, second.Handle, first.db.WithAccess(access), "a", false).Err)
	requireEqual(t, "DurableSequence", first.db.DurableSequence(), sequence)
}

func TestOverlappingFirstSyncListsALaterRemoval(t *testing.T) {
	hub := newServerFixture(t, ProfileServer)
	hub.put("a", "1", "crew")
	requireEqual(t, "entry count of the first session", len(scanAll(t, hub.WithoutPastRemovals(1), "crew")), 1)
	hub.put("a", "2", "other")
	requireEqual(t, "entry count of the second session", len(scanAll(t, hub.WithoutPastRemovals(1), "crew")), 1)
	requireEqual(t, "entry count of another subscriber", len(scanAll(t, hub.WithoutPastRemovals(2), "crew")), 0)
}

// The reply to a sketch has only the entries of the register that differ, here one of an overruled move.
func TestPartialRegisterDoesNotOutrankARestatement(t *testing.T) {
	first, second, tablet := newServerFixture(t, ProfileServer), newServerFixture(t, ProfileServer), newFixture(t)
	for index := range 14 {
		first.addBranch("a", []string{"crew"}, fmt.Sprint("1-", index))
	}
	copyDocument(t, first.Handle, second.Handle, "a", true)
	writer := first.db.WithAccess(Access{Name: "tablet", ReadAll: true, WriteAll: true})
	tablet.put("a", "created again", "other")
	copyDocument(t, tablet.Handle, writer, "a", false)
	copyDocument(t, first.Handle, second.Handle, "a", true)

	for index := range 3 { // Only the second becomes wide.
		second.addBranch("a", []string{"crew"}, fmt.Sprint("2-", index))
	}
	mover := newFixture(t)
	mover.put("a", "created once more", "crew")
	mover.put("a", "moved", "third")
	copyDocument(t, mover.Handle, writer, "a", false)
	first.requireCurrentChannels("a", "crew")
	copyDocument(t, first.Handle, second.Handle, "a", true)
	second.requireCurrentChannels("a", "crew")
}

func TestDepotDoesNotMergeARoamingDocumentWithAClaimOfItsID(t *testing.T) {
	depot, tablet := newServerFixture(t, ProfileDepot), newFixture(t)
	require.NoError(t, depot.db.SetSubscription([]string{"site"}))
	claim := depot.put("a", "claim", "site")
	tablet.put("a", "real", "crew")
	attestation := Attestation{Signer: FullAccess, History: []string{"crew"}}
	roaming := depot.db.WithAccess(buildCrewAccess("crew")).WithAttestations(func(string) []Attestation { return []Attestation{attestation} })
	require.ErrorIs(t, copyDocument(t, tablet.Handle, roaming, "a", false).Err, ErrForbidden)
	requireEqual(t, "leaves", depot.getLeaves("a"), []revtree.RevisionID{claim})

	require.NoError(t, depot.db.Discard("a", scanAll(t, depot.Handle, "")[0].Digest))
	require.NoError(t, copyDocument(t, tablet.Handle, roaming, "a", false).Err)
}
