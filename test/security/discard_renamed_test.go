package security_test

import (
	"path/filepath"
	"testing"

	"github.com/portmere/coppice/test/require"
)

func TestImportOfADiscardFindsTheRenamedContentOfAStub(t *testing.T) {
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
	moved, err := f.hub1.Client().PutDocument(t.Context(), databaseName, "order-1", first, map[string]any{
		"channels": []string{"crew-2"}, "_attachments": map[string]any{"renamed": map[string]any{"data": []byte("pixels")}},
	})
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "export.json")
	f.runOn(f.tablet1, "", "discard", databaseName, "order-1", path)
	requireExport(t, path, `"stub":true`)

	f.runOn(f.hub1, "", "import", databaseName, path)
	f.waitForLeaves(f.hub1, "order-1", moved, refused)
}
