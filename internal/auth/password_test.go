package auth

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

const userPassword = "correct horse"

func putUser(t testing.TB, hub *Authenticator, password string) {
	t.Helper()
	require.NoError(t, hub.PutUser(t.Context(), User{Name: "dispatcher", Grants: crewGrants}, password))
}

func requireLogin(t *testing.T, a *Authenticator, remoteAddress, name, password string, expected error) {
	t.Helper()
	_, err := authenticateBasic(a, remoteAddress, name, password)
	require.ErrorIs(t, err, expected)
}

func TestBurstOfFirstLoginsComputesOneHash(t *testing.T) {
	hub, depot := openAuthenticator(t, Options{}), openAuthenticator(t, Options{Role: RoleDepot})
	putUser(t, hub, userPassword)
	replicateRecords(t, hub, depot)
	var group sync.WaitGroup
	for port := range 3000 {
		group.Go(func() {
			if _, err := authenticateBasic(depot, fmt.Sprint("192.0.2.1:", port), "dispatcher", userPassword); err != nil {
				t.Error(err)
			}
		})
	}
	group.Wait()
	requireLogin(t, depot, "192.0.2.1:1", "dispatcher", "wrong", ErrWrongPassword)
	requireLogin(t, depot, "192.0.2.1:1", "unknown", "", ErrWrongPassword)
	requireLogin(t, depot, "192.0.2.1:1", "", "", ErrWrongPassword)
	requireLogin(t, depot, "192.0.2.1:1", "admin", adminPassword, nil)
	if count := depot.passwordHashCount.Load(); count != 1 {
		t.Errorf("computed %d password hashes, expected 1", count)
	}
}

func TestFailedLoginLimitDoesNotLockOutTheUser(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		hub := openAuthenticator(t, Options{})
		requireLogin(t, hub, "192.0.2.1:1", "admin", adminPassword, nil)
		for range 3 * MaxFailedLogins {
			requireLogin(t, hub, "192.0.2.1:2", "admin", "outdated", ErrWrongPassword)
		}
		for index := range MaxFailedLogins - 1 {
			requireLogin(t, hub, "192.0.2.1:2", "admin", fmt.Sprint("guess-", index), ErrWrongPassword)
		}
		requireLogin(t, hub, "192.0.2.1:2", "admin", "another guess", ErrTooManyAttempts)
		requireLogin(t, hub, "192.0.2.1:3", "admin", adminPassword, ErrTooManyAttempts)
		requireLogin(t, hub, "192.0.2.1:1", "admin", adminPassword, nil) // an open connection
		requireLogin(t, hub, "192.0.2.9:1", "admin", adminPassword, nil) // another address
		requireLogin(t, hub, "192.0.2.1:4", "admin", issueToken(t, hub, "tablet-1"), nil)

		// An exempt connection gets one guess.
		requireLogin(t, hub, "192.0.2.1:1", "admin", "guess", ErrTooManyAttempts)
		requireLogin(t, hub, "192.0.2.1:1", "admin", adminPassword, ErrTooManyAttempts)
		time.Sleep(FailedLoginInterval)
		requireLogin(t, hub, "192.0.2.1:3", "admin", adminPassword, nil)
	})
}

func TestDistributedGuessingDoesNotThrottleKnownAddresses(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		hub := openAuthenticator(t, Options{})
		requireLogin(t, hub, "192.0.2.1:1", "admin", adminPassword, nil)
		for index := range MaxFailedLogins * distributedFactor {
			requireLogin(t, hub, fmt.Sprintf("[2001:db8:%x::1]:1", index), "admin", "guess", ErrWrongPassword)
		}
		requireLogin(t, hub, "198.51.100.1:1", "admin", adminPassword, ErrTooManyAttempts)
		requireLogin(t, hub, "192.0.2.1:2", "admin", adminPassword, nil)
	})
}

func TestClientAddress(t *testing.T) {
	for _, test := range []struct {
		remoteAddress, forwardedFor string // formats with the attempt's index
		trustProxy                  bool
		expected                    error
	}{
		{"[2001:db8::%d]:1", "%d", false, ErrTooManyAttempts},
		{"192.0.2.1:%d", "198.51.100.%d", false, ErrTooManyAttempts},
		{"192.0.2.1:%d", "198.51.100.%d, 203.0.113.1", true, ErrTooManyAttempts},
		{"192.0.2.1:%d", "203.0.113.1, 198.51.100.%d", true, ErrWrongPassword},
	} {
		bubbletest.Run(t, func(t *testing.T) {
			hub := openAuthenticator(t, Options{TrustProxy: test.trustProxy})
			var err error
			for index := range MaxFailedLogins + 1 {
				request := newRequest(fmt.Sprintf(test.remoteAddress, index))
				request.Header.Set("X-Forwarded-For", fmt.Sprintf(test.forwardedFor, index))
				request.SetBasicAuth("admin", fmt.Sprint("guess-", index))
				_, err = hub.Authenticate(request)
			}
			require.ErrorIs(t, err, test.expected)
		})
	}
}

// logIn returns a request that carries the session cookie.
func logIn(t *testing.T, a *Authenticator, name, password string) *http.Request {
	t.Helper()
	recorder, request := httptest.NewRecorder(), newRequest("192.0.2.1:1")
	_, err := a.LogIn(recorder, request, name, password)
	require.NoError(t, err)
	cookie, err := http.ParseSetCookie(recorder.Header().Get("Set-Cookie"))
	require.NoError(t, err)
	if !cookie.HttpOnly || cookie.SameSite != http.SameSiteLaxMode {
		t.Errorf("cookie %v is not HttpOnly and SameSite=Lax", cookie)
	}
	request.AddCookie(cookie)
	return request
}

func TestSessionCookieLifetime(t *testing.T) {
	options := Options{Directory: t.TempDir(), Role: RoleDepot}
	bubbletest.Run(t, func(t *testing.T) {
		request := logIn(t, openAuthenticator(t, options), "admin", adminPassword)
		restarted := openAuthenticator(t, options)
		for _, isRefreshExpected := range []bool{false, true} {
			time.Sleep(SessionLifetime * 2 / 5)
			principal, err := restarted.Authenticate(request)
			require.NoError(t, err)
			recorder := httptest.NewRecorder()
			restarted.RefreshSession(recorder, request, principal)
			if isRefreshed := recorder.Header().Get("Set-Cookie") != ""; isRefreshed != isRefreshExpected {
				t.Errorf("cookie refreshed = %t, expected %t", isRefreshed, isRefreshExpected)
			}
		}
		options.AdminUser, options.AdminPassword = "admin", "another password"
		_, err := openAuthenticator(t, options).Authenticate(request)
		require.ErrorIs(t, err, ErrUnauthorized)
		time.Sleep(SessionLifetime / 5)
		_, err = restarted.Authenticate(request)
		require.ErrorIs(t, err, ErrUnauthorized)
	})
}

func TestChangingAUserEndsItsAccess(t *testing.T) {
	hub := openAuthenticator(t, Options{})
	putUser(t, hub, userPassword)
	request := logIn(t, hub, "dispatcher", userPassword)
	principal, err := hub.Authenticate(request)
	require.NoError(t, err)
	feed, cancel := hub.Bind(t.Context(), principal)
	defer cancel()

	require.NoError(t, hub.PutUser(t.Context(), User{Name: "dispatcher"}, ""))
	principal, err = hub.Authenticate(request)
	require.NoError(t, err)
	if _, ok := principal.Access("orders"); ok || feed.Err() == nil {
		t.Errorf("after the grant was withdrawn: access = %t, feed error = %v", ok, feed.Err())
	}
	putUser(t, hub, "a new password")
	_, err = hub.Authenticate(request)
	require.ErrorIs(t, err, ErrUnauthorized)
	requireLogin(t, hub, "192.0.2.1:1", "dispatcher", userPassword, ErrWrongPassword)
	requireLogin(t, hub, "192.0.2.1:1", "dispatcher", "a new password", nil)
}

func TestRemovalPrevailsOverAConcurrentChange(t *testing.T) {
	first, second := openAuthenticator(t, Options{}), openAuthenticator(t, Options{})
	putUser(t, first, userPassword)
	replicateRecords(t, first, second)
	require.NoError(t, first.RemoveUser("dispatcher"))
	putUser(t, second, "")
	putUser(t, second, "") // the winning leaf
	replicateRecords(t, first, second)
	requireLogin(t, second, "192.0.2.1:1", "dispatcher", userPassword, ErrWrongPassword)
	putUser(t, second, userPassword)
	requireLogin(t, second, "192.0.2.1:1", "dispatcher", userPassword, nil)
}
