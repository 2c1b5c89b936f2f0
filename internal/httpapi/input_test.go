package httpapi

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/test/require"
)

func (r testResponse) checkReason(expectedPart string) {
	r.t.Helper()
	if reason := r.query("reason"); !strings.Contains(reason, expectedPart) {
		r.t.Errorf("%s: reason = %q, expected it to contain %q", r.description, reason, expectedPart)
	}
}

func formatTestPath(route *Route) string {
	return strings.NewReplacer("{db}", "db", "{id}", "a", "{attachment}", "f", "{path}", "").Replace(route.Pattern)
}

func TestEveryOwnRouteRefusesUnknownInputByName(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	unusedInputs := maps.Clone(routeInputs)
	maps.Copy(unusedInputs, couchDBInputs)
	for _, route := range ListRoutes() {
		key, input, path := route.Method+" "+route.Pattern, findRouteInput(&route), formatTestPath(&route)
		delete(unusedInputs, key)
		for name, valueType := range input.parameters {
			if valueType.isValid != nil {
				s.expect(400, route.Method, path+"?"+name+"=yes", "").checkReason("`" + name + "`")
			}
		}
		if input.ignoresUnknown {
			continue
		}
		s.expect(400, route.Method, path+"?colour=red", "").checkReason("`colour`")
		if key != "PUT /_online" && key != "PUT /_attachments_paused" && key != "PUT /{db}/_retained" && key != "PUT /_shards/retention" { // their body is no JSON object
			s.expect(400, route.Method, path, `{"colour":"red"}`).checkReason("colour")
		}
	}
	for key := range unusedInputs {
		t.Errorf("an input is declared for %q, which is no route", key)
	}
	s.expect(400, "GET", "/db/_conflicts?limit=1&limit=2", "").checkReason("`limit`")
	s.get("/db/_conflicts?_nonce=1&_=2")
	s.get("/db").check("doc_count", "0")
}

func TestEveryCouchDBRouteIgnoresUnknownInput(t *testing.T) {
	t.Parallel()
	plain, extended := startTestServer(t), startTestServer(t)
	members := map[string]string{
		"POST /{db}/_bulk_docs": `"docs":[]`, "POST /{db}/_bulk_get": `"docs":[]`,
		"POST /_session":   `"name":"admin","password":"` + testAdminPassword + `"`,
		"POST /_replicate": `"source":"db","target":"copy","create_target":true`,
	}
	for _, route := range ListRoutes() {
		key, path := route.Method+" "+route.Pattern, formatTestPath(&route)
		if _, isCouchDBRoute := couchDBInputs[key]; !isCouchDBRoute || key == "DELETE /{db}" {
			continue
		}
		body, extendedBody := "{"+members[key]+"}", `{"colour":[],`+cmp.Or(members[key], `"size":[]`)+"}"
		if key == "PUT /{db}/_security" { // CouchDB would store the member
			extendedBody = body
		}
		extended.expect(plain.send(route.Method, path, body).status, route.Method, path+"?colour=red&colour=blue&1700000000&n=3&r=2", extendedBody)
	}
	extended.expect(200, "DELETE", "/db?colour=red", "text")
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
		`limit=1&limit=2`:                      "a b",
		`startkey="a"&start_key="b"`:           "b c",
		`start_key="b"&startkey="a"`:           "a b c",
		`startkey=5&endkey=true`:               "a b c",
		`key=null`:                             "a b c",
		`key="a"&endkey="b"`:                   "a b",
		`endkey="b"&key="a"`:                   "a",
		`startkey="a"&startkey_docid=b`:        "a b c",
		`stale=ok&reduce=false&sorted=false`:   "a b c",
	} {
		s.get("/db/_all_docs?"+query).check("rows.*.id", expected)
	}
	s.expect(200, "POST", "/db/_all_docs", `{"start_key_doc_id":"b","end_key":"c","limit":1}`).check("rows.*.id", "b")
	s.expect(200, "POST", "/db/_all_docs", `{"startkey_docid":null,"limit":null}`).check("rows.*.id", "a b c")
	s.expect(400, "GET", "/db/_all_docs?reduce=true", "").checkReason("`reduce`")
	s.expect(200, "POST", "/db/_all_docs?limit=1", `{"limit":2}`).check("rows.*.id", "a")
	s.expect(200, "POST", `/db/_all_docs?keys=["a"]`, `{"keys":["b"],"include_docs":true,"deleted":"ok"}`).check("rows.*.doc._id", "a")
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
	s.get("/db/_changes?channels=x&channels=y").check("results.*.id", "a b")
	s.expect(200, "POST", "/db/_changes?channels=x,y", `{"doc_ids":["b","c"]}`).check("results.*.id", "b")
	s.expect(200, "POST", "/db/_changes?channels=x", `{"channels":"x","since":"now","limit":0,"doc_ids":null,"selector":null}`).check("results.*.id", "a")

	// The expected rows are those of CouchDB 3.3.1.
	s.expect(200, "POST", `/db/_changes?filter=_doc_ids&doc_ids=["a"]&channels=x`, `{"doc_ids":["b"],"selector":{"_id":"c"}}`).check("results.*.id", "b")
	s.get("/db/_changes?descending=true&since=2").check("results.*.id", "c b a")
	s.get("/db/_changes?view=a/b&include_docs=1").check("results.*.id", "a b c").check("results.0.doc", "-")
	s.get("/db/_changes?LIMIT=1").check("results.*.id", "a")
	s.expect(501, "POST", "/db/_changes?filter=_selector&include_docs=true", `{"selector":{},"fields":["_id"]}`).checkReason("`fields`")
	s.expect(404, "GET", "/db/_changes?filter=app/by_crew&crew=7", "").checkReason("app/by_crew")
}

func TestChangesFiltersInEveryParameterOrder(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	s.putPath("a", `"channels":["x"],`, "r")
	s.putPath("b", `"channels":["y"],`, "r")
	var visitOrders func(query string, remaining []string)
	visitOrders = func(query string, remaining []string) {
		if len(remaining) == 0 {
			s.get("/db/_changes?"+query).check("results.*.id", "a")
		}
		for index, parameter := range remaining {
			visitOrders(query+"&"+parameter, slices.Delete(slices.Clone(remaining), index, index+1))
		}
	}
	for _, argument := range []string{"channels=x", `doc_ids=["a"]`} {
		visitOrders("", []string{"include_docs=true", argument, "user=kim", "since=0", "limit=100"})
	}
}

func TestReplicationMembers(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	const endpoints = `{"source":{"url":"db","label":"a"},"target":"copy","create_target":true,`
	s.expect(501, "POST", "/_replicate", endpoints+`"use_checkpoints":false}`).checkReason("use_checkpoints")
	s.expect(501, "POST", "/_replicate", endpoints+`"create_target_params":{"partitioned":true}}`).checkReason("partitioned")
	s.expect(404, "GET", "/copy", "")
	s.expect(200, "POST", "/_replicate", endpoints+`"create_target_params":{"q":8,"n":3,"partitioned":false},"since_seq":0,"docids":["a"]}`).
		check("warnings.*", "`docids` has no effect in Coppice")
	s.expect(200, "POST", "/_replicate", endpoints+`"_id":"job","user_ctx":{"name":"admin"},"owner":"admin","query_params":{"a":1}}`)
}

func TestWriteAndReadOptionsOfCouchDB(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	s.expect(201, "PUT", "/db/a?w=1&batch=no&new_edits=maybe", "{}")
	s.expect(202, "PUT", "/db/b?w=2", "{}")
	s.expect(202, "POST", "/db/_bulk_docs", `{"docs":[{"_id":"c"}],"w":2}`)
	s.expect(201, "POST", "/db/_bulk_docs?new_edits=true", `{"docs":[{"_id":"d","_rev":"1-a","_deleted":true}],"new_edits":false}`).check("*", "")
	s.get("/db/d?deleted=true").check("_deleted", "true")
	s.get("/db/a?rev=1-z&open_revs=all").check("*.ok._id", "a")
	s.expect(200, "POST", "/db/_bulk_get?revs=true", `{"docs":[{"id":"a","key":"a","value":{"rev":"1-z"}}],"revs":true}`).
		check("results.0.docs.0.ok._revisions.start", "1")
	s.expect(200, "PUT", "/db/_security", `{"admins":{"names":[],"roles":[]},"members":{}}`)
	s.expect(501, "PUT", "/db/_security", `{"members":{"roles":["crew"]}}`)
}

func TestFetchedDocumentIsSavedUnderNewID(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	original := s.put("/db/a", `{"n":1}`)
	s.expect(409, "PUT", "/db/b", s.get("/db/a").body)
	copied := s.put("/db/b", `{"_id":"a","n":2}`)
	s.put("/db/b", `{"_id":"a","_rev":"`+copied+`","n":3}`)
	s.get("/db/_all_docs?include_docs=true").check("rows.*.doc.n", "1 3").check("rows.0.value.rev", original)
	s.expect(201, "PUT", "/db/_local/b", `{"_id":"_local/a"}`).check("id", "_local/b")
}

func TestSessionRedirectsStayOnTheServer(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	for _, test := range []struct{ query, password, expectedLocation string }{
		{"next=" + url.QueryEscape("/app?a=1#b"), testAdminPassword, "/app?a=1#b"},
		{"next=" + url.QueryEscape(`/\/app`), testAdminPassword, "/app"},
		{"next=/app&fail=/login", "wrong", "/login"},
	} {
		// Go's client would follow the redirect.
		request := httptest.NewRequest(http.MethodPost, "/_session?"+test.query, strings.NewReader("name=admin&submit=Go&password="+test.password))
		request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
		recorder := httptest.NewRecorder()
		s.server.ServeHTTP(recorder, request)
		expectEqual(t, "status", recorder.Code, http.StatusFound)
		expectEqual(t, "Location", recorder.Header().Get("Location"), test.expectedLocation)
		expectEqual(t, "has a cookie", recorder.Header().Get("Set-Cookie") != "", test.password == testAdminPassword)
	}
	s.expect(400, "DELETE", "/_session?next="+url.QueryEscape("/\t/app"), "").checkReason("`next`")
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
	s.expect(400, "PUT", "/db/b", `{"channels":["Harbour, West"]}`).checkReason("comma")
	s.expect(400, "PUT", "/db/b", "--x\r\n\r\n{}\r\n--x\r\n\r\nphoto\r\n--x--", "Content-Type", "multipart/related; boundary=x").checkReason("more parts")
	s.expect(404, "GET", "/db/b", "")
	// The expected results are those of CouchDB 3.3.1.
	s.put("/db/b", `{"_attachments":{"f":{"type":"image/jpeg","data":"aGk="}}}`)
	s.get("/db/b").check("_attachments.f.type", "-").check("_attachments.f.length", "2")
	expectEqual(t, "revision", s.put("/db/c?new_edits=false", `{"_rev":"1-a","_revisions":{"start":1,"ids":["b"]}}`), "1-b")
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
	for index, serverURL := range []string{s.getAdminURL(), s.startCouchDBProxy()} {
		request := fmt.Sprintf(`{"source":"%s/db","target":"copy%d","create_target":true}`, serverURL, index)
		other.expect(200, "POST", "/_replicate", request).check("warnings.*", warning)
	}
	s.expect(200, "POST", "/_replicate", `{"source":"db","target":"`+other.getAdminURL()+`/db"}`).check("warnings.*", warning)
	s.expect(200, "DELETE", "/db/_design/rules?rev=1-r", "")
	s.expect(200, "POST", "/_replicate", `{"source":"db","target":"`+other.getAdminURL()+`/db"}`).check("warnings", "-")
	s.stop()
	if !strings.Contains(log.String(), warning) {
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

func TestRetentionImportRefusesInvalidInputByName(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	key := hex.EncodeToString([]byte("attachments/retained/" + strings.Repeat("s", 32) + "order"))
	for query, expectedReason := range map[string]string{
		"key=" + key: "`time`", "key=z&time=1": "`key`", "key=00&time=1": "retention with the key", "key=" + key + "&time=1": "SHA-256",
	} {
		s.expect(400, "PUT", "/db/_retained?"+query, `{"colour":"red"}`).checkReason(expectedReason)
	}
}
