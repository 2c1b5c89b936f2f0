package auth

import (
	"crypto/ed25519"
	"net/http/httptest"
	"testing"

	"github.com/golang-jwt/jwt/v5"

	"github.com/portmere/coppice/test/require"
)

func TestCookieDoesNotServeAsItsToken(t *testing.T) {
	hub := openAuthenticator(t, Options{})
	token, recorder := issueToken(t, hub, "tablet-1"), httptest.NewRecorder()
	_, err := hub.LogIn(recorder, newRequest("192.0.2.1:1"), "tablet-1", token)
	require.NoError(t, err)
	request := newRequest("192.0.2.1:1")
	request.AddCookie(recorder.Result().Cookies()[0])
	principal, err := hub.Authenticate(request)
	require.NoError(t, err)

	publicKey := make([]byte, ed25519.PublicKeySize)
	_, err = hub.Renew(t.Context(), principal)
	require.ErrorIs(t, err, ErrInvalidRequest)
	require.ErrorIs(t, hub.RegisterAttestationKey(principal, publicKey, nil), ErrInvalidRequest)
	_, err = hub.Renew(t.Context(), requireValidToken(t, hub, token))
	require.NoError(t, err)
	require.NoError(t, hub.RegisterAttestationKey(requireValidToken(t, hub, token), publicKey, nil))
}

func TestCookieOmitsTheAttestationKeyOfAnOlderToken(t *testing.T) {
	hub := openAuthenticator(t, Options{})
	older := *requireValidToken(t, hub, issueToken(t, hub, "tablet-1")).claims
	older.AttestationSeed = generateSecret()
	token := jwt.NewWithClaims(jwt.SigningMethodEdDSA, &older)
	var err error
	older.token, err = token.SignedString(hub.signingKeys[0].privateKey)
	require.NoError(t, err)
	if inCookie, isComplete := parseUnverified(hub.encodeForCookie(&older)); !isComplete || inCookie.AttestationSeed != nil {
		t.Errorf("the cookie has the claims %+v, expected all but the seed", inCookie)
	}
}
