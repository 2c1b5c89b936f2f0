package auth

import (
	"context"
	"encoding/base64"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

const day = 24 * time.Hour

func TestAccessByRole(t *testing.T) {
	hub := openAuthenticator(t, Options{})
	issued, err := hub.Issue(IssueRequest{Credentials: []Credential{
		{Name: "tablet", Grants: crewGrants},
		{Name: "depot", Role: RoleDepot, Grants: Grants{"orders": {Read: []string{"depot-1"}, Write: []string{AllChannels}}}},
		{Name: "hub", Role: RoleHub},
	}})
	require.NoError(t, err)
	keyID := hub.signingKeys[0].id
	full := &store.Access{Name: "hub", ReadAll: true, WriteAll: true, Tier: store.TierHub}
	for index, expectedByDatabase := range []map[string]*store.Access{
		{"orders": {Name: "tablet", Read: []string{"crew-1"}, Write: []string{"crew-1", "depot-1"}, KeyID: keyID}, "other": nil, DatabaseName: nil},
		{"orders": {Name: "depot", Read: []string{"depot-1"}, WriteAll: true, Tier: store.TierDepot, KeyID: keyID}, "other": nil, "_other": nil, DatabaseName: {Name: "depot", ReadAll: true}},
		{"orders": full, "other": full, DatabaseName: full},
	} {
		principal := requireValidToken(t, hub, issued[index].Token)
		for database, expected := range expectedByDatabase {
			access, ok := principal.Access(database)
			if principal.Admin || ok != (expected != nil) || ok && !reflect.DeepEqual(access, *expected) {
				t.Errorf("%s: Access(%q) = %+v, %t, expected %+v", principal.Name, database, access, ok, expected)
			}
		}
	}
}

func TestDepotVerifiesTokensIssuedWhileItIsCutOff(t *testing.T) {
	hub, depot := openAuthenticator(t, Options{}), openAuthenticator(t, Options{Role: RoleDepot})
	_, err := depot.VerifyToken(issueToken(t, hub, "tablet-0"))
	require.ErrorIs(t, err, errKeyUnknown)
	replicateRecords(t, hub, depot)
	beforeRotation := issueToken(t, hub, "tablet-1")
	_, err = hub.RotateKey()
	require.NoError(t, err)
	afterRotation := issueToken(t, hub, "tablet-2")
	if requireValidToken(t, depot, beforeRotation).claims.keyID == requireValidToken(t, depot, afterRotation).claims.keyID {
		t.Error("RotateKey() did not change the signing key")
	}
	principal, err := authenticateBasic(depot, "192.0.2.1:1", "any name", afterRotation)
	if err != nil || principal.Name != "tablet-2" {
		t.Errorf("token as a Basic password: %+v, %v", principal, err)
	}
	_, err = depot.Issue(IssueRequest{Credentials: []Credential{{Name: "hub-9", Role: RoleHub}}})
	require.ErrorIs(t, err, ErrNotHub)

	require.NoError(t, hub.RevokeKey(requireValidToken(t, hub, beforeRotation).claims.keyID))
	replicateRecords(t, hub, depot)
	requireInvalidToken(t, depot, beforeRotation)
	requireValidToken(t, depot, afterRotation)

	require.NoError(t, hub.RevokeKey(principal.claims.keyID))
	requireInvalidToken(t, hub, afterRotation)
	requireValidToken(t, hub, issueToken(t, hub, "tablet-2"))
}

func TestAlteredTokensAreRefused(t *testing.T) {
	hub, otherFleet := openAuthenticator(t, Options{}), openAuthenticator(t, Options{})
	token := issueToken(t, hub, "tablet-1")
	original := requireValidToken(t, hub, token).claims
	parts := strings.Split(token, ".")
	payload, err := base64.RawURLEncoding.DecodeString(parts[1])
	require.NoError(t, err)
	parts[1] = base64.RawURLEncoding.EncodeToString([]byte(strings.Replace(string(payload), `"role":"tablet"`, `"role":"hub"`, 1)))
	signWith := func(method jwt.SigningMethod, key any) string {
		unsigned := jwt.NewWithClaims(method, original)
		unsigned.Header["kid"] = original.keyID
		signed, err := unsigned.SignedString(key)
		require.NoError(t, err)
		return signed
	}
	published, _ := hub.replica.getKey(original.keyID)
	for _, altered := range []string{
		"", "a.b.c", token[:len(token)-1], token + strings.Repeat("A", MaxTokenBytes), strings.Join(parts, "."),
		issueToken(t, otherFleet, "tablet-1"),
		signWith(jwt.SigningMethodEdDSA, otherFleet.signingKeys[0].privateKey),
		signWith(jwt.SigningMethodNone, jwt.UnsafeAllowNoneSignatureType),
		signWith(jwt.SigningMethodHS256, published.PublicKey),
	} {
		requireInvalidToken(t, hub, altered)
	}
}

func TestIssueRefusesTheWholeBatch(t *testing.T) {
	hub := openAuthenticator(t, Options{})
	issueToken(t, hub, "existing")
	var manyChannels []string
	for index := range 20_000 {
		manyChannels = append(manyChannels, fmt.Sprint("channel-", index))
	}
	for _, test := range []struct {
		credential Credential
		expected   error
	}{
		{Credential{Name: "first", Grants: crewGrants}, ErrInvalidRequest},
		{Credential{Name: "existing", Grants: crewGrants}, ErrNameInUse},
		{Credential{Name: "admin", Grants: crewGrants}, ErrNameInUse},
		{Credential{Name: "../x", Grants: crewGrants}, ErrInvalidRequest},
		{Credential{Name: "a b", Grants: crewGrants}, ErrInvalidRequest},
		{Credential{Name: "x"}, ErrInvalidRequest},
		{Credential{Name: "x", Role: "admin", Grants: crewGrants}, ErrInvalidRequest},
		{Credential{Name: "x", Role: RoleHub, Grants: crewGrants}, ErrInvalidRequest},
		{Credential{Name: "x", Grants: Grants{DatabaseName: {Read: []string{AllChannels}}}}, ErrInvalidRequest},
		{Credential{Name: "x", Grants: Grants{"orders": {Read: []string{""}}}}, ErrInvalidRequest},
		{Credential{Name: "x", Grants: Grants{"orders": {Read: manyChannels}}}, ErrInvalidRequest},
	} {
		_, err := hub.Issue(IssueRequest{Credentials: []Credential{{Name: "first", Grants: crewGrants}, test.credential}})
		require.ErrorIs(t, err, test.expected)
	}
	if listed, err := hub.ListCredentials(); err != nil || len(listed) != 1 || listed[0].Name != "existing" {
		t.Errorf("ListCredentials() = %+v, %v, expected only the existing credential", listed, err)
	}
}

func TestReplicatedRevocationEndsSessionsOfThatNameOnly(t *testing.T) {
	hub, depot := openAuthenticator(t, Options{}), openAuthenticator(t, Options{Role: RoleDepot})
	stolen, other := issueToken(t, hub, "tablet-1"), issueToken(t, hub, "tablet-2")
	replicateRecords(t, hub, depot)
	stolenPrincipal := requireValidToken(t, depot, stolen)
	stolenSession, cancelStolen := depot.Bind(t.Context(), stolenPrincipal)
	defer cancelStolen()
	otherSession, cancelOther := depot.Bind(t.Context(), requireValidToken(t, depot, other))
	defer cancelOther()

	require.ErrorIs(t, hub.Revoke("tablet-l", false), ErrNotFound)
	require.NoError(t, hub.Revoke("tablet-1", false))
	replacement := issueToken(t, hub, "tablet-1")
	replicateRecords(t, hub, depot)
	<-stolenSession.Done()
	require.ErrorIs(t, context.Cause(stolenSession), ErrUnauthorized)
	requireInvalidToken(t, depot, stolen)
	requireValidToken(t, depot, replacement)
	require.NoError(t, otherSession.Err())

	lateSession, cancelLate := depot.Bind(t.Context(), stolenPrincipal)
	defer cancelLate()
	require.ErrorIs(t, lateSession.Err(), context.Canceled)
}

func TestRevocationCoversRenewalsAndConflictsOnAnotherHub(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		first, second := openAuthenticator(t, Options{}), openAuthenticator(t, Options{})
		token := issueToken(t, first, "tablet-1")
		replicateRecords(t, first, second)
		// The first hub's revocation has the higher generation and the earlier cut-off.
		require.NoError(t, first.Revoke("tablet-1", false))
		require.NoError(t, first.Revoke("tablet-1", false))
		time.Sleep(time.Minute)
		renewed, err := second.Renew(t.Context(), requireValidToken(t, second, token))
		require.NoError(t, err)
		requireValidToken(t, second, renewed.Token)
		third := openAuthenticator(t, Options{})
		replicateRecords(t, second, third)
		replicateRecords(t, first, third)
		requireInvalidToken(t, third, renewed.Token)

		reissued := issueToken(t, first, "tablet-1")
		time.Sleep(time.Minute)
		require.NoError(t, second.Revoke("tablet-1", false))
		replicateRecords(t, second, first)
		requireInvalidToken(t, first, reissued)
		requireValidToken(t, first, issueToken(t, first, "tablet-1"))
	})
}

func TestRevocationCoversACredentialFromAHubWhoseClockIsAhead(t *testing.T) {
	hub := openAuthenticator(t, Options{})
	enrolledAt := time.Now().Add(day).UnixMilli()
	require.NoError(t, writeEdits(hub, store.Edit{ID: credentialPrefix + "tablet-1", Body: fmt.Appendf(nil, `{"enrolled_at_ms":%d}`, enrolledAt)}))
	issued, err := hub.signToken(claims{RegisteredClaims: jwt.RegisteredClaims{Subject: "tablet-1"}, EnrolledAt: enrolledAt}, day)
	require.NoError(t, err)
	requireValidToken(t, hub, issued.Token)
	require.NoError(t, hub.Revoke("tablet-1", false))
	requireInvalidToken(t, hub, issued.Token)
	requireValidToken(t, hub, issueToken(t, hub, "tablet-1"))
}

func TestUnreadableRevocationFailsClosed(t *testing.T) {
	hub := openAuthenticator(t, Options{})
	token := issueToken(t, hub, "tablet-1")
	stored, err := readRecord[revocationRecord](hub.replica.handle.Load(), revocationPrefix+"tablet-1")
	require.NoError(t, err)
	requireValidToken(t, hub, token)
	require.NoError(t, writeEdits(hub, store.Edit{ID: stored.id, Parent: stored.leaves[0], Body: []byte(`{"enrolled_before_ms":"text"}`)}))
	requireInvalidToken(t, hub, token)
}

func TestExpiryAndRenewal(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		hub := openAuthenticator(t, Options{})
		issued, err := hub.Issue(IssueRequest{Credentials: []Credential{{Name: "tablet-1", Grants: crewGrants}}, Lifetime: 3 * time.Minute})
		require.NoError(t, err)
		token := issued[0].Token
		principal := requireValidToken(t, hub, token)
		session, cancel := hub.Bind(t.Context(), principal)
		defer cancel()
		if renewalTime, ok := GetRenewalTime(token); !ok || time.Until(renewalTime) != time.Minute {
			t.Fatalf("GetRenewalTime() = %s, %t, expected one minute from now", renewalTime, ok)
		}
		time.Sleep(time.Minute)
		renewed, err := hub.Renew(t.Context(), principal)
		require.NoError(t, err)
		if !IsRenewalOf(renewed.Token, token) || IsRenewalOf(token, renewed.Token) || IsRenewalOf(issueToken(t, hub, "tablet-2"), token) {
			t.Error("IsRenewalOf() does not identify exactly the later token of the same credential")
		}
		requireValidToken(t, hub, token)

		<-session.Done()
		if !time.Now().Equal(issued[0].ExpiresAt) {
			t.Errorf("the session ended at %s, expected %s", time.Now(), issued[0].ExpiresAt)
		}
		requireInvalidToken(t, hub, token)
		_, err = hub.Renew(t.Context(), principal)
		require.ErrorIs(t, err, ErrUnauthorized)
		if grants := requireValidToken(t, hub, renewed.Token).grants; !reflect.DeepEqual(grants, crewGrants) {
			t.Errorf("renewed grants = %v, expected %v", grants, crewGrants)
		}
	})
}

func TestSigningKeySurvivesRestartOutsideTheStore(t *testing.T) {
	options := Options{Directory: t.TempDir()}
	hub := openAuthenticator(t, options)
	token := issueToken(t, hub, "tablet-1")
	hub.Close()
	options.Store = hub.options.Store
	restarted := openAuthenticator(t, options)
	if keys, err := restarted.ListKeys(); err != nil || len(keys) != signingKeyCount || restarted.signingKeys[0].id != hub.signingKeys[0].id {
		t.Errorf("ListKeys() = %v, %v, expected the keys from before the restart", keys, err)
	}
	restarted.Close()

	// A restored backup has the store but not the secrets file.
	require.NoError(t, os.Remove(filepath.Join(options.Directory, SecretsFileName)))
	restored := openAuthenticator(t, options)
	requireValidToken(t, restored, token)
	if restored.signingKeys[0].id == hub.signingKeys[0].id {
		t.Error("the store alone yielded the private key")
	}
}
