package httpapi

import "testing"

func TestStubNeedsTheStoredDigestOrNone(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	s.putPath("order", `"_attachments":{"notes":{"data":"b2s="}},`, "a")
	s.expect(412, "PUT", "/db/order?rev=1-a", `{"_attachments":{"notes":{"stub":true,"revpos":1,"digest":"`+formatDigest("compressed")+`"}}}`)
	s.put("/db/order?rev=1-a", `{"_attachments":{"notes":{"stub":true,"revpos":1}}}`)
	expectEqual(t, "attachment content", s.get("/db/order/notes").body, "ok")
}

func TestLocalDocumentIsNotCopiedOrDeletedWhileAbsent(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	s.put("/db/order", "{}")
	s.put("/db/_local/draft", "{}")
	s.expect(405, "COPY", "/db/_local/draft", "", "Destination", "copy")
	s.expect(400, "COPY", "/db/order", "", "Destination", "_local/copy")
	s.expect(404, "PUT", "/db/_local/copy", `{"_deleted":true}`)
}
