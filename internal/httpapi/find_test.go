package httpapi

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
)

func startQueryServer(t *testing.T) *testServer {
	s := startTestServer(t)
	for id, members := range map[string]string{
		"a": `"channels":["crew"],"status":"open","due":3,"site":{"city":"Oslo","zip":1}`,
		"b": `"channels":["other"],"status":"open","due":1,"tags":["x",{"k":2}]`,
		"c": `"channels":["crew"],"status":"done","due":2`,
		"d": `"channels":["crew"],"status":"open"`,
	} {
		s.put("/db/"+id, "{"+members+"}")
	}
	s.expect(http.StatusOK, http.MethodPost, "/db/_index", `{"index":{"fields":["status","due"]},"ddoc":"jobs","name":"by-due"}`).check("result", "created")
	return s
}

func (s *testServer) find(request string) testResponse {
	s.t.Helper()
	return s.expect(http.StatusOK, http.MethodPost, "/db/_find", request)
}

func TestFind(t *testing.T) {
	s := startQueryServer(t)
	s.expect(http.StatusOK, http.MethodPost, "/db/_index", `{"index":{"fields":["due"],"partial_filter_selector":{"status":"done"}},"ddoc":"jobs","name":"done"}`)
	for request, expected := range map[string]string{
		`{"selector":{"status":"open"}}`:                                        "a b d",
		`{"selector":{"status":"open"},"sort":["due"]}`:                         "b a",
		`{"selector":{"status":"open"},"sort":[{"due":"desc"}],"skip":1}`:       "b",
		`{"selector":{"due":{"$gt":0}},"sort":["status","due"],"limit":2}`:      "c b",
		`{"selector":{},"sort":[{"_id":"desc"}]}`:                               "d c b a",
		`{"selector":{"due":{"$gt":0}}}`:                                        "a b c",
		`{"selector":{"due":{"$gt":0}},"use_index":"jobs/done"}`:                "c",
		`{"selector":{"status":"open","due":{"$exists":false}}}`:                "d",
		`{"selector":{"status":{"$in":["open","done"]},"due":{"$lt":3}},"r":1}`: "c b",
		`{"selector":{},"limit":0}`:                                             "",
	} {
		expectEqual(t, request, s.find(request).query("docs.*._id"), expected)
	}
	response := s.find(`{"selector":{"_id":{"$lte":"b"}},"fields":["site.city","tags.1.k","due.x","absent"]}`)
	if expected := `{"site":{"city":"Oslo"}},` + "\n" + `{"tags":{"1":{"k":2}}}`; !strings.Contains(response.body, expected) {
		t.Errorf("projection = %s, expected %s", response.body, expected)
	}
}

func TestFindKeepsOrderOfBookmark(t *testing.T) {
	s := startQueryServer(t)
	var ids []string
	for bookmark := "nil"; len(ids) < 4; {
		response := s.find(fmt.Sprintf(`{"selector":{"due":{"$gt":0}},"limit":1,"bookmark":%q}`, bookmark))
		ids, bookmark = append(ids, response.query("docs.*._id")), response.query("bookmark")
		s.expect(http.StatusOK, http.MethodPost, "/db/_index", `{"index":{"fields":["due"]}}`)
	}
	expectEqual(t, "pages", strings.Join(ids, ","), "a,b,c,")
}

func TestFindRespectsGrants(t *testing.T) {
	s := startQueryServer(t)
	s.expect(http.StatusOK, http.MethodPost, "/db/_index", `{"index":{"fields":["due"],"partial_filter_selector":{"customer":"secret"}}}`)
	device := s.withChannels("tablet", "crew")
	device.find(`{"selector":{"status":"open","due":{"$gt":0}},"execution_stats":true}`).check("docs.*._id", "a")
	device.find(`{"selector":{"_id":"b"},"execution_stats":true}`).check("docs.*._id", "").check("execution_stats.total_keys_examined", "0")
	if body := device.get("/db/_index").body; strings.Contains(body, "secret") {
		t.Errorf("listing of a device = %s, expected no filter", body)
	}
	device.expect(http.StatusForbidden, http.MethodPost, "/db/_index", `{"index":{"fields":["a"]},"channels":["crew"]}`)
}

func TestFindListsConflicts(t *testing.T) {
	s := startQueryServer(t)
	s.putPath("a", `"status":"open",`, "0")
	s.expect(http.StatusOK, http.MethodPost, "/db/_index", `{"index":{"fields":["_conflicts"]}}`)
	s.find(`{"selector":{"_conflicts":{"$exists":true}},"conflicts":true}`).check("docs.*._id", "a")
}

func TestIndexLifecycle(t *testing.T) {
	s := startQueryServer(t)
	const sorted = `{"selector":{"status":"open"},"sort":["due"]}`
	s.expect(http.StatusOK, http.MethodPost, "/db/_index", `{"index":{"fields":["status",{"due":"asc"}]},"ddoc":"_design/jobs","name":"by-due"}`).check("result", "exists")
	s.expect(http.StatusOK, http.MethodPost, "/db/_index", `{"index":{"fields":["site.city"]},"ddoc":"jobs","name":"city","channels":["crew"]}`)
	s.get("/db/_index").check("indexes.*.name", "_all_docs by-due city")
	s.get("/db/_design/jobs").check("channels.*", "crew").check("views.by-due.map.fields.due", "asc")
	s.expect(http.StatusOK, http.MethodPost, "/db/_explain", sorted).check("index.name", "by-due")
	s.expect(http.StatusOK, http.MethodDelete, "/db/_index/_design/jobs/json/by-due", "")
	s.expect(http.StatusNotFound, http.MethodDelete, "/db/_index/jobs/json/by-due", "")
	s.expect(http.StatusBadRequest, http.MethodPost, "/db/_find", sorted).check("error", "no_usable_index")
	s.expect(http.StatusOK, http.MethodPost, "/db/_index/_bulk_delete", `{"docids":["jobs","absent"]}`).
		check("success.*.id", "_design/jobs").check("fail.*.error", "not_found")
	s.expect(http.StatusNotFound, http.MethodGet, "/db/_design/jobs", "")
}

func TestQueryErrorsNameTheirCause(t *testing.T) {
	s := startQueryServer(t)
	s.put("/db/_design/views", `{"views":{"v":{"map":"function(){}"}}}`)
	for _, testCase := range []struct{ path, body, expected string }{
		{"_find", `{}`, "missing_required_key"},
		{"_find", `{"selector":{"a":{"$foo":1}}}`, "invalid_selector"},
		{"_find", `{"selector":{},"limt":1}`, "invalid_key"},
		{"_find", `{"selector":{},"limit":-1}`, "bad_request"},
		{"_find", `{"selector":{},"sort":{"a":"asc"}}`, "invalid_sort_json"},
		{"_find", `{"selector":{},"sort":["a",{"b":"desc"}]}`, "unsupported_mixed_sort"},
		{"_find", `{"selector":{},"fields":[1]}`, "invalid_fields"},
		{"_find", `{"selector":{},"bookmark":"x"}`, "invalid_bookmark"},
		{"_find", `{"selector":{},"allow_fallback":false}`, "invalid_index"},
		{"_index", `{"index":{"fields":["a"]},"type":"text"}`, "invalid_index"},
		{"_index", `{"index":{"fields":["a","a"]}}`, "invalid_index"},
		{"_index", `{"index":{"fields":["a"]},"ddoc":"views"}`, "invalid_ddoc_lang"},
	} {
		s.expect(http.StatusBadRequest, http.MethodPost, "/db/"+testCase.path, testCase.body).check("error", testCase.expected)
	}
}

func TestSortIsRefusedOnlyForValuesThatDifferBeyondTheKeyLimit(t *testing.T) {
	const sorted = `{"selector":{"status":"open"},"sort":["status","due"],"fields":["_id"],"limit":%d}`
	s, prefix := startQueryServer(t), strings.Repeat("x", 600_000)
	for id, due := range map[string]string{"e": prefix + "b", "f": prefix + "b", "g": "w" + prefix} {
		s.put("/db/"+id, fmt.Sprintf(`{"status":"open","due":%q}`, due))
	}
	expectEqual(t, "ids", s.find(fmt.Sprintf(sorted, 9)).query("docs.*._id"), "b a g e f")
	s.put("/db/h", fmt.Sprintf(`{"status":"open","due":%q}`, prefix+"a"))
	response := s.expect(http.StatusBadRequest, http.MethodPost, "/db/_find", fmt.Sprintf(sorted, 4))
	if !strings.Contains(response.query("reason"), `cannot sort by "due"`) {
		t.Errorf("response = %.200s, expected the name of the field", response.body)
	}
	s.find(`{"selector":{"status":"open","due":{"$gt":0}},"fields":["_id"]}`)
}
