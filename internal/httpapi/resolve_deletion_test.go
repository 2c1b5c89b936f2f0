package httpapi

import "testing"

func TestResolveRefusesAnUnlistedDeletion(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	s.putPath("a", "", "r")
	s.putPath("a", `"n":1,`, "e", "r")
	s.putPath("a", `"_deleted":true,`, "y", "r")
	s.putPath("a", `"n":2,`, "f", "r")
	s.get("/db/_tree/a").check("delete_conflict", "true")
	s.expect(409, "POST", "/db/_resolve/a", `{"leaves":["2-e","2-f"]}`).checkReason("tombstone 2-y")
	s.putPath("a", `"_deleted":true,`, "z", "r")
	s.expect(409, "POST", "/db/_resolve/a", `{"leaves":["2-e","2-f","2-y"]}`).checkReason("tombstone 2-z")
	s.expect(409, "POST", "/db/_resolve/a", `{"leaves":["2-e","2-f","2-y","2-z"],"keep":"2-z"}`)
	s.expect(409, "POST", "/db/_resolve/a", `{"leaves":["2-y","2-z"]}`)
	s.get("/db/_tree/a").check("delete_conflict", "true").check("leaves.*.rev", "2-f 2-e 2-z 2-y")

	s.expect(201, "POST", "/db/_resolve/a", `{"leaves":["2-e","2-f","2-y","2-z"]}`)
	s.get("/db/a").check("n", "2")
	s.get("/db").check("conflict_count", "0")
}
