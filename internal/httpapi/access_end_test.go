package httpapi

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

const accessTokenLifetime = time.Hour

// An accessFixture is a hub whose caller is a device in a group, or an admin with a session cookie.
type accessFixture struct {
	*auth.Authenticator
	server *server
	header http.Header
}

type accessEnd struct {
	name           string
	isAdmin        bool
	expectedStatus int
	endAccess      func(*accessFixture) error
}

var accessEnds = []accessEnd{
	{"revocation", false, 401, func(f *accessFixture) error { return f.Revoke("caller", false) }},
	{"replacement", false, 401, func(f *accessFixture) error { _, err := f.issueToken(); return err }},
	{"expiry", false, 401, func(*accessFixture) error { time.Sleep(accessTokenLifetime + time.Second); return nil }},
	{"key revocation", false, 401, func(f *accessFixture) error {
		keys, err := f.ListKeys()
		for _, key := range keys {
			err = errors.Join(err, f.RevokeKey(key.ID))
		}
		return err
	}},
	{"group change", false, 503, func(f *accessFixture) error { return f.putGroup("y") }},
	{"stale revocations", false, 503, (*accessFixture).endEveryBinding},
	{"stale revocations of an admin", true, 503, (*accessFixture).endEveryBinding},
	{"user removal", true, 401, func(f *accessFixture) error { return f.RemoveUser("caller") }},
	{"password change", true, 401, func(f *accessFixture) error { return f.putUser("another-password") }},
	{"logout", true, 401, func(f *accessFixture) error { return f.LogOut(httptest.NewRecorder(), &http.Request{Header: f.header}) }},
}

// endEveryBinding is what a node does once it cannot receive revocations.
func (f *accessFixture) endEveryBinding() error {
	f.EndBindings(errors.New("the credentials are stale"), func(*auth.Principal) bool { return true })
	return nil
}

func (f *accessFixture) putGroup(channel string) error {
	group := auth.Group{Name: "crew"}
	group.Grants = auth.Grants{"db": {Read: []string{channel}, Write: []string{channel}}}
	return f.PutGroup(group)
}

func (f *accessFixture) putUser(password string) error {
	return f.PutUser(context.Background(), auth.User{Name: "caller", Admin: true}, password)
}

func (f *accessFixture) issueToken() ([]auth.IssuedCredential, error) {
	return f.Issue(auth.IssueRequest{Replace: true, Lifetime: accessTokenLifetime, Credentials: []auth.Credential{{Name: "caller", Groups: []string{"crew"}}}})
}

func newAccessFixture(t *testing.T, isAdmin bool) *accessFixture {
	n, err := node.Open(node.Options{Store: store.Options{Directory: "data", FS: vfs.NewMem(), CacheBytes: 1 << 20}})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, n.Close()) })
	authenticator, err := auth.New(auth.Options{Store: n.Store()})
	require.NoError(t, err)
	t.Cleanup(authenticator.Close)
	database, err := n.Store().CreateDatabase("db")
	require.NoError(t, err)
	_, err = database.WithAccess(store.FullAccess).Write([]store.Edit{{ID: "a", Body: []byte(`{"channels":["x"]}`), Channels: []string{"x"}}})
	require.NoError(t, err)
	f := &accessFixture{authenticator, newServer(Options{Node: n, Authenticator: authenticator}), http.Header{"Content-Type": jsonContentType}}
	if isAdmin {
		require.NoError(t, f.putUser(testAdminPassword))
		login := httptest.NewRecorder()
		_, err := f.LogIn(login, httptest.NewRequest(http.MethodPost, "/_session", nil), "caller", testAdminPassword)
		require.NoError(t, err)
		f.header.Set("Cookie", strings.Split(login.Header().Get("Set-Cookie"), ";")[0])
		return f
	}
	require.NoError(t, f.putGroup("x"))
	issued, err := f.issueToken()
	require.NoError(t, err)
	f.header.Set("Authorization", "Bearer "+issued[0].Token)
	return f
}

// serveRoutes sends one request to each of routes, and ends the caller's access once each has blocked on hasEnded.
func (f *accessFixture) serveRoutes(t *testing.T, routes []Route, end accessEnd, hasEnded chan struct{}) {
	f.server.router = newRouter(routes)
	var requests sync.WaitGroup
	for _, route := range routes {
		requests.Go(func() {
			path := strings.NewReplacer("{db}", "db", "{id}", "a", "{attachment}", "photo", "{path}", "x").Replace(route.Pattern)
			request, recorder := httptest.NewRequest(route.Method, path, nil), httptest.NewRecorder()
			request.Header = f.header.Clone()
			f.server.ServeHTTP(recorder, request)
			expectEqual(t, "status of "+route.Method+" "+route.Pattern, recorder.Code, end.expectedStatus)
		})
	}
	synctest.Wait()
	require.NoError(t, end.endAccess(f))
	close(hasEnded)
	requests.Wait()
}

// forEachAccessEnd is not parallel, because in a race build its bubbles would limit the other tests to one processor.
func forEachAccessEnd(t *testing.T, test func(*testing.T, *accessFixture, []Route, accessEnd)) {
	for _, end := range accessEnds {
		t.Run(end.name, func(t *testing.T) {
			bubbletest.Run(t, func(t *testing.T) {
				routes := slices.DeleteFunc(ListRoutes(), func(route Route) bool {
					return route.Permission == PermissionPublic && route.Pattern != auth.StatementsPath || route.Permission == PermissionAdmin && !end.isAdmin
				})
				test(t, newAccessFixture(t, end.isAdmin), routes, end)
			})
		})
	}
}

func TestEndOfAccessCancelsEveryRoute(t *testing.T) {
	forEachAccessEnd(t, func(t *testing.T, f *accessFixture, routes []Route, end accessEnd) {
		hasEnded := make(chan struct{})
		for index := range routes {
			routes[index].serve = func(e *exchange) error {
				e.endScheduling()
				if <-hasEnded; e.request.Context().Err() == nil {
					return e.sendOK(http.StatusOK)
				}
				return e.request.Context().Err()
			}
		}
		f.serveRoutes(t, routes, end, hasEnded)
	})
}

// The handler runs wholly after the end of access, so this also covers one that ignores its context.
func TestNoQueryAnswersAfterTheEndOfAccess(t *testing.T) {
	forEachAccessEnd(t, func(t *testing.T, f *accessFixture, routes []Route, end accessEnd) {
		hasEnded := make(chan struct{})
		routes = slices.DeleteFunc(routes, func(route Route) bool { return route.changesState() })
		for index, route := range routes {
			routes[index].serve = func(e *exchange) error {
				e.endScheduling()
				<-hasEnded
				return route.serve(e)
			}
		}
		f.serveRoutes(t, routes, end, hasEnded)
	})
}

func TestAdminGetsTheResultOfItsOwnRemoval(t *testing.T) {
	t.Parallel()
	f := newAccessFixture(t, true)
	for _, expectedStatus := range []int{200, 401} {
		request, recorder := httptest.NewRequest(http.MethodDelete, "/_users/caller", nil), httptest.NewRecorder()
		request.Header = f.header
		f.server.ServeHTTP(recorder, request)
		expectEqual(t, "status", recorder.Code, expectedStatus)
	}
}

type headerObserver struct {
	*httptest.ResponseRecorder
	onHeader func()
}

func (o headerObserver) WriteHeader(status int) {
	o.ResponseRecorder.WriteHeader(status)
	o.onHeader()
}

func TestShortResponseIsCompleteOnceItsHeaderIsSent(t *testing.T) {
	t.Parallel()
	f := newAccessFixture(t, false)
	request, recorder := httptest.NewRequest(http.MethodGet, "/_all_dbs", nil), httptest.NewRecorder()
	request.Header = f.header
	f.server.ServeHTTP(headerObserver{recorder, func() { require.NoError(t, f.Revoke("caller", false)) }}, request)
	expectEqual(t, "body", recorder.Body.String(), "[\"db\"]\n")
}
