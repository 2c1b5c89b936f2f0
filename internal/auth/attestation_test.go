package auth

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/golang-jwt/jwt/v5"

	"github.com/portmere/coppice/test/require"
)

func signHistory(t testing.TB, signer *AttestationSigner, history ...string) []byte {
	t.Helper()
	signed, err := signer.SignHistory("orders", "order-1", history, 0, nil)
	require.NoError(t, err)
	return signed
}

// registerSigner returns a signer with a new key, which hub has recorded.
func registerSigner(t *testing.T, hub *Authenticator, token string) *AttestationSigner {
	t.Helper()
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	require.NoError(t, hub.RegisterAttestationKey(requireValidToken(t, hub, token), publicKey, nil))
	return NewAttestationSigner(token, privateKey)
}

func requireInvalidAttestation(t *testing.T, a *Authenticator, database string, signed []byte) {
	t.Helper()
	_, _, err := a.VerifyAttestation(database, signed)
	require.ErrorIs(t, err, ErrUnauthorized)
}

func TestAttestationHasTheRightsOfItsSigner(t *testing.T) {
	hub, depot := openAuthenticator(t, Options{}), openAuthenticator(t, Options{Role: RoleDepot})
	tablet := registerSigner(t, hub, issueToken(t, hub, "tablet-1"))
	replicateRecords(t, hub, depot)
	for signer, isFull := range map[*AttestationSigner]bool{hub.GetAttestationSigner(): true, tablet: false} {
		attestation, access, err := depot.VerifyAttestation("orders", signHistory(t, signer, "crew-1"))
		if err != nil || attestation.DocumentID != "order-1" || !slices.Equal(attestation.History, []string{"crew-1"}) || access.IsFull() != isFull {
			t.Errorf("VerifyAttestation() for %s = %+v, %+v, %v", signer.recordID, attestation, access, err)
		}
	}
}

func TestInvalidAttestationIsRejected(t *testing.T) {
	hub := openAuthenticator(t, Options{})
	token := issueToken(t, hub, "tablet-1")
	signed, other := signHistory(t, hub.GetAttestationSigner(), "crew-1"), signHistory(t, hub.GetAttestationSigner(), "crew-2")
	impostor := &AttestationSigner{hub.GetAttestationSigner().recordID, registerSigner(t, hub, token).privateKey}
	for _, invalid := range [][]byte{
		nil,
		[]byte(token),
		slices.Concat(other[:bytes.LastIndexByte(other, '.')], signed[bytes.LastIndexByte(signed, '.'):]),
		signHistory(t, impostor, "crew-1"),
		signHistory(t, openAuthenticator(t, Options{}).GetAttestationSigner(), "crew-1"),
	} {
		requireInvalidAttestation(t, hub, "orders", invalid)
	}
	requireInvalidAttestation(t, hub, "invoices", signed)
	requireInvalidToken(t, hub, string(signed))
}

func TestRevocationVoidsAttestations(t *testing.T) {
	hub := openAuthenticator(t, Options{})
	keyID, byHub := hub.signingKeys[0].id, signHistory(t, hub.GetAttestationSigner(), "crew-1")
	byStolen := signHistory(t, registerSigner(t, hub, issueToken(t, hub, "stolen")), "crew-1")
	byTablet := signHistory(t, registerSigner(t, hub, issueToken(t, hub, "tablet-1")), "crew-1")
	require.NoError(t, hub.Revoke("stolen", false))
	requireInvalidAttestation(t, hub, "orders", byStolen)
	issueToken(t, hub, "stolen")
	requireInvalidAttestation(t, hub, "orders", byStolen)

	_, err := hub.RotateKey()
	require.NoError(t, err)
	for _, signed := range [][]byte{byHub, byTablet} {
		_, _, err := hub.VerifyAttestation("orders", signed)
		require.NoError(t, err)
	}
	require.NoError(t, hub.RevokeKey(keyID))
	requireInvalidAttestation(t, hub, "orders", byHub)
	requireInvalidAttestation(t, hub, "orders", byTablet)
}

func TestTokenHoldsNoAttestationKey(t *testing.T) {
	hub := openAuthenticator(t, Options{})
	token := issueToken(t, hub, "tablet-1")
	if NewAttestationSigner(token, nil) != nil {
		t.Error("NewAttestationSigner(token, nil) found a key in a new token")
	}
	unregistered := NewAttestationSigner(token, ed25519.NewKeyFromSeed(generateSecret()))
	requireInvalidAttestation(t, hub, "orders", signHistory(t, unregistered, "crew-1"))
	require.ErrorIs(t, hub.RegisterAttestationKey(requireValidToken(t, hub, token), []byte("short"), nil), ErrInvalidRequest)
}

func TestTokenWithSeedSignsAndRenewsWithoutIt(t *testing.T) {
	hub := openAuthenticator(t, Options{})
	token := issueToken(t, hub, "tablet-1")
	withSeed, _ := parseUnverified(token)
	withSeed.AttestationSeed = registerSigner(t, hub, token).privateKey.Seed()
	unsigned := jwt.NewWithClaims(jwt.SigningMethodEdDSA, withSeed)
	unsigned.Header["kid"] = hub.signingKeys[0].id
	token, err := unsigned.SignedString(hub.signingKeys[0].privateKey)
	require.NoError(t, err)

	_, _, err = hub.VerifyAttestation("orders", signHistory(t, NewAttestationSigner(token, nil), "crew-1"))
	require.NoError(t, err)
	registerSigner(t, hub, token) // The device replaces the key inside its token, once.
	require.ErrorIs(t, hub.RegisterAttestationKey(requireValidToken(t, hub, token), make([]byte, ed25519.PublicKeySize), nil), ErrKeyRegistered)
	renewed, err := hub.Renew(t.Context(), requireValidToken(t, hub, token))
	require.NoError(t, err)
	if NewAttestationSigner(renewed.Token, nil) != nil {
		t.Error("the renewed token still has the seed")
	}
}

func TestCopiedTokenCannotRegisterASecondKey(t *testing.T) {
	first, second, depot := openAuthenticator(t, Options{}), openAuthenticator(t, Options{}), openAuthenticator(t, Options{Role: RoleDepot})
	token := issueToken(t, first, "tablet-1")
	device := registerSigner(t, first, token)
	replicateRecords(t, first, second)
	replicateRecords(t, first, depot)
	renewed, err := second.Renew(t.Context(), requireValidToken(t, second, token))
	require.NoError(t, err)
	replicateRecords(t, second, first)
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	for _, hub := range []*Authenticator{first, second} {
		register := func(token string) error {
			return hub.RegisterAttestationKey(requireValidToken(t, hub, token), publicKey, nil)
		}
		require.ErrorIs(t, register(token), ErrKeyRegistered)
		require.ErrorIs(t, register(renewed.Token), ErrKeyRegistered)
		require.ErrorIs(t, depot.RegisterAttestationKey(requireValidToken(t, depot, token), publicKey, register), ErrKeyRegistered)
		requireInvalidAttestation(t, hub, "orders", signHistory(t, NewAttestationSigner(token, privateKey), "crew-1"))
		require.NoError(t, hub.RegisterAttestationKey(requireValidToken(t, hub, token), device.privateKey[ed25519.SeedSize:], nil))
	}
	require.NoError(t, first.Revoke("tablet-1", false))
	registerSigner(t, first, issueToken(t, first, "tablet-1"))
}

func TestKeysRegisteredOnTwoHubsBothVerify(t *testing.T) {
	first, second := openAuthenticator(t, Options{}), openAuthenticator(t, Options{})
	token := issueToken(t, first, "tablet-1")
	replicateRecords(t, first, second)
	signers := []*AttestationSigner{registerSigner(t, first, token), registerSigner(t, second, token)}
	replicateRecords(t, first, second)
	for _, signer := range signers {
		_, _, err := second.VerifyAttestation("orders", signHistory(t, signer, "crew-1"))
		require.NoError(t, err)
	}
}

func BenchmarkAttestation(b *testing.B) {
	hub := openAuthenticator(b, Options{})
	signed := signHistory(b, hub.GetAttestationSigner(), "crew-1", "crew-3", "depot-1", "depot-2")
	b.Run("sign", func(b *testing.B) {
		for b.Loop() {
			signHistory(b, hub.GetAttestationSigner(), "crew-1", "crew-3", "depot-1", "depot-2")
		}
		b.ReportMetric(float64(len(signed)), "bytes")
	})
	b.Run("verify", func(b *testing.B) {
		for b.Loop() {
			_, _, err := hub.VerifyAttestation("orders", signed)
			require.NoError(b, err)
		}
	})
}
