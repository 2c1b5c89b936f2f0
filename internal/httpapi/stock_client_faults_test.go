package httpapi

import (
	"fmt"
	"math/rand/v2"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

func TestFormerReaderThatCreatesAReassignedDocumentStartsABranch(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	former, foreign := s.withChannels("former", "x"), s.withChannels("foreign", "z")
	s.put("/db/moved?rev="+s.put("/db/moved", `{"channels":["x"]}`), `{"channels":["y"]}`)
	s.put("/db/held", `{"channels":["x"]}`)
	const request = `{"docs":[{"_id":"held","_deleted":false,"channels":["x"]},{"_id":"moved","_deleted":false,"channels":["x"],"status":"done"}]}`
	for range 2 {
		former.expect(201, "POST", "/db/_bulk_docs", request).check("0.error", "conflict").check("1.ok", "true")
	}
	foreign.expect(201, "POST", "/db/_bulk_docs", `{"docs":[{"_id":"moved","_deleted":false,"channels":["z"]}]}`).check("0.error", "forbidden")
	s.get("/db/moved?open_revs=all", "Accept", "application/json").check("*.ok.status", "- done")
	s.get("/db/_tree/moved").check("channels", `["y"]`)
	former.expect(404, "GET", "/db/moved", "")
}

func TestUnavailableLongPollWithDocumentsIsNotJSON(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	client := s.withChannels("crew", "x")
	require.NoError(t, s.node.Close())
	for query, isJSON := range map[string]bool{"feed=longpoll&include_docs=true": false, "feed=longpoll": true, "include_docs=true": true} {
		recorder := httptest.NewRecorder()
		client.serveDirectly(recorder, "GET", "/db/_changes?"+query, nil)
		expectEqual(t, "status for "+query, recorder.Code, 503)
		expectEqual(t, "valid JSON for "+query, jsontext.Value(recorder.Body.Bytes()).IsValid(), isJSON)
	}
}

func TestThrottledLongPollWithDocumentsIsNotJSON(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	client := s.withChannels("crew", "x")
	for range MaxScheduledRequests {
		s.server.schedulers.addRequest("crew", true)
	}
	for query, isJSON := range map[string]bool{"feed=longpoll&include_docs=true": false, "feed=longpoll": true} {
		response := client.expect(429, "GET", "/db/_changes?timeout=1&"+query, "")
		expectEqual(t, "valid JSON for "+query, jsontext.Value(response.body).IsValid(), isJSON)
	}
}

func TestPouchDBPushThatOutlivesItsCheckpointMustRestart(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	const checkpoint = `{"session_id":"s","history":[{"last_seq":7,"session_id":"s"}],"replicator":"pouchdb","version":1,"last_seq":7}`
	writeCheckpoint := func(expectedStatus int) {
		t.Helper()
		s.send("GET", "/db/_local/push", "")
		s.expect(expectedStatus, "PUT", "/db/_local/push", checkpoint)
	}
	for range 2 {
		s.expect(404, "GET", "/db/_local/push", "") // The replication starts.
		writeCheckpoint(201)
		writeCheckpoint(201)
		s.expect(200, "DELETE", "/db", "")
		s.expect(201, "PUT", "/db", "")
		writeCheckpoint(412)
	}
	// A pull that finds no checkpoint on its device reads none from its source.
	s.expect(404, "GET", "/db/_local/pull", "")
	s.expect(201, "PUT", "/db/_local/pull", `{"session_id":"s","history":[],"replicator":"pouchdb","version":1,"last_seq":"7-a-7"}`)
}

// Each session has started on another hub, and so reads the checkpoint only before its write.
func TestPouchDBPushRestartsAtEachFailover(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	for _, sessionID := range []string{"first", "second"} {
		s.expect(200, "POST", "/db/_revs_diff", `{"order":["1-a"]}`)
		s.expect(404, "GET", "/db/_local/push", "")
		checkpoint := `{"session_id":"` + sessionID + `","history":[],"replicator":"pouchdb","version":1,"last_seq":7}`
		if status := s.send("PUT", "/db/_local/push", checkpoint).status; status != 412 {
			t.Errorf("session %q gets status %d, expected 412", sessionID, status)
		}
	}
}

// Tabs share a checkpoint. Each has a session from before its loss, and starts a new one after a 412.
func TestConcurrentPouchDBPushesResendAfterALostCheckpoint(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	for seed := range uint64(60) {
		random, path := rand.New(rand.NewPCG(seed, 0)), fmt.Sprint("/db/_local/push-", seed)
		const start, offer, read, write, idle = 0, 1, 2, 3, 4
		steps := slices.Repeat([]int{offer}, 2+int(seed%3))
		sessionIDs, hasResent := []int{0, 1, 2, 3}, false
		for stepCount := 0; slices.Min(steps) < idle; stepCount++ {
			if stepCount > 10_000 {
				t.Fatalf("seed %d: the pushes restart without end", seed)
			}
			switch tab := random.IntN(len(steps)); steps[tab] {
			case start:
				// A session that finds a checkpoint has nothing to send.
				if steps[tab] = idle; s.send("GET", path, "").status == 404 {
					steps[tab], hasResent = offer, true
				}
			case offer:
				s.expect(200, "POST", "/db/_revs_diff", `{"order":["1-a"]}`)
				steps[tab] = read
			case read:
				// PouchDB does not write the sequence that it has read.
				if steps[tab] = idle; s.send("GET", path, "").status == 404 {
					steps[tab] = write
				}
			case write:
				checkpoint := fmt.Sprintf(`{"session_id":"%d","history":[],"replicator":"pouchdb","version":1,"last_seq":21}`, sessionIDs[tab])
				if steps[tab] = idle; s.send("PUT", path, checkpoint).status == 412 {
					steps[tab], sessionIDs[tab] = start, sessionIDs[tab]+4
				}
			}
		}
		if !hasResent {
			t.Errorf("seed %d: none of %d pushes has started from the beginning", seed, len(steps))
		}
	}
}

func TestPouchDBPushWithPositiveSinceSucceedsWhenRepeated(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	s.expect(404, "GET", "/db/_local/push", "")
	s.expect(412, "PUT", "/db/_local/push", `{"session_id":"first","history":[],"replicator":"pouchdb","version":1,"last_seq":5}`)
	writePouchDBCheckpoints(s, "5", "7")
}

func TestFormerReaderWriteOfSupersededContentIsStored(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	former := s.withChannels("former", "x")
	s.put("/db/moved?rev="+s.put("/db/moved", `{"channels":["x"],"status":"open"}`), `{"channels":["y"],"status":"done"}`)
	// The content is first that of the root, and then that of a deleted branch.
	for range 2 {
		former.expect(201, "POST", "/db/_bulk_docs", `{"docs":[{"_id":"moved","_deleted":false,"channels":["x"],"status":"open"}]}`).check("0.ok", "true")
		s.get("/db/_conflicts").check("rows.*.id", "moved")
		path := "/db/moved?rev=" + s.get("/db/moved?conflicts=true").query("_conflicts.0")
		s.get(path).check("status", "open")
		s.expect(200, "DELETE", path, "")
	}
}

func TestFormerReaderDeletionWithoutRevisionOpensADeleteConflict(t *testing.T) {
	t.Parallel()
	for _, members := range []string{``, `,"channels":["x"]`} {
		s := startTestServer(t)
		former := s.withChannels("former", "x")
		s.put("/db/moved?rev="+s.put("/db/moved", `{"channels":["x"]}`), `{"channels":["y"]}`)
		for range 2 {
			former.expect(201, "POST", "/db/_bulk_docs", `{"docs":[{"_id":"moved","_deleted":true`+members+`}]}`).check("0.ok", "true")
		}
		s.get("/db/_conflicts").check("rows.*.delete_conflict", "true")
		s.get("/db/moved?open_revs=all", "Accept", "application/json").check("*.ok._deleted", "- true")
		s.get("/db/_tree/moved").check("channels", `["y"]`)
		former.expect(404, "GET", "/db/moved", "")
	}
}

// With the option since, PouchDB reads the checkpoint once, and writes that sequence before it replicates.
func writePouchDBCheckpoints(s *testServer, sequences ...string) {
	for _, sequence := range sequences {
		s.send("GET", "/db/_local/push", "")
		s.expect(201, "PUT", "/db/_local/push", `{"session_id":"s","history":[],"replicator":"pouchdb","version":1,"last_seq":`+sequence+`}`)
	}
}

func TestPouchDBReplicationStartsWithSinceZero(t *testing.T) {
	t.Parallel()
	writePouchDBCheckpoints(startTestServer(t), "0", "7")
}

func TestPouchDBPushStartsWithPositiveSince(t *testing.T) {
	knownbug.ExpectFailure(t, 168, "lost the checkpoint")
	writePouchDBCheckpoints(startTestServer(t), "5", "7")
}

func TestRepeatedCreationOfAReassignedDocumentIsAConflictRow(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	intake := s.withChannels("intake", "x")
	const request = `{"docs":[{"_id":"order","channels":["x"]}]}`
	s.put("/db/order?rev="+intake.expect(201, "POST", "/db/_bulk_docs", request).query("0.rev"), `{"channels":["y"]}`)
	for _, repeated := range []string{request, `{"docs":[{"_id":"order","channels":["x"],"attempt":2}]}`} {
		intake.expect(201, "POST", "/db/_bulk_docs", repeated).check("0.error", "conflict")
	}
	s.get("/db/order?open_revs=all", "Accept", "application/json").check("*.ok._id", "order")
}

func (s *testServer) withWriteOnlyChannel() *testServer {
	issued, err := s.authenticator.Issue(auth.IssueRequest{Credentials: []auth.Credential{
		{Name: "crew", Role: auth.RoleTablet, Grants: auth.Grants{"db": {Read: []string{"crew"}, Write: []string{"crew", "depot"}}}},
	}})
	require.NoError(s.t, err)
	restricted := *s
	restricted.token = issued[0].Token
	return &restricted
}

func TestRxDBRepeatsAHandover(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	crew := s.withWriteOnlyChannel()
	crew.put("/db/order?rev="+s.put("/db/order", `{"channels":["crew"]}`), `{"channels":["depot"]}`)
	crew.expect(201, "POST", "/db/_bulk_docs", `{"docs":[{"_id":"order","_deleted":false,"channels":["depot"]}]}`).check("0.ok", "true")
	s.get("/db/order?open_revs=all", "Accept", "application/json").check("*.ok._id", "order")
}

func TestRxDBRepeatsACreationInAWriteOnlyChannel(t *testing.T) {
	t.Parallel()
	s := startTestServer(t).withWriteOnlyChannel()
	for range 2 {
		s.expect(201, "POST", "/db/_bulk_docs", `{"docs":[{"_id":"report","_deleted":false,"channels":["depot"]}]}`).check("0.ok", "true")
	}
}

func TestRxDBCannotTestAGuessOfAnotherWritersDocument(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	crew := s.withWriteOnlyChannel()
	stored := s.put("/db/report", `{"channels":["depot"],"meter":1}`)
	for _, guess := range []string{"1", "2"} {
		crew.expect(201, "POST", "/db/_bulk_docs", `{"docs":[{"_id":"report","_deleted":false,"channels":["depot"],"meter":`+guess+`}]}`).check("0.ok", "true")
	}
	s.get("/db/report?open_revs=all", "Accept", "application/json").check("*.ok._rev", stored)
}
