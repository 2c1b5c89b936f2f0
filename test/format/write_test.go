package format

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/test/clustertest"
	"github.com/portmere/coppice/test/require"
)

var outputDirectory = flag.String("write-fixture", "", "write a fixture of the current disk format to this new `directory`")

const (
	revsLimit      = 5
	wideLeafCount  = 70
	unchangedCount = 250
	// In disk formats 1 and 2, the last readings follow the training of a codebook.
	readingCount = 450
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
	writeHistory(t, hub, tablet)

	paths := []string{"/_revs_limit", "/_local/settings", "/_conflicts", "/_all_docs?include_docs=true&startkey=%22unchanged-%22&endkey=%22unchanged-~%22"}
	for _, id := range []string{"pruned", "edited-offline", "conflicted", "wide", "deleted", "photo", "reading-000", "reading-449"} {
		paths = append(paths, "/"+id+"?open_revs=all&revs=true&attachments=true", "/_tree/"+id)
	}
	saveNode(t, tablet, append(paths, "/_link", "/_changes?removals=true"))
	saveNode(t, hub, append(paths, "/reassigned?revs=true", "/_changes?style=all_docs"))
}

func writeHistory(t *testing.T, hub, tablet *cluster.Node) {
	extendDocument := func(n *cluster.Node, id, parent string, editCount int) string {
		d := cluster.TrackedDocument{Database: database, ID: id, Channels: []string{channel}}
		revision, err := d.Extend(t.Context(), n, parent, editCount)
		require.NoError(t, err)
		return revision
	}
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
		sendRequest(t, n, http.MethodPost, "/_compact", nil)
		clustertest.WaitUntil(t, func() error {
			if info := sendRequest(t, n, http.MethodGet, "", nil); !containsValue(info, object{"compact_running": false}) {
				return fmt.Errorf("%s is compacting", n.Name)
			}
			return nil
		})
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
}

// saveNode records the responses to paths, stops n and copies its data directory.
func saveNode(t *testing.T, n *cluster.Node, paths []string) {
	responseByPath := object{}
	for _, path := range paths {
		responseByPath[path] = sendRequest(t, n, http.MethodGet, path, nil)
	}
	content, err := json.Marshal(responseByPath, json.Deterministic(true))
	require.NoError(t, err)
	destination := filepath.Join(*outputDirectory, n.Name)
	require.NoError(t, os.WriteFile(destination+".json", append(content, '\n'), 0o644))
	require.NoError(t, n.Stop(t.Context()))
	require.NoError(t, os.CopyFS(destination, os.DirFS(n.Config.Data)))
	for _, name := range []string{auth.SecretsFileName, auth.SecretsMarkerName} {
		require.NoError(t, os.RemoveAll(filepath.Join(destination, name)))
	}
}
