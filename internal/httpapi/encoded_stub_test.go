package httpapi

import (
	"fmt"
	"testing"

	"github.com/portmere/coppice/test/knownbug"
)

// putNotes writes a revision of "order" whose text attachment has position 2 in CouchDB.
func (s *testServer) putNotes(data string, hashes ...string) {
	s.t.Helper()
	s.putPath("order", fmt.Sprintf(`"_attachments":{"notes":{"content_type":"text/plain","revpos":2,"data":%q}},`, data), hashes...)
}

// formatNotesStub returns a body with CouchDB's stub of the attachment of putNotes, and further members of that stub.
func formatNotesStub(members string) string {
	return fmt.Sprintf(`{"_attachments":{"notes":{"stub":true,"revpos":2,"length":2,%s"digest":%q}}}`, members, formatDigest("compressed"))
}

func TestEncodedStubMatchesARaisedRevisionPosition(t *testing.T) {
	t.Parallel()
	for _, members := range []string{"", `"encoding":"gzip",`} {
		s := startTestServer(t)
		s.putNotes("b2s=", "b", "a")
		s.putNotes("b2s=", "d", "c", "a")
		s.get("/db/order").check("_attachments.notes.revpos", "3")
		s.put("/db/order?rev=3-d", formatNotesStub(members))
		expectEqual(t, "attachment content", s.get("/db/order/notes").body, "ok")

		// The stub could now be that of other content.
		s.putNotes("bm8=", "e", "a")
		s.expect(412, "PUT", "/db/order?rev="+s.get("/db/order").query("_rev"), formatNotesStub(members))
	}
}

func TestEncodedStubMatchesARaisedRevisionPositionAfterAResolution(t *testing.T) {
	knownbug.ExpectFailure(t, 797, "missing_stub")
	s := startTestServer(t)
	s.putNotes("b2s=", "b", "a")
	s.putNotes("b2s=", "d", "c", "a")
	s.expect(200, "DELETE", "/db/order?rev=2-b", "")
	s.put("/db/order?rev=3-d", formatNotesStub(""))
}
