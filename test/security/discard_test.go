package security_test

import (
	"encoding/base64"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice"
	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/test/clustertest"
	"github.com/portmere/coppice/test/require"
)

func requireExport(t *testing.T, path string, expected ...string) {
	t.Helper()
	export, err := os.ReadFile(path)
	require.NoError(t, err)
	for _, text := range expected {
		if !strings.Contains(string(export), text) {
			t.Errorf("the export %.300s lacks %.100q", export, text)
		}
	}
}

func TestDiscardCommandExportsAndRestoresTheUpstreamState(t *testing.T) {
	t.Parallel()
	f := startSecuredFleet(t)
	first := f.putDocument(f.hub1, "order-1", "", "open", "crew-1")
	f.waitForLeaves(f.tablet1, "order-1", first)
	requireStatus := func(method, path string, expected int) {
		t.Helper()
		if err := f.tablet1.Client().DoJSON(t.Context(), method, path, nil, nil); remote.GetStatusCode(err) != expected {
			t.Errorf("%s %s: %v, expected status %d", method, path, err, expected)
		}
	}
	requireStatus(http.MethodGet, "/orders/_refused/order-1", http.StatusNotFound)
	photo := strings.Repeat("pixels", 100_000)
	refused := f.putPhoto(f.tablet1, "order-1", first, photo, "crew-9")
	f.waitForRefusal(f.tablet1, "order-1")

	t.Log("nothing is discarded without a complete export")
	requireStatus(http.MethodDelete, "/orders/_refused/order-1", http.StatusBadRequest)
	requireStatus(http.MethodDelete, "/orders/_refused/order-1?digest=1", http.StatusConflict)
	for _, path := range []string{"-", f.tablet1.ConfigPath(), filepath.Join(f.tablet1.ConfigPath(), "export.json")} {
		if clustertest.NewCommand(t, "discard", databaseName, "order-1", path, "--config", f.tablet1.ConfigPath()).Run() == nil {
			t.Errorf("discard to %q succeeded, expected an error", path)
		}
	}
	f.waitForLeaves(f.tablet1, "order-1", refused)

	path := filepath.Join(t.TempDir(), "export.json")
	f.runOn(f.tablet1, "", "discard", databaseName, "order-1", path)
	requireExport(t, path, refused, base64.StdEncoding.EncodeToString([]byte(photo)))
	later := f.putDocument(f.tablet1, "order-1", first, "done", "crew-1")
	f.waitForLeaves(f.hub2, "order-1", later)
	f.waitForSyncStatus(f.tablet1, isCaughtUp)

	t.Log("an administrator can still apply the export")
	f.runOn(f.hub1, "", "import", databaseName, path)
	f.waitForLeaves(f.hub2, "order-1", later, refused)
	f.waitForLeaves(f.tablet1, "order-1") // The export's move applies too.
}

func TestEditThatADepotAcceptedIsDiscardedOnBothNodes(t *testing.T) {
	t.Parallel()
	f := startSecuredFleet(t)
	foreign := f.putDocument(f.hub1, "order-9", "", marker, "crew-9")
	f.waitForLeaves(f.hub2, "order-9", foreign)
	f.putDocument(f.tablet1, "order-9", "", "the same id", "crew-1")
	f.waitForRefusal(f.depot, "order-9")
	f.runOn(f.depot, "", "discard", databaseName, "order-9", filepath.Join(t.TempDir(), "depot.json"))
	f.waitForSyncStatus(f.depot, isCaughtUp)
	f.waitForSyncStatus(f.tablet1, func(status node.SyncStatus) bool { return !status.CaughtUp && len(status.Deferred) == 1 })
	f.runOn(f.tablet1, "", "discard", databaseName, "order-9", filepath.Join(t.TempDir(), "tablet.json"))
	f.waitForSyncStatus(f.tablet1, isCaughtUp)
	f.waitForLeaves(f.tablet1, "order-9")
	f.waitForLeaves(f.hub1, "order-9", foreign)
}

func TestLibraryDiscardsARefusedEdit(t *testing.T) {
	t.Parallel()
	f := startSecuredFleet(t)
	tlsConfig, err := f.hub1.Config.TLS.LoadClientConfig()
	require.NoError(t, err)
	db, err := coppice.Open(t.TempDir(), databaseName, coppice.Options{TLS: tlsConfig})
	require.NoError(t, err)
	defer db.Close()
	refused, err := db.Put("order-1", "", map[string]any{"channels": []string{"crew-9"}})
	require.NoError(t, err)
	require.NoError(t, db.SetLink(coppice.Link{Upstreams: []string{f.hub1.URL()}, Channels: []string{"crew-1"}, Token: f.readToken(f.tablet1), Manual: true}))
	path := filepath.Join(t.TempDir(), "export.json")
	require.ErrorIs(t, db.DiscardRefused(t.Context(), "order-1", path), coppice.ErrNotFound)
	_, err = db.Sync(t.Context(), nil)
	require.ErrorIs(t, err, coppice.ErrIncomplete)
	require.ErrorIs(t, db.DiscardRefused(t.Context(), "order-1", t.TempDir()), coppice.ErrInvalid)

	require.NoError(t, db.DiscardRefused(t.Context(), "order-1", path))
	requireExport(t, path, refused)
	_, err = db.Get("order-1")
	require.ErrorIs(t, err, coppice.ErrNotFound)
	if status, err := db.Status(); err != nil || !status.CaughtUp || len(status.Refused) > 0 {
		t.Errorf("Status() = %+v, %v, expected it to be caught up", status, err)
	}
}

func TestImportOfADiscardFindsTheRetainedContentOfAStub(t *testing.T) {
	t.Parallel()
	f := startSecuredFleet(t)
	link := &f.tablet1.Config.Links[0]
	link.OnDemand, link.Upstreams = true, []string{f.hub1.URL()}
	require.NoError(t, f.tablet1.Restart(t.Context()))
	first := f.putPhoto(f.hub1, "order-1", "", "pixels", "crew-1")
	f.waitForLeaves(f.tablet1, "order-1", first)
	refused, err := f.tablet1.Client().PutDocument(t.Context(), databaseName, "order-1", first, map[string]any{
		"channels": []string{"crew-1", "crew-9"}, "_attachments": map[string]any{"photo": map[string]any{"stub": true}},
	})
	require.NoError(t, err)
	f.waitForRefusal(f.tablet1, "order-1")
	f.withdrawRefusedEdit("order-1")
	moved := f.putPhoto(f.hub1, "order-1", first, "replaced", "crew-2")
	path := filepath.Join(t.TempDir(), "export.json")
	f.runOn(f.tablet1, "", "discard", databaseName, "order-1", path)
	requireExport(t, path, `"stub":true`)

	t.Log("the stub gives the former crew no content, in that document or another")
	export, err := os.ReadFile(path)
	require.NoError(t, err)
	// The exported request names crew-9, and its refusal would precede that of the stub.
	export = regexp.MustCompile(`,"routing":\{.*?\}\}?,"_attachments"`).ReplaceAll(export, []byte(`},"_attachments"`))
	formerCrew := f.newClient(f.hub1, client.Options{Token: f.readToken(f.tablet1)})
	for _, id := range []string{"order-1", "order-2"} {
		var results []struct {
			Error string `json:"error"`
		}
		body := jsontext.Value(strings.NewReplacer("order-1", id, `,"crew-9"`, "").Replace(string(export)))
		require.NoError(t, formerCrew.DoJSON(t.Context(), http.MethodPost, "/orders/_bulk_docs", body, &results))
		if len(results) != 1 || results[0].Error != "missing_stub" {
			t.Errorf("_bulk_docs for %s returned %v, expected missing_stub", id, results)
		}
	}

	f.runOn(f.hub1, "", "import", databaseName, path)
	f.waitForLeaves(f.hub1, "order-1", moved, refused)
	var imported jsontext.Value
	require.NoError(t, f.hub1.Client().DoJSON(t.Context(), http.MethodGet, "/orders/order-1?attachments=true&rev="+refused, nil, &imported))
	if content := base64.StdEncoding.EncodeToString([]byte("pixels")); !strings.Contains(string(imported), content) {
		t.Errorf("the imported revision is %s, expected the data %q", imported, content)
	}
}

// withdrawRefusedEdit keeps the refused edit of tablet-1 from the hubs. After a move it would merge as a conflict, from the tablet or from the quarantine.
func (f *securedFleet) withdrawRefusedEdit(id string) {
	f.setOnline(f.tablet1, false)
	f.waitForQuarantine(f.hub2, id)
	f.runOn(f.hub1, "", "quarantine", "discard", databaseName, f.waitForQuarantine(f.hub1, id)[id])
	f.waitForQuarantine(f.hub2)
}
