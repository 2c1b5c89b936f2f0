package httpapi

import (
	"fmt"
	"strings"
	"testing"
)

func TestDiffListsEachSidesChanges(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	putConflict := func(id string) {
		s.putPath(id, `"due":1,"gone":null,"n":0,`, "r")
		s.putPath(id, `"due":2,"gone":null,"n":1,`, "w", "r")
		s.putPath(id, `"due":1,"n":2,`, "l", "r")
	}
	putConflict("early")
	s.expect(200, "PUT", "/db/_policy", `{"history_days":45}`)
	putConflict("a")
	s.putPath("_design/clean", "", "r")

	s.get("/db/_diff/early").check("rows", `[{"rev":"2-l","state":"unknown_base"}]`)
	s.get("/db/_diff/_design/clean").check("winner", "1-r").check("rows", "[]")
	s.get("/db/_diff/a").check("winner", "2-w").check("rows.*.state", "member_conflict").
		check("rows.0.changes.*.path", "/due /gone /n").check("rows.0.changes.*.conflict", "false false true").
		check("rows.0.changes.1", `{"base":null,"conflict":false,"loser":{"author":null,"rev":"2-l","time":null,"uploaded_by":"admin"},"path":"/gone"}`)
	s.expect(404, "GET", "/db/_diff/missing", "")
	s.withChannels("crew", "y").expect(404, "GET", "/db/_diff/a", "")
}

func startHistoryServer(t *testing.T) *testServer {
	t.Parallel()
	s := startTestServer(t)
	s.expect(200, "PUT", "/db/_policy", `{"history_days":45,"rules":[{"path":"/notes","merge":"union"}]}`)
	return s
}

// putVersions writes bodies as consecutive revisions of the document "a".
func (s *testServer) putVersions(bodies ...string) (revisions []string) {
	path := "/db/a"
	for _, body := range bodies {
		revisions = append(revisions, s.put(path, body))
		path = "/db/a?rev=" + revisions[len(revisions)-1]
	}
	return revisions
}

func TestPolicyIsValidatedAndHasDefaults(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	s.get("/db/_policy").check("history_days", "0").check("auto_merge", "false").check("rules", "[]")
	for _, body := range []string{`[]`, `{"auto_merge":true}`, `{"history_days":-1}`, `{"days":1}`, `{"rules":[{"path":"a","merge":"max"}]}`} {
		s.expect(400, "PUT", "/db/_policy", body).check("error", "bad_request")
	}
	s.expect(404, "PUT", "/missing/_policy", "{}")
	s.expect(200, "PUT", "/db/_policy", `{"history_days":3,"rules":[{"path":"/n","merge":"precedence","values":[1.0,1]}]}`)
	expectEqual(t, "policy", strings.TrimSpace(s.withChannels("crew", "y").get("/db/_policy").body),
		`{"history_days":3,"auto_merge":false,"rules":[{"path":"/n","merge":"precedence","values":[1.0,1]}]}`)
}

func TestHistoryIsPagedByDescendingRevision(t *testing.T) {
	s := startHistoryServer(t)
	revisions := s.putVersions(`{"n":1}`, `{"n":2,"site":{"a":null}}`, `{"site":{"a":1}}`)
	s.get("/db/_history/a?limit=2").check("next", revisions[1]).check("rows.*.parent", revisions[1]+" "+revisions[0]).check("rows.*.author", "admin admin").
		check("rows.0.automatic", "false").check("rows.0.changes", `[{"from":2,"path":"/n"},{"from":null,"path":"/site/a","to":1}]`)
	s.get("/db/_history/a?after="+revisions[1]).check("next", "null").check("rows.*.parent", "null").check("rows.0.changes", `[{"path":"/n","to":1}]`)
	s.expect(400, "GET", "/db/_history/a?limit=0", "")
	s.expect(404, "GET", "/db/_history/missing", "")
}

func TestCrewReadsOnlyTheHistoryOfItsChannel(t *testing.T) {
	s := startHistoryServer(t)
	revisions := s.putVersions(`{"channels":["x"],"note":"secret"}`, `{"channels":["y"],"note":"moved"}`, `{"channels":["y"],"note":"own"}`)
	s.expect(201, "POST", "/db/_bulk_docs", fmt.Sprintf(`{"new_edits":false,"docs":[{"_id":"a","_revisions":{"start":2,"ids":["0",%q]},"channels":["y"]}]}`, revisions[0][2:]))
	crew := s.withChannels("crew", "y")
	history := crew.get("/db/_history/a").check("rows.*.rev", revisions[2]+" "+revisions[1]+" 2-0").check("rows.*.changes", `[{"from":"moved","path":"/note","to":"own"}] - -`)
	diff := crew.get("/db/_diff/a").check("rows.*.state", "unknown_base")
	if strings.Contains(history.body+diff.body, "secret") {
		t.Errorf("the crew reads a value of another channel: %s %s", history.body, diff.body)
	}
	s.get("/db/_diff/a").check("rows.*.state", "member_conflict")
	s.expect(200, "DELETE", "/db/a?rev=2-0", "")
	crew.expect(404, "POST", "/db/_revert/a", fmt.Sprintf(`{"rev":%q}`, revisions[1]))
	crew.expect(201, "POST", "/db/_revert/a", fmt.Sprintf(`{"rev":%q}`, revisions[2]))
	crew.get("/db/a").check("note", "moved")
}

func TestRevertUndoesOneRowOnTheWinner(t *testing.T) {
	s := startHistoryServer(t)
	const photo = `"_attachments":{"p":{"content_type":"text/plain","data":"YQ=="}}`
	revisions := s.putVersions(`{"a":1,"b":1,"gone":1,"notes":["x"],"site":{"n":1}}`, `{"a":2,"b":2,"new":1,"notes":["y"],"site":{"n":2},`+photo+`}`,
		`{"a":2,"b":3,"new":1,"notes":["y","z"],"site":"replaced",`+photo+`}`)
	revert := func(status int, revision string) testResponse {
		return s.expect(status, "POST", "/db/_revert/a", fmt.Sprintf(`{"rev":%q}`, revision))
	}
	reverted := revert(201, revisions[1]).check("ok", "true").check("id", "a").check("skipped.*", "/_attachments/p /b /site/n").query("rev")
	s.get("/db/a").check("_rev", reverted).check("a", "1").check("b", "3").check("gone", "1").check("new", "-").check("notes.*", "z x").check("_attachments.p.length", "1")
	revert(404, "9-unknown")
	s.expect(400, "POST", "/db/_revert/a", "{}")

	revert(201, s.expect(200, "DELETE", "/db/a?rev="+reverted, "").query("rev")).check("skipped.*", "/_attachments/p")
	s.get("/db/a").check("b", "3")
	s.putPath("a", "", "other")
	revert(409, revisions[1])
}

func TestRevertOfAnOlderEditLeavesADeletedDocumentDeleted(t *testing.T) {
	s := startHistoryServer(t)
	revisions := s.putVersions(`{"a":1,"gone":1}`, `{"a":2}`)
	s.expect(200, "DELETE", "/db/a?rev="+revisions[1], "")
	s.expect(409, "POST", "/db/_revert/a", fmt.Sprintf(`{"rev":%q}`, revisions[1]))
	s.expect(404, "GET", "/db/a", "")
}

func TestResolutionIsTheBaseOfALaterConflict(t *testing.T) {
	s := startHistoryServer(t)
	s.putPath("a", `"n":0,`, "r")
	s.putPath("a", `"n":1,`, "w", "r")
	s.putPath("a", `"n":2,`, "l", "r")
	resolved := s.expect(201, "POST", "/db/_resolve/a", `{"leaves":["2-w","2-l"],"doc":{"n":3}}`).query("rev")
	tombstone := s.get("/db/a?deleted_conflicts=true").query("_deleted_conflicts.0")
	s.get("/db/a?rev="+tombstone).check("merged_into", resolved)
	// The loser's device has kept editing, and has not changed n again.
	s.putPath("a", `"n":2,"result":1,`, "0", "l", "r")
	s.get("/db/_diff/a?merged=true").check("rows.*.state", "mergeable").check("rows.0.changes.*.base", "2 -").check("rows.0.changes.*.merged", "3 1")
}

func TestResolveAndRevertTakeAQuorum(t *testing.T) {
	s := startHistoryServer(t)
	revisions := s.putVersions(`{"a":1}`, `{"a":2}`)
	// The server has no peer, so it cannot confirm a second copy.
	reverted := s.expect(202, "POST", "/db/_revert/a?w=2", fmt.Sprintf(`{"rev":%q}`, revisions[1])).query("rev")
	s.get("/db/a").check("_rev", reverted).check("a", "1")
	resolved := s.expect(202, "POST", "/db/_resolve/a?w=2", fmt.Sprintf(`{"leaves":[%q],"doc":{"a":3}}`, reverted)).query("rev")
	s.expect(201, "POST", "/db/_revert/a?w=1", fmt.Sprintf(`{"rev":%q}`, resolved))
}
