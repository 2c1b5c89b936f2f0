package auth

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/auth/statement"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

// copyNode returns a node with the records that source has now, and with secrets of its own.
func copyNode(t *testing.T, source *Authenticator, role Role) *Authenticator {
	t.Helper()
	target := openAuthenticator(t, Options{Role: role})
	replicateRecords(t, source, target)
	require.NoError(t, target.replica.refresh())
	return target
}

// returnStatements runs an exchange without HTTP and without a credential, and returns the number of statements that depot sent.
func returnStatements(t *testing.T, depot, hub *Authenticator) (sentCount int) {
	t.Helper()
	return returnStatementsAs(t, Sender{}, ScopeAll, depot, hub)
}

func returnStatementsAs(t *testing.T, sender Sender, scope Scope, depot, hub *Authenticator) (sentCount int) {
	t.Helper()
	require.NoError(t, new(ExchangeClient).SendStatements(depot, func(request ExchangeRequest) (ExchangeReply, error) {
		sentCount += len(request.Statements)
		return hub.AnswerExchange(sender, request, TrustPinned)
	}, scope, TrustPinned))
	return sentCount
}

func TestDepotReturnsOnlyTheStatementsThatARestoredHubLacks(t *testing.T) {
	hub := openAuthenticator(t, Options{})
	for index := range 300 {
		require.NoError(t, hub.Revoke(fmt.Sprint("retired-", index), true))
	}
	revoked, replaced := issueToken(t, hub, "revoked"), issueToken(t, hub, "replaced")
	restored := copyNode(t, hub, RoleHub)
	require.NoError(t, hub.Revoke("revoked", false))
	replacement := issueToken(t, hub, "replaced")
	depot := copyNode(t, hub, RoleDepot)
	if first, second := returnStatements(t, depot, restored), returnStatements(t, depot, restored); first != 3 || second != 0 {
		t.Errorf("the depot sent %d and then %d statements, expected 3 and 0", first, second)
	}
	requireInvalidToken(t, restored, revoked)
	requireInvalidToken(t, restored, replaced)
	requireValidToken(t, restored, replacement)
	requireValidToken(t, restored, issueToken(t, restored, "revoked"))
}

func TestRenamedHubVerifiesItsPeersStatementsByItsIdentityFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), IdentityFileName)
	hub, peer := openAuthenticator(t, Options{NodeName: "hub-1", IdentityPath: path}), openAuthenticator(t, Options{NodeName: "hub-2"})
	backup, token := copyNode(t, hub, RoleDepot), issueToken(t, peer, "tablet-1")
	require.NoError(t, peer.PutUser(t.Context(), User{Name: "clerk", Grants: buildReadGrants([]string{"a"})}, oldPassword))
	replicateRecords(t, peer, hub)
	// Release 0.4.0 writes records without a signature.
	require.NoError(t, writeEdits(hub, store.Edit{ID: revocationPrefix + "tablet-2", Body: []byte(`{"enrolled_before_ms":5}`)}))
	require.NoError(t, hub.maintainRecords(t.Context()))
	depot, empty := copyNode(t, hub, RoleDepot), openAuthenticator(t, Options{IdentityPath: path})
	returnStatementsAs(t, Sender{}, ScopeRevocations, depot, empty)
	requireInvalidToken(t, empty, token)
	restored := openAuthenticator(t, Options{NodeName: "renamed", IdentityPath: path, Store: backup.options.Store})
	returnStatements(t, depot, restored)
	requireValidToken(t, restored, token)
	requireOnlyPassword(t, restored, oldPassword, []string{"a"})
	if !restored.replica.isRevoked("tablet-2", 4, nil) {
		t.Error("the revocation of release 0.4.0 was not returned")
	}
}

func TestHubIgnoresStatementsThatNoTrustedIdentitySigned(t *testing.T) {
	hub, revokedHub := openAuthenticator(t, Options{}), openAuthenticator(t, Options{NodeName: "hub-2"})
	replicateRecords(t, revokedHub, hub)
	revokedKey := *hub.replica.identity.Load()
	require.NoError(t, errors.Join(hub.RevokeKey(revokedKey.id), hub.Revoke("hub-2", true)))
	token := issueToken(t, hub, "tablet-1")
	sign := func(key signingKey, name string) statement.Statement {
		unsigned, err := statement.New(revocationPrefix+name, statement.Version{"w": 1}, revocationRecord{EnrolledBefore: 1 << 50})
		require.NoError(t, err)
		return unsigned.Sign(key.privateKey)
	}
	own := *hub.replica.identity.Load()
	moved, err := statement.Decode(revocationPrefix+"tablet-1", sign(own, "tablet-2").Encode())
	require.NoError(t, err)
	send := func(statements ...statement.Statement) {
		var request ExchangeRequest
		encoded, err := json.Marshal(ExchangeRequest{Statements: statements})
		require.NoError(t, errors.Join(err, json.Unmarshal(encoded, &request)))
		_, err = hub.AnswerExchange(Sender{Principal: &Principal{Name: "depot-1"}}, request, TrustPinned)
		require.NoError(t, err)
	}
	send(moved, sign(revokedKey, "tablet-1"), sign(*revokedHub.replica.identity.Load(), "tablet-1"), sign(hub.signingKeys[0], "tablet-1"))
	requireValidToken(t, hub, token)
	send(sign(own, "tablet-1"))
	requireInvalidToken(t, hub, token)
}

func TestRevocationCoversAConcurrentCredentialWithALaterTime(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		issuer := openAuthenticator(t, Options{})
		revoker := copyNode(t, issuer, RoleHub)
		require.NoError(t, revoker.Revoke("tablet-1", true))
		time.Sleep(time.Hour) // as if the issuer's clock were ahead
		requireInvalidToken(t, revoker, issueToken(t, issuer, "tablet-1"))
		replicateRecords(t, revoker, issuer)
		requireValidToken(t, revoker, issueToken(t, issuer, "tablet-1"))
	})
}

func TestTokenProvesItsSigningKeyUntilThatIsRevoked(t *testing.T) {
	seed := generateSecret()
	backup := copyNode(t, openAuthenticator(t, Options{IdentitySeed: seed}), RoleDepot)
	hub := openAuthenticator(t, Options{IdentitySeed: seed, Store: copyNode(t, backup, RoleDepot).options.Store})
	restored := openAuthenticator(t, Options{IdentitySeed: seed, Store: backup.options.Store})
	token := issueToken(t, hub, "tablet-1")
	requireInvalidToken(t, openAuthenticator(t, Options{IdentitySeed: seed}), token)
	requireValidToken(t, restored, token)
	require.ErrorIs(t, restored.RevokeKey(hub.signingKeys[0].id), ErrNotFound)
	requireInvalidToken(t, restored, token)
}

func TestDepotHoldsNoPasswordHashOfAnAdmin(t *testing.T) {
	hub := openAuthenticator(t, Options{})
	require.NoError(t, hub.PutUser(t.Context(), User{Name: "clerk", Admin: true}, oldPassword))
	depot := copyNode(t, hub, RoleDepot)
	if statements := depot.replica.getStatements(userPrefix + "clerk"); len(statements) != 1 || holdsPasswordHash(statements[0]) {
		t.Errorf("the depot holds %d statements of the admin, expected 1 without a password hash", len(statements))
	}
	_, err := authenticateBasic(depot, "192.0.2.1:1", "clerk", oldPassword)
	require.ErrorIs(t, err, ErrPasswordCheckUnavailable)
	depot.options.ForwardPasswordCheck = func(_ context.Context, check PasswordCheck) (bool, error) {
		reply, err := hub.CheckPassword(newRequest("192.0.2.2:1"), check)
		return reply.IsValid, err
	}
	requireOnlyPassword(t, depot, oldPassword, nil)
}

func TestNewFleetIgnoresReplayedStatementsOfItsHubsFormerFleet(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		seed := generateSecret()
		former := openAuthenticator(t, Options{IdentitySeed: seed})
		token := issueToken(t, former, "tablet-1")
		require.NoError(t, former.PutUser(t.Context(), User{Name: "clerk", Grants: buildReadGrants([]string{"a"})}, oldPassword))
		time.Sleep(time.Minute)
		hub := openAuthenticator(t, Options{IdentitySeed: seed})
		replayed := slices.Concat(former.replica.getStatements(keyPrefix+former.signingKeys[0].id), former.replica.getStatements(userPrefix+"clerk"))
		if len(replayed) != 2 {
			t.Fatalf("the former fleet has %d statements of the key and the user, expected 2", len(replayed))
		}
		_, err := hub.AnswerExchange(Sender{}, ExchangeRequest{Statements: replayed, RootKeyID: hub.signingKeys[0].id}, TrustPinned)
		require.NoError(t, err)
		requireInvalidToken(t, hub, token)
		if hub.replica.getAccount("clerk") != nil {
			t.Error("the hub has accepted the user of the former fleet")
		}
	})
}
