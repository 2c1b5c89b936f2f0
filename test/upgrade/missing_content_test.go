//go:build upgrade

package upgrade

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/test/require"
)

// The hubs forget a photo that only nodes of the release have, and then store an on-demand tablet's edit that keeps it.
func TestReleaseSuppliesMissingContent(t *testing.T) {
	t.Parallel()
	f := startFleet(t)
	hubs, depot, tablet := f.nodes[:2], f.getNode("depot-1"), f.getNode("tablet-2")
	path, backupDirectory := "/"+database+"/order", t.TempDir()
	restartHubs := func(whileStopped func(dataDirectory, copyDirectory string)) {
		for _, hub := range hubs {
			require.NoError(t, hub.Stop(t.Context()))
		}
		var group errgroup.Group
		for _, hub := range hubs {
			whileStopped(hub.Config.Data, filepath.Join(backupDirectory, hub.Name))
			group.Go(func() error { return hub.Restart(t.Context()) })
		}
		require.NoError(t, group.Wait())
	}
	waitForOrder := func(n *cluster.Node, expectedStatus any) (order map[string]any) {
		require.WaitUntil(t, n.Name+" has the order", func() bool {
			return n.Client().DoJSON(t.Context(), http.MethodGet, path, nil, &order) == nil && order["status"] == expectedStatus
		})
		return order
	}
	tablet.Config.Links[0].OnDemand = true
	for _, n := range []*cluster.Node{hubs[0], hubs[1], tablet} {
		n.Binary = currentBinary
		require.NoError(t, n.Restart(t.Context()))
	}
	restartHubs(func(dataDirectory, copyDirectory string) {
		require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(dataDirectory)))
	})
	content := f.putPhoto(hubs[0], "order")
	order := waitForOrder(tablet, nil)
	waitForOrder(depot, nil)
	require.NoError(t, depot.Client().SetOnline(t.Context(), false))
	require.NoError(t, tablet.Client().SetOnline(t.Context(), false))
	order["status"] = "done"
	f.sendRequest(tablet, http.MethodPut, path, order, nil)
	restartHubs(func(dataDirectory, copyDirectory string) {
		require.NoError(t, os.RemoveAll(dataDirectory))
		require.NoError(t, os.Rename(copyDirectory, dataDirectory))
	})

	require.NoError(t, tablet.Client().SetOnline(t.Context(), true))
	waitForOrder(hubs[0], "done")
	restartHubs(func(string, string) {})
	require.NoError(t, depot.Client().SetOnline(t.Context(), true))
	for _, n := range f.nodes {
		waitForOrder(n, "done")
		require.WaitUntil(t, n.Name+" has the photo", func() bool { return f.checkPhoto(n, "order", content) == nil })
	}
}
