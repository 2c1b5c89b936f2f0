package auth

import (
	"net/http"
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

func TestConsoleCookieDoesNotServeAnApp(t *testing.T) {
	hub := openAuthenticator(t, Options{})
	logIn := func(name string, header http.Header) *http.Cookie {
		recorder := httptest.NewRecorder()
		_, err := hub.LogIn(recorder, &http.Request{Header: header}, name, issueToken(t, hub, name))
		require.NoError(t, err)
		return recorder.Result().Cookies()[0]
	}
	app, console := logIn("app", nil), logIn("console", http.Header{"Coppice-Console": {"1"}})
	buildRequest := func(method, path, mode string, cookies ...*http.Cookie) *http.Request {
		request := httptest.NewRequest(method, path, nil)
		request.Header.Set("Sec-Fetch-Mode", mode)
		for _, cookie := range cookies {
			request.AddCookie(cookie)
		}
		return request
	}
	requireName := func(request *http.Request, expected string) {
		t.Helper()
		name := ""
		if principal, err := hub.Authenticate(request); err == nil {
			name = principal.Name
		}
		if name != expected {
			t.Errorf("%s %s with %v runs as %q, expected %q", request.Method, request.URL, request.Header, name, expected)
		}
	}
	requireName(buildRequest(http.MethodGet, "/orders/a/photo", "navigate", app, console), "console")
	requireName(buildRequest(http.MethodGet, "/orders/a/photo", "no-cors", app, console), "console")
	requireName(buildRequest(http.MethodGet, "/orders/a/photo", "", console), "console")
	requireName(buildRequest(http.MethodGet, "/orders/a", "", app, console), "app")
	requireName(buildRequest(http.MethodGet, "/orders/a", "cors", console), "")
	requireName(buildRequest(http.MethodPut, "/orders/a", "", console), "")
	requireName(buildRequest(http.MethodGet, "/_session", "", console), "")

	require.NoError(t, hub.LogOut(httptest.NewRecorder(), buildRequest(http.MethodDelete, "/_session", "cors", app, console)))
	requireName(buildRequest(http.MethodGet, "/orders/a", "cors", app, console), "")
	requireName(buildRequest(http.MethodGet, "/orders/a/photo", "navigate", console), "console")
}
