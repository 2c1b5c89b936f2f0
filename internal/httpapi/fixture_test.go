package httpapi

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

const (
	testAdminUser     = "admin"
	testAdminPassword = "test-password"
	testTimeout       = time.Minute
)

// testServer is a node behind a real listener, with the database "db".
type testServer struct {
	t             *testing.T
	url           string
	directory     string
	server        *server
	node          *node.Node
	authenticator *auth.Authenticator
	token         string // if set, requests use it instead of the admin password
	stop          func()
}

func startTestServer(t *testing.T) *testServer {
	t.Helper()
	s := openTestServer(t, t.TempDir(), Options{})
	s.expect(http.StatusCreated, "PUT", "/db", "")
	return s
}

func openTestServer(t *testing.T, directory string, options Options) *testServer {
	t.Helper()
	options.Metrics = NewMetrics()
	n, err := node.Open(node.Options{
		Store:          store.Options{Directory: directory, CacheBytes: 1 << 20, ObserveFsync: options.Metrics.ObserveFsync},
		ObserveSession: options.Metrics.ObserveSession,
	})
	require.NoError(t, err)
	authenticator, err := auth.New(auth.Options{Store: n.Store(), AdminUser: testAdminUser, AdminPassword: testAdminPassword})
	require.NoError(t, err)
	options.Node, options.Authenticator = n, authenticator
	handler := newServer(options)
	listener := httptest.NewServer(wrapCORS(handler, options.CORSOrigins))
	s := &testServer{t: t, url: listener.URL, directory: directory, server: handler, node: n, authenticator: authenticator, stop: sync.OnceFunc(func() {
		listener.CloseClientConnections()
		listener.Close()
		authenticator.Close()
		require.NoError(t, n.Close())
	})}
	t.Cleanup(s.stop)
	return s
}

// withChannels returns a client of the same server that may read and write only channels of "db".
func (s *testServer) withChannels(name string, channels ...string) *testServer {
	s.t.Helper()
	issued, err := s.authenticator.Issue(auth.IssueRequest{Replace: true, Credentials: []auth.Credential{
		{Name: name, Role: auth.RoleTablet, Grants: auth.Grants{"db": {Read: channels, Write: channels}}},
	}})
	require.NoError(s.t, err)
	restricted := *s
	restricted.token = issued[0].Token
	return &restricted
}

func (s *testServer) getAdminURL() string {
	return strings.Replace(s.url, "://", "://"+testAdminUser+":"+testAdminPassword+"@", 1)
}

func expectEqual[T comparable](t testing.TB, description string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Errorf("%s = %v, expected %v", description, actual, expected)
	}
}

// openRequest sends a request. headers alternates names and values. The body is closed at the end of the test.
func (s *testServer) openRequest(method, path string, body io.Reader, headers ...string) *http.Response {
	s.t.Helper()
	request, err := http.NewRequestWithContext(s.t.Context(), method, s.url+path, body)
	require.NoError(s.t, err)
	request.SetBasicAuth(testAdminUser, testAdminPassword)
	if s.token != "" {
		request.Header.Set("Authorization", "Bearer "+s.token)
	}
	request.Header.Set("Content-Type", "application/json")
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(s.t, err)
	s.t.Cleanup(func() { _ = response.Body.Close() })
	return response
}

type testResponse struct {
	t           *testing.T
	description string
	status      int
	header      http.Header
	body        string
}

func (s *testServer) send(method, path, body string, headers ...string) testResponse {
	s.t.Helper()
	response := s.openRequest(method, path, strings.NewReader(body), headers...) //nolint:bodyclose // see openRequest
	data, err := io.ReadAll(response.Body)
	require.NoError(s.t, err)
	return testResponse{s.t, method + " " + path, response.StatusCode, response.Header, string(data)}
}

func (s *testServer) expect(status int, method, path, body string, headers ...string) testResponse {
	s.t.Helper()
	response := s.send(method, path, body, headers...)
	if response.status != status {
		s.t.Fatalf("%s %.200s: status %d, expected %d: %.300s", response.description, body, response.status, status, response.body)
	}
	return response
}

func (s *testServer) get(path string, headers ...string) testResponse {
	s.t.Helper()
	return s.expect(http.StatusOK, "GET", path, "", headers...)
}

// put writes a document and returns its revision.
func (s *testServer) put(path, body string, headers ...string) string {
	s.t.Helper()
	return s.expect(http.StatusCreated, "PUT", path, body, headers...).query("rev")
}

// putPath writes a replicated revision of generation len(hashes), given newest first.
func (s *testServer) putPath(id, members string, hashes ...string) {
	s.t.Helper()
	s.put("/db/"+id+"?new_edits=false", fmt.Sprintf(`{%s"_revisions":{"start":%d,"ids":["%s"]}}`, members, len(hashes), strings.Join(hashes, `","`)))
}

// query returns the values at a dotted path, separated by spaces. "*" is every element of an array,
// a string is unquoted, and an absent value is "-".
func (r testResponse) query(path string) string {
	r.t.Helper()
	var root any
	if err := json.Unmarshal([]byte(r.body), &root); err != nil {
		r.t.Fatalf("%s: %v in %.300s", r.description, err, r.body)
	}
	return strings.Join(collectValues(root, strings.Split(path, ".")), " ")
}

func (r testResponse) check(path, expected string) testResponse {
	r.t.Helper()
	expectEqual(r.t, r.description+": "+path, r.query(path), expected)
	return r
}

func collectValues(value any, path []string) (texts []string) {
	if len(path) == 0 {
		encoded, _ := json.Marshal(value, json.Deterministic(true))
		if text, isString := value.(string); isString {
			return []string{text}
		}
		return []string{string(bytes.TrimSpace(encoded))}
	}
	if array, isArray := value.([]any); isArray {
		for index, element := range array {
			if path[0] == "*" || path[0] == strconv.Itoa(index) {
				texts = append(texts, collectValues(element, path[1:])...)
			}
		}
		return texts
	}
	object, _ := value.(map[string]any)
	if member, found := object[path[0]]; found {
		return collectValues(member, path[1:])
	}
	return []string{"-"}
}

// putMany writes count documents with the ids d0000, d0001, ... and a body of about paddingLength bytes.
func (s *testServer) putMany(count, paddingLength int) (ids []string) {
	s.t.Helper()
	var documents []string
	for index := range count {
		ids = append(ids, fmt.Sprintf("d%04d", index))
		documents = append(documents, fmt.Sprintf(`{"_id":%q,"n":%d,"text":%q}`, ids[index], index, strings.Repeat("x", paddingLength)))
	}
	s.expect(http.StatusCreated, "POST", "/db/_bulk_docs", `{"docs":[`+strings.Join(documents, ",")+`]}`)
	return ids
}
