package httpapi

import (
	"net/http/httptest"
	"testing"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/test/require"
)

func TestFormerReaderThatCreatesAReassignedDocumentStartsABranch(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	former, foreign := s.withChannels("former", "x"), s.withChannels("foreign", "z")
	s.put("/db/moved?rev="+s.put("/db/moved", `{"channels":["x"]}`), `{"channels":["y"]}`)
	s.put("/db/held", `{"channels":["x"]}`)
	const request = `{"docs":[{"_id":"held","channels":["x"]},{"_id":"moved","channels":["x"],"status":"done"}]}`
	for range 2 {
		former.expect(201, "POST", "/db/_bulk_docs", request).check("0.error", "conflict").check("1.ok", "true")
	}
	foreign.expect(201, "POST", "/db/_bulk_docs", `{"docs":[{"_id":"moved","channels":["z"]}]}`).check("0.error", "forbidden")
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
		writeCheckpoint(503)
	}
	// A pull that finds no checkpoint on its device reads none from its source.
	s.expect(404, "GET", "/db/_local/pull", "")
	s.expect(201, "PUT", "/db/_local/pull", `{"session_id":"s","history":[],"replicator":"pouchdb","version":1,"last_seq":"7-a-7"}`)
}
