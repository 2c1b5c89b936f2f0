package auth

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

// writeUnsignedUser writes a user with oldPassword as release 0.4.0 does.
func writeUnsignedUser(t *testing.T, hub *Authenticator, name string, isAdmin bool, channels []string) {
	t.Helper()
	time.Sleep(time.Second)
	previous, err := readStatements(hub.replica.handle.Load(), userPrefix+name)
	require.NoError(t, err)
	user := userRecord{Salt: make([]byte, saltBytes), Admin: isAdmin, Grants: buildReadGrants(channels), UpdatedAt: time.Now().UnixMilli(), PasswordSetAt: 1}
	user.PasswordHash, err = hub.computePasswordHash(t.Context(), oldPassword, user.Salt)
	require.NoError(t, err)
	edit := store.Edit{ID: previous.id}
	if edit.Body, err = json.Marshal(user); previous.exists() {
		edit.Parent = previous.leaves[0]
	}
	require.NoError(t, err)
	require.NoError(t, writeEdits(hub, edit))
}

func TestRenamedHubSupersedesAVersionThatWasLostBeforeItsUpgrade(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		// A node with the role of a depot signs nothing, like a hub of release 0.4.0.
		channels, hub := []string{"a", "b"}, openAuthenticator(t, Options{Role: RoleDepot})
		writeUnsignedUser(t, hub, "clerk", false, channels[:1])
		restored := copyNode(t, hub, RoleDepot)
		writeUnsignedUser(t, hub, "clerk", false, channels)
		writeUnsignedUser(t, hub, "contractor", false, channels)
		depot := copyNode(t, hub, RoleDepot)
		requireOnlyPassword(t, depot, oldPassword, channels)

		upgraded := openAuthenticator(t, Options{NodeName: "renamed", Store: restored.options.Store})
		synctest.Wait()
		returnStatementsAs(t, Sender{Principal: &Principal{Name: "depot-1"}}, ScopeAll, depot, upgraded)
		replicateRecords(t, upgraded, depot)
		for _, server := range []*Authenticator{upgraded, depot} {
			requireOnlyPassword(t, server, oldPassword, channels[:1])
			_, err := authenticateBasic(server, "192.0.2.1:1", "contractor", oldPassword)
			require.ErrorIs(t, err, ErrUnauthorized)
		}
	})
}

func TestUpgradedHubKeepsAUserChangeOfItsEarlierPeer(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		channels, peer := []string{"a", "b"}, openAuthenticator(t, Options{Role: RoleDepot})
		writeUnsignedUser(t, peer, "clerk", false, channels[:1])
		upgraded := copyNode(t, peer, RoleHub)
		synctest.Wait()
		writeUnsignedUser(t, peer, "clerk", false, channels)
		depot := copyNode(t, peer, RoleDepot)
		returnStatementsAs(t, Sender{Principal: &Principal{Name: "depot-1"}}, ScopeAll, depot, upgraded)
		replicateRecords(t, peer, upgraded)
		synctest.Wait()
		replicateRecords(t, upgraded, depot)
		requireOnlyPassword(t, upgraded, oldPassword, channels)
		requireOnlyPassword(t, depot, oldPassword, channels)
	})
}

func TestUpgradeTakesThePasswordHashOfAnAdminFromDepots(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		earlier := openAuthenticator(t, Options{Role: RoleDepot})
		writeUnsignedUser(t, earlier, "clerk", true, nil)
		depot, upgraded := copyNode(t, earlier, RoleDepot), copyNode(t, earlier, RoleHub)
		synctest.Wait()
		replicateRecords(t, upgraded, depot)
		requireOnlyPassword(t, upgraded, oldPassword, nil)
		stored, err := readStatements(depot.replica.handle.Load(), userPrefix+"clerk")
		if err != nil || len(stored.statements) != 1 || holdsPasswordHash(stored.statements[0]) {
			t.Errorf("the depot holds %d statements of the admin, with error %v, expected 1 without a password hash", len(stored.statements), err)
		}
	})
}
