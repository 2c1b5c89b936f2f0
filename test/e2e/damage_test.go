package e2e

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/test/clustertest"
	"github.com/portmere/coppice/test/require"
)

// overwriteLogRecord damages the last commit of id in the log of a stopped node.
func overwriteLogRecord(t *testing.T, n *cluster.Node, id string) {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(n.Config.Data, "documents", "*.log"))
	require.NoError(t, err)
	content, err := os.ReadFile(slices.Max(paths))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(slices.Max(paths), bytes.ReplaceAll(content, []byte(id), make([]byte, len(id))), 0o600))
}

func getResponseText(t *testing.T, n *cluster.Node, path string) string {
	t.Helper()
	response, err := n.Client().Do(t.Context(), http.MethodGet, path, "", nil)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return string(content)
}

func TestDamagedLogsAreSalvagedAndReconciled(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	c, fleet := addFleet(t, 1, 0, 1)
	hub, tablet := fleet.Hubs[0], fleet.Tablets[0]
	require.NoError(t, c.Start(ctx))
	documents := []*cluster.TrackedDocument{newDocument("lost-on-hub"), newDocument("lost-on-tablet")}
	for index, d := range documents {
		extendDocument(t, d, tablet, "", 1)
		waitUntilConverged(t, documents[:index+1], hub)
	}
	const checkpointPath = "/" + database + "/_local/checkpoint"
	require.NoError(t, hub.Client().DoJSON(ctx, http.MethodPut, checkpointPath, map[string]any{"session_id": "1", "history": []any{}, "last_seq": 2}, nil))
	require.NoError(t, hub.Stop(ctx))
	for index := range 5 {
		documents = append(documents, newDocument(fmt.Sprint("unsent-", index)))
		extendDocument(t, documents[len(documents)-1], tablet, "", 1)
	}
	require.NoError(t, tablet.Kill())
	overwriteLogRecord(t, hub, "lost-on-hub")
	overwriteLogRecord(t, tablet, "lost-on-tablet")

	const problem = "has a damaged record"
	expectText(t, runOnNode(t, tablet, 7, "check"), problem, "coppice repair")
	expectText(t, runOnNode(t, hub, 0, "repair"), problem)
	runOnNode(t, hub, 0, "check")
	require.NoError(t, c.Start(ctx))
	waitUntilConverged(t, documents, hub, tablet)
	if err := hub.Client().DoJSON(ctx, http.MethodGet, checkpointPath, nil, nil); remote.GetStatusCode(err) != http.StatusNotFound {
		t.Errorf("reading a stock peer's checkpoint: %v, expected status 404", err)
	}

	crashAndRestart(t, c)
	for _, n := range c.Nodes() {
		expectText(t, runOnNode(t, n, 0, "status"), problem)
		expectText(t, getResponseText(t, n, "/_status"), problem, `"may_have_lost_data":true`)
		expectText(t, getResponseText(t, n, "/_utils/api/overview"), problem)
		expectText(t, getResponseText(t, n, "/metrics"), "coppice_storage_damaged 1\n")
		runOnNode(t, n, 0, "acknowledge-damage")
		expectText(t, getResponseText(t, n, "/metrics"), "coppice_storage_damaged 0\n")
	}
}

func TestInlineReadRequestsADamagedAttachment(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	c, fleet := addFleet(t, 1, 0, 1)
	hub, tablet := fleet.Hubs[0], fleet.Tablets[0]
	require.NoError(t, c.Start(ctx))
	for _, id := range []string{"missing", "overwritten"} {
		content := bytes.Repeat([]byte(id), 1000)
		_, err := hub.Client().PutDocument(ctx, database, id, "", map[string]any{
			"channels": []string{"crew-1"}, "_attachments": map[string]any{"photo": map[string]any{"data": content}},
		})
		require.NoError(t, err)
		require.NoError(t, tablet.Client().DoJSON(ctx, http.MethodPost, "/"+database+"/_sync", nil, nil))
		paths, err := filepath.Glob(filepath.Join(tablet.Config.Data, "blobs", "*", "*", fmt.Sprintf("%x", sha256.Sum256(content))))
		require.NoError(t, err)
		stored, err := os.ReadFile(paths[0])
		require.NoError(t, err)
		if id == "missing" {
			require.NoError(t, os.Remove(paths[0]))
		} else {
			require.NoError(t, os.WriteFile(paths[0], bytes.Replace(stored, content, make([]byte, len(content)), 1), 0o600))
		}

		path := "/" + database + "/" + id + "?attachments=true"
		readDocument := func() error { return tablet.Client().DoJSON(ctx, http.MethodGet, path, nil, new(any)) }
		_ = readDocument() // net/http may retry a broken response, by which time the file is replaced
		expectText(t, getResponseText(t, tablet, "/_status"), id)
		clustertest.WaitUntil(t, readDocument)
		expectText(t, getResponseText(t, tablet, path), base64.StdEncoding.EncodeToString(content))
	}
}

// The store opens without reading the damaged block, which only the authenticator needs.
func TestHubStartsWithDamagedCredentialRecords(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	c, fleet := addFleet(t, 1, 0, 0)
	hub := fleet.Hubs[0]
	require.NoError(t, c.Start(ctx))
	credentials := make([]map[string]any, 3000)
	for index := range credentials {
		credentials[index] = map[string]any{"name": rand.Text(), "grants": map[string]any{database: map[string]any{"read": []string{"crew-1"}}}}
	}
	damagedText := []byte(credentials[1500]["name"].(string)[8:18])
	require.NoError(t, hub.Client().DoJSON(ctx, http.MethodPost, "/_credentials", map[string]any{"credentials": credentials}, nil))
	require.NoError(t, hub.Restart(ctx)) // flushes the log to a table
	require.NoError(t, hub.Stop(ctx))
	paths, err := filepath.Glob(filepath.Join(hub.Config.Data, "documents", "*.sst"))
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, bytes.ReplaceAll(content, damagedText, make([]byte, len(damagedText))), 0o600))
	}
	require.NoError(t, hub.Start(ctx))
	expectText(t, getResponseText(t, hub, "/_status"), "has a damaged block")
}
