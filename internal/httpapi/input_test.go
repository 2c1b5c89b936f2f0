package httpapi

import (
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/require"
)

func (r testResponse) checkReason(expectedPart string) {
	r.t.Helper()
	if reason := r.query("reason"); !strings.Contains(reason, expectedPart) {
		r.t.Errorf("%s: reason = %q, expected it to contain %q", r.description, reason, expectedPart)
	}
}

func TestEveryRouteRefusesUnknownInputByName(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	// The bodies of these routes are documents, attachments, scalars or maps with arbitrary keys.
	hasOpenBody := map[string]bool{
		"POST /{db}": true, "PUT /{db}/{id}": true, "PUT /{db}/{id}/{attachment}": true, "PUT /{db}/_local/{id}": true,
		"POST /{db}/_revs_diff": true, "POST /{db}/_missing_revs": true, "PUT /{db}/_security": true, "PUT /{db}/_revs_limit": true, "PUT /_online": true,
	}
	unusedInputs := maps.Clone(routeInputs)
	for _, route := range ListRoutes() {
		key, input := route.Method+" "+route.Pattern, findRouteInput(&route)
		delete(unusedInputs, key)
		if input.acceptsUnknown != nil && input.acceptsUnknown("", nil) {
			continue
		}
		path := strings.NewReplacer("{db}", "db", "{id}", "a", "{attachment}", "f", "{path}", "").Replace(route.Pattern)
		s.expect(400, route.Method, path+"?colour=red", "").checkReason("`colour`")
		if !hasOpenBody[key] {
			s.expect(400, route.Method, path, `{"colour":"red"}`).checkReason("colour")
		}
		for name, valueType := range input.parameters {
			if valueType.isValid != nil {
				s.expect(400, route.Method, path+"?"+name+"=yes", "").checkReason("`" + name + "`")
			}
		}
	}
	for key := range unusedInputs {
		t.Errorf("routeInputs has %q, which is no route", key)
	}
	s.get("/db").check("doc_count", "0")
}

func TestListingBounds(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	s.expect(201, "POST", "/db/_bulk_docs", `{"docs":[{"_id":"a"},{"_id":"b"},{"_id":"c"}]}`)
	// The expected rows are those of CouchDB 3.3.1.
	for query, expected := range map[string]string{
		`startkey="b"&endkey={}`:               "b c",
		`endkey=[]`:                            "a b c",
		`startkey=null&endkey=null`:            "a b c",
		`descending=true&startkey={}`:          "c b a",
		`startkey_docid=b`:                     "b c",
		`startkey="b"&startkey_docid=b`:        "b c",
		`end_key_doc_id=b&inclusive_end=false`: "a",
		`limit=1&limit=1&_nonce=1&_=2`:         "a",
		`stale=ok&reduce=false&sorted=false`:   "a b c",
	} {
		s.get("/db/_all_docs?"+query).check("rows.*.id", expected)
	}
	s.expect(200, "POST", "/db/_all_docs", `{"start_key_doc_id":"b","end_key":"c","limit":1}`).check("rows.*.id", "b")
	s.expect(200, "POST", "/db/_all_docs", `{"startkey_docid":null,"limit":null}`).check("rows.*.id", "a b c")
	for query, name := range map[string]string{
		`startkey=5`: "startkey", `startkey={}`: "startkey", `key=null`: "key", `key="a"&endkey="c"`: "key", `limit=1&limit=2`: "limit",
		`startkey="a"&start_key="b"`: "startkey", `startkey="a"&startkey_docid=b`: "startkey_docid", `reduce=true`: "reduce",
	} {
		s.expect(400, "GET", "/db/_all_docs?"+query, "").checkReason("`" + name + "`")
	}
	s.expect(400, "POST", "/db/_all_docs?limit=1", `{"limit":2}`).checkReason("`limit`")
	s.get(`/_all_dbs?endkey="db"&inclusive_end=false`).check("*", "")
}

func TestChangesFilterArguments(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	s.putPath("a", `"channels":["x"],`, "r")
	s.putPath("b", `"channels":["y"],`, "r")
	s.putPath("c", `"channels":["Harbour, West"],`, "r")
	const channelFeed = "/db/_changes?filter=coppice/channel&channels="
	s.get(channelFeed+url.QueryEscape("x, y")).check("results.*.id", "a b")
	s.get(channelFeed+url.QueryEscape(`["Harbour, West","x"]`)).check("results.*.id", "a c")
	s.expect(400, "GET", channelFeed+url.QueryEscape("Harbour, West"), "").checkReason("JSON array")
	s.withChannels("crew", "x", "y").get(channelFeed+"x,y").check("results.*.id", "a b")

	s.get("/db/_changes?channels=x").check("results.*.id", "a")
	s.expect(200, "POST", "/db/_changes", `{"doc_ids":["b"]}`).check("results.*.id", "b")
	s.expect(200, "POST", "/db/_changes", `{"selector":{"_id":"c"}}`).check("results.*.id", "c")
	s.expect(400, "POST", channelFeed+"x", `{"doc_ids":["b"]}`).checkReason("`doc_ids`")
	s.expect(400, "GET", "/db/_changes?descending=true&since=2", "").checkReason("`since`")

	// PouchDB sends the query_params of a filter function that it runs itself.
	s.get("/db/_changes?style=all_docs&include_docs=true&crew=7&channels=x&since=0&limit=100").check("results.*.id", "a b c")
	s.get("/db/_changes?include_docs=true&since=0&limit=100&channels=x").check("results.*.id", "a")
	s.get("/db/_changes?channels=x&include_docs=true&since=0&limit=100").check("results.*.id", "a")
	s.get(`/db/_changes?include_docs=true&filter=_doc_ids&doc_ids=["b"]&since=0&limit=100`).check("results.*.id", "b")
	s.expect(200, "POST", "/db/_changes?include_docs=true&crew=7&filter=_doc_ids&since=0&limit=25", `{"doc_ids":["b"]}`).check("results.*.id", "b")
	s.get("/db/_changes?include_docs=true&descending=true&crew=7&since=0").check("results.*.id", "c b a")
	s.expect(400, "GET", "/db/_changes?since=0&limit=100&include_docs=true&crew=7", "").checkReason("`crew`")
	s.expect(404, "GET", "/db/_changes?filter=app/by_crew&crew=7", "").checkReason("app/by_crew")
}

func TestReplicationMembers(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	const endpoints = `{"source":"db","target":"copy","create_target":true,`
	s.expect(400, "POST", "/_replicate", endpoints+`"docids":["a"]}`).checkReason("docids")
	s.expect(400, "POST", "/_replicate", `{"source":{"url":"db","heders":{}},"target":"copy"}`).checkReason("heders")
	s.expect(501, "POST", "/_replicate", endpoints+`"use_checkpoints":false}`).checkReason("use_checkpoints")
	s.expect(501, "POST", "/_replicate", endpoints+`"create_target_params":{"partitioned":true}}`).checkReason("partitioned")
	s.expect(404, "GET", "/copy", "")
	s.expect(200, "POST", "/_replicate", endpoints+`"create_target_params":{"q":8,"n":"1","partitioned":false},"query_params":{},"worker_processes":4}`).
		check("warnings.*", "`worker_processes` tunes CouchDB's replicator and has no effect in Coppice")
}

func TestLocalDocumentHasEntityTag(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	expectEqual(t, "ETag of PUT", s.expect(201, "PUT", "/db/_local/a", "{}").header.Get("Etag"), `"0-1"`)
	expectEqual(t, "ETag of GET", s.get("/db/_local/a", "If-None-Match", `"0-1"`).header.Get("Etag"), `"0-1"`)
	expectEqual(t, "ETag of DELETE", s.expect(200, "DELETE", "/db/_local/a?rev=0-1", "").header.Get("Etag"), `"0-0"`)
}

func TestEscapedSlashBesideUnescapedCharacter(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	// Go's client would escape the path again.
	request, recorder := httptest.NewRequest(http.MethodPut, "/db/user%2Fauth0|4^2", strings.NewReader("{}")), httptest.NewRecorder()
	request.SetBasicAuth(testAdminUser, testAdminPassword)
	s.server.ServeHTTP(recorder, request)
	s.get("/db/_all_docs").check("rows.*.id", "user/auth0|4^2")
}

func TestFileOriginCanBeListed(t *testing.T) {
	t.Parallel()
	s := openTestServer(t, t.TempDir(), Options{CORSOrigins: []string{"file://", "https://app.example.com/"}})
	for _, origin := range []string{"file://", "https://app.example.com"} {
		expectEqual(t, "allowed origin", s.get("/", "Origin", origin).header.Get("Access-Control-Allow-Origin"), origin)
	}
}

func TestLoginWithUsername(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	s.expect(200, "POST", "/_session", `{"username":"admin","password":"`+testAdminPassword+`"}`).check("name", "admin")
	s.expect(200, "POST", "/_session", "username=admin&password="+testAdminPassword, "Content-Type", "application/x-www-form-urlencoded")
	s.expect(400, "POST", "/_session", `{"name":"a","username":"b","password":"c"}`).checkReason("`username`")
}

func TestDocumentMembersAreReadOrRefused(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	s.put("/db/a", `{"_attachments":{"f":{"contentType":"text/plain","data":"aGVs\r\n bG8=\t\n"}}}`)
	attachment := s.get("/db/a/f")
	expectEqual(t, "attachment", attachment.header.Get("Content-Type")+" "+attachment.body, "text/plain hello")
	for body, expected := range map[string]string{
		`{"_id":"other"}`: "`_id`",
		`{"_rev":"1-a","_revisions":{"start":1,"ids":["b"]}}`:        "_revisions",
		`{"_attachments":{"f":{"type":"image/jpeg","data":"aGk="}}}`: `"type"`,
		`{"_attachments":{"f":{"stub":true,"data":"aGk="}}}`:         "`stub`",
		`{"channels":["Harbour, West"]}`:                             "comma",
	} {
		s.expect(400, "PUT", "/db/b", body).checkReason(expected)
	}
	s.expect(400, "PUT", "/db/b", "--x\r\n\r\n{}\r\n--x\r\n\r\nphoto\r\n--x--", "Content-Type", "multipart/related; boundary=x").checkReason("more parts")
	s.expect(404, "GET", "/db/b", "")
	// PouchDB replicates whatever members an app has put in an attachment.
	s.putPath("b", `"_attachments":{"f":{"type":"image/jpeg","data":"aGk="}},`, "r")
}

func TestInvalidRevisionFailsOnlyItsDocument(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	for _, revision := range []string{"0-a", "99999999999999999999-a", "1-" + strings.Repeat("a", 200), "x"} {
		offer := `{"bad":["1-b","` + revision + `"],"new":["1-a"]}`
		s.expect(200, "POST", "/db/_revs_diff", offer).check("bad.missing.*", "1-b "+revision).check("new.missing.*", "1-a")
		s.expect(200, "POST", "/db/_missing_revs", offer).check("missing_revs.bad.*", "1-b "+revision)
		bad := `{"_id":"bad","_rev":"` + revision + `"}`
		s.expect(201, "POST", "/db/_bulk_docs", `{"docs":[`+bad+`,{"_id":"good","_rev":"1-a"}],"new_edits":false}`).
			check("*.id", "bad").check("*.rev", revision).check("*.error", "forbidden")
		s.expect(403, "PUT", "/db/bad?new_edits=false", bad)
	}
	s.get("/db/_all_docs").check("rows.*.id", "good")
}

func TestBulkLimitCountsBodiesNotBufferCapacity(t *testing.T) {
	t.Parallel()
	var request bulkRequest
	text := []byte(`{"_id":"a","n":1,"_revisions":{"start":1000,"ids":["` + strings.Repeat(strings.Repeat("a", 32)+`","`, 999) + strings.Repeat("a", 32) + `"]}}`)
	require.NoError(t, request.addDocument(text))
	expectEqual(t, "bodyBytes", request.bodyBytes, len(`a{"n":1}`))
	if documentCount := MaxDocumentRequestBytes / len(text); documentCount*request.itemCount > maxBulkItemCount {
		t.Errorf("%d such documents fit in MaxDocumentRequestBytes, but exceed maxBulkItemCount", documentCount)
	}
	request.itemCount = maxBulkItemCount
	if err := request.addDocument(text); err == nil || !strings.Contains(err.Error(), "`_revisions`") {
		t.Errorf("addDocument past maxBulkItemCount = %v, expected an error that names _revisions", err)
	}
}

func TestReplicatedValidationFunctionIsReported(t *testing.T) {
	t.Parallel()
	const warning = "validate_doc_update of _design/rules is stored, but Coppice does not run it"
	var log strings.Builder
	s := openTestServer(t, t.TempDir(), Options{Logger: slog.New(slog.NewTextHandler(&log, nil))})
	other := startTestServer(t)
	s.expect(201, "PUT", "/db", "")
	s.putPath("_design/rules", `"validate_doc_update":"function(){}",`, "r")
	s.get("/_status").check("warnings.*", "database db: "+warning)
	s.get("/db").check("warnings.*", "database db: "+warning)
	s.withChannels("crew", "x").get("/db").check("warnings", "[]")
	// doc_ids selects CouchDB's protocol.
	for index, filter := range []string{"", `"doc_ids":["_design/rules"],`} {
		request := fmt.Sprintf(`{%s"source":"%s/db","target":"copy%d","create_target":true}`, filter, s.getAdminURL(), index)
		other.expect(200, "POST", "/_replicate", request).check("warnings.*", warning)
	}
	s.expect(200, "POST", "/_replicate", `{"source":"db","target":"`+other.getAdminURL()+`/db"}`).check("warnings.*", warning)
	s.expect(200, "DELETE", "/db/_design/rules?rev=1-r", "")
	s.expect(200, "POST", "/_replicate", `{"source":"db","target":"`+other.getAdminURL()+`/db"}`).check("warnings", "-")
	if s.stop(); !strings.Contains(log.String(), warning) {
		t.Errorf("log = %q, expected it to contain %q", log.String(), warning)
	}
}

func TestSessionWithBasicRequiresCredentials(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	s.get("/_session?basic=true").check("userCtx.name", "admin")
	s.expect(401, "GET", "/_session?basic=true", "", "Authorization", "")
}

func TestEditKeepsAnUnreadableChannelWithAComma(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	const channels = `"channels":["x","Harbour, West"]`
	s.putPath("a", channels+",", "r")
	issued, err := s.authenticator.Issue(auth.IssueRequest{Credentials: []auth.Credential{
		{Name: "dispatcher", Role: auth.RoleTablet, Grants: auth.Grants{"db": {Read: []string{"x"}, Write: []string{"*"}}}},
	}})
	require.NoError(t, err)
	s.token = issued[0].Token
	s.put("/db/a?rev=1-r", "{"+channels+"}")
	s.expect(400, "PUT", "/db/b", `{"channels":["x","y,z"]}`).checkReason("y,z")
}
