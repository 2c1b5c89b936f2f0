// Package security_test checks authentication, authorization and limits from a client's side.
package security_test

import (
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/httpapi"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/clustertest"
	"github.com/portmere/coppice/test/require"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

const (
	databaseName  = "orders"
	adminPassword = "node-admin-password"
	// marker is part of every body, attachment, revision and channel outside the grants, and of
	// one id that no test request names. It must never reach a restricted caller.
	marker = "classified"
	// foreignRevision is a leaf of the document "foreign".
	foreignRevision = "1-" + marker + "-a"
)

// foreignIDs are the documents outside the grants that requests name.
var foreignIDs = []string{"foreign", "foreign-deleted", "foreign-unrouted"}

// hubFixture is a hub in this process, with documents inside and outside the grants of crew-1.
type hubFixture struct {
	t             *testing.T
	node          *node.Node
	authenticator *auth.Authenticator
	server        *httptest.Server
	admin         http.Header
	tokens        map[string]string
}

func buildGrants(read []string, write ...string) auth.Grants {
	return auth.Grants{databaseName: {Read: read, Write: write}}
}

func buildBasicHeader(name, password string) http.Header {
	request := http.Request{Header: http.Header{}}
	request.SetBasicAuth(name, password)
	return request.Header
}

func buildBearerHeader(token string) http.Header {
	return http.Header{"Authorization": {"Bearer " + token}}
}

func startHub(t *testing.T, corsOrigins ...string) *hubFixture {
	t.Helper()
	f := &hubFixture{t: t, admin: buildBasicHeader("admin", adminPassword), tokens: map[string]string{}}
	var err error
	f.node, err = node.Open(node.Options{Store: store.Options{Directory: "hub", FS: vfs.NewMem()}})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, f.node.Close()) })
	f.authenticator, err = auth.New(auth.Options{Store: f.node.Store(), AdminUser: "admin", AdminPassword: adminPassword})
	require.NoError(t, err)
	t.Cleanup(f.authenticator.Close)
	f.server = httptest.NewServer(httpapi.New(httpapi.Options{Node: f.node, Authenticator: f.authenticator, CORSOrigins: corsOrigins}))
	t.Cleanup(f.server.Close)

	crew := []string{"crew-1"}
	issued, err := f.authenticator.Issue(auth.IssueRequest{Credentials: []auth.Credential{
		{Name: "tablet", Grants: buildGrants(crew, "crew-1", "depot-1")},
		{Name: "colleague", Grants: buildGrants(crew, "crew-1", "depot-1")},
		{Name: "revoked", Grants: buildGrants(crew, "crew-1")},
		{Name: "reader", Grants: buildGrants(crew)},
		{Name: "outsider", Grants: auth.Grants{"other": {Read: []string{"*"}, Write: []string{"*"}}}},
		{Name: "depot", Role: auth.RoleDepot, Grants: buildGrants(crew, "*")},
		{Name: "hub", Role: auth.RoleHub},
	}})
	require.NoError(t, err)
	for _, credential := range issued {
		f.tokens[credential.Name] = credential.Token
	}
	require.NoError(t, f.authenticator.Revoke("revoked", false))

	f.requireStatus(201, f.admin, "PUT", "/orders", "")
	f.requireStatus(201, f.admin, "PUT", "/orders/_local/foreign", `{"note":"classified"}`)
	// The foreign documents share the depot channel that the tablet may write but not read.
	f.requireStatus(201, f.admin, "POST", "/orders/_bulk_docs", `{"new_edits":false,"docs":[
		{"_id":"own","_rev":"1-a","channels":["crew-1","depot-1"],"_attachments":{"photo":{"content_type":"text/plain","data":"b3du"}}},
		{"_id":"foreign","_rev":"1-classified-a","channels":["classified-crew","depot-1"],"note":"classified",
			"_attachments":{"photo":{"content_type":"text/classified","data":"Y2xhc3NpZmllZA=="}}},
		{"_id":"foreign","_rev":"1-classified-0","channels":["classified-crew"],"note":"classified"},
		{"_id":"foreign-deleted","_rev":"2-classified","_deleted":true,"channels":["classified-crew"]},
		{"_id":"foreign-unrouted","_rev":"1-classified","note":"classified"},
		{"_id":"_design/classified","_rev":"1-a"},
		{"_id":"classified-id","_rev":"1-a","channels":["classified-crew","depot-1"]}]}`)
	return f
}

func (f *hubFixture) getHeader(name string) http.Header { return buildBearerHeader(f.tokens[name]) }

type response struct {
	status int
	header http.Header
	body   string
}

func (f *hubFixture) send(header http.Header, method, path, body string) response {
	f.t.Helper()
	request, err := http.NewRequestWithContext(f.t.Context(), method, f.server.URL+path, strings.NewReader(body))
	require.NoError(f.t, err)
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Accept", "application/json")
	request.Header.Set("Destination", "copy")
	maps.Copy(request.Header, header)
	return sendRequest(f.t, f.server.Client(), request)
}

func sendRequest(t *testing.T, client *http.Client, request *http.Request) response {
	t.Helper()
	reply, err := client.Do(request)
	require.NoError(t, err)
	defer reply.Body.Close()
	content, err := io.ReadAll(reply.Body)
	require.NoError(t, err)
	return response{reply.StatusCode, reply.Header, string(content)}
}

func (f *hubFixture) requireStatus(expected int, header http.Header, method, path, body string) response {
	f.t.Helper()
	reply := f.send(header, method, path, body)
	if reply.status != expected {
		f.t.Fatalf("%s %s = %d %s, expected %d", method, path, reply.status, reply.body, expected)
	}
	return reply
}

// logIn returns the Cookie header of a new session.
func (f *hubFixture) logIn(name, password string) http.Header {
	f.t.Helper()
	reply := f.requireStatus(200, nil, "POST", "/_session", `{"name":"`+name+`","password":"`+password+`"}`)
	cookie, _, _ := strings.Cut(reply.header.Get("Set-Cookie"), ";")
	return http.Header{"Cookie": {cookie}}
}

func (f *hubFixture) loadState(id string) *revtree.State {
	f.t.Helper()
	database, err := f.node.Store().Database(databaseName)
	require.NoError(f.t, err)
	var state *revtree.State
	require.NoError(f.t, database.WithAccess(store.FullAccess).View(id, func(document *store.Document) (err error) {
		state, err = revtree.DecodeState(revtree.AppendState(nil, document.State))
		return err
	}))
	return state
}

// guardForeignDocuments returns a function that fails the test if a foreign document has changed since this call.
func (f *hubFixture) guardForeignDocuments() (verify func(action string)) {
	digests := map[string]revtree.Digest{}
	for _, id := range foreignIDs {
		digests[id] = f.loadState(id).Digest()
	}
	return func(action string) {
		f.t.Helper()
		for id, expected := range digests {
			if f.loadState(id).Digest() != expected {
				f.t.Fatalf("%s changed document %q", action, id)
			}
		}
	}
}
