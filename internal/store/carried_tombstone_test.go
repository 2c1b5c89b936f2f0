package store

import (
	"testing"

	"github.com/portmere/coppice/test/require"
)

// A tablet that has changed from "crew" to "other" brings a tombstone to a hub that lacks the document.
func TestCarriedTombstoneGivesTheNewCrewNothing(t *testing.T) {
	for body, expected := range map[string]error{`{"note":"only for crew"}`: ErrForbidden, "{}": nil} {
		first, second := newServerFixture(t, ProfileServer), newServerFixture(t, ProfileServer)
		first.put("a", "1", "crew")
		editor := newSubscriber(t, first, "crew")
		first.apply(Edit{ID: "a", Parent: first.getLeaves("a")[0], Deleted: true, Body: []byte(body)})
		carrier := newSubscriber(t, first, "crew")
		require.ErrorIs(t, copyDocument(t, carrier.Handle, second.db.WithAccess(buildCrewAccess("other")), "a", false).Err, expected)

		// Each hub merges the state that the other had during the partition.
		transfer := readTransfer(t, second.Handle, TransferRequest{ID: "a"}, nil)
		require.NoError(t, copyDocument(t, first.Handle, second.Handle, "a", true).Err)
		if transfer.Data != nil {
			require.NoError(t, mergeIncoming(t, first.Handle, Incoming{ID: "a", Transfer: transfer.Data}, true).Err)
		}
		editor.put("a", "offline", "crew")
		for _, hub := range []*fixture{first, second} {
			hub.requireCurrentChannels("a", "crew")
			_, err := writeEdit(hub.db.WithAccess(buildCrewAccess("other")), newEdit("a", noParent, "claim", "other"))
			require.ErrorIs(t, err, ErrForbidden)
			pushDocument(t, editor, hub, "crew")
			hub.requireCurrentChannels("a", "crew")
		}
	}
}

// The hub keeps the substitute channel of a mistyped document against a depot's two creations of its id.
func TestDepotFollowsAHubThatKeepsASubstituteChannel(t *testing.T) {
	hub, depot, author, creator := newServerFixture(t, ProfileServer), newDepot(t), newFixture(t), newFixture(t)
	author.apply(Edit{ID: "a", Parent: author.put("a", "1", "typo"), Deleted: true})
	require.NoError(t, copyDocument(t, author.Handle, hub.db.WithAccess(buildCrewAccess("crew")), "a", false).Err)
	depot.put("a", "first", "crew", "other")
	creator.put("a", "second", "third")
	require.NoError(t, copyDocument(t, creator.Handle, depot.Handle, "a", false).Err)
	server := hub.db.WithAccess(Access{Name: "depot", ReadAll: true, WriteAll: true, Tier: TierDepot})
	for range 2 {
		require.NoError(t, copyDocument(t, depot.Handle, server, "a", false).Err)
		require.NoError(t, copyDocument(t, server, depot.Handle, "a", true).Err)
	}
	requireEqual(t, "version vector of the depot", depot.getVersionVector("a"), hub.getVersionVector("a"))
	hub.requireCurrentChannels("a", "crew")
	_, err := writeEdit(hub.db.WithAccess(buildCrewAccess("crew")), newEdit("a", hub.getLeaves("a")[0], "edit", "crew"))
	require.NoError(t, err)
}
