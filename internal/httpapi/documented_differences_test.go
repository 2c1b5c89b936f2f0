package httpapi

import (
	"fmt"
	"testing"
)

// CouchDB's digest of a text attachment covers its gzip encoding, which the stub does not mention.
func TestStubOfAnEditMatchesByItsRevisionPosition(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	formatAttachments := func(data string) string {
		return fmt.Sprintf(`"_attachments":{"notes":{"content_type":"text/plain","revpos":1,"data":%q},"photo":{"content_type":"image/jpeg","revpos":1,"data":%[1]q}},`, data)
	}
	s.putPath("order", formatAttachments("b2s="), "a")
	s.putPath("order", formatAttachments("bm8="), "0")
	formatStub := func(name, members, content string) string {
		return fmt.Sprintf(`"_attachments":{%q:{"stub":true,%s,"digest":%q}}`, name, members, formatDigest(content))
	}
	const members = `"revpos":1,"length":2`
	stub := formatStub("notes", members, "compressed")
	for _, other := range []string{
		formatStub("notes", `"revpos":2,"length":2`, "compressed"), formatStub("notes", `"length":2`, "compressed"), formatStub("notes", `"revpos":1,"length":3`, "compressed"),
		formatStub("notes", members, "no"), // that of the other leaf
		formatStub("photo", members, "compressed"),
	} {
		s.expect(412, "PUT", "/db/order?rev=1-a", "{"+other+"}")
	}
	// A replicated revision may have other content at that position, after a COPY.
	s.expect(412, "PUT", "/db/order?new_edits=false", `{"_revisions":{"start":2,"ids":["b","a"]},`+stub+"}")
	revision := s.put("/db/order?rev=1-a", "{"+stub+"}")
	s.expect(201, "POST", "/db/_bulk_docs", `{"docs":[{"_id":"order","_rev":"`+revision+`",`+stub+"}]}").check("*.ok", "true")
	expectEqual(t, "attachment content", s.get("/db/order/notes").body, "ok")
}

func TestLocalDocumentIsTheSourceOrDestinationOfACopy(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	crew := s.withChannels("crew", "x")
	crew.put("/db/_local/draft", `{"channels":["x"],"n":1}`)
	crew.expect(201, "COPY", "/db/_local/draft", "", "Destination", "order")
	crew.get("/db/_changes").check("results.*.id", "order")
	crew.expect(409, "COPY", "/db/_local/draft", "", "Destination", "order")
	crew.expect(201, "COPY", "/db/order", "", "Destination", "_local/first").check("rev", "0-1")
	crew.expect(201, "COPY", "/db/_local/first", "", "Destination", "_local%2Fsecond?rev=0-5").check("rev", "0-6")
	crew.get("/db/_local/second").check("n", "1")
	crew.expect(404, "COPY", "/db/_local/draft?rev=0-9", "", "Destination", "other")
	s.expect(404, "COPY", "/db/_local/draft", "", "Destination", "other")

	crew.put("/db/_local/foreign", `{"channels":["y"]}`)
	crew.expect(403, "COPY", "/db/_local/foreign", "", "Destination", "other")
	crew.put("/db/_local/invalid", `{"channels":"x"}`)
	crew.expect(400, "COPY", "/db/_local/invalid", "", "Destination", "other")
	crew.expect(201, "COPY", "/db/_local/invalid", "", "Destination", "_local/other")
	s.put("/db/secret", `{"channels":["y"],"_attachments":{"notes":{"data":"b2s="}}}`)
	crew.expect(crew.send("GET", "/db/secret", "").status, "COPY", "/db/secret", "", "Destination", "_local/other")
	s.expect(400, "COPY", "/db/secret", "", "Destination", "_local/other")
}

func TestTombstoneOfAnAbsentLocalDocumentIsAccepted(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	s.expect(200, "PUT", "/db/_local/absent", `{"_deleted":true}`).check("rev", "0-0")
	s.expect(201, "POST", "/db", `{"_id":"_local/absent","_deleted":true}`).check("rev", "0-0")
	s.expect(201, "POST", "/db/_bulk_docs", `{"docs":[{"_id":"_local/absent","_deleted":true}]}`).check("*.rev", "0-0")
	s.expect(404, "DELETE", "/db/_local/absent", "")
}
