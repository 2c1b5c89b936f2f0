package httpapi

import (
	"fmt"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

func TestKnownDataLossInvalidatesCheckpoints(t *testing.T) {
	directory, restoredDirectory := t.TempDir(), t.TempDir()
	s := openTestServer(t, directory, Options{})
	s.expect(201, "PUT", "/db", "")
	s.put("/db/_local/preferences", `{"session_id":"a","history":[]}`)
	checkEvent := func(name string, expectedStatus int, event func()) {
		s.put("/db/_local/couchdb", `{"session_id":"a","history":[],"source_last_seq":"7-x"}`)
		s.put("/db/_local/pouchdb", `{"session_id":"a","history":[],"last_seq":7}`)
		s.get("/db/_local/pouchdb").check("last_seq", "7")
		before := s.get("/db").query("instance_start_time")
		event()
		after := s.expect(201, "POST", "/db/_ensure_full_commit", "").query("instance_start_time")
		expectEqual(t, "instance_start_time is unchanged after "+name, after == before, expectedStatus == 200)
		for _, id := range []string{"couchdb", "pouchdb"} {
			expectEqual(t, "status of checkpoint "+id+" after "+name, s.send("GET", "/db/_local/"+id, "").status, expectedStatus)
		}
	}
	uuid := s.get("/").query("uuid")
	checkEvent("a restart", 200, func() {
		s.stop()
		s = openTestServer(t, directory, Options{})
	})
	s.get("/").check("uuid", uuid)
	checkEvent("a restore", 404, func() {
		require.NoError(t, store.Restore(strings.NewReader(s.get("/_backup").body), store.Options{Directory: restoredDirectory}))
		s = openTestServer(t, restoredDirectory, Options{})
	})
	expectEqual(t, "uuid is unchanged after a restore", s.get("/").query("uuid") == uuid, false)
	checkEvent("a recovery", 404, func() {
		database, err := s.node.Store().Database("db")
		require.NoError(t, err)
		for _, needsRecovery := range []bool{false, true, false} {
			if needsRecovery {
				require.NoError(t, database.MarkRolledBack(database.DurableSequence()))
			} else {
				require.NoError(t, database.MarkRecovered())
			}
		}
	})
	s.get("/db/_local/preferences").check("session_id", "a")
	checkEvent("a recreation", 404, func() {
		s.expect(200, "DELETE", "/db", "")
		s.expect(201, "PUT", "/db", "")
	})
}

func TestLatestResolvesPrunedRevision(t *testing.T) {
	s := startTestServer(t)
	s.expect(200, "PUT", "/db/_revs_limit", "2")
	replicate := func() {
		s.expect(200, "POST", "/_replicate", `{"source":"db","target":"replica","create_target":true}`)
	}
	s.putPath("order", "", "y", "x")
	s.putPath("order", "", "a")
	replicate()
	s.putPath("order", "", "d", "c", "b", "a")
	replicate()
	for _, database := range []string{"/db", "/replica"} {
		s.get(database+`/order?latest=true&open_revs=["1-a","1-z"]`).check("*.ok._rev", "4-d -").check("*.missing", "- 1-z")
		s.get(database+"/order?latest=true&rev=1-a").check("_rev", "4-d")
		s.expect(404, "GET", database+"/order?latest=true&rev=1-z", "")
		s.get(database+`/order?open_revs=["1-a"]`).check("*.missing", "1-a")
		s.expect(200, "POST", database+"/_bulk_get?latest=true", `{"docs":[{"id":"order","rev":"1-a"}]}`).check("results.0.docs.*.ok._rev", "4-d")
	}
}

func TestChannelFilterHasDesignDocument(t *testing.T) {
	s := startTestServer(t)
	s.get("/db/_design/coppice").check("filters.channel", "built-in")
	s.put("/db/_design/coppice", `{"filters":{"channel":"stored"}}`)
	s.get("/db/_design/coppice").check("filters.channel", "stored")
	s.withChannels("tablet", "north").get("/db/_design/coppice").check("filters.channel", "built-in")
}

func TestGzipStubMatchesByRevisionPosition(t *testing.T) {
	s := startTestServer(t)
	s.putPath("order", `"_attachments":{"notes":{"data":"b2s="}},`, "a")
	const body = `{"_attachments":{"notes":{"stub":true,"encoding":"gzip","digest":"md5-WBTDPoDdC5GxCiR7sdlQww==","revpos":%d}},` +
		`"_revisions":{"start":3,"ids":["c","b",%q]}}`
	s.expect(412, "PUT", "/db/order?new_edits=false", fmt.Sprintf(body, 2, "a"))
	s.expect(412, "PUT", "/db/order?new_edits=false", fmt.Sprintf(body, 1, "x"))
	s.put("/db/order?new_edits=false", fmt.Sprintf(body, 1, "a"))
	expectEqual(t, "attachment content", s.get("/db/order/notes?rev=3-c").body, "ok")
}

func TestOneReplicatedDocumentDoesNotFailItsBatch(t *testing.T) {
	s := startTestServer(t)
	s.expect(201, "POST", "/db/_bulk_docs", `{"new_edits":false,"docs":[
		{"_id":"large","_rev":"1-a","text":"`+strings.Repeat("x", document.MaxBodyBytes)+`"},
		{"_id":"unnamed","_rev":"1-a","_attachments":{"":{"data":"b2s="}}},
		{"_id":"order","_rev":"1-a","_access":["crew"]}]}`).check("*.id", "large unnamed").check("*.error", "forbidden forbidden")
	s.get("/db/order").check("_access.0", "crew")
}
