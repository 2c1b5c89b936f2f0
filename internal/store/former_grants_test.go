package store

import (
	"fmt"
	"testing"

	"github.com/portmere/coppice/test/require"
)

func buildAccess(channels ...string) Access {
	return Access{Name: "tablet", Read: channels, Write: channels}
}

func TestFormerAccessDoesNotCombineWithTheCurrent(t *testing.T) {
	hub := newHub(t)
	hub.put("a", "1", "old")
	tablet := newSubscriber(t, hub, "old")
	server := hub.db.WithAccess(buildAccess("new")).WithFormerAccess(func() ([]Access, error) { return []Access{buildAccess("old")}, nil })
	offline := tablet.put("a", "offline", "old")
	requireEqual(t, "result", copyDocument(t, tablet.Handle, server, "a", false), MergeResult{Changed: true})
	requireEqual(t, "transfer", readTransfer(t, server, TransferRequest{ID: "a"}, nil), Transfer{})
	_, err := writeEdit(server, newEdit("a", offline, "direct", "old"))
	require.ErrorIs(t, err, ErrForbidden)

	tablet.put("a", "moved", "new")
	require.ErrorIs(t, copyDocument(t, tablet.Handle, server, "a", false).Err, ErrForbidden)
	tablet.put("a", "moved back", "old")
	require.NoError(t, copyDocument(t, tablet.Handle, server, "a", false).Err)
	requireEqual(t, "feed of the new channel", scanAll(t, server, "new"), nil)
}

func TestStateWithoutNewEditsIsNotRefused(t *testing.T) {
	hub := newHub(t)
	hub.put("a", "1", "old")
	tablet, server := newSubscriber(t, hub, "old"), hub.db.WithAccess(buildAccess("new"))
	hub.put("a", "2", "old")
	requireEqual(t, "result", copyDocument(t, tablet.Handle, server, "a", false), MergeResult{})
	tablet.put("a", "offline", "old")
	require.ErrorIs(t, copyDocument(t, tablet.Handle, server, "a", false).Err, ErrForbidden)
}

func TestDepotCannotForwardADeletedClaimOfAForeignDocument(t *testing.T) {
	hub, depot := newHub(t), newDepot(t)
	hub.put("a", "1", "foreign")
	depot.apply(Edit{ID: "a", Parent: depot.put("a", "claim", "crew"), Deleted: true})
	server := hub.db.WithAccess(Access{Name: "depot", Read: []string{"crew"}, WriteAll: true})
	require.ErrorIs(t, copyDocument(t, depot.Handle, server, "a", false).Err, ErrForbidden)
}

func TestWideDocumentOmitsASupersededChannel(t *testing.T) {
	hub := newHub(t)
	for index := range 40 {
		hub.addBranch("a", []string{"crew"}, fmt.Sprint("1-", index))
	}
	tablet := newSubscriber(t, hub, "crew")
	tablet.put("a", "mistyped", "crew", "typo")
	tablet.put("a", "corrected", "crew")
	require.NoError(t, copyDocument(t, tablet.Handle, hub.db.WithAccess(buildAccess("crew")), "a", false).Err)
	requireEqual(t, "feed of the omitted channel", scanAll(t, hub.Handle, "typo"), nil)
	require.NoError(t, copyDocument(t, hub.Handle, tablet.Handle, "a", true).Err)
	tablet.reopen()
	requireEqual(t, "digest", scanAll(t, tablet.Handle, "")[0].Digest, scanAll(t, hub.Handle, "")[0].Digest)
}

func TestFormerGrantsAllowStagedBodies(t *testing.T) {
	hub := newHub(t)
	server := hub.db.WithAccess(buildAccess("new")).WithFormerAccess(func() ([]Access, error) { return []Access{buildAccess("old")}, nil })
	for channel, expected := range map[string]error{"old": nil, "other": ErrForbidden} {
		revision := hub.put(channel, "1", channel)
		require.ErrorIs(t, server.StageBodies(channel, []StagedBody{{Revision: revision, Body: []byte("{}")}}), expected)
	}
}

func TestStateWithoutNewEditsSupersedesAPrunedAncestor(t *testing.T) {
	hub, tablet := newHub(t), newFixture(t)
	require.NoError(t, tablet.db.SetSubscription([]string{"crew"}))
	require.NoError(t, tablet.db.SetRevsLimit(1))
	ancestor := hub.put("a", "1", "crew")
	requireEqual(t, "revision of the identical edit", tablet.put("a", "1", "crew"), ancestor)
	tablet.put("a", "mistyped", "crew", "typo")
	tablet.put("a", "corrected", "crew")
	server := hub.db.WithAccess(buildAccess("crew"))
	withoutFingerprints := readTransfer(t, tablet.Handle, TransferRequest{ID: "a", HaveSet: getHaveSet(t, server, "a")}, nil)
	require.NoError(t, mergeIncoming(t, server, Incoming{ID: "a", Transfer: withoutFingerprints.Data}, false).Err)
	require.NoError(t, copyDocument(t, server, tablet.Handle, "a", true).Err)
	requireEqual(t, "summary", tablet.getVersionVector("a"), hub.getVersionVector("a"))

	readOnly := hub.db.WithAccess(Access{Name: "tablet", Read: []string{"crew"}})
	requireEqual(t, "result without a write grant", copyDocument(t, tablet.Handle, readOnly, "a", false), MergeResult{})
	requireEqual(t, "leaf count without a write grant", len(hub.getLeaves("a")), 2)

	require.NoError(t, copyDocument(t, tablet.Handle, server, "a", false).Err)
	requireEqual(t, "leaves", hub.getLeaves("a"), tablet.getLeaves("a"))
	require.NoError(t, copyDocument(t, server, tablet.Handle, "a", true).Err)
	requireEqual(t, "digest", scanAll(t, tablet.Handle, "")[0].Digest, scanAll(t, hub.Handle, "")[0].Digest)
}

func TestForwardedTombstoneKeepsItsChannels(t *testing.T) {
	for name, access := range map[string]Access{
		"depot":  {Read: []string{"crew"}, Write: []string{"crew"}, Tier: TierDepot},
		"reader": {Read: []string{"crew", "other"}, Write: []string{"crew"}},
	} {
		t.Run(name, func(t *testing.T) {
			hub, forwarder := newHub(t), newDepot(t)
			forwarder.apply(Edit{ID: "a", Parent: forwarder.put("a", "1", "other"), Deleted: true})
			server := hub.db.WithAccess(access)
			require.ErrorIs(t, copyDocument(t, forwarder.Handle, server, "a", false).Err, ErrForbidden)
			require.NoError(t, copyDocument(t, forwarder.Handle, hub.db.WithAccess(buildAccess("other")), "a", false).Err)
			requireEqual(t, "result once the author has uploaded it", copyDocument(t, forwarder.Handle, server, "a", false), MergeResult{})
			requireEqual(t, "feed of the forwarder's channel", scanAll(t, hub.Handle, "crew"), nil)
		})
	}
}

func TestDepotDoesNotRouteATombstoneOfALostGrant(t *testing.T) {
	depot, tablet := newFixture(t), newFixture(t)
	require.NoError(t, depot.db.SetSubscription([]string{"new"}))
	tablet.apply(Edit{ID: "a", Parent: tablet.put("a", "1", "old"), Deleted: true})
	require.ErrorIs(t, copyDocument(t, tablet.Handle, depot.db.WithAccess(buildAccess("new")), "a", false).Err, ErrForbidden)
}

func TestTombstoneThatArrivedThroughADepotIsNotRefused(t *testing.T) {
	hub, tablet := newHub(t), newFixture(t)
	hub.put("a", "1", "foreign")
	tablet.apply(Edit{ID: "a", Parent: tablet.put("a", "claim", "crew"), Deleted: true})
	server := hub.db.WithAccess(buildAccess("crew"))
	require.ErrorIs(t, copyDocument(t, tablet.Handle, server, "a", false).Err, ErrForbidden)

	// The depot may not write "crew", so the hub omits it from the history.
	require.NoError(t, copyDocument(t, tablet.Handle, hub.db.WithAccess(buildAccess("foreign")), "a", false).Err)
	requireEqual(t, "result", copyDocument(t, tablet.Handle, server, "a", false), MergeResult{})
	requireEqual(t, "feed of the omitted channel", scanAll(t, hub.Handle, "crew"), nil)
}

// The former grant permits the edit, and the present one the channel. Neither permits both.
func TestFormerAccessDoesNotMoveADocumentIntoACurrentChannel(t *testing.T) {
	hub, tablet := newHub(t), newFixture(t)
	hub.put("foreign", "1", "old")
	server := hub.db.WithAccess(buildAccess("new")).WithFormerAccess(func() ([]Access, error) { return []Access{buildAccess("old")}, nil })
	tablet.apply(Edit{ID: "foreign", Parent: tablet.put("foreign", "claim", "new"), Deleted: true})
	require.ErrorIs(t, copyDocument(t, tablet.Handle, server, "foreign", false).Err, ErrForbidden)
	hub.requireCurrentChannels("foreign", "old")
	requireEqual(t, "feed of the current channel", scanAll(t, hub.Handle, "new"), nil)
	requireEqual(t, "transfer", readTransfer(t, server, TransferRequest{ID: "foreign"}, nil), Transfer{})
}

func TestDepotDoesNotNarrowTheChannelsOfATombstone(t *testing.T) {
	hub, depot := newHub(t), newDepot(t)
	server := hub.db.WithAccess(Access{Read: []string{"crew"}, Write: []string{"crew"}, Tier: TierDepot})
	depot.apply(Edit{ID: "shared", Parent: depot.put("shared", "1", "crew", "other"), Deleted: true})
	require.ErrorIs(t, copyDocument(t, depot.Handle, server, "shared", false).Err, ErrForbidden)
}

func TestDeletedCreationGetsItsCorrectedChannels(t *testing.T) {
	hub, tablet := newHub(t), newFixture(t)
	tablet.put("a", "1", "crew", "typo")
	tablet.apply(Edit{ID: "a", Parent: tablet.put("a", "2", "crew"), Deleted: true})
	require.NoError(t, copyDocument(t, tablet.Handle, hub.db.WithAccess(buildAccess("another", "crew")), "a", false).Err)
	hub.requireCurrentChannels("a", "crew")
}
