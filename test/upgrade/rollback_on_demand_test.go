//go:build upgrade

package upgrade

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

func TestOfflineEditReachesAHubThatRetainsNothing(t *testing.T) {
	if *releaseVersion != "0.2.0" {
		t.Skip("the rollback under test is to 0.2.0")
	}
	knownbug.ExpectFailure(t, 101, "the attachment is not downloaded")
	f := startFleet(t)
	hub, tablet, path := f.getNode("hub-2"), f.getNode("tablet-2"), "/"+database+"/order"
	backupDirectory := filepath.Join(t.TempDir(), "backup")
	require.NoError(t, hub.Stop(t.Context()))
	require.NoError(t, os.CopyFS(backupDirectory, os.DirFS(hub.Config.Data)))
	tablet.Config.Links[0].OnDemand = true
	for _, n := range []*cluster.Node{hub, tablet} {
		n.Binary = currentBinary
		require.NoError(t, n.Restart(t.Context()))
	}

	f.putPhoto(hub, "order")
	var order map[string]any
	require.NoError(t, cluster.WaitUntil(t.Context(), func() error { return tablet.Client().DoJSON(t.Context(), http.MethodGet, path, nil, &order) }))
	require.NoError(t, tablet.Client().SetOnline(t.Context(), false))
	order["status"] = "done"
	f.sendRequest(tablet, http.MethodPut, path, order, nil)
	f.sendRequest(hub, http.MethodPut, path, map[string]any{"_rev": order["_rev"], "channels": []string{sharedChannel}}, nil)
	f.sendRequest(hub, http.MethodPost, "/"+database+"/_sync", nil, nil)

	require.NoError(t, hub.Stop(t.Context()))
	require.NoError(t, os.RemoveAll(hub.Config.Data))
	require.NoError(t, os.Rename(backupDirectory, hub.Config.Data))
	hub.Binary = releaseBinary
	require.NoError(t, hub.Restart(t.Context()))
	require.NoError(t, tablet.Client().SetOnline(t.Context(), true))
	var syncError error
	require.WaitUntil(t, "the hub answers the edit", func() bool {
		syncError = tablet.Client().DoJSON(t.Context(), http.MethodPost, "/"+database+"/_sync", nil, nil)
		return syncError == nil || strings.Contains(syncError.Error(), "attachment")
	})
	require.NoError(t, syncError)
}
