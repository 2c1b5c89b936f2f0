package auth

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

func deliverLossReport(t *testing.T, depot, hub *Authenticator) {
	t.Helper()
	lossTime, err := hub.FindUnreportedLoss("depot-1")
	if err != nil || lossTime == 0 {
		t.Fatalf("FindUnreportedLoss returned %d, %v, expected a time", lossTime, err)
	}
	returnSignedRevocations(t, depot, hub)
	require.NoError(t, depot.sendLossReport(lossTime, func(page SignedRevocationPage) (SignedRevocationReply, error) {
		return SignedRevocationReply{}, hub.AcceptSignedRevocations(&Principal{Name: "depot-1"}, page)
	}))
}

func TestUpgradedHubKeepsAUserChangeOfItsAbsentPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		channels := []string{"a", "b"}
		hub, peer := openAuthenticator(t, Options{NodeName: "hub-1"}), openAuthenticator(t, Options{NodeName: "hub-2"})
		userChange{password: oldPassword, channels: channels[:1], isOlderHub: true}.applyTo(t, peer)
		replicateRecords(t, peer, hub)
		userChange{channels: channels, isOlderHub: true}.applyTo(t, peer)
		require.NoError(t, peer.PutUser(t.Context(), User{Name: "in-transit", Admin: true}, oldPassword))
		upgraded := openAuthenticator(t, Options{NodeName: "hub-1", Store: hub.options.Store})
		deliverLossReport(t, copyNode(t, peer, RoleDepot), upgraded)
		replicateRecords(t, peer, upgraded)
		requireOnlyPassword(t, upgraded, oldPassword, channels)
		_, err := authenticateBasic(upgraded, "192.0.2.1:1", "in-transit", oldPassword)
		require.NoError(t, err)
	})
}

func TestRestoredHubRevokesALostKey(t *testing.T) {
	hub, restored := openAuthenticator(t, Options{}), openAuthenticator(t, Options{})
	token := issueToken(t, hub, "tablet-1")
	depot := copyNode(t, hub, RoleDepot)
	keyID := requireValidToken(t, depot, token).claims.keyID
	require.ErrorIs(t, restored.RevokeKey(keyID), ErrNotFound)
	restored.lossTime.Store(time.Now().UnixMilli())
	require.ErrorIs(t, restored.RevokeKey(keyID[1:]), ErrNotFound)
	require.NoError(t, restored.RevokeKey(keyID))
	replicateRecords(t, restored, depot)
	requireInvalidToken(t, depot, token)
	keys, err := depot.ListKeys()
	require.NoError(t, err)
	for _, key := range keys {
		if (key.Status == "revoked") != (key.ID == keyID) {
			t.Errorf("key %s is %s, expected only %s to be revoked", key.ID, key.Status, keyID)
		}
	}
}

func TestUserOfARestoredHubSupersedesALostRemoval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		channels := []string{"a"}
		hub := openAuthenticator(t, Options{})
		userChange{password: oldPassword, channels: channels}.applyTo(t, hub)
		restored := copyNode(t, hub, RoleHub)
		userChange{isRemoval: true}.applyTo(t, hub)
		depot := copyNode(t, hub, RoleDepot)
		restored.lossTime.Store(time.Now().UnixMilli())
		userChange{password: newPassword, channels: channels}.applyTo(t, restored)
		deliverLossReport(t, depot, restored)
		replicateRecords(t, restored, depot)
		requireOnlyPassword(t, depot, newPassword, channels)
	})
}

func TestRenamedHubSupersedesAVersionThatWasLostBeforeItsUpgrade(t *testing.T) {
	knownbug.ExpectFailure(t, 142, "expected the channels")
	synctest.Test(t, func(t *testing.T) {
		channels := []string{"a", "b"}
		hub := openAuthenticator(t, Options{NodeName: "hub-1"})
		userChange{password: oldPassword, channels: channels[:1], isOlderHub: true}.applyTo(t, hub)
		restored := copyNode(t, hub, RoleHub)
		userChange{channels: channels, isOlderHub: true}.applyTo(t, hub)
		depot := copyNode(t, hub, RoleDepot)
		upgraded := openAuthenticator(t, Options{NodeName: "renamed", Store: restored.options.Store})
		deliverLossReport(t, depot, upgraded)
		replicateRecords(t, upgraded, depot)
		requireOnlyPassword(t, depot, oldPassword, channels[:1])
	})
}
