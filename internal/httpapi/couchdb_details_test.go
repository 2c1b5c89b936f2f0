package httpapi

import "testing"

func TestDesignDocumentListingCountsOnlyDesignDocuments(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	for _, id := range []string{"A", "_design/x", "_design/y", "z"} {
		s.put("/db/"+id, "{}")
	}
	s.get("/db/_design_docs?limit=1").check("total_rows", "2")
	s.get("/db/_all_docs?limit=1").check("total_rows", "4")
}

func TestMultipleQueriesAreReportedAsUnimplemented(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	for _, listing := range []string{"_all_docs", "_design_docs", "_local_docs"} {
		s.expect(501, "POST", "/db/"+listing+"/queries", `{"queries":[]}`)
	}
}

func TestMalformedRangeIsIgnoredAndUnsatisfiableOneIsAJSONError(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	s.put("/db/d/a", "0123456789")
	for _, malformed := range []string{"bytes=a-b", "lines=1-2", "bytes=-", "bytes=3"} {
		expectEqual(t, "content for "+malformed, s.get("/db/d/a", "Range", malformed).body, "0123456789")
	}
	expectEqual(t, "suffix", s.expect(206, "GET", "/db/d/a", "", "Range", "bytes=-2").body, "89")
	response := s.expect(416, "GET", "/db/d/a", "", "Range", "bytes=20-").check("error", "requested_range_not_satisfiable")
	expectEqual(t, "Content-Range", response.header.Get("Content-Range"), "bytes */10")
}
