package auth

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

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

// returnSignedRevocations is ReturnSignedRevocations without HTTP. It returns the number that depot sent.
func returnSignedRevocations(t *testing.T, depot, hub *Authenticator) int {
	t.Helper()
	summary, err := hub.GetSignedRevocationDigest()
	require.NoError(t, err)
	different := depot.replica.signedRevocations.listDifferent(summary.Digest)
	for page := range slices.Chunk(different, maxPageSignedRevocations) {
		require.NoError(t, hub.AcceptSignedRevocations(&Principal{Name: "depot-1"}, SignedRevocationPage{SignedRevocations: page}))
	}
	return len(different)
}

func TestDepotReturnsOnlyTheBucketsThatARestoredHubLacks(t *testing.T) {
	hub := openAuthenticator(t, Options{})
	for index := range 300 {
		require.NoError(t, hub.Revoke(fmt.Sprint("retired-", index), true))
	}
	revoked, replaced := issueToken(t, hub, "revoked"), issueToken(t, hub, "replaced")
	restored := copyNode(t, hub, RoleHub)
	require.NoError(t, hub.Revoke("revoked", false))
	replacement := issueToken(t, hub, "replaced")
	depot := copyNode(t, hub, RoleDepot)

	requireValidToken(t, restored, revoked)
	if count := returnSignedRevocations(t, depot, restored); count > 12 {
		t.Errorf("the depot sent %d of 302 signed revocations, expected the few in 2 buckets", count)
	}
	requireInvalidToken(t, restored, revoked)
	requireInvalidToken(t, restored, replaced)
	requireValidToken(t, restored, replacement)
	if count := returnSignedRevocations(t, depot, restored); count != 0 {
		t.Errorf("the depot sent %d signed revocations again, expected 0", count)
	}
	requireValidToken(t, restored, issueToken(t, restored, "revoked"))
}

func TestRestoredHubListsOnlyUnusableCredentialsAsRevoked(t *testing.T) {
	hub := openAuthenticator(t, Options{})
	tokens := map[string]string{}
	for _, name := range []string{"revoked", "replaced", "reissued", "replaced-then-revoked"} {
		tokens[name] = issueToken(t, hub, name)
	}
	restored := copyNode(t, hub, RoleHub)
	require.NoError(t, errors.Join(hub.Revoke("revoked", false), hub.Revoke("reissued", false)))
	for _, name := range []string{"replaced", "reissued", "replaced-then-revoked"} {
		tokens[name] = issueToken(t, hub, name)
	}
	require.NoError(t, hub.Revoke("replaced-then-revoked", false))
	returnSignedRevocations(t, copyNode(t, hub, RoleDepot), restored)

	credentials, err := restored.ListCredentials()
	require.NoError(t, err)
	for _, credential := range credentials {
		isRevoked, isRecordLost := strings.HasSuffix(credential.Name, "revoked"), credential.Name != "revoked"
		if credential.Revoked != isRevoked || credential.IsRecordLost != isRecordLost || (credential.Grants == nil) != isRecordLost {
			t.Errorf("listed %+v, expected Revoked=%t and IsRecordLost=%t", credential, isRevoked, isRecordLost)
		}
		if !isRevoked {
			requireValidToken(t, restored, tokens[credential.Name])
			require.NoError(t, restored.Revoke(credential.Name, false))
		}
		requireInvalidToken(t, restored, tokens[credential.Name])
		delete(tokens, credential.Name)
	}
	if len(tokens) > 0 {
		t.Errorf("%d credentials are not listed", len(tokens))
	}
}

func TestDepotReturnsARevokedKeyAndWhatItSignedBefore(t *testing.T) {
	hub := openAuthenticator(t, Options{})
	restored := copyNode(t, hub, RoleHub)
	signedByKey, revoked := issueToken(t, hub, "tablet-1"), issueToken(t, restored, "tablet-2")
	require.NoError(t, hub.Revoke("tablet-2", true))
	require.NoError(t, hub.RevokeKey(hub.signingKeys[0].id))
	returnSignedRevocations(t, copyNode(t, hub, RoleDepot), restored)
	requireInvalidToken(t, restored, signedByKey)
	requireInvalidToken(t, restored, revoked)
}

func TestDepotReturnsTheLossOfAUsersAccess(t *testing.T) {
	const password = "first-password"
	hub := openAuthenticator(t, Options{})
	for _, name := range []string{"removed", "new-password", "narrowed", "widened"} {
		require.NoError(t, hub.PutUser(t.Context(), User{Name: name, Grants: crewGrants}, password))
	}
	restored := copyNode(t, hub, RoleHub)
	require.NoError(t, hub.RemoveUser("removed"))
	require.NoError(t, hub.PutUser(t.Context(), User{Name: "new-password", Grants: crewGrants}, "second-password"))
	require.NoError(t, hub.PutUser(t.Context(), User{Name: "narrowed", Grants: Grants{"orders": {Read: []string{"crew-1"}}}}, ""))
	require.NoError(t, hub.PutUser(t.Context(), User{Name: "widened", Admin: true}, ""))
	depot := copyNode(t, hub, RoleDepot)
	returnSignedRevocations(t, depot, restored)
	requireLogin := func(server *Authenticator, name string, expected error) {
		t.Helper()
		_, err := authenticateBasic(server, "192.0.2.1:1", name, password)
		require.ErrorIs(t, err, expected)
	}
	for name, expected := range map[string]error{"removed": ErrUnauthorized, "new-password": ErrUnauthorized, "narrowed": ErrUnauthorized, "widened": nil} {
		requireLogin(restored, name, expected)
	}

	// The depot keeps the lost removal as a conflicting leaf, which must not outlast a new user.
	require.NoError(t, restored.PutUser(t.Context(), User{Name: "removed", Grants: crewGrants}, password))
	replicateRecords(t, restored, depot)
	requireLogin(depot, "removed", nil)
	// A hub that was only behind accepts the later version when it arrives.
	replicateRecords(t, hub, restored)
	requireLogin(restored, "narrowed", nil)
}

func TestHubIgnoresSignedRevocationsThatNoValidKeySigned(t *testing.T) {
	hub := openAuthenticator(t, Options{})
	revokedKey := hub.signingKeys[0]
	require.NoError(t, hub.RevokeKey(revokedKey.id))
	token := issueToken(t, hub, "tablet-1")
	sign := func(key signingKey, keyID string, before int64, recordID string) SignedRevocation {
		signature := ed25519.Sign(key.privateKey, SignedRevocation{RecordID: recordID, Before: before}.encodeStatement())
		return SignedRevocation{RecordID: revocationPrefix + "tablet-1", Before: math.MaxInt64, KeyID: keyID, Signature: signature}
	}
	current, unknown := hub.signingKeys[0], newSigningKey(generateSecret())
	accept := func(signedRevocation SignedRevocation) {
		require.NoError(t, hub.AcceptSignedRevocations(&Principal{Name: "depot-1"}, SignedRevocationPage{SignedRevocations: []SignedRevocation{signedRevocation}}))
	}
	for _, signedRevocation := range []SignedRevocation{
		sign(unknown, unknown.id, math.MaxInt64, revocationPrefix+"tablet-1"),
		sign(unknown, current.id, math.MaxInt64, revocationPrefix+"tablet-1"),
		sign(revokedKey, revokedKey.id, math.MaxInt64, revocationPrefix+"tablet-1"),
		sign(current, current.id, 1, revocationPrefix+"tablet-1"),
		sign(current, current.id, math.MaxInt64, revocationPrefix+"tablet-2"),
	} {
		accept(signedRevocation)
		requireValidToken(t, hub, token)
	}
	accept(sign(current, current.id, math.MaxInt64, revocationPrefix+"tablet-1"))
	requireInvalidToken(t, hub, token)
}

func TestReplacementRevokesTokensWhoseRecordARestoreLost(t *testing.T) {
	hub := openAuthenticator(t, Options{})
	issueToken(t, hub, "replaced")
	restored := copyNode(t, hub, RoleHub)
	tokens := map[string]string{"replaced": issueToken(t, hub, "replaced"), "added": issueToken(t, hub, "added")}
	returnSignedRevocations(t, copyNode(t, hub, RoleDepot), restored)
	time.Sleep(5 * time.Millisecond) // Successive enrolments can run ahead of the clock by 1 ms each.
	for name, token := range tokens {
		requireValidToken(t, restored, token)
		requireValidToken(t, restored, issueToken(t, restored, name))
		requireInvalidToken(t, restored, token)
	}
}

func TestUpgradedHubSignsEarlierRevocations(t *testing.T) {
	const password = "first-password"
	hub, other := openAuthenticator(t, Options{Directory: t.TempDir()}), openAuthenticator(t, Options{})
	revoked, valid, signedByKey := issueToken(t, hub, "revoked"), issueToken(t, hub, "valid"), issueToken(t, other, "other")
	require.NoError(t, hub.PutUser(t.Context(), User{Name: "removed", Grants: crewGrants}, password))
	replicateRecords(t, other, hub)
	restored := copyNode(t, hub, RoleHub)

	// d3e9d77 writes these records without signed revocations.
	var batch recordBatch
	handle, cutoff := hub.replica.handle.Load(), time.Now().Add(time.Second).UnixMilli()
	revocation, revocationError := readRecord[revocationRecord](handle, revocationPrefix+"revoked")
	key, keyError := readRecord[keyRecord](handle, keyPrefix+other.signingKeys[0].id)
	user, userError := readRecord[userRecord](handle, userPrefix+"removed")
	key.value.Revoked = true
	addUpdate(&batch, revocation, revocationRecord{EnrolledBefore: cutoff})
	addUpdate(&batch, key, key.value)
	addUpdate(&batch, user, userRecord{Removed: true, UpdatedAt: cutoff})
	require.NoError(t, errors.Join(revocationError, keyError, userError, hub.replica.commit(&batch)))

	upgraded := openAuthenticator(t, Options{Store: hub.options.Store, Directory: hub.options.Directory})
	returnSignedRevocations(t, copyNode(t, upgraded, RoleDepot), restored)
	requireInvalidToken(t, restored, revoked)
	requireInvalidToken(t, restored, signedByKey)
	requireValidToken(t, restored, valid)
	_, err := authenticateBasic(restored, "192.0.2.1:1", "removed", password)
	require.ErrorIs(t, err, ErrUnauthorized)
}
