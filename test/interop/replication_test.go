package interop

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/test/require"
)

// forEachRoute runs test for both directions, each started from both sides. It then repeats them with a sharded database.
func forEachRoute(t *testing.T, test func(t *testing.T, replicator, source, target *server)) {
	t.Parallel()
	for _, replicator := range []*server{coppice, couchDB} {
		for _, pair := range [][2]*server{{couchDB, coppice}, {coppice, couchDB}} {
			t.Run(fmt.Sprintf("%s_to_%s_by_%s", pair[0].name, pair[1].name, replicator.name), func(t *testing.T) {
				t.Parallel()
				test(t, replicator, pair[0], pair[1])
			})
		}
		t.Run("couchdb_to_sharded_by_"+replicator.name, func(t *testing.T) {
			sharded, _ := startShardedServer(t)
			test(t, replicator, couchDB, sharded)
		})
		t.Run("sharded_to_couchdb_by_"+replicator.name, func(t *testing.T) {
			sharded, _ := startShardedServer(t)
			test(t, replicator, sharded, couchDB)
		})
	}
}

func TestMigrationPreservesLeavesAndWinners(t *testing.T) {
	forEachRoute(t, func(t *testing.T, replicator, sourceServer, targetServer *server) {
		source, target := sourceServer.createDatabase(t), targetServer.nameDatabase()
		documentCount := populateDatabase(t, source)
		replicator.replicate(t, source, target, object{"create_target": true})
		require.NoError(t, compareDatabases(t.Context(), source, target, documentCount))

		addAttachment(t, source, "photos", "later.jpg", generateBytes(4, 100_000))
		source.putDocument(t, "conflict", object{"_deleted": true})
		result := replicator.replicate(t, source, target, object{"create_target": true})
		writtenCount := result.History[0].WrittenCount
		if replicator == couchDB {
			writtenCount -= result.History[1].WrittenCount // its counts include the earlier sessions
		}
		if writtenCount != 2 {
			t.Errorf("second replication = %+v, expected 2 revisions written", result)
		}
		require.NoError(t, compareDatabases(t.Context(), source, target, documentCount))
	})
}

// If _bulk_get fails, CouchDB's replicator silently sends one GET for each document.
func TestCouchDBReplicatorUsesBulkGet(t *testing.T) {
	t.Parallel()
	const documentCount = 1000
	source, target := coppice.createDatabase(t), couchDB.createDatabase(t)
	source.writeDocuments(t, true, generateWorkOrders(t, 0, documentCount)...)
	sourceURL, err := url.Parse(coppice.url)
	require.NoError(t, err)
	var requestCount, bulkGetCount atomic.Int64
	proxy := httputil.NewSingleHostReverseProxy(sourceURL)
	proxy.ModifyResponse = func(response *http.Response) error {
		requestCount.Add(1)
		if strings.HasSuffix(response.Request.URL.Path, "/_bulk_get") && response.StatusCode == http.StatusOK {
			bulkGetCount.Add(1)
		}
		return nil
	}
	listener := httptest.NewServer(proxy)
	defer listener.Close()
	proxied := &server{name: "proxy", url: strings.Replace(listener.URL, "://", "://"+sourceURL.User.String()+"@", 1)}
	couchDB.replicate(t, database{proxied, source.name}, target, nil)
	require.NoError(t, compareDatabases(t.Context(), source, target, documentCount))
	t.Logf("%d requests, %d of them _bulk_get", requestCount.Load(), bulkGetCount.Load())
	if bulkGetCount.Load() == 0 || requestCount.Load() > documentCount/10 {
		t.Errorf("expected _bulk_get and at most %d requests", documentCount/10)
	}
}

func TestConcurrentEditsConvergeOnOneWinner(t *testing.T) {
	forEachRoute(t, func(t *testing.T, replicator, firstServer, secondServer *server) {
		first, second := firstServer.createDatabase(t), secondServer.createDatabase(t)
		first.putDocument(t, "order", object{"_attachments": object{"plan.txt": newAttachment("text/plain", []byte("plan"))}})
		replicator.replicate(t, first, second, nil)
		addAttachment(t, first, "order", "photo", []byte("first"))
		addAttachment(t, second, "order", "photo", []byte("second"))
		replicator.replicate(t, first, second, nil)
		replicator.replicate(t, second, first, nil)
		require.NoError(t, compareDatabases(t.Context(), first, second, 1))
		snapshot, err := first.readSnapshot(t.Context())
		require.NoError(t, err)
		if leafCount := len(snapshot["order"].Leaves); leafCount != 2 {
			t.Errorf("leaf count = %d, expected 2", leafCount)
		}
	})
}

func TestContinuousReplicationFollowsChanges(t *testing.T) {
	forEachRoute(t, func(t *testing.T, replicator, sourceServer, targetServer *server) {
		source, target := sourceServer.createDatabase(t), targetServer.createDatabase(t)
		source.putDocument(t, "before", object{})
		replicator.replicate(t, source, target, object{"continuous": true})
		waitUntil(t, func() error { return compareDatabases(t.Context(), source, target, 1) })
		documentCount := 1 + populateDatabase(t, source)
		waitUntil(t, func() error { return compareDatabases(t.Context(), source, target, documentCount) })
		replicator.replicate(t, source, target, object{"continuous": true, "cancel": true})
	})
}

func TestFiltersSelectDocuments(t *testing.T) {
	forEachRoute(t, func(t *testing.T, replicator, sourceServer, targetServer *server) {
		source := sourceServer.createDatabase(t)
		source.writeDocuments(t, true,
			object{"_id": "a", "priority": 1, "channels": []string{"north"}},
			object{"_id": "b", "priority": 5, "channels": []string{"south", "east"}},
			object{"_id": "c", "priority": 9})
		type filterCase struct {
			options  object
			expected []string
		}
		cases := []filterCase{
			{object{"doc_ids": []string{"a", "c", "absent"}}, []string{"a", "c"}},
			{object{"selector": object{"priority": object{"$gt": 3}}}, []string{"b", "c"}},
		}
		if replicator == coppice {
			cases = append(cases, filterCase{object{"channels": []string{"east", "west"}}, []string{"b"}})
		} else if sourceServer != couchDB {
			cases = append(cases, filterCase{object{"filter": "coppice/channel", "query_params": object{"channels": "east,west"}}, []string{"b"}})
		}
		for _, c := range cases {
			target := targetServer.createDatabase(t)
			replicator.replicate(t, source, target, c.options)
			if actual := target.listDocumentIDs(t); !slices.Equal(actual, c.expected) {
				t.Errorf("filter %v copied %v, expected %v", c.options, actual, c.expected)
			}
		}
	})
}

func TestPushRetriesRefusedRevisions(t *testing.T) {
	t.Parallel()
	source, target := coppice.createDatabase(t), couchDB.createDatabase(t)
	target.putDocument(t, "_design/rules", object{
		"validate_doc_update": `function (doc) { if (doc.draft) { throw {forbidden: "no drafts"}; } }`,
	})
	source.putDocument(t, "draft", object{"draft": true})
	source.putDocument(t, "draft-photo", object{"draft": true, "_attachments": object{"photo": newAttachment("image/png", generateBytes(1, 200_000))}})
	source.putDocument(t, "final", object{})
	if result := coppice.replicate(t, source, target, nil); result.History[0].FailureCount != 2 || result.History[0].WrittenCount != 1 {
		t.Fatalf("replication = %+v, expected 1 revision written and 2 refused", result)
	}
	target.putDocument(t, "_design/rules", object{})
	coppice.replicate(t, source, target, nil)
	if actual, expected := target.listDocumentIDs(t), []string{"_design/rules", "draft", "draft-photo", "final"}; !slices.Equal(actual, expected) {
		t.Errorf("target holds %v, expected %v", actual, expected)
	}
}

// The restored CouchDB holds an earlier checkpoint of the very session that continued after the backup.
func TestContinuousReplicationSurvivesRestoreOfCouchDB(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	process, err := startCouchDB(t.Context(), directory, nil)
	require.NoError(t, err)
	defer process.stop()
	local, remote := coppice.createDatabase(t), process.createDatabase(t)
	for _, pair := range [][2]database{{local, remote}, {remote, local}} {
		coppice.replicate(t, pair[0], pair[1], object{"continuous": true})
		defer coppice.replicate(t, pair[0], pair[1], object{"continuous": true, "cancel": true})
	}
	writeAndConverge := func(firstIndex, documentCount int) {
		local.writeDocuments(t, true, generateWorkOrders(t, firstIndex, 20)...)
		remote.writeDocuments(t, true, generateWorkOrders(t, firstIndex+20, 20)...)
		waitUntil(t, func() error { return compareDatabases(t.Context(), local, remote, documentCount) })
	}
	// Each direction has two documents. Their history is empty until the first checkpoint.
	readCheckpoints := func() (histories []string) {
		var listing struct {
			Rows []struct {
				Document struct {
					History []object `json:"history"`
				} `json:"doc"`
			} `json:"rows"`
		}
		remote.call(t, http.MethodGet, "/_local_docs?include_docs=true", nil, &listing)
		for _, row := range listing.Rows {
			if len(row.Document.History) > 0 {
				histories = append(histories, fmt.Sprint(row.Document.History))
			}
		}
		return histories
	}
	waitForNewCheckpoints := func(previous []string) {
		waitUntil(t, func() error {
			isUnchanged := func(history string) bool { return slices.Contains(previous, history) }
			if current := readCheckpoints(); len(current) != 4 || slices.ContainsFunc(current, isUnchanged) {
				return fmt.Errorf("checkpoints = %v, expected 4 that differ from %v", current, previous)
			}
			return nil
		})
	}

	writeAndConverge(0, 40)
	waitForNewCheckpoints(nil)
	// CouchDB's files are append-only, so a copy of a running server is a valid backup.
	data, backup := filepath.Join(directory, "data"), filepath.Join(directory, "backup")
	require.NoError(t, os.CopyFS(backup, os.DirFS(data)))
	checkpointsInBackup := readCheckpoints()
	writeAndConverge(40, 80)
	waitForNewCheckpoints(checkpointsInBackup)

	process.stop()
	require.NoError(t, os.RemoveAll(data))
	require.NoError(t, os.Rename(backup, data))
	require.NoError(t, process.start(t.Context()))
	writeAndConverge(80, 120)
}

func TestMigrationNamesDocumentsThatTheTargetCannotStore(t *testing.T) {
	forEachRoute(t, func(t *testing.T, replicator, sourceServer, targetServer *server) {
		bodies := map[string]string{"channels-as-text": `{"channels":"north"}`, "deep": strings.Repeat(`{"a":`, document.MaxDepth) + "{}" + strings.Repeat("}", document.MaxDepth)}
		if sourceServer != couchDB {
			if replicator == couchDB {
				t.Skip("CouchDB's replicator cannot parse such a document itself")
			}
			bodies = map[string]string{"huge-number": `{"a":1e999}`, "unusual-hash": `{"_rev":"1-zzzzzzzzzzzzzzzzzzzzzzzzzzzzzzzz"}`}
		}
		source, target := sourceServer.createDatabase(t), targetServer.createDatabase(t)
		for id, body := range bodies {
			source.call(t, http.MethodPut, fmt.Sprintf("/%s?new_edits=%t", id, id != "unusual-hash"), []byte(body), nil)
		}
		source.putDocument(t, "valid", object{})
		result := replicator.replicate(t, source, target, nil)
		if ids := target.listDocumentIDs(t); !slices.Equal(ids, []string{"valid"}) || result.History[0].FailureCount != len(bodies) {
			t.Errorf("target holds %v after %+v, expected only the valid document and %d failures", ids, result, len(bodies))
		}
		if replicator == coppice && len(result.SetAside) != len(bodies) {
			t.Errorf("set_aside = %v, expected %d documents", result.SetAside, len(bodies))
		}
	})
}

func TestDatabaseNameWithAPlusSign(t *testing.T) {
	t.Parallel()
	source, returned := coppice.createDatabase(t), coppice.createDatabase(t)
	source.putDocument(t, "a+b c", object{})
	prefix := couchDB.nameDatabase().formatURL()
	for _, request := range []object{
		{"source": source.name, "target": prefix + "%2Bcopy", "create_target": true},
		{"source": prefix + "+copy", "target": returned.name},
	} {
		require.NoError(t, coppice.client.DoJSON(t.Context(), http.MethodPost, "/_replicate", request, nil))
	}
	require.NoError(t, compareDatabases(t.Context(), source, returned, 1))
}

func TestCouchDBReplicatorSkipsADocumentThatIsReassignedMeanwhile(t *testing.T) {
	t.Parallel()
	source, target := coppice.createDatabase(t), couchDB.createDatabase(t)
	for _, id := range []string{"kept", "moved"} {
		source.putDocument(t, id, object{"channels": []string{"crew-1"}})
	}
	user := object{"password": "crew-password", "grants": object{source.name: object{"read": []string{"crew-1"}}}}
	require.NoError(t, coppice.client.DoJSON(t.Context(), http.MethodPut, "/_users/"+source.name, user, nil))
	sourceURL, err := url.Parse(coppice.url)
	require.NoError(t, err)
	// The replicator's workers fetch concurrently, and each must wait for the move.
	moveDocument := sync.OnceFunc(func() { source.putDocument(t, "moved", object{"channels": []string{"crew-2"}}) })
	proxy := httputil.NewSingleHostReverseProxy(sourceURL)
	listener := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/_bulk_get") {
			moveDocument()
		}
		proxy.ServeHTTP(w, r)
	}))
	defer listener.Close()
	proxied := database{&server{name: "proxy", url: strings.Replace(listener.URL, "://", "://"+source.name+":crew-password@", 1)}, source.name}
	couchDB.replicate(t, proxied, target, nil)
	if ids := target.listDocumentIDs(t); !slices.Equal(ids, []string{"kept"}) {
		t.Errorf("the target has %v, expected only kept", ids)
	}
	source.putDocument(t, "moved", object{"channels": []string{"crew-1"}})
	couchDB.replicate(t, proxied, target, nil)
	require.NoError(t, compareDatabases(t.Context(), source, target, 2))
}
