package format

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/internal/fieldmerge"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/test/require"
)

var outputDirectory = flag.String("write-fixture", "", "write a fixture of the current disk format to this new `directory`")

const (
	revsLimit      = 5
	wideLeafCount  = 70
	unchangedCount = 250
	// In disk formats 1 and 2, the last readings follow the training of a codebook.
	readingCount = 450
	// unsentDocumentCount is the number of documents that writeUnsentEdits changes.
	unsentDocumentCount = 5
	// pendingContent is the attachment of the pending record. It is JSON, like every other saved response.
	pendingContent = `"only copy"`
)

type object = map[string]any

// TestWriteFixture is the recipe of the fixture. It runs only with -write-fixture.
func TestWriteFixture(t *testing.T) {
	if *outputDirectory == "" {
		t.Skip("-write-fixture is not set")
	}
	require.NoError(t, os.Mkdir(*outputDirectory, 0o755))
	hub, tablet := addNodes(t)
	linkTablet(tablet, hub)
	for _, n := range []*cluster.Node{hub, tablet} {
		require.NoError(t, n.Start(t.Context()))
		require.NoError(t, n.Client().CreateDatabase(t.Context(), database))
		sendRequest(t, n, http.MethodPut, "/_revs_limit", revsLimit)
		sendRequest(t, n, http.MethodPut, "/_local/settings", object{"node": n.Name})
	}
	sendRequest(t, hub, http.MethodPut, "/_policy", object{"history_days": fieldmerge.MaxHistoryDays, "rules": []object{{"path": "/updated_at", "merge": "max"}}})
	sendRequest(t, hub, http.MethodPut, serverPrefix+"/_users/dispatcher", object{"password": "fixture-user", "grants": object{database: object{"read": []string{channel}}}})
	sendRequest(t, hub, http.MethodPost, "/_index", object{"ddoc": "authors", "name": "by-author", "index": object{"fields": []string{"author"}}})
	recordPath := writePendingRecord(t, hub)
	writeHistory(t, hub, tablet)

	paths := []string{"/_revs_limit", "/_local/settings", "/_conflicts", "/_all_docs?include_docs=true&startkey=%22unchanged-%22&endkey=%22unchanged-~%22"}
	for _, id := range []string{"pruned", "edited-offline", "conflicted", "wide", "deleted", "photo", "reading-000", "reading-449", "returned", "delete-conflict", "resolved", "unsent-deletion", "unsent-photo", "unsent-resolution"} {
		paths = append(paths, "/"+id+"?open_revs=all&revs=true&attachments=true", "/_tree/"+id)
	}
	hubPaths := []string{
		serverPrefix + "/_groups", serverPrefix + "/_credentials", serverPrefix + "/_users", "/_index", "/_policy", "/_quarantine", recordPath,
		fmt.Sprintf("%s/%x", recordPath, sha256.Sum256([]byte(pendingContent))),
		"/_history/pruned", "/_history/edited-offline", "/_history/resolved", "/_diff/conflicted",
	}
	for _, id := range []string{"reassigned", "moved-beside-edit", "moved-by-tablet", "unsent-move"} {
		hubPaths = append(hubPaths, "/"+id+"?open_revs=all&revs=true", "/_tree/"+id)
	}
	saveNode(t, tablet, append(paths, "/unsent-creation", "/_link", "/_changes?removals=true"))
	saveNode(t, hub, slices.Concat(paths, hubPaths, []string{"/_changes?style=all_docs", "/_devices"}))

	resumeSync(t, *outputDirectory, hub, tablet)
	syncTablet(t, tablet)
	// A tree has local sequences and writer ids, which differ between runs.
	isTreePath := func(path string) bool { return strings.HasPrefix(path, "/_tree/") }
	saveResponses(t, tablet, "tablet-synced.json", slices.DeleteFunc(slices.Concat(paths, []string{"/_all_docs", "/unsent-creation"}), isTreePath))
	saveResponses(t, hub, "hub-synced.json", slices.DeleteFunc(slices.Concat(paths, hubPaths, []string{"/_all_docs", "/unsent-creation", "/_diff/edited-offline"}), isTreePath),
		"received_at") // The pending sync runs again in each test.
}

// writePendingRecord enrolls a device through two groups, and lets it push an edit of another crew's document. It returns the path of the record.
func writePendingRecord(t *testing.T, hub *cluster.Node) (recordPath string) {
	sendRequest(t, hub, http.MethodPut, serverPrefix+"/_groups/north", object{"upstreams": []string{"https://depot-1:5984"}})
	sendRequest(t, hub, http.MethodPut, serverPrefix+"/_groups/crew", object{"groups": []string{"north"}, "grants": object{database: object{"read": []string{channel}, "write": []string{channel}}}})
	issued := sendRequest(t, hub, http.MethodPost, serverPrefix+"/_credentials", object{"credentials": []object{{"name": "browser", "role": "tablet", "groups": []string{"crew"}}}})
	device, err := client.New(client.Options{URL: hub.URL(), Token: issued.(object)["credentials"].([]any)[0].(object)["token"].(string)})
	require.NoError(t, err)
	defer device.CloseIdleConnections()

	parent, hash := sendRequest(t, hub, http.MethodPut, "/foreign", object{"channels": []string{"crew-2"}}).(object)["rev"].(string), strings.Repeat("e", 32)
	require.NoError(t, device.DoJSON(t.Context(), http.MethodPost, client.JoinPath(database, "_bulk_docs"), object{"new_edits": false, "docs": []object{{
		"_id": "foreign", "_rev": "2-" + hash, "_revisions": object{"start": 2, "ids": []string{hash, parent[2:]}}, "channels": []string{"crew-2"},
		"_attachments": object{"note.json": object{"content_type": "application/json", "data": []byte(pendingContent)}},
	}}}, new(any)))
	var rows []any
	require.WaitUntil(t, "the hub has refused the push", func() bool {
		rows = sendRequest(t, hub, http.MethodGet, "/_quarantine", nil).(object)["rows"].([]any)
		return containsValue(rows, []any{object{"refused": true}})
	})
	return "/_quarantine/" + rows[0].(object)["id"].(string)
}

// editDocument replaces the winner of id on n, if there is one, with body in channelName.
func editDocument(t *testing.T, n *cluster.Node, id, channelName string, body object) {
	var winner object
	if err := n.Client().DoJSON(t.Context(), http.MethodGet, "/"+database+"/"+id, nil, &winner); remote.GetStatusCode(err) != http.StatusNotFound {
		require.NoError(t, err)
		body["_rev"] = winner["_rev"]
	}
	body["channels"], body["author"] = []string{channelName}, n.Name
	sendRequest(t, n, http.MethodPut, "/"+id, body)
}

// resolveConflict extends the winner of id, and discards the other leaves.
func resolveConflict(t *testing.T, n *cluster.Node, id string) {
	winner := sendRequest(t, n, http.MethodGet, "/"+id+"?conflicts=true", nil).(object)
	sendRequest(t, n, http.MethodPost, "/_resolve/"+id, object{"keep": winner["_rev"], "leaves": append(winner["_conflicts"].([]any), winner["_rev"])})
}

// writeRoutingHistory syncs moves, a delete conflict and a resolution, and the documents for writeUnsentEdits.
func writeRoutingHistory(t *testing.T, hub, tablet *cluster.Node) {
	for _, id := range []string{"moved-beside-edit", "moved-by-tablet", "returned", "delete-conflict", "resolved", "unsent-move", "unsent-deletion", "unsent-photo", "unsent-resolution"} {
		editDocument(t, hub, id, channel, object{})
	}
	syncTablet(t, tablet)
	editDocument(t, hub, "moved-beside-edit", "crew-2", object{})
	editDocument(t, hub, "returned", "crew-2", object{})
	editDocument(t, hub, "delete-conflict", channel, object{"_deleted": true})
	editDocument(t, hub, "resolved", channel, object{})
	editDocument(t, hub, "unsent-resolution", channel, object{})
	editDocument(t, tablet, "moved-by-tablet", "crew-2", object{})
	for _, id := range []string{"moved-beside-edit", "delete-conflict", "resolved", "unsent-resolution"} {
		editDocument(t, tablet, id, channel, object{})
	}
	syncTablet(t, tablet)
	editDocument(t, hub, "returned", channel, object{})
	resolveConflict(t, hub, "resolved")
}

func writeUnsentEdits(t *testing.T, tablet *cluster.Node) {
	editDocument(t, tablet, "unsent-creation", channel, object{})
	editDocument(t, tablet, "unsent-move", "crew-2", object{})
	editDocument(t, tablet, "unsent-deletion", channel, object{"_deleted": true})
	editDocument(t, tablet, "unsent-photo", channel, object{"_attachments": object{"seal.txt": object{"content_type": "text/plain", "data": []byte("seal intact\n")}}})
	resolveConflict(t, tablet, "unsent-resolution")
}

func writeHistory(t *testing.T, hub, tablet *cluster.Node) {
	extendDocument := func(n *cluster.Node, id, parent string, editCount int) string {
		d := cluster.TrackedDocument{Database: database, ID: id, Channels: []string{channel}}
		revision, err := d.Extend(t.Context(), n, parent, editCount)
		require.NoError(t, err)
		return revision
	}
	writeRoutingHistory(t, hub, tablet)
	random := rand.New(rand.NewPCG(1, 0))
	for index := range readingCount {
		sendRequest(t, hub, http.MethodPut, fmt.Sprintf("/reading-%03d", index), object{"channels": []string{channel}, "values": random.Perm(40)})
	}
	revisionByID := map[string]string{}
	for _, id := range []string{"pruned", "edited-offline", "conflicted", "deleted", "reassigned"} {
		revisionByID[id] = extendDocument(hub, id, "", 2*revsLimit)
	}
	var branches, unchanged []object
	for index := range wideLeafCount {
		hash := fmt.Sprintf("%032x", index)
		branches = append(branches, object{
			"_id": "wide", "_rev": "2-" + hash, "_revisions": object{"start": 2, "ids": []string{hash, "root"}},
			"channels": []string{channel}, "branch": index,
		})
	}
	sendRequest(t, hub, http.MethodPost, "/_bulk_docs", object{"docs": branches, "new_edits": false})
	for index := range unchangedCount {
		unchanged = append(unchanged, object{"_id": fmt.Sprintf("unchanged-%03d", index), "channels": []string{channel}, "index": index})
	}
	sendRequest(t, hub, http.MethodPost, "/_bulk_docs", object{"docs": unchanged})
	sendRequest(t, hub, http.MethodPut, "/photo", object{
		"channels":     []string{channel},
		"_attachments": object{"meter.txt": object{"content_type": "text/plain", "data": []byte("meter reading: 1042\n")}},
	})
	syncTablet(t, tablet)

	// A compaction moves the data so far into tables. What follows stays in the log.
	for _, n := range []*cluster.Node{hub, tablet} {
		compactDatabase(t, n)
	}
	extendDocument(hub, "conflicted", revisionByID["conflicted"], 2*revsLimit)
	extendDocument(tablet, "conflicted", revisionByID["conflicted"], 2)
	sendRequest(t, hub, http.MethodDelete, "/deleted?rev="+revisionByID["deleted"], nil)
	sendRequest(t, hub, http.MethodPut, "/reassigned?rev="+revisionByID["reassigned"], object{"channels": []string{"crew-2"}})
	syncTablet(t, tablet)
	syncTablet(t, tablet)

	// The next sync has these to exchange.
	extendDocument(hub, "pruned", revisionByID["pruned"], 4*revsLimit)
	extendDocument(hub, "edited-offline", revisionByID["edited-offline"], 4*revsLimit)
	extendDocument(tablet, "edited-offline", revisionByID["edited-offline"], 2)
	writeUnsentEdits(t, tablet)
}

func saveResponses(t *testing.T, n *cluster.Node, fileName string, paths []string, omittedMembers ...string) {
	responseByPath := object{}
	for _, path := range paths {
		responseByPath[path] = sendRequest(t, n, http.MethodGet, path, nil)
		deleteMembers(responseByPath[path], omittedMembers)
	}
	deleteMembers(responseByPath["/_devices"], []string{"lag_seconds", "state", "counts"}) // They depend on the time of the request.
	content, err := json.Marshal(responseByPath, json.Deterministic(true))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(*outputDirectory, fileName), append(content, '\n'), 0o644))
}

// deleteMembers deletes the members with names from every object in value.
func deleteMembers(value any, names []string) {
	switch value := value.(type) {
	case object:
		for name, member := range value {
			if deleteMembers(member, names); slices.Contains(names, name) {
				delete(value, name)
			}
		}
	case []any:
		for _, element := range value {
			deleteMembers(element, names)
		}
	}
}

// saveNode records the responses to paths, takes a backup, stops n and copies its data directory.
func saveNode(t *testing.T, n *cluster.Node, paths []string) {
	saveResponses(t, n, n.Name+".json", paths)
	destination := filepath.Join(*outputDirectory, n.Name)
	runCommand(t, n, "backup", destination+".backup")
	require.NoError(t, n.Stop(t.Context()))
	require.NoError(t, os.CopyFS(destination, os.DirFS(n.Config.Data)))
	for _, name := range []string{auth.SecretsFileName, auth.SecretsMarkerName, auth.IdentityFileName} {
		require.NoError(t, os.RemoveAll(filepath.Join(destination, name)))
	}
}
