package httpapi

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/node/adhoc"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

func TestPutIgnoresALocalIDInTheBody(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	s.put("/db/order", `{"_id":"_local/draft","channels":["x"]}`)
	s.withChannels("crew", "x").get("/db/order").check("_id", "order")
	s.expect(400, "PUT", "/db/invalid", `{"_id":"_local/draft","channels":"x"}`)
}

func TestFeedSelectorSeesConflicts(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	s.putPath("plain", "", "a")
	s.putPath("conflicted", "", "a")
	s.putPath("conflicted", "", "b")
	for _, style := range []string{"main_only", "all_docs"} {
		s.expect(200, "POST", "/db/_changes?filter=_selector&style="+style, `{"selector":{"_conflicts":{"$exists":true}}}`).check("results.*.id", "conflicted")
	}
}

func TestFilteredFeedSendsHeartbeatsWhileItScans(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	s.putMany(3*scanPageLength, 2000)
	// A feed that ends at its limit never waits, so every empty line is from the scan.
	s.put("/db/last", `{"match":"x"}`)
	for _, interval := range []string{"heartbeat=1", "timeout=1"} {
		body := s.expect(200, "POST", "/db/_changes?filter=_selector&feed=continuous&limit=1&"+interval, `{"selector":{"match":{"$regex":"x"}}}`).body
		if !strings.HasPrefix(body, "\n") || !strings.Contains(body, `"last"`) {
			t.Errorf("the feed with %s is %.100q, expected a heartbeat before its first row", interval, body)
		}
	}
}

func TestDoubledSlashAfterABaseURLIsIgnored(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	s.expect(201, "POST", "/db//_bulk_docs", `{"docs":[{"_id":"order"}]}`)
	for _, path := range []string{"//db", "//_session", "/db//_changes", "///db///order"} {
		s.get(path)
	}
}

func TestRepeatedRelayFromCouchDBChangesNothing(t *testing.T) {
	t.Parallel()
	source, relay, target := startTestServer(t), startTestServer(t), startTestServer(t)
	source.put("/db/order", `{}`)
	request := fmt.Sprintf(`{"source":"%s/db","target":"%s/db"}`, source.startCouchDBProxy(), target.getAdminURL())
	relay.expect(200, "POST", "/_replicate", request).check("docs_written", "1")
	sequence := target.get("/db").query("update_seq")
	relay.expect(200, "POST", "/_replicate", request).check("docs_written", "0")
	target.get("/db").check("update_seq", sequence)
}

func TestContinuousReplicationIsNotReplacedByAnotherCredential(t *testing.T) {
	t.Parallel()
	source, target := startTestServer(t), startTestServer(t)
	replicateAs := func(status int, name string) {
		t.Helper()
		target.expect(status, "POST", "/_replicate", fmt.Sprintf(`{"source":{"url":"%s/db","headers":{"Authorization":"Bearer %s"}},"target":"db","continuous":true}`,
			source.url, source.withChannels(name, name).token))
	}
	replicateAs(202, "x")
	replicateAs(409, "y")
	replicateAs(202, "x")
}

// CouchDB's replicator ends the whole replication at a missing revision.
func TestCouchDBReplicatorCanSkipAReassignedDocument(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	crew, revision := s.withChannels("crew", "x"), s.put("/db/order", `{"channels":["x"]}`)
	crew.get("/db/_changes").check("results.*.changes.*.rev", revision)
	s.put("/db/order?rev="+revision, `{"channels":["y"]}`)
	path := `/db/order?latest=true&open_revs=["` + revision + `"]`
	if body := crew.get(path, replicatorHeaders...).body; strings.Contains(body, `"missing"`) || !strings.Contains(body, `"_id":"_local/`) {
		t.Errorf("the replicator gets %s, expected only a local document", body)
	}
	for _, response := range []testResponse{crew.get(path, "Accept", "multipart/mixed"), s.withChannels("foreign", "z").get(path, replicatorHeaders...)} {
		if !strings.Contains(response.body, `"missing"`) {
			t.Errorf("another client gets %s, expected a missing revision", response.body)
		}
	}
}

var replicatorHeaders = []string{"Accept", "multipart/mixed", "User-Agent", "CouchDB-Replicator/3.3.1"}

func TestCouchDBReplicatorCanSkipTheOtherLeafOfAReassignedDocument(t *testing.T) {
	knownbug.ExpectFailure(t, 77, "the listed revision is missing")
	s := startTestServer(t)
	s.putPath("order", `"channels":["x"],`, "a")
	s.putPath("order", `"channels":["x"],`, "b")
	crew := s.withChannels("crew", "x")
	crew.get("/db/_changes?style=all_docs").check("results.*.changes.*.rev", "1-b 1-a")
	s.put("/db/order?rev=1-b", `{"channels":["y"]}`)
	if body := crew.get(`/db/order?latest=true&open_revs=["1-a"]`, replicatorHeaders...).body; strings.Contains(body, `"missing"`) {
		t.Errorf("the listed revision is missing: %s", body)
	}
}

// After any answer but "missing", CouchDB's replicator checkpoints past a revision that another server's feed has listed.
func TestLaggingServerReportsARevisionAsMissing(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	crew := s.withChannels("crew", "x")
	// This server has not received the order's return to x.
	s.put("/db/returned?rev="+s.put("/db/returned", `{"channels":["x"]}`), `{"channels":["y"]}`)
	for _, id := range []string{"absent", "returned"} {
		body := crew.get("/db/"+id+`?latest=true&open_revs=["3-c"]`, "Accept", "multipart/mixed", "User-Agent", "CouchDB-Replicator/3.3.1").body
		if !strings.Contains(body, `{"missing":"3-c"}`) {
			t.Errorf("the replicator gets %s for %s, expected a missing revision", body, id)
		}
	}
}

// A copy of an injected file system keeps the identity of the directory, as a block-level restore does.
func TestBlockRestoreDoesNotResumeACancelledReplication(t *testing.T) {
	target, disk := startTestServer(t), vfs.NewCrashableMem()
	openSource := func(disk vfs.FS, id string) *node.Node {
		source, err := node.Open(node.Options{Store: store.Options{Directory: "data", FS: disk}})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, source.Close()) })
		writeDocument(t, source, id)
		return source
	}
	isCopied := func(id string) bool { return target.send("GET", "/db/"+id, "").query("_id") == id }
	source := openSource(disk, "first")
	request := adhoc.Request{Source: adhoc.Endpoint{URL: "db"}, Target: adhoc.Endpoint{URL: target.getAdminURL() + "/db"}, Continuous: true}
	_, err := source.Replications().Run(t.Context(), request)
	require.NoError(t, err)
	snapshot := disk.CrashClone(vfs.CrashCloneCfg{})
	writeDocument(t, source, "second")
	require.WaitUntil(t, "the second document is copied", func() bool { return isCopied("second") })
	require.NoError(t, source.Replications().Cancel(request.ID()))

	restored := openSource(snapshot, "later")
	require.WaitUntil(t, "the replication is suspended or runs", func() bool {
		return isCopied("later") || strings.Contains(restored.Tasks()[0].Error, "suspended")
	})
	if isCopied("later") {
		t.Fatal("the cancelled replication has copied a later write")
	}

	// The cancellation does not concern a later request, also after a restart.
	_, err = restored.Replications().Run(t.Context(), request)
	require.NoError(t, err)
	require.WaitUntil(t, "the repeated request runs", func() bool { return isCopied("later") })
	openSource(snapshot.CrashClone(vfs.CrashCloneCfg{}), "last")
	require.WaitUntil(t, "the repeated request resumes", func() bool { return isCopied("last") })
}

func writeDocument(t *testing.T, n *node.Node, id string) {
	database, err := n.EnsureDatabase("db", 0)
	require.NoError(t, err)
	results, err := database.WithAccess(store.FullAccess).Write([]store.Edit{{ID: id, Body: []byte("{}")}})
	require.NoError(t, err)
	require.NoError(t, results[0].Err)
}

func TestTombstoneIsWithheldWithAnInvalidWinner(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	crew := s.withChannels("crew", "x")
	for _, test := range []struct{ id, members, kind string }{
		{"channels", `"channels":"x"`, "forbidden"},
		{"stub", `"channels":["x"],"_attachments":{"absent":{"stub":true}}`, "missing_stub"},
		{"size", `"channels":["x"],"text":"` + strings.Repeat("x", document.MaxBodyBytes) + `"`, "forbidden"},
	} {
		s.putPath(test.id, `"channels":["x"],`, "b", "a")
		formatRevision := func(hashes, members string) string {
			return fmt.Sprintf(`{"_id":%q,"_rev":"%d-%c","_revisions":{"start":%[2]d,"ids":["%[4]s"]},%[5]s}`, test.id, len(hashes), hashes[0], strings.Join(strings.Split(hashes, ""), `","`), members)
		}
		sendRevisions := func(revisions ...string) testResponse {
			return crew.expect(201, "POST", "/db/_bulk_docs", `{"new_edits":false,"docs":[`+strings.Join(revisions, ",")+"]}")
		}
		tombstone := formatRevision("tba", `"_deleted":true`)
		sendRevisions(tombstone, formatRevision("ca", test.members)).check("*.error", test.kind+" "+test.kind)
		s.get("/db/"+test.id).check("_rev", "2-b")
		sendRevisions(tombstone, formatRevision("dca", `"channels":["x"]`)).check("*.error", "")
		s.get("/db/"+test.id).check("_rev", "3-d")
		s.get("/db/_conflicts").check("rows.*.id", "")
		// A deletion does not wait for its own ancestor.
		sendRevisions(formatRevision("edca", test.members), formatRevision("fedca", `"_deleted":true`)).check("*.rev", "4-e")
		s.expect(404, "GET", "/db/"+test.id, "")
	}
}

func TestInvalidLoserHoldsBackOnlyTheDeletionOfTheLastLeaf(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	for id, members := range map[string]string{"channels": `"channels":5`, "stub": `"_attachments":{"absent":{"stub":true}}`} {
		s.putPath(id, "", "b", "a")
		s.putPath(id, "", "c", "a")
		s.expect(201, "POST", "/db/_bulk_docs", fmt.Sprintf(`{"new_edits":false,"docs":[{"_id":%q,"_rev":"1-z",%s},
			{"_id":%[1]q,"_deleted":true,"_revisions":{"start":3,"ids":["t","c"]}},
			{"_id":%[1]q,"_deleted":true,"_revisions":{"start":3,"ids":["u","b"]}}]}`, id, members)).check("*.rev", "1-z 3-u")
		s.get("/db/"+id).check("_rev", "2-b")
	}
}

func TestStaleLeafDoesNotReleaseTheTombstoneOfAnInvalidWinner(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	s.putPath("order", `"channels":["x"],`, "a")
	s.putPath("order", `"channels":["y"],`, "m", "a")
	s.putPath("order", `"channels":["x"],`, "c", "b", "a")
	crew := s.withChannels("crew", "y")
	sendResolution := func(winner string) testResponse {
		return crew.expect(201, "POST", "/db/_bulk_docs", `{"new_edits":false,"docs":[{"_id":"order",`+winner+`},
			{"_id":"order","_rev":"3-t","_deleted":true,"_revisions":{"start":3,"ids":["t","m","a"]}}]}`)
	}
	sendResolution(`"_rev":"4-d","_revisions":{"start":4,"ids":["d","c"]},"channels":"y"`).check("*.rev", "4-d 3-t")
	sendResolution(`"_rev":"5-e","_revisions":{"start":5,"ids":["e","d","c"]},"channels":["y"]`).check("*.error", "")
	crew.get("/db/order").check("_rev", "5-e")
	s.get("/db/_conflicts").check("rows.*.id", "")
}
