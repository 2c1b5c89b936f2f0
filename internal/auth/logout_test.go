package auth

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

func requireSession(t *testing.T, a *Authenticator, request *http.Request, expected error) {
	t.Helper()
	_, err := a.Authenticate(request)
	require.ErrorIs(t, err, expected)
}

func TestLogoutEndsOneSessionAcrossRestarts(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		a := openAuthenticator(t, Options{Directory: t.TempDir()})
		for _, password := range []string{adminPassword, issueToken(t, a, "tablet-1")} {
			original, other := logIn(t, a, "admin", password), logIn(t, a, "admin", password)
			time.Sleep(SessionLifetime * 3 / 5)
			principal, err := a.Authenticate(original)
			require.NoError(t, err)
			feed, cancel := a.Bind(t.Context(), principal)
			recorder, refreshed := httptest.NewRecorder(), newRequest("192.0.2.1:1")
			a.RefreshSession(recorder, original, principal)
			cookie, err := http.ParseSetCookie(recorder.Header().Get("Set-Cookie"))
			require.NoError(t, err)
			refreshed.AddCookie(cookie)
			requireSession(t, a, refreshed, nil)

			require.NoError(t, a.LogOut(httptest.NewRecorder(), original))
			require.ErrorIs(t, context.Cause(feed), ErrUnauthorized)
			cancel()
			for _, server := range []*Authenticator{a, openAuthenticator(t, a.options)} {
				requireSession(t, server, original, ErrUnauthorized)
				requireSession(t, server, refreshed, ErrUnauthorized)
				requireSession(t, server, other, nil)
			}
			time.Sleep(SessionLifetime - time.Minute)
			requireSession(t, openAuthenticator(t, a.options), refreshed, ErrUnauthorized)
		}
	})
}

func TestLogoutsOfOneNameAreBounded(t *testing.T) {
	a := openAuthenticator(t, Options{})
	var ended []*http.Request
	for range 2 * maxLogoutCount {
		ended = append(ended, logIn(t, a, "admin", adminPassword))
		require.NoError(t, a.LogOut(httptest.NewRecorder(), ended[len(ended)-1]))
	}
	for _, request := range ended {
		requireSession(t, a, request, ErrUnauthorized)
	}
	requireSession(t, a, logIn(t, a, "admin", adminPassword), nil)
	if count := len(a.sessions.logouts["admin"].Sessions); count != maxLogoutCount {
		t.Errorf("%d ended sessions are kept, expected %d", count, maxLogoutCount)
	}
}

func TestCookieOfATokenEndsWithItsRevocation(t *testing.T) {
	a := openAuthenticator(t, Options{})
	token := issueToken(t, a, "tablet-1")
	request := logIn(t, a, "any", token)
	if signature := token[strings.LastIndexByte(token, '.')+1:]; strings.Contains(request.Header.Get("Cookie"), signature) {
		t.Error("the cookie contains the token's signature")
	}
	requireSession(t, a, request, nil)
	require.NoError(t, a.Revoke("tablet-1", false))
	requireSession(t, a, request, ErrUnauthorized)
}

func TestCopyOfADirectoryAcceptsNoEarlierCookie(t *testing.T) {
	a := openAuthenticator(t, Options{Directory: t.TempDir(), DirectoryID: 1})
	earlier, options := logIn(t, a, "admin", adminPassword), a.options
	requireSession(t, openAuthenticator(t, options), earlier, nil)
	options.DirectoryID++
	later := logIn(t, openAuthenticator(t, options), "admin", adminPassword)
	restarted := openAuthenticator(t, options)
	requireSession(t, restarted, earlier, ErrUnauthorized)
	requireSession(t, restarted, later, nil)
}
