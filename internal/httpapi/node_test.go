package httpapi

import (
	"fmt"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

func TestServerEndpoints(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	s.get("/").check("couchdb", "Welcome").check("vendor.name", "Coppice").check("uuid", s.server.computeUUID())
	s.expect(200, "HEAD", "/_up", "")
	s.get("/_status").check("role", "hub").check("online", "true")
	expectEqual(t, "length of two UUIDs", len(s.get("/_uuids?count=2").query("uuids.*")), 65)
	s.expect(201, "PUT", "/a%2Fb", "")
	s.get("/_all_dbs").check("*", "a/b db")
	s.get("/_all_dbs?descending=true&limit=1").check("*", "db")
	s.withChannels("crew", "x").get("/_all_dbs").check("*", "db")
	s.expect(200, "PUT", "/db/_revs_limit", "2")
	expectEqual(t, "revs_limit", s.get("/db/_revs_limit").body, "2\n")
	s.putPath("d", "", "c", "b", "a")
	s.get("/db/d?revs=true").check("_revisions.ids.*", "c b")
	s.expect(201, "POST", "/db/_ensure_full_commit", "").check("instance_start_time", s.get("/db").query("instance_start_time"))
	s.expect(202, "POST", "/db/_compact", "")
	require.WaitUntil(t, "the compaction has ended", func() bool { return s.get("/db").query("compact_running") == "false" })
	s.get("/_active_tasks").check("*", "")
	expectEqual(t, "console content type", s.get("/_utils/").header.Get("Content-Type"), "text/html; charset=utf-8")
	s.get("/_debug/pprof/")
	s.get("/_debug/pprof/goroutine")
	s.get("/_debug/pprof/profile?seconds=1")
	s.get("/_debug/pprof/trace?seconds=1")
	s.expect(400, "GET", "/_debug/pprof/profile?seconds=x", "")
	s.get("/_debug/pprof/heap?seconds=1")
	s.expect(404, "GET", "/_debug/pprof/cmdline", "")

	metrics := s.get("/metrics").body
	for _, expected := range []string{
		`coppice_documents{database="db"} 1`, "coppice_ready 1", "coppice_fsync_duration_seconds_count",
		`coppice_http_request_duration_seconds_count{method="PUT",route="/{db}",status="201"} 2`,
	} {
		if !strings.Contains(metrics, expected) {
			t.Errorf("/metrics lacks %s", expected)
		}
	}
}

func TestRoutesAreDistinctAndReachable(t *testing.T) {
	routes := ListRoutes()
	router := newRouter(routes)
	replacer := strings.NewReplacer("{db}", "db", "{id}", "id", "{attachment}", "a/b", "{path}", "a/b")
	for index, route := range routes {
		segments, err := splitRequestPath(replacer.Replace(route.Pattern))
		require.NoError(t, err)
		if router.matchPath(segments, new(pathParameters))[route.Method].route != &routes[index] {
			t.Errorf("%s %s does not reach its own route", route.Method, route.Pattern)
		}
	}
}

func TestBackupRestores(t *testing.T) {
	t.Parallel()
	s, directory := startTestServer(t), t.TempDir()
	s.put("/db/d/photo", "content")
	require.NoError(t, store.Restore(strings.NewReader(s.get("/_backup").body), store.Options{Directory: directory}))
	expectEqual(t, "restored attachment", openTestServer(t, directory, Options{}).get("/db/d/photo").body, "content")
}

func TestLinkAndSyncStatus(t *testing.T) {
	t.Parallel()
	hub, depot := startTestServer(t), startTestServer(t)
	depot.expect(404, "GET", "/db/_link", "")
	depot.put("/db/offline", `{"channels":["x"]}`)
	depot.expect(200, "PUT", "/db/_link", fmt.Sprintf(`{"upstreams":[%q],"manual":true}`, hub.getAdminURL()))
	depot.get("/db/_link").check("upstreams.*", hub.url)
	depot.get("/db/_sync_status").check("pending_edits", "1").check("caught_up", "false")
	depot.expect(200, "PUT", "/_online", "false")
	depot.expect(503, "POST", "/db/_sync", "").check("error", "offline")
	depot.expect(200, "PUT", "/_online", "true")
	depot.expect(200, "POST", "/db/_sync", "").check("ok", "true").check("caught_up", "true").check("push.done", "1")
	depot.get("/db/_sync_status").check("pending_edits", "0").check("percent", "100")
	hub.get("/db/offline")
	hub.get("/db/_devices").check("total", "1").check("devices.*.name", depot.node.Name())
	hub.get("/db/_devices?older_than=86400").check("total", "0").check("devices", "[]")
	depot.expect(200, "DELETE", "/db/_link", "")
	depot.expect(404, "GET", "/db/_sync_status", "")
}
