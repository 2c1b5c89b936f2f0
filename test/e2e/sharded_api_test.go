package e2e

import (
	"bufio"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/test/require"
)

func TestShardedFeedListsEachChangeOnceAtEveryPosition(t *testing.T) {
	t.Parallel()
	hubs := startShardedHubs(t)
	const count = 60
	require.NoError(t, writeOrders(t.Context(), hubs[0], "order", count))
	for _, limit := range []int{1, 7, count} {
		// A row's sequence is as good a position as last_seq, and on either hub of the region.
		since, ids := "0", []string(nil)
		for number := 0; ; number++ {
			page := apiRequest{method: http.MethodGet, path: fmt.Sprintf("/_changes?limit=%d&since=%s", limit, since)}.expect(t, hubs[number%2*2], http.StatusOK)
			rows := page["results"].([]any)
			if expected := min(limit, count-len(ids)); len(rows) != expected || int(page["pending"].(float64)) < count-len(ids)-expected {
				t.Fatalf("limit %d: %d rows and %v pending after %d rows, expected %d rows of %d", limit, len(rows), page["pending"], len(ids), expected, count)
			} else if expected == 0 {
				break
			}
			if since = page["last_seq"].(string); number%3 == 0 {
				rows = rows[:(len(rows)+1)/2]
				since = rows[len(rows)-1].(object)["seq"].(string)
			}
			for _, row := range rows {
				ids = append(ids, row.(object)["id"].(string))
			}
		}
		if slices.Sort(ids); !slices.Equal(ids, listDocumentIDs(t, hubs[0])) {
			t.Errorf("limit %d: the feed has listed %q, expected each document once", limit, ids)
		}
	}
}

func TestShardedLiveFeedsFollowEveryShard(t *testing.T) {
	t.Parallel()
	hubs := startShardedHubs(t)
	require.NoError(t, writeOrders(t.Context(), hubs[0], "earlier", 20))
	openFeed := func(query string) *bufio.Scanner {
		return bufio.NewScanner(apiRequest{method: http.MethodGet, path: "/_changes?heartbeat=10&since=now&" + query}.open(t, hubs[0], "").Body) //nolint:bodyclose // see open
	}
	expectLine := func(feed *bufio.Scanner, text string) {
		t.Helper()
		for feed.Scan() && !strings.Contains(feed.Text(), `":"`) {
		}
		if !strings.Contains(feed.Text(), text) {
			t.Fatalf("the feed has the line %q and the error %v, expected %s", feed.Text(), feed.Err(), text)
		}
	}
	continuous, events := openFeed(fmt.Sprint("feed=continuous&limit=", apiShardCount)), openFeed("feed=eventsource")
	for index := range apiShardCount {
		id, poll := findShardID(index), openFeed("feed=longpoll")
		apiRequest{method: http.MethodPut, path: "/" + id, body: "{}"}.expect(t, hubs[2], http.StatusCreated)
		for _, feed := range []*bufio.Scanner{continuous, events, poll} {
			expectLine(feed, `"id":"`+id+`"`)
		}
		expectLine(poll, "last_seq")
	}
	expectLine(continuous, "last_seq")
	page := apiRequest{method: http.MethodGet, path: "/_changes?feed=longpoll&since=now&timeout=20"}.expect(t, hubs[0], http.StatusOK)
	if len(page["results"].([]any)) != 0 {
		t.Errorf("an idle long poll returned %v, expected no rows", page)
	}
	feed := openFeed("feed=continuous")
	// A paused hub keeps its connections open.
	require.NoError(t, hubs[2].Pause())
	expectLine(feed, "last_seq")
	require.NoError(t, hubs[2].Resume())
}

func TestShardedFeedPositionSurvivesAFailoverToTheOtherRegion(t *testing.T) {
	t.Parallel()
	hubs := startShardedHubs(t)
	checkFeedFailover(t, hubs[0], hubs[1])
}

func TestEveryRequestThatNeedsAnUnreachableShardGives503(t *testing.T) {
	t.Parallel()
	hubs := startShardedHubs(t)
	require.NoError(t, writeOrders(t.Context(), hubs[0], "order", 20))
	require.NoError(t, hubs[2].Kill())
	const get, post = http.MethodGet, http.MethodPost
	reachable, lost := findShardID(0), findShardID(1)
	for _, request := range []apiRequest{
		{method: get}, {method: get, path: "/_all_docs?limit=1"}, {method: get, path: "/_changes?limit=1"}, {method: get, path: "/_changes?feed=continuous"},
		{method: get, path: "/_changes?feed=longpoll&since=now"}, {method: get, path: "/_conflicts"}, {method: get, path: "/_quarantine"},
		{method: get, path: "/_local/checkpoint"}, {method: post, path: "/_ensure_full_commit"}, {method: post, path: "/_compact"},
		{method: post, body: object{"_id": lost}}, {method: post, path: "/_find", body: `{"selector":{}}`},
		{method: post, path: "/_all_docs", body: object{"keys": []string{lost}}}, {method: post, path: "/_revs_diff", body: object{lost: []string{"1-a"}}},
		{method: post, path: "/_bulk_get", body: object{"docs": []object{{"id": reachable}, {"id": lost}}}},
		{method: post, path: "/_bulk_docs", body: object{"docs": []object{{"_id": "_local/late"}, {"_id": lost}}}},
		{method: "COPY", path: "/" + reachable, header: map[string]string{"Destination": lost}},
		{method: "COPY", path: "/" + lost, header: map[string]string{"Destination": reachable}},
	} {
		request.expect(t, hubs[0], http.StatusServiceUnavailable)
	}
	apiRequest{method: post, path: "/_bulk_get", body: object{"docs": []object{{"id": reachable}}}}.expect(t, hubs[0], http.StatusOK)
	apiRequest{method: get, path: "/_all_docs"}.expect(t, hubs[1], http.StatusOK)
	require.NoError(t, hubs[2].Start(t.Context()))
	apiRequest{method: get, path: "/_local/late"}.expect(t, hubs[0], http.StatusNotFound)
}

func TestShardedWritesGenerateIDsAndCarryLargeAttachments(t *testing.T) {
	t.Parallel()
	hubs := startShardedHubs(t)
	var documents, contents []string
	for index := range 12 {
		contents = append(contents, strings.Repeat(fmt.Sprint(index, "???"), 150_000))
		data := strings.ReplaceAll(base64.StdEncoding.EncodeToString([]byte(contents[index])), "/", `\/`)
		documents = append(documents, `{"_attachments":{"photo":{"content_type":"text/plain","data":"`+data+`"}}}`)
	}
	_, rows := apiRequest{method: http.MethodPost, path: "/_bulk_docs", body: `{"docs":[ ` + strings.Join(documents, " ,\n") + ` ]}`}.send(t, hubs[0], "")
	for index, content := range contents {
		id := rows.([]any)[index].(object)["id"].(string)
		copyID := apiRequest{method: http.MethodPost, body: "{}"}.expect(t, hubs[0], http.StatusCreated)["id"].(string) + "-copy"
		apiRequest{method: "COPY", path: "/" + id, header: map[string]string{"Destination": copyID}}.expect(t, hubs[2], http.StatusCreated)
		if _, actual := (apiRequest{method: http.MethodGet, path: "/" + copyID + "/photo"}).send(t, hubs[0], ""); actual != content {
			t.Errorf("the copy of document %d has the attachment %.40q, expected %.40q", index, actual, content)
		}
	}
}

func TestEveryReplicaBuildsAndDropsTheIndexesOfDesignDocuments(t *testing.T) {
	t.Parallel()
	hubs := startShardedHubs(t)
	apiRequest{method: http.MethodPost, path: "/_index", body: `{"index":{"fields":["size"]},"ddoc":"size","name":"size"}`}.expect(t, hubs[2], http.StatusOK)
	for _, hub := range hubs[:2] {
		require.WaitUntil(t, "the region has built the index", func() bool {
			plan := apiRequest{method: http.MethodPost, path: "/_explain", body: `{"selector":{"size":1}}`}.expect(t, hub, http.StatusOK)
			return plan["index"].(object)["name"] == "size" && plan["index_built"] == true
		})
	}
	apiRequest{method: http.MethodDelete, path: "/_index/size/json/size"}.expect(t, hubs[2], http.StatusOK)
	require.WaitUntil(t, "a replica has dropped the index", func() bool {
		return apiRequest{method: http.MethodGet, path: "$1/_index"}.expect(t, hubs[3], http.StatusOK)["total_rows"] == 1.0
	})
}

func TestShardedQuarantineIsPagedAndDecidedOnAnyHub(t *testing.T) {
	t.Parallel()
	hubs := startShardedHubs(t)
	token := issueCrewToken(t, hubs[0], hubs[2])
	const count = 12
	for index := range count {
		path := fmt.Sprint("/order-", index)
		apiRequest{method: http.MethodPut, path: path, body: `{"channels":["crew-2"]}`}.expect(t, hubs[0], http.StatusCreated)
		apiRequest{method: http.MethodPost, path: "/_bulk_docs", body: object{"new_edits": false,
			"docs": []object{{"_id": path[1:], "_rev": "1-a", "channels": []string{"crew-1"}}}}}.send(t, hubs[0], token)
	}
	var ids []string
	for after := any(""); after != nil; {
		page := apiRequest{method: http.MethodGet, path: fmt.Sprint("/_quarantine?limit=2&after=", after)}.expect(t, hubs[0], http.StatusOK)
		for _, row := range page["rows"].([]any) {
			ids = append(ids, row.(object)["id"].(string))
		}
		after = page["next"]
	}
	if len(ids) != count || !slices.IsSorted(ids) {
		t.Fatalf("the quarantine lists %q, expected %d sorted records", ids, count)
	}
	for _, id := range ids {
		request := apiRequest{method: http.MethodDelete, path: "/_quarantine/" + id}
		scope, _ := json.Marshal(object{"Access": object{"ReadAll": true, "WriteAll": true}})
		forged := apiRequest{method: request.method, path: request.path, header: map[string]string{"X-Coppice-Shard-Scope": base64.RawURLEncoding.EncodeToString(scope)}}
		for _, refused := range []apiRequest{request, forged, {method: http.MethodGet, path: "/_all_docs", header: forged.header}} {
			if status, _ := refused.send(t, hubs[0], token); status != http.StatusForbidden {
				t.Errorf("%s %s by a crew returned %d, expected 403", refused.method, refused.path, status)
			}
		}
		request.expect(t, hubs[0], http.StatusOK)
	}
}

func TestCommandsAndConsoleKnowOnlyTheLogicalName(t *testing.T) {
	t.Parallel()
	plain, hubs := startHub(t), startShardedHubs(t)
	require.NoError(t, writeOrders(t.Context(), plain, "order", 30))
	for _, revision := range []string{"1-a", "1-b"} {
		body := object{"_rev": revision, "_attachments": object{"photo": object{"content_type": "text/plain", "data": []byte(revision)}}}
		apiRequest{method: http.MethodPut, path: "/conflict?new_edits=false", body: body}.expect(t, plain, http.StatusCreated)
	}
	export := func(n *cluster.Node) []string {
		return slices.Sorted(strings.Lines(runOnNode(t, n, 0, "export", database)))
	}
	runOnNode(t, hubs[0], 0, "import", database, writeTemporaryFile(t, runOnNode(t, plain, 0, "export", database, "--history")))
	if actual, expected := export(hubs[2]), export(plain); !slices.Equal(actual, expected) {
		t.Errorf("the export of the import is %q, expected %q", actual, expected)
	}
	expectText(t, runOnNode(t, hubs[2], 0, "conflicts", database), "conflict")
	expectText(t, runOnNode(t, hubs[2], 0, "status", "--json"), `"databases":[{"database":"orders","documents":31,"conflicts":1`, `"sync":{"database":"orders"`)
	runOnNode(t, hubs[2], 0, "compact", database)
	readConsole := func(path string) string {
		var page jsontext.Value
		require.NoError(t, hubs[2].Client().DoJSON(t.Context(), http.MethodGet, "/_utils/api/"+path, nil, &page))
		return string(page)
	}
	expectText(t, readConsole("overview"), `"databases":[{"name":"orders","document_count":31,"conflict_count":1`)
	expectText(t, readConsole("devices?database=orders"), "counts")
	err := hubs[0].Client().DoJSON(t.Context(), http.MethodPost, "/_replicate", object{"source": plain.AdminURL() + "/orders", "target": database, "create_target": true}, nil)
	expectText(t, fmt.Sprint(err), "expected its URL")
	require.NoError(t, hubs[0].Kill())
	expectText(t, readConsole("overview"), "its counts are unknown")
}

func TestShardedExportAndImportKeepRetainedAttachments(t *testing.T) {
	t.Parallel()
	hubs, encode := startShardedHubs(t), base64.StdEncoding.EncodeToString
	var documents, retentions []string
	for index := range 20 {
		id := fmt.Sprint("order-", index)
		key := fmt.Appendf(nil, "attachments/retained/%s%s", sha256.Sum256([]byte(id)), id)
		documents = append(documents, fmt.Sprintf(`{"_id":%q}`, id))
		retentions = append(retentions, fmt.Sprintf(`{"_retained":{"key":%q,"time":%d,"data":%q}}`, encode(key), time.Now().Unix()-60, encode([]byte(id))))
	}
	runOnNode(t, hubs[0], 0, "import", database, writeTemporaryFile(t, strings.Join(slices.Concat(documents, retentions), "\n")))
	exported := runOnNode(t, hubs[2], 0, "export", database, "--history")
	if expectText(t, exported, retentions...); strings.Count(exported, "_retained") != len(retentions) {
		t.Errorf("the export is %s, expected each retention once", exported)
	}
}

func TestCouchDBReplicatorCanFetchAListedLeafFromEveryShard(t *testing.T) {
	t.Parallel()
	hubs := startShardedHubs(t)
	token, header := issueCrewToken(t, hubs...), map[string]string{"Accept": "multipart/mixed", "User-Agent": "CouchDB-Replicator/3.3.1"}
	writeChild := func(id, hash, channel string) {
		body := object{"channels": []string{channel}, "_revisions": object{"start": 2, "ids": []string{hash, "a"}}}
		apiRequest{method: http.MethodPut, path: "/" + id + "?new_edits=false", body: body}.expect(t, hubs[0], http.StatusCreated)
	}
	// The first is a shard of the hub itself, and the second one of the other hub in its region.
	for _, id := range []string{findShardID(0), findShardID(1)} {
		writeChild(id, "b", "crew-1")
		apiRequest{method: http.MethodGet, path: "/_changes?style=all_docs", header: header}.send(t, hubs[0], token)
		writeChild(id, "c", "crew-2")
		if status, _ := (apiRequest{method: http.MethodGet, path: "/" + id}).send(t, hubs[0], token); status != http.StatusNotFound {
			t.Fatalf("the former crew reads %s with status %d, expected 404", id, status)
		}
		_, body := apiRequest{method: http.MethodGet, path: "/" + id + `?latest=true&open_revs=["2-b"]`, header: header}.send(t, hubs[0], token)
		if text := fmt.Sprint(body); !strings.Contains(text, "crew-1") || strings.Contains(text, "crew-2") || strings.Contains(text, `"missing"`) {
			t.Errorf("the replicator gets %s for %s, expected only the listed leaf", text, id)
		}
	}
}
