package auth

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

const adminPassword = "admin-password"

var crewGrants = Grants{"orders": {Read: []string{"crew-1"}, Write: []string{"crew-1", "depot-1"}}}

// openAuthenticator fills in a new in-memory store and the admin where options has none.
func openAuthenticator(t testing.TB, options Options) *Authenticator {
	t.Helper()
	if options.Store == nil {
		var err error
		options.Store, err = store.Open(store.Options{Directory: "data", FS: vfs.NewMem(), Profile: store.ProfileTablet})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, options.Store.Close()) })
	}
	if options.AdminUser == "" {
		options.AdminUser, options.AdminPassword = "admin", adminPassword
	}
	a, err := New(options)
	require.NoError(t, err)
	t.Cleanup(a.Close)
	return a
}

// replicateRecords copies every leaf of the system database from source to target.
func replicateRecords(t testing.TB, source, target *Authenticator) {
	t.Helper()
	page, err := source.replica.handle.Load().Scan(store.ScanOptions{Cursors: []store.Cursor{{}}, Limit: 1000})
	require.NoError(t, err)
	var edits []store.Edit
	for _, entry := range page.Entries {
		require.NoError(t, source.replica.handle.Load().View(entry.ID, func(document *store.Document) error {
			for _, leaf := range document.State.Leaves() {
				edits = append(edits, store.Edit{ID: entry.ID, Deleted: leaf.Deleted, Body: append([]byte{}, leaf.Body...), Path: document.State.Path(leaf.ID)})
			}
			return nil
		}))
	}
	require.NoError(t, writeEdits(target, edits...))
}

// writeEdits changes the system database without telling the Authenticator, as replication does.
func writeEdits(a *Authenticator, edits ...store.Edit) error {
	results, err := a.replica.handle.Load().Write(edits)
	for _, result := range results {
		err = errors.Join(err, result.Err)
	}
	return err
}

func issueToken(t testing.TB, hub *Authenticator, name string) string {
	t.Helper()
	issued, err := hub.Issue(IssueRequest{Credentials: []Credential{{Name: name, Grants: crewGrants}}, Replace: true})
	require.NoError(t, err)
	return issued[0].Token
}

func requireValidToken(t testing.TB, a *Authenticator, token string) *Principal {
	t.Helper()
	principal, err := a.VerifyToken(token)
	require.NoError(t, err)
	return principal
}

func requireInvalidToken(t testing.TB, a *Authenticator, token string) {
	t.Helper()
	_, err := a.VerifyToken(token)
	require.ErrorIs(t, err, ErrUnauthorized)
}

func newRequest(remoteAddress string) *http.Request {
	request := httptest.NewRequest(http.MethodGet, "/", nil)
	request.RemoteAddr = remoteAddress
	return request
}

func authenticateBasic(a *Authenticator, remoteAddress, name, password string) (*Principal, error) {
	request := newRequest(remoteAddress)
	request.SetBasicAuth(name, password)
	return a.Authenticate(request)
}
