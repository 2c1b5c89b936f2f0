package httpapi

import (
	"fmt"
	"testing"
)

func TestDeletedIndexDoesNotReturnFromALosingLeaf(t *testing.T) {
	t.Parallel()
	for _, request := range [][3]string{{"DELETE", "/db/_index/jobs/json/by-due", ""}, {"POST", "/db/_index/_bulk_delete", `{"docids":["_design/jobs"]}`}} {
		s := startTestServer(t)
		for _, field := range []string{"due", "status", "site"} {
			s.expect(201, "POST", "/db/_bulk_docs", fmt.Sprintf(`{"new_edits":false,"docs":[{"_id":"_design/jobs","_rev":"1-%s","language":"query",`+
				`"views":{"by-due":{"map":{"fields":{%[1]q:"asc"}},"options":{"def":{"fields":[%[1]q]}}}}}]}`, field))
		}
		s.get("/db/_index").check("indexes.*.name", "_all_docs by-due")
		s.expect(200, request[0], request[1], request[2])
		s.get("/db/_index").check("indexes.*.name", "_all_docs")
	}
}
