package httpapi

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"
)

func (s *testServer) count(request string) testResponse {
	s.t.Helper()
	return s.expect(http.StatusOK, http.MethodPost, "/db/_count", request)
}

func (s *testServer) createBuiltIndex(name, fields string) {
	s.t.Helper()
	s.expect(http.StatusOK, http.MethodPost, "/db/_index", fmt.Sprintf(`{"index":{"fields":[%s]},"ddoc":%q,"name":%q}`, fields, name, name))
	for s.expect(http.StatusOK, http.MethodPost, "/db/_explain", fmt.Sprintf(`{"selector":{},"sort":[%s],"use_index":%q}`, fields, name)).query("index_built") != "true" {
		time.Sleep(time.Millisecond)
	}
}

func TestCountGroupsWithinGrants(t *testing.T) {
	s := startQueryServer(t)
	s.count(`{"group_by":["status"]}`).check("total", "4").check("rows.*.key.0", "done open").check("rows.*.count", "1 3")
	s.withChannels("tablet", "crew").count(`{"selector":{"status":"open"}}`).check("total", "2")
	// Document d lacks a field of the index.
	s.count(`{"group_by":["status"],"use_index":"jobs/by-due"}`).check("rows.*.count", "1 2")
	s.count(`{"selector":{"status":"absent"}}`).check("total", "0").check("rows", "[]")
	for _, request := range []string{`{"use_index":"absent"}`, `{"group_by":["a..b"]}`, `{"group_by":"status"}`, `{"selector":1}`, `{"limit":1}`} {
		s.expect(http.StatusBadRequest, http.MethodPost, "/db/_count", request)
	}
}

func TestCountFromAnIndexEqualsThatOfTheDocuments(t *testing.T) {
	const documentCount = 600
	s, random := startTestServer(t), rand.New(rand.NewPCG(1, 2))
	pick := func(values ...string) string { return values[random.IntN(len(values))] }
	// An index entry has neither very long channels nor a whole long key.
	longText := strings.Repeat("x", 3000)
	var documents []string
	for index := range documentCount {
		documents = append(documents, fmt.Sprintf(`{"_id":"order-%d","channels":[%s]%s%s,"_deleted":%s}`, index, pick(`"a"`, `"b"`, `"a","b"`, `"a","`+longText[:200]+`"`, `"b","`+longText[:200]+`"`),
			pick(`,"status":"open"`, `,"status":"open"`, `,"status":"Open"`, `,"status":["open"]`, `,"status":null`, ``),
			pick(`,"crew":1`, `,"crew":2`, `,"crew":"1"`, `,"crew":"`+longText+`a"`, `,"crew":"`+longText+`b"`, ``), pick("false", "false", "false", "true")))
	}
	s.expect(http.StatusCreated, http.MethodPost, "/db/_bulk_docs", `{"docs":[`+strings.Join(documents, ",")+`]}`)
	selectors := []string{`{"status":"open"}`, `{"status":{"$in":["open",null]}}`, `{"status":{"$ne":"open"},"crew":{"$gt":1}}`, `{"$or":[{"status":"Open"},{"status":"open","crew":2}]}`, `{"status":{"$regex":"^O"}}`}
	callers := []*testServer{s, s.withChannels("tablet", "a")}
	countAll := func(visit func(key, selector string, caller *testServer, response testResponse)) {
		for number, caller := range callers {
			for _, selector := range selectors {
				visit(fmt.Sprint(number, selector), selector, caller, caller.count(`{"group_by":["crew"],"execution_stats":true,"selector":`+selector+`}`))
			}
		}
	}
	expectedRows := map[string]string{}
	countAll(func(key, selector string, caller *testServer, response testResponse) {
		expectedRows[key] = response.query("rows.*.key.0") + response.query("rows.*.count")
		found := caller.find(`{"limit":1000,"selector":{"$and":[{"crew":{"$exists":true}},` + selector + `]}}`)
		response.check("total", strconv.Itoa(len(strings.Fields(found.query("docs.*._id")))))
	})
	s.createBuiltIndex("by-crew", `"status","crew"`)
	countAll(func(key, selector string, _ *testServer, response testResponse) {
		expectEqual(t, key, response.query("rows.*.key.0")+response.query("rows.*.count"), expectedRows[key])
		if readCount, _ := strconv.Atoi(response.query("total_docs_examined")); readCount > 20 && !strings.Contains(selector, "$regex") {
			t.Errorf("%s read %d documents, expected at most one for each of the 20 keys", key, readCount)
		}
	})
}
