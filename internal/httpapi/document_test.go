package httpapi

import (
	"fmt"
	"net/url"
	"strings"
	"testing"
)

func TestDocumentLifecycle(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	first := s.put("/db/a%2Fb", `{"n": 1.50, "big":12345678901234567890}`)
	expectEqual(t, "body", s.get("/db/a%2Fb").body, `{"_id":"a/b","_rev":"`+first+`","n":1.50,"big":12345678901234567890}`+"\n")
	s.expect(304, "GET", "/db/a%2Fb", "", "If-None-Match", `"`+first+`"`)
	expectEqual(t, "ETag", s.expect(200, "HEAD", "/db/a%2Fb", "").header.Get("ETag"), `"`+first+`"`)

	s.expect(409, "PUT", "/db/a%2Fb", `{}`).check("error", "conflict")
	second := s.put("/db/a%2Fb", `{"n":2}`, "If-Match", `"`+first+`"`)
	s.expect(409, "PUT", "/db/a%2Fb?rev="+first, `{"n":3}`)
	s.expect(400, "PUT", "/db/a%2Fb?rev="+first, `{"_rev":"`+second+`"}`)
	s.get("/db/a%2Fb?revs=true&revs_info=true").check("_revisions.ids.*", second[2:]+" "+first[2:]).check("_revs_info.*.status", "available missing")
	s.expect(404, "GET", "/db/a%2Fb?rev="+first, "").check("reason", "missing")
	s.get("/db/a%2Fb?latest=true&rev="+first).check("_rev", second)

	s.expect(409, "DELETE", "/db/a%2Fb", "")
	tombstone := s.expect(200, "DELETE", "/db/a%2Fb?rev="+second, "").query("rev")
	s.expect(404, "GET", "/db/a%2Fb", "").check("reason", "deleted")
	s.expect(404, "DELETE", "/db/a%2Fb?rev="+tombstone, "")
	s.expect(409, "DELETE", "/db/a%2Fb?rev="+second, "")
	s.get("/db/a%2Fb?rev="+tombstone).check("_deleted", "true")
	s.get("/db/").check("doc_count", "0").check("doc_del_count", "1")
	expectEqual(t, "generation after recreation", s.put("/db/a%2Fb", `{}`)[:2], "4-")

	generatedID := s.expect(201, "POST", "/db", `{"n":9}`).query("id")
	s.get("/db/"+generatedID).check("n", "9")
	s.expect(202, "PUT", "/db/batched?batch=ok", `{}`)
	s.get("/db/batched")
}

func TestReservedIDsHaveTwoSpellings(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	s.put("/db/_design/a%2Fb", `{"views":{}}`)
	s.get("/db/_design%2Fa%2Fb").check("_id", "_design/a/b")
	s.get("/db/_tree/_design/a%2Fb").check("id", "_design/a/b")
	expectEqual(t, "local revision", s.put("/db/_local%2Fx%2Fy", `{"n":1}`), "0-1")
	expectEqual(t, "local revision", s.put("/db/_local/x%2Fy", `{"_rev":"0-7","n":2}`), "0-8")
	s.get("/db/_local/x%2Fy").check("_id", "_local/x/y").check("_rev", "0-8").check("n", "2")
	s.get("/db/_changes").check("results.*.id", "_design/a/b")
	s.expect(200, "DELETE", "/db/_local/x%2Fy?rev=0-8", "").check("rev", "0-0")
	s.expect(404, "GET", "/db/_local/x%2Fy", "")
}

func TestOpenRevisions(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	s.putPath("d", `"n":1,`, "b", "a")
	s.putPath("d", `"n":2,`, "c", "a")
	s.putPath("d", `"_deleted":true,`, "z", "y", "a")
	s.get("/db/d?meta=true").check("_rev", "2-c").check("_conflicts.*", "2-b").check("_deleted_conflicts.*", "3-z")
	expectEqual(t, "ETag with conflicts", s.get("/db/d?conflicts=true").header.Get("ETag"), "")
	s.get("/db/d?open_revs=all").check("*.ok._rev", "2-c 2-b 3-z")
	revisions := url.QueryEscape(`["2-b","2-y","9-x"]`)
	s.get("/db/d?open_revs="+revisions).check("*.ok._rev", "2-b - -").check("*.missing", "- 2-y 9-x")
	s.get("/db/d?latest=true&open_revs="+revisions).check("*.ok._rev", "2-b 3-z -")
	s.get("/db/absent?open_revs="+revisions).check("*.missing", "2-b 2-y 9-x")
	s.expect(404, "GET", "/db/absent?open_revs=all", "")
}

func TestLeavesLargerThanTheBufferAreAllSent(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	for _, hash := range []string{"a", "b", "c", "d", "e"} {
		s.putPath("d", fmt.Sprintf(`"text":%q,`, strings.Repeat(hash, maxBufferedLeafBytes/3)), hash)
	}
	s.get("/db/d?open_revs=all").check("*.ok._rev", "1-e 1-d 1-c 1-b 1-a")
	s.expect(200, "POST", "/db/_bulk_get", `{"docs":[{"id":"d"},{"id":"x"}]}`).check("results.*.docs.*.ok._rev", "1-e 1-d 1-c 1-b 1-a -")
}

func TestCopyDocument(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	s.put("/db/source", `{"n":1,"channels":["x"],"_attachments":{"a":{"data":"aGk="}}}`)
	revision := s.expect(201, "COPY", "/db/source", "", "Destination", "t%2F1").check("id", "t/1").query("rev")
	s.expect(409, "COPY", "/db/source", "", "Destination", "t%2F1")
	s.expect(201, "COPY", "/db/source", "", "Destination", "t%2F1?rev="+revision)
	expectEqual(t, "attachment", s.get("/db/t%2F1/a").body, "hi")
	s.get("/db/_changes?filter=_channel&channels=x").check("results.*.id", "source t/1")
	s.withChannels("other", "y").expect(404, "COPY", "/db/source", "", "Destination", "stolen")
}

func TestBulkDocuments(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	s.expect(201, "POST", "/db/_bulk_docs", `{"docs":[{"_id":"a"},{"_id":"a","n":1},{"_id":"_local/c"},{"_id":"b","_rev":"1-x"}]}`).
		check("*.id", "a a _local/c b").check("*.error", "- conflict - conflict")
	const replicated = `{"docs":[{"_id":"r","_revisions":{"start":5,"ids":["e","d"]}},{"_id":"s","_rev":"1-a","_attachments":{"x":{"stub":true}}}],"new_edits":false}`
	for range 2 {
		s.expect(201, "POST", "/db/_bulk_docs", replicated).check("*.id", "s").check("*.rev", "1-a").check("*.error", "missing_stub")
	}
	s.get("/db/_changes").check("results.*.id", "a r")
	expectEqual(t, "empty result", s.expect(201, "POST", "/db/_bulk_docs", `{"docs":[]}`).body, "[]\n")
}

func TestRefusedDocumentDoesNotBlockAReplicatedBatch(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	const documents = `{"docs":[{"_id":"a","_rev":"1-a"},{"_id":"b","_rev":"1-b","channels":"x"}]`
	s.expect(400, "POST", "/db/_bulk_docs", documents+`}`).check("error", "doc_validation")
	s.get("/db/_changes").check("results", "[]")
	s.expect(201, "POST", "/db/_bulk_docs", documents+`,"new_edits":false}`).
		check("*", `{"error":"forbidden","id":"b","reason":"channels must be an array of strings","rev":"1-b"}`)
	s.get("/db/_changes").check("results.*.id", "a")
}

func TestRevisionsDiffAndBulkGet(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	s.putPath("d", "", "b", "a")
	s.putPath("d", "", "c", "a")
	s.putPath("e", "", "a")
	s.expect(200, "POST", "/db/_revs_diff", `{"d":["1-a","2-b","3-x"],"e":["1-a"],"f":["1-a"]}`).
		check("d.missing.*", "3-x").check("d.possible_ancestors.0", "2-c").check("e", "-").check("f", `{"missing":["1-a"]}`)
	s.expect(200, "POST", "/db/_revs_diff", `{"d":["4-y","3-x"],"f":["1-a"],"d":["3-x","3-z"],"d":["2-b"]}`).
		check("d.missing.*", "3-x 3-z 4-y").check("f.missing.*", "1-a")
	s.expect(200, "POST", "/db/_missing_revs", `{"d":["1-a","3-x"]}`).check("missing_revs", `{"d":["3-x"]}`)
	s.expect(200, "POST", "/db/_bulk_get?revs=true&latest=true", `{"docs":[{"id":"e","rev":"1-a"},{"id":"f"},{"id":"d","rev":"1-a"},{"id":"e","rev":"bad"},{}]}`).
		check("results.*.id", "e f d e ").check("results.*.docs.*.ok._revisions.ids.0", "a - c b - -").
		check("results.*.docs.0.error.error", "- not_found - bad_request illegal_docid")
}

func TestAllDocuments(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	for _, id := range []string{"a", "b", "c", "d", "_design/x"} {
		s.putPath(id, `"n":1,`, "r")
	}
	s.expect(200, "DELETE", "/db/c?rev=1-r", "")
	for query, expected := range map[string]string{
		"":                        "_design/x a b d",
		`startkey="a"&endkey="b"`: "a b",
		`start_key="a"&end_key="b"&inclusive_end=false`: "a",
		`descending=true&startkey="c"&endkey="a"`:       "b a",
		`key="b"`:                 "b",
		`skip=1&limit=2`:          "a b",
		`limit=0`:                 "",
		`startkey="d"&endkey="a"`: "",
		`keys=["d","a","d"]&descending=true&skip=1`: "a d",
	} {
		s.get("/db/_all_docs?"+strings.ReplaceAll(query, `"`, "%22")).check("rows.*.id", expected).check("total_rows", "4")
	}
	s.expect(200, "POST", "/db/_all_docs", `{"keys":["c","x",1,"a"],"include_docs":true}`).
		check("rows.*.key", "c x 1 a").check("rows.*.error", "- not_found not_found -").
		check("rows.0.value.deleted", "true").check("rows.0.doc", "null").check("rows.3.doc.n", "1")
	s.get("/db/_design_docs?descending=true").check("rows.*.id", "_design/x")
}

func TestLongResponsesHaveEveryRowOnce(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	ids := s.putMany(2*scanPageLength+7, 3000)
	expected := strings.Join(ids, " ")
	s.get("/db/_all_docs").check("rows.*.id", expected)
	s.get("/db/_all_docs?include_docs=true&skip=3").check("rows.*.doc._id", strings.Join(ids[3:], " "))
	s.get("/db/_changes?include_docs=true").check("results.*.doc._id", expected)
	descending := strings.Fields(s.get("/db/_changes?descending=true").query("results.*.id"))
	expectEqual(t, "descending rows", fmt.Sprint(len(descending), descending[0], descending[len(descending)-1]), fmt.Sprint(len(ids), ids[len(ids)-1], ids[0]))
	s.expect(200, "POST", "/db/_bulk_get", `{"docs":[{"id":"`+strings.Join(ids, `"},{"id":"`)+`"}]}`).check("results.*.docs.*.ok._id", expected)
}
