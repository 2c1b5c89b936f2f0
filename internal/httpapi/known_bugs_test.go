package httpapi

import (
	"context"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/objecttest"
	"github.com/portmere/coppice/test/require"
)

// startInterceptingProxy returns the URL of "db" behind startCouchDBProxy. intercept returns true if it has answered a request.
func (s *testServer) startInterceptingProxy(intercept func(http.ResponseWriter, *http.Request) bool) string {
	address, err := url.Parse(s.startCouchDBProxy())
	require.NoError(s.t, err)
	proxy := httputil.NewSingleHostReverseProxy(address)
	listener := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !intercept(w, r) {
			proxy.ServeHTTP(w, r)
		}
	}))
	s.t.Cleanup(listener.Close)
	return strings.Replace(address.String(), address.Host, listener.Listener.Addr().String(), 1) + "/db"
}

func formatPullRequest(sourceURL string) string {
	return fmt.Sprintf(`{"source":%q,"target":"db"}`, sourceURL)
}

// requireFetchable requires that CouchDB's replicator gets no missing revision, which would end its pull.
func (s *testServer) requireFetchable(id, revision string) {
	s.t.Helper()
	if body := s.get("/db/"+id+`?latest=true&open_revs=["`+revision+`"]`, replicatorHeaders...).body; strings.Contains(body, `"missing"`) {
		s.t.Errorf("the replicator gets a missing revision for the listed leaf %s: %s", revision, body)
	}
}

func TestCouchDBReplicatorContinuesAfterARemovalAtADepot(t *testing.T) {
	hub, depot := startTestServer(t), startTestServer(t)
	revision := hub.put("/db/order", `{"channels":["x"]}`)
	depot.expect(200, "PUT", "/db/_link", fmt.Sprintf(`{"upstreams":[%q],"channels":["x"],"manual":true}`, hub.getAdminURL()))
	depot.expect(200, "POST", "/db/_sync", "")
	depot.get("/db/_changes?style=all_docs", replicatorHeaders...).check("results.*.changes.*.rev", revision)
	hub.put("/db/order?rev="+revision, `{"channels":["y"]}`)
	depot.expect(200, "POST", "/db/_sync", "")
	depot.expect(404, "GET", "/db/order", "")
	depot.requireFetchable("order", revision)
	for _, response := range []testResponse{
		depot.get(`/db/order?latest=true&open_revs=["3-c"]`, replicatorHeaders...),
		depot.withChannels("crew", "x").get(`/db/order?latest=true&open_revs=["`+revision+`"]`, replicatorHeaders...),
	} {
		if !strings.Contains(response.body, `"missing"`) {
			t.Errorf("a request for an unlisted leaf gets %s, expected a missing revision", response.body)
		}
	}
}

func TestCouchDBReplicatorCanFetchASoleLeafAfterAConcurrentMove(t *testing.T) {
	s := startTestServer(t)
	s.putPath("order", `"channels":["x"],`, "a")
	s.putPath("order", `"channels":["x"],`, "b", "a")
	crew := s.withChannels("crew", "x")
	crew.get("/db/_changes?style=all_docs", replicatorHeaders...).check("results.*.changes.*.rev", "2-b")
	s.putPath("order", `"channels":["y"],"secret":1,`, "c", "a")
	crew.expect(404, "GET", "/db/order", "")
	crew.requireFetchable("order", "2-b")
	for _, revisions := range []string{`["2-b"]`, `["2-c"]`, `["1-a"]`, `["2-b","2-c"]`} {
		body := crew.get("/db/order?latest=true&open_revs="+revisions, replicatorHeaders...).body
		if strings.Contains(body, "secret") || strings.Contains(body, `"channels"`) != (revisions == `["2-b"]`) {
			t.Errorf("open_revs=%s gets %s, expected a body only for the listed leaf", revisions, body)
		}
	}
}

// PouchDB sends each attachment inline with every edit.
func TestRepeatedInlineAttachmentNeedsNoBucket(t *testing.T) {
	bucket := new(objecttest.Server)
	hub, err := node.Open(node.Options{Role: node.RoleHub, Store: store.Options{Directory: "data", FS: vfs.NewMem(), Objects: bucket}})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, hub.Close()) })
	authenticator, err := auth.New(auth.Options{Store: hub.Store(), AdminUser: testAdminUser, AdminPassword: testAdminPassword})
	require.NoError(t, err)
	t.Cleanup(authenticator.Close)
	listener := httptest.NewServer(New(Options{Node: hub, Authenticator: authenticator}))
	t.Cleanup(listener.Close)
	s := &testServer{t: t, url: listener.URL, authenticator: authenticator}
	s.expect(201, "PUT", "/db", "")
	attachments := fmt.Sprintf(`"_attachments":{"photo":{"content_type":"image/jpeg","revpos":1,"data":%q}},`, base64.StdEncoding.EncodeToString(make([]byte, 50_000)))
	s.putPath("order", `"channels":["x"],`+attachments, "a")

	bucket.SetFault(objecttest.FaultRefused)
	s.expect(201, "POST", "/db/_bulk_docs", `{"new_edits":false,"docs":[
		{"_id":"order","channels":["x"],`+attachments+`"_revisions":{"start":2,"ids":["b","a"]}},{"_id":"text","_rev":"1-a"}]}`)
	s.get("/db/_all_docs").check("rows.*.value.rev", "2-b 1-a")

	// The first failure opens the circuit breaker, after which the store reads no content.
	require.WaitUntil(t, "the bucket counts as down", func() bool { return hub.Store().Bucket().CheckAvailable() != nil })
	s.putPath("order", `"channels":["x"],`+attachments, "c", "b", "a")
	s.expect(201, "POST", "/db/_bulk_docs", `{"new_edits":false,"docs":[{`+attachments+`"channels":["x"],"_id":"order","_revisions":{"start":4,"ids":["d","c"]}}]}`)
	// Content of another document is new content. Only a replicator's other documents are written.
	s.expect(503, "POST", "/db/_bulk_docs", `{"docs":[{`+attachments+`"_id":"copy"},{"_id":"interactive"}]}`)
	s.expect(503, "POST", "/db/_bulk_docs", `{"new_edits":false,"docs":[{`+attachments+`"_id":"copy","_rev":"1-a"},{"_id":"replicated","_rev":"1-a"},{"_id":"_local/checkpoint"}]}`)
	s.get("/db/_all_docs").check("rows.*.id", "order replicated text")
	s.expect(404, "GET", "/db/_local/checkpoint", "")
	// The status does not show a stranger whether the document has the content.
	s.withChannels("stranger", "z").expect(503, "POST", "/db/_bulk_docs", `{"new_edits":false,"docs":[{`+attachments+`"_id":"order","_rev":"1-z","channels":["z"]}]}`)

	bucket.SetFault(objecttest.FaultNone)
	require.WaitUntil(t, "the bucket counts as up", func() bool { return hub.Store().Bucket().CheckAvailable() == nil })
	s.get("/db/order").check("_rev", "4-d")
	if content := s.get("/db/order/photo").body; content != string(make([]byte, 50_000)) {
		t.Errorf("the photo has %d bytes, expected 50000 zeros", len(content))
	}
}

func TestReplicationRepeatsAThrottledProbe(t *testing.T) {
	source, target := startTestServer(t), startTestServer(t)
	source.put("/db/order", `{}`)
	var hasThrottled atomic.Bool
	sourceURL := source.startInterceptingProxy(func(w http.ResponseWriter, r *http.Request) bool {
		isThrottled := r.URL.Path == "/db" && !hasThrottled.Swap(true)
		if isThrottled {
			w.WriteHeader(http.StatusTooManyRequests)
		}
		return isThrottled
	})
	target.expect(200, "POST", "/_replicate", formatPullRequest(sourceURL))
	target.get("/db/order")
}

func TestReplicationToleratesAWebPageAtTheRootPath(t *testing.T) {
	source, target := startTestServer(t), startTestServer(t)
	source.put("/db/order", `{}`)
	sourceURL := source.startInterceptingProxy(func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == "/" {
			fmt.Fprint(w, "<html></html>")
		}
		return r.URL.Path == "/"
	})
	target.expect(200, "POST", "/_replicate", formatPullRequest(sourceURL))
	target.get("/db/order")
}

// A replication of the same endpoints runs during each attempt of the first one. The header does not affect the checkpoint.
func TestOverlappingReplicationsSucceed(t *testing.T) {
	source, target := startTestServer(t), startTestServer(t)
	var overlapping sync.WaitGroup
	defer overlapping.Wait()
	var documentCount atomic.Int64
	sourceURL := source.startInterceptingProxy(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path != "/db/_changes" || r.Header.Get("X-Caller") != "first" {
			return false
		}
		done := make(chan struct{})
		overlapping.Go(func() {
			defer close(done)
			source.put(fmt.Sprint("/db/order-", documentCount.Add(1)), `{}`)
			target.expect(200, "POST", "/_replicate", formatPullRequest(fmt.Sprintf("http://%s:%s@%s/db", testAdminUser, testAdminPassword, r.Host)))
		})
		select {
		case <-done:
		case <-time.After(time.Second): // A correct server may make the later call wait for the first.
		}
		return false
	})
	target.expect(200, "POST", "/_replicate", fmt.Sprintf(`{"source":{"url":%q,"headers":{"X-Caller":"first"}},"target":"db"}`, sourceURL))
}

func TestOneShotReplicationOutlastsItsClientConnection(t *testing.T) {
	source, target := startTestServer(t), startTestServer(t)
	source.put("/db/order", `{}`)
	// net/http cancels the context of a request when its client disconnects.
	ctx, disconnect := context.WithCancel(t.Context())
	defer disconnect()
	sourceURL := source.startInterceptingProxy(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == "/db/_changes" {
			disconnect()
		}
		return false
	})
	request := httptest.NewRequestWithContext(ctx, "POST", "/_replicate", strings.NewReader(formatPullRequest(sourceURL)))
	request.SetBasicAuth(testAdminUser, testAdminPassword)
	request.Header.Set("Content-Type", "application/json")
	target.server.ServeHTTP(httptest.NewRecorder(), request)
	require.ErrorIs(t, ctx.Err(), context.Canceled)
	require.WaitUntil(t, "the replication has ended", func() bool { return len(target.node.Tasks()) == 0 })
	target.get("/db/order")
}

func TestGrantPastTheProtocolLimitIsRefusedOrSyncs(t *testing.T) {
	hub, tablet := startTestServer(t), startTestServer(t)
	hub.put("/db/order", `{"channels":["c0"]}`)
	channels := make([]string, protocol.MaxChannels+1)
	for index := range channels {
		channels[index] = fmt.Sprint("c", index)
	}
	issued, err := hub.authenticator.Issue(auth.IssueRequest{Credentials: []auth.Credential{
		{Name: "tablet", Role: auth.RoleTablet, Grants: auth.Grants{"db": {Read: channels}}},
	}})
	if err != nil {
		if !strings.Contains(err.Error(), fmt.Sprint(protocol.MaxChannels)) {
			t.Errorf("Issue() = %v, expected an error that names the limit", err)
		}
		return
	}
	tablet.expect(200, "PUT", "/db/_link", fmt.Sprintf(`{"upstreams":[%q],"token":%q,"channels":["%s"],"manual":true}`,
		hub.url, issued[0].Token, strings.Join(channels, `","`)))
	if response := tablet.send("POST", "/db/_sync", ""); response.status != http.StatusOK {
		t.Fatalf("the sync gets status %d, expected 200: %s", response.status, response.body)
	}
	tablet.get("/db/order")
}
