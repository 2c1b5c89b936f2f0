package auth

import (
	"crypto/ed25519"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-json-experiment/json"
	"github.com/golang-jwt/jwt/v5"

	"github.com/portmere/coppice/internal/auth/provider"
	"github.com/portmere/coppice/test/require"
)

// A testProvider is registered as "company" on hub. Its responses are dated dateLead ahead.
type testProvider struct {
	hub          *Authenticator
	issuer       string
	key          ed25519.PrivateKey
	hasWithdrawn atomic.Bool
}

func startTestProvider(t *testing.T, dateLead time.Duration) *testProvider {
	p := &testProvider{hub: openAuthenticator(t, Options{}), key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	p.hub.Close() // The test alone refreshes the keys.
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		keys, issuer := []jose.JSONWebKey{{Key: p.key.Public(), KeyID: "1"}}, "http://"+request.Host
		if p.hasWithdrawn.Load() {
			keys = keys[:0]
		}
		writer.Header().Set("Content-Type", "application/json")
		writer.Header().Set("Date", time.Now().Add(dateLead).UTC().Format(http.TimeFormat))
		_ = json.MarshalWrite(writer, map[string]any{"issuer": issuer, "jwks_uri": issuer + "/keys", "keys": keys})
	}))
	t.Cleanup(server.Close)
	p.issuer = server.URL
	require.NoError(t, p.hub.PutProvider(t.Context(), "company", provider.Settings{Issuer: p.issuer, Audience: "coppice"}))
	return p
}

func (p *testProvider) issueToken(t *testing.T, lead time.Duration) string {
	token := jwt.NewWithClaims(jwt.SigningMethodEdDSA, jwt.RegisteredClaims{
		Issuer: p.issuer, Subject: "user", Audience: jwt.ClaimStrings{"coppice"},
		IssuedAt: jwt.NewNumericDate(time.Now().Add(lead)), ExpiresAt: jwt.NewNumericDate(time.Now().Add(24 * time.Hour)),
	})
	token.Header["kid"] = "1"
	signed, err := token.SignedString(p.key)
	require.NoError(t, err)
	return signed
}

func (p *testProvider) verifyToken(token string) error {
	_, err := p.hub.verifyProviderToken(token)
	return err
}

func TestRevocationAllowsForTheClockOfAProvider(t *testing.T) {
	const lead = 20 * time.Minute
	seen := startTestProvider(t, 0)
	token := seen.issueToken(t, lead)
	require.NoError(t, seen.verifyToken(token))
	require.NoError(t, seen.hub.Revoke("company:user", false))
	require.ErrorIs(t, seen.verifyToken(token), ErrRevoked)
	require.ErrorIs(t, seen.verifyToken(seen.issueToken(t, 2*maxProviderLead)), ErrUnauthorized)

	// Only a depot has seen this token.
	unseen := startTestProvider(t, lead)
	token = unseen.issueToken(t, lead/2)
	require.NoError(t, unseen.hub.Revoke("company:user", false))
	require.ErrorIs(t, unseen.verifyToken(token), ErrRevoked)
	require.NoError(t, unseen.verifyToken(unseen.issueToken(t, 2*lead)))
}

func TestProviderWithdrawsItsLastKey(t *testing.T) {
	p := startTestProvider(t, 0)
	token := p.issueToken(t, 0)
	require.NoError(t, p.verifyToken(token))
	p.hasWithdrawn.Store(true)
	p.hub.refreshProviderKeys(t.Context())
	require.ErrorIs(t, p.verifyToken(token), ErrUnauthorized)
}

func TestTokensOfARemovedProviderStayRevokedWhenItIsSetAgain(t *testing.T) {
	p := startTestProvider(t, 0)
	token := p.issueToken(t, -time.Minute)
	require.NoError(t, p.verifyToken(token))
	require.NoError(t, p.hub.RemoveProvider("company"))
	require.NoError(t, p.hub.PutProvider(t.Context(), "company", provider.Settings{Issuer: p.issuer, Audience: "coppice"}))
	require.ErrorIs(t, p.verifyToken(token), ErrRevoked)
	require.NoError(t, p.verifyToken(p.issueToken(t, time.Minute)))
}
