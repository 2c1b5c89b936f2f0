package auth

import (
	"net/http/httptest"
	"testing"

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

	_, err = hub.Renew(t.Context(), principal)
	require.ErrorIs(t, err, ErrInvalidRequest)
	_, err = hub.Renew(t.Context(), requireValidToken(t, hub, token))
	require.NoError(t, err)
}
