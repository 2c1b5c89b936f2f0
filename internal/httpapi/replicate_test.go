package httpapi

import (
	"fmt"
	"testing"

	"github.com/portmere/coppice/test/require"
)

func TestReplicate(t *testing.T) {
	t.Parallel()
	source, target := startTestServer(t), startTestServer(t)
	source.put("/db/a", `{"channels":["x"],"_attachments":{"f":{"data":"aGk="}}}`)
	source.put("/db/b", `{"channels":["y"]}`)
	endpoints := fmt.Sprintf(`"source":"%s/db","target":"copy"`, source.getAdminURL())
	target.expect(404, "POST", "/_replicate", "{"+endpoints+"}")
	target.expect(200, "POST", "/_replicate", "{"+endpoints+`,"create_target":true,"channels":["x"]}`).check("ok", "true").
		check("history.0.docs_written", "1").check("history.0.doc_write_failures", "0")
	target.get("/copy/_all_docs").check("rows.*.id", "a")
	expectEqual(t, "attachment", target.get("/copy/a/f").body, "hi")

	target.expect(202, "POST", "/_replicate", "{"+endpoints+`,"continuous":true}`)
	source.put("/db/c", `{}`)
	require.WaitUntil(t, "the continuous replication has caught up", func() bool { return target.get("/copy/_all_docs").query("rows.*.id") == "a b c" })
	target.get("/_active_tasks").check("*.type", "replication").check("*.source", source.url+"/db")
	target.expect(200, "POST", "/_replicate", "{"+endpoints+`,"continuous":true,"cancel":true}`)
	target.expect(404, "POST", "/_replicate", "{"+endpoints+`,"continuous":true,"cancel":true}`)

	const push = `{"source":"db","target":{"url":"%s/db","auth":{"basic":{"username":"admin","password":"%s"}}}}`
	source.expect(401, "POST", "/_replicate", fmt.Sprintf(push, target.url, "incorrect"))
	source.expect(200, "POST", "/_replicate", fmt.Sprintf(push, target.url, testAdminPassword))
	target.get("/db/_all_docs").check("rows.*.id", "a b c")
}

func TestAsteriskSelectsEveryChannel(t *testing.T) {
	t.Parallel()
	hub, depot := startTestServer(t), startTestServer(t)
	hub.put("/db/a", `{"channels":["x"]}`)
	hub.put("/db/b", `{}`)
	hub.get("/db/_changes?filter=_channel&channels=*").check("results.*.id", "a b")
	hub.expect(200, "POST", "/_replicate", `{"source":"db","target":"copy","create_target":true,"channels":["*"]}`)
	hub.get("/copy/_all_docs").check("rows.*.id", "a b")
	hub.expect(202, "POST", "/_replicate", `{"source":"db","target":"copy","continuous":true,"channels":["*"]}`)
	hub.expect(404, "POST", "/_replicate", `{"source":"db","target":"copy","cancel":true,"channels":[""]}`)
	hub.expect(200, "POST", "/_replicate", `{"source":"db","target":"copy","cancel":true,"channels":["*"]}`)
	depot.expect(200, "PUT", "/db/_link", fmt.Sprintf(`{"upstreams":[%q],"channels":["*"],"manual":true}`, hub.getAdminURL()))
	depot.expect(200, "POST", "/db/_sync", "")
	depot.get("/db/_all_docs").check("rows.*.id", "a b")
}

func TestDatabaseNamedMetricsIsRefused(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	s.expect(400, "POST", "/_replicate", `{"source":"db","target":"metrics","create_target":true}`).check("error", "illegal_database_name")
}

func TestRelayReportsDocumentsThatItCouldNotPull(t *testing.T) {
	t.Parallel()
	source, relay, target := startTestServer(t), startTestServer(t), startTestServer(t)
	source.put("/db/valid", `{}`)
	source.put("/db/invalid", `{"CHANNELS":7}`)
	// A CouchDB server may hold a `channels` member of any type.
	request := fmt.Sprintf(`{"source":"%s/db","target":"%s/db"}`, source.startCouchDBProxy("CHANNELS", "channels"), target.getAdminURL())
	relay.expect(200, "POST", "/_replicate", request).check("docs_written", "1").check("doc_write_failures", "1").check("set_aside.*.id", "invalid")
	target.get("/db/_all_docs").check("rows.*.id", "valid")
}
