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

func TestHubOnASnapshotSupersedesOnlyTheUsersThatItWrote(t *testing.T) {
	for name, expectedChannels := range map[string][]string{"hub-1": {"a"}, "hub-2": {"a", "b"}} {
		synctest.Test(t, func(t *testing.T) {
			hub := openAuthenticator(t, Options{NodeName: "hub-1"})
			userChange{password: oldPassword, channels: []string{"a"}}.applyTo(t, hub)
			snapshot := copyNode(t, hub, RoleDepot)
			writer := openAuthenticator(t, Options{NodeName: name, Store: hub.options.Store})
			userChange{channels: []string{"a", "b"}}.applyTo(t, writer)
			require.NoError(t, writer.PutUser(t.Context(), User{Name: "contractor", Admin: true}, oldPassword))
			depot := copyNode(t, writer, RoleDepot)
			for range 2 {
				hub = openAuthenticator(t, Options{NodeName: "hub-1", Store: snapshot.options.Store})
				revocationTransport{hub: hub, afterPage: func() {}}.deliverReport(t, depot)
				replicateRecords(t, hub, depot)
			}
			requireOnlyPassword(t, depot, oldPassword, expectedChannels)
			if _, err := authenticateBasic(depot, "192.0.2.1:1", "contractor", oldPassword); (err == nil) != (name == "hub-2") {
				t.Errorf("login of the user that %s wrote: error %v, expected only that of hub-2 to be accepted", name, err)
			}
		})
	}
}

func TestReportOfAnEarlierDepotLeavesItsUsersUnreported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hub := openAuthenticator(t, Options{})
		restored := copyNode(t, hub, RoleHub)
		userChange{password: oldPassword, channels: []string{"a"}}.applyTo(t, hub)
		depot := copyNode(t, hub, RoleDepot)
		restored.lossTime.Store(time.Now().UnixMilli())
		require.NoError(t, restored.AcceptSignedRevocations(&Principal{Name: "depot-1"}, SignedRevocationPage{IsLast: true}))
		deliverLossReport(t, depot, restored)
		replicateRecords(t, restored, depot)
		requireOnlyPassword(t, depot, "", nil)
		if lossTime, err := restored.FindUnreportedLoss("depot-1"); err != nil || lossTime != 0 {
			t.Errorf("FindUnreportedLoss() = %d, %v after a whole report, expected 0", lossTime, err)
		}
	})
}

func TestServerCredentialFollowsTheSignedRevocationOfALostKey(t *testing.T) {
	hub, restored := openAuthenticator(t, Options{}), openAuthenticator(t, Options{})
	credential, _ := ParseServerCredential(FormatServerCredential(issueToken(t, hub, "hub-2")))
	depot := copyNode(t, hub, RoleDepot)
	records := depot.replica.handle.Load().Database()
	require.NoError(t, credential.CheckNotRevoked(records))
	restored.lossTime.Store(time.Now().UnixMilli())
	require.NoError(t, restored.RevokeKey(credential.KeyID))
	replicateRecords(t, restored, depot)
	if credential.CheckNotRevoked(records) == nil {
		t.Errorf("CheckNotRevoked() = nil after the revocation of key %s, expected an error", credential.KeyID)
	}
}
