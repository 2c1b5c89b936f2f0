package security_test

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/httpapi"
	"github.com/portmere/coppice/test/require"
)

// level orders callers by privilege.
type level int

const (
	levelAnonymous level = iota
	levelAuthenticated
	levelGranted // has a grant in the database
	levelAdmin
)

// requiredLevels is the specification of who may call what: "METHODS pattern". It is written
// independently of the route table, and a route without a row fails the test.
var requiredLevels = map[level][]string{
	levelAnonymous: {"GET /", "GET /_up", "GET,POST,DELETE /_session", "GET /_utils/{path}", "POST /_statements"},
	levelAuthenticated: {
		"GET /_uuids", "GET /_all_dbs", "POST /_renew",
		"POST /_password_check", "POST /_device_reports", // These also need the grant to read _auth.
		// These also need the role hub, or an admin.
		"GET /_shards/replicas", "POST /_shards/state", "PUT /_shards/retention",
		"POST /_shards/conversion", // This also needs the credential of a server.
		// Not implemented: these answer 501 without touching a database.
		"* /{db}/_temp_view", "* /{db}/_partition/{path}",
		"* /{db}/_purge", "* /{db}/_local_docs/{path}", "* /{db}/_all_docs/queries", "* /{db}/_design_docs/queries",
		"* /_db_updates", "* /_replicator/{path}", "* /_scheduler/{path}",
		"* /{db}/_design/{id}/_view/{path}", "* /{db}/_design/{id}/_info", "* /{db}/_design/{id}/_show/{path}",
		"* /{db}/_design/{id}/_list/{path}", "* /{db}/_design/{id}/_update/{path}",
		"* /{db}/_design/{id}/_rewrite/{path}", "* /{db}/_design/{id}/_search/{path}",
	},
	levelGranted: {
		"GET,POST /{db}", "GET /{db}/_revs_limit", "GET /{db}/_security", "POST /{db}/_ensure_full_commit",
		"GET,PUT,DELETE,COPY /{db}/{id}", "GET,PUT,DELETE /{db}/{id}/{attachment}", "GET,PUT,DELETE,COPY /{db}/_local/{id}",
		"POST /{db}/_bulk_docs", "POST /{db}/_bulk_get", "POST /{db}/_revs_diff", "POST /{db}/_missing_revs",
		"GET,POST /{db}/_changes", "GET,POST /{db}/_all_docs", "GET,POST /{db}/_design_docs",
		"POST /{db}/_find", "POST /{db}/_count", "POST /{db}/_explain", "GET /{db}/_index",
		"GET /{db}/_conflicts", "POST /{db}/_resolve/{id}", "GET /{db}/_tree/{id}", "GET /{db}/_sync", "GET /{db}/_attachment",
		"GET /{db}/_diff/{id}", "GET /{db}/_history/{id}", "POST /{db}/_revert/{id}", "GET /{db}/_policy",
		"POST /{db}/_rollback_report", "POST,PUT /{db}/_retained", // These also refuse a tablet.
	},
	levelAdmin: {
		"GET /_status", "GET /_utils/api/{path}", "GET /_active_tasks", "POST /_replicate", "PUT /_online", "POST /_acknowledge_damage", "GET /_backup", "PUT /_backup/{id}", "GET /metrics", "GET /_debug/pprof/{path}",
		"PUT,DELETE /{db}", "PUT /{db}/_revs_limit", "PUT /{db}/_policy", "PUT /{db}/_security", "POST /{db}/_compact", "POST /{db}/_view_cleanup",
		"POST /{db}/_sync", "GET /{db}/_sync_status", "GET /{db}/_upload_status/{id}", "GET /{db}/_devices", "GET,PUT,DELETE /{db}/_link", "POST /{db}/_override_recovery",
		"GET,DELETE /{db}/_refused/{id}", "POST /{db}/_index", "POST /{db}/_index/_bulk_delete", "DELETE /{db}/_index/{path}",
		"GET /{db}/_quarantine", "GET,DELETE /{db}/_quarantine/{id}", "GET /{db}/_quarantine/{id}/{attachment}", "POST /{db}/_quarantine/{id}/_release",
		"POST /_objects/migrate", "GET /_objects/holds", "DELETE /_objects/holds/{id}",
		"PUT /_attachments_paused", "GET /{db}/_pins", "PUT,DELETE /{db}/_pins/{id}",
		"GET,POST /_credentials", "DELETE /_credentials/{id}", "GET,POST /_keys", "DELETE /_keys/{id}", "GET /_users", "PUT,DELETE /_users/{id}",
		"GET /_groups", "POST /_groups/_move", "PUT,DELETE /_groups/{id}", "GET /_providers", "PUT,DELETE /_providers/{id}",
		"GET /_shards", "POST /_shards/move", "POST /_shards/rebalance", "PUT,DELETE /_shards/hubs/{id}", "POST /_shards/drain/{id}",
	},
}

func findRequiredLevel(t *testing.T, route httpapi.Route) level {
	t.Helper()
	for required, rows := range requiredLevels {
		for _, row := range rows {
			methods, pattern, _ := strings.Cut(row, " ")
			if pattern == route.Pattern && (methods == "*" || slices.Contains(strings.Split(methods, ","), route.Method)) {
				return required
			}
		}
	}
	t.Fatalf("%s %s has no row in requiredLevels; decide who may call it", route.Method, route.Pattern)
	return levelAdmin
}

func expandPattern(pattern, database, id string) string {
	return strings.NewReplacer("{db}", database, "{id}", id, "{attachment}", "photo", "{path}", "x").Replace(pattern)
}

func (f *hubFixture) createUser(user auth.User) (password string) {
	password = user.Name + "-password"
	require.NoError(f.t, f.authenticator.PutUser(f.t.Context(), user, password))
	return password
}

func TestMetricsCredentialReadsOnlyMetrics(t *testing.T) {
	t.Parallel()
	f := startHub(t)
	issued, err := f.authenticator.Issue(auth.IssueRequest{Credentials: []auth.Credential{{Name: "prometheus", Role: auth.RoleMetrics}}})
	require.NoError(t, err)
	for _, route := range httpapi.ListRoutes() {
		expectedStatus := http.StatusForbidden
		if route.Pattern == "/metrics" || route.Pattern == "/_renew" {
			expectedStatus = http.StatusOK
		}
		reply := f.send(buildBasicHeader("", issued[0].Token), route.Method, expandPattern(route.Pattern, databaseName, "own"), "")
		if findRequiredLevel(t, route) != levelAnonymous && reply.status != expectedStatus {
			t.Errorf("%s %s = %d, expected %d", route.Method, route.Pattern, reply.status, expectedStatus)
		}
	}
}

func TestEveryEndpointForEveryRole(t *testing.T) {
	withToken := func(name string) func(*hubFixture) http.Header {
		return func(f *hubFixture) http.Header { return f.getHeader(name) }
	}
	for name, role := range map[string]struct {
		level       level
		buildHeader func(*hubFixture) http.Header
	}{
		"anonymous":            {levelAnonymous, func(*hubFixture) http.Header { return nil }},
		"wrong password":       {levelAnonymous, func(*hubFixture) http.Header { return buildBasicHeader("admin", "wrong") }},
		"made-up cookie":       {levelAnonymous, func(*hubFixture) http.Header { return http.Header{"Cookie": {"AuthSession=YWRtaW4"}} }},
		"revoked tablet":       {levelAnonymous, withToken("revoked")},
		"other database":       {levelAuthenticated, withToken("outsider")},
		"read-only tablet":     {levelGranted, withToken("reader")},
		"tablet":               {levelGranted, withToken("tablet")},
		"tablet named admin":   {levelGranted, func(f *hubFixture) http.Header { return buildBasicHeader("admin", f.tokens["tablet"]) }},
		"tablet with a cookie": {levelGranted, func(f *hubFixture) http.Header { return f.logIn("admin", f.tokens["tablet"]) }},
		"depot":                {levelGranted, withToken("depot")},
		"hub":                  {levelGranted, withToken("hub")},
		"user with a cookie": {levelGranted, func(f *hubFixture) http.Header {
			return f.logIn("dispatcher", f.createUser(auth.User{Name: "dispatcher", Grants: buildGrants([]string{"*"}, "*")}))
		}},
		"admin user": {levelAdmin, func(f *hubFixture) http.Header {
			return buildBasicHeader("operator", f.createUser(auth.User{Name: "operator", Admin: true}))
		}},
		"node admin": {levelAdmin, func(f *hubFixture) http.Header { return f.admin }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startHub(t)
			header := role.buildHeader(f)
			for _, route := range httpapi.ListRoutes() {
				f.send(f.admin, "PUT", "/orders", "") // An admin deletes it along the way.
				required := findRequiredLevel(t, route)
				reply := f.send(header, route.Method, expandPattern(route.Pattern, databaseName, "own"), "{}")
				// The store refuses a write without a grant by 403 too, with another reason.
				isRefused := reply.status == 401 || reply.status == 403 && strings.Contains(reply.body, `"You are not`)
				var isExpected bool
				switch {
				case required == levelAnonymous && role.level == levelAnonymous:
					// Wrong credentials are reported, and POST /_session has none in its body.
					isExpected = reply.status == 200 || reply.status == 404 || reply.status == 401 && (header.Get("Authorization") != "" || route.Method == http.MethodPost)
				case role.level >= required:
					isExpected = (!isRefused || route.Method+route.Pattern == "POST/_session") && reply.status != 500
				case role.level == levelAnonymous:
					isExpected = reply.status == 401
				default:
					isExpected = isRefused && reply.status == 403
				}
				if !isExpected {
					t.Errorf("%s %s needs level %d, the caller has %d: %d %.200s", route.Method, route.Pattern, required, role.level, reply.status, reply.body)
				}
				if route.Method+route.Pattern == "DELETE/_session" && header.Get("Cookie") != "" {
					header = role.buildHeader(f)
				}
			}
		})
	}
}

// probeBodies lists, per pattern, request bodies that name the document ID.
var probeBodies = map[string][]string{
	"/{db}":      {`{"_id":"ID","channels":["crew-1"]}`},
	"/{db}/{id}": {`{"channels":["crew-1"]}`},
	"/{db}/_bulk_docs": {
		`{"docs":[{"_id":"ID","channels":["crew-1"]},{"_id":"ID","_rev":"REV","channels":["crew-1"]}]}`,
		`{"new_edits":false,"docs":[{"_id":"ID","_rev":"9-z","channels":["crew-1"]}]}`,
	},
	"/{db}/_bulk_get":     {`{"docs":[{"id":"ID"},{"id":"ID","rev":"REV"}]}`},
	"/{db}/_revs_diff":    {`{"ID":["REV","9-z"]}`},
	"/{db}/_missing_revs": {`{"ID":["REV","9-z"]}`},
	"/{db}/_changes":      {`{"doc_ids":["ID"]}`, `{"selector":{"note":{"$exists":true}}}`},
	"/{db}/_find":         {`{"selector":{"_id":"ID"},"conflicts":true}`, `{"selector":{"note":{"$exists":true}}}`},
	"/{db}/_explain":      {`{"selector":{"_id":"ID"}}`},
	"/{db}/_all_docs":     {`{"keys":["ID"]}`},
	"/{db}/_design_docs":  {`{"keys":["ID"]}`},
	"/{db}/_resolve/{id}": {`{"leaves":["REV"],"doc":{"channels":["crew-1"]}}`},
	"/{db}/_revert/{id}":  {`{"rev":"REV"}`},
	"/{db}/_local/{id}":   {`{"note":"overwritten"}`},
}

var probeQueries = []string{
	"", "rev=REV", "rev=9-z&new_edits=false", "open_revs=all", `open_revs=["REV"]&latest=true`, `key="ID"`, "descending=true",
	// A route refuses the parameters of another, so each has its own most revealing query.
	"rev=9-z", "new_edits=false", "include_docs=true", "include_docs=true&conflicts=true&attachments=true",
	"include_docs=true&conflicts=true&attachments=true&style=all_docs&removals=true",
	"conflicts=true&attachments=true&revs=true", "attachments=true&revs=true&latest=true",
	"channels=depot-1&include_docs=true", `channels=["*"]&include_docs=true`, "startkey_docid=ID&endkey_docid=ID",
	"filter=_doc_ids", "filter=_selector", "filter=_channel&channels=depot-1", "channel=depot-1",
	"id=ID&length=1&sha256=" + strings.Repeat("ab", 32),
}

// visitProbes calls visit with every probe of every route that a caller with a grant may use.
func visitProbes(t *testing.T, visit func(route httpapi.Route, send func(f *hubFixture, header http.Header, id string) response)) {
	for _, route := range httpapi.ListRoutes() {
		if findRequiredLevel(t, route) != levelGranted {
			continue
		}
		for _, query := range probeQueries {
			for _, body := range append([]string{"{}"}, probeBodies[route.Pattern]...) {
				visit(route, func(f *hubFixture, header http.Header, id string) response {
					fill := strings.NewReplacer("ID", id, "REV", foreignRevision).Replace
					reply := f.send(header, route.Method, expandPattern(route.Pattern, databaseName, id)+"?"+fill(query), fill(body))
					// What the request named may be echoed.
					if strings.Contains(query+body, "REV") {
						reply.body = strings.ReplaceAll(reply.body, foreignRevision, "REV")
					}
					reply.body = strings.ReplaceAll(reply.body, id, "ID")
					return reply
				})
			}
		}
	}
}

func TestNoEndpointRevealsOrChangesAForeignDocument(t *testing.T) {
	for _, name := range []string{"tablet", "reader"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startHub(t)
			verifyUnchanged := f.guardForeignDocuments()
			visitProbes(t, func(route httpapi.Route, send func(*hubFixture, http.Header, string) response) {
				for _, id := range foreignIDs {
					reply := send(f, f.getHeader(name), id)
					if reply.status == 500 || strings.Contains(reply.body+reply.header.Get("Etag"), marker) {
						t.Errorf("%s %s for %q = %d %s", route.Method, route.Pattern, id, reply.status, reply.body)
					}
				}
				verifyUnchanged(route.Method + " " + route.Pattern)
			})
			if body := f.requireStatus(200, f.admin, "GET", "/orders/_local/foreign", "").body; !strings.Contains(body, marker) {
				t.Errorf("the admin's local document is now %s", body)
			}
		})
	}
}

// The read-only tablet can change nothing, so both requests of a pair see the same database.
func TestForeignDocumentIsIndistinguishableFromAMissingOne(t *testing.T) {
	t.Parallel()
	f := startHub(t)
	visibleCount, isReached := 0, map[string]bool{}
	visitProbes(t, func(route httpapi.Route, send func(*hubFixture, http.Header, string) response) {
		if route.Pattern == "/{db}/_local/{id}" {
			return // Each name has its own local documents, which even a reader writes.
		}
		missing, foreign := send(f, f.getHeader("reader"), "foreigm"), send(f, f.getHeader("reader"), "foreign")
		if foreign.status != missing.status || foreign.body != missing.body {
			t.Errorf("%s %s: foreign = %d %s, missing = %d %s", route.Method, route.Pattern, foreign.status, foreign.body, missing.status, missing.body)
		}
		if route.Method == http.MethodGet && strings.Contains(send(f, f.admin, "foreign").body, marker) {
			visibleCount++
		}
		key := route.Method + " " + route.Pattern
		isReached[key] = isReached[key] || foreign.status != http.StatusBadRequest
	})
	for key := range isReached {
		if !isReached[key] {
			t.Errorf("%s refuses every probe as invalid input, so its handler is not tested", key)
		}
	}
	if visibleCount < 20 {
		t.Errorf("only %d probes show the marker to an admin, so they test too little", visibleCount)
	}
}

func TestWriteGrants(t *testing.T) {
	t.Parallel()
	f := startHub(t)
	for _, test := range []struct {
		caller, path, body string
		expected           int
	}{
		{"tablet", "/orders/new-1", `{"channels":["crew-1","depot-1"]}`, 201},
		{"tablet", "/orders/new-2", `{}`, 403},
		{"tablet", "/orders/new-2", `{"channels":["crew-1","crew-2"]}`, 403},
		{"tablet", "/orders/own?rev=1-a", `{"channels":["crew-2"]}`, 403},
		{"reader", "/orders/own?rev=1-a", `{"channels":["crew-1"]}`, 403},
		{"tablet", "/orders/own?rev=1-a", `{"channels":["crew-1"]}`, 201},
		// A depot forwards the edits of a roaming tablet, but cannot route a document to itself.
		{"depot", "/orders/foreign?new_edits=false", `{"_rev":"3-a","channels":["crew-1"]}`, 403},
		{"depot", "/orders/foreign?new_edits=false", `{"_rev":"3-b","channels":["classified-crew"]}`, 201},
	} {
		f.requireStatus(test.expected, f.getHeader(test.caller), "PUT", test.path, test.body)
	}
	f.requireStatus(404, f.getHeader("depot"), "GET", "/orders/foreign", "")
	f.requireStatus(201, f.getHeader("tablet"), "PUT", "/orders/_local/checkpoint", `{}`)
	f.requireStatus(404, f.getHeader("colleague"), "GET", "/orders/_local/checkpoint", "")
	f.requireStatus(404, f.getHeader("depot"), "GET", "/orders/_local/foreign", "")
}

func TestSystemDatabaseIsReachableOnlyByNativeSync(t *testing.T) {
	t.Parallel()
	f := startHub(t)
	for _, route := range httpapi.ListRoutes() {
		if !strings.HasPrefix(route.Pattern, "/{db}") {
			continue
		}
		for _, header := range []http.Header{f.getHeader("tablet"), f.getHeader("depot"), f.admin} {
			if reply := f.send(header, route.Method, expandPattern(route.Pattern, auth.DatabaseName, "revocation:revoked"), "{}"); reply.status < 400 {
				t.Errorf("%s %s on %s = %d %s", route.Method, route.Pattern, auth.DatabaseName, reply.status, reply.body)
			}
		}
	}
	if body := f.requireStatus(200, f.getHeader("outsider"), "GET", "/_all_dbs", "").body; strings.TrimSpace(body) != "[]" {
		t.Errorf("GET /_all_dbs without a grant = %s, expected []", body)
	}
}
