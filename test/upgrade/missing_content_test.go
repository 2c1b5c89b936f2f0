//go:build upgrade

package upgrade

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

// The hubs forget a photo that only a tablet of the release has, and then store an on-demand tablet's edit that keeps it.
func TestReleaseSuppliesMissingContent(t *testing.T) {
	t.Parallel()
	f := startFleet(t)
	hubs, holder, tablet := f.nodes[:2], f.getNode("tablet-1"), f.getNode("tablet-2")
	for _, depot := range f.nodes[2:4] {
		require.NoError(t, depot.Stop(t.Context()))
	}
	f.nodes = []*cluster.Node{hubs[0], hubs[1], holder, tablet}
	holder.Config.Links[0].Upstreams = []string{hubs[0].URL()}
	require.NoError(t, holder.Restart(t.Context()))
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
	waitForOrder(holder, nil)
	require.NoError(t, holder.Client().SetOnline(t.Context(), false))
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
	require.NoError(t, holder.Client().SetOnline(t.Context(), true))
	for _, n := range f.nodes {
		waitForOrder(n, "done")
		require.WaitUntil(t, n.Name+" has the photo", func() bool { return f.checkPhoto(n, "order", content) == nil })
	}
}

// Only tablet-2 runs the release. It reads both channels, and tablet-1 uploads a digest without its content.
func TestReleaseSuppliesNoContentOfAnotherDocument(t *testing.T) {
	t.Parallel()
	f := startFleet(t)
	tablet, content := f.getNode("tablet-1"), generateBytes(1000)
	for _, n := range f.nodes[:len(f.nodes)-1] {
		n.Binary = currentBinary
		require.NoError(t, n.Restart(t.Context()))
	}
	putContent := func(n *cluster.Node, id, channel string) {
		f.sendRequest(n, http.MethodPut, "/"+database+"/"+id, map[string]any{
			"channels": []string{channel}, "_attachments": map[string]any{"photo": map[string]any{"data": content}},
		}, nil)
	}
	putContent(f.getNode("tablet-2"), "foreign", otherChannel)
	require.NoError(t, tablet.Client().SetOnline(t.Context(), false))
	putContent(tablet, "own", sharedChannel)
	require.NoError(t, tablet.Stop(t.Context()))
	s, err := store.Open(store.Options{Directory: tablet.Config.Data, Profile: store.ProfileTablet})
	require.NoError(t, err)
	orders, err := s.Database(database)
	require.NoError(t, err)
	require.NoError(t, orders.EvictAttachments(t.Context(), 0, 0, func(string, uint64) bool { return true }))
	require.NoError(t, s.Close())
	require.NoError(t, tablet.Restart(t.Context()))
	require.NoError(t, tablet.Client().SetOnline(t.Context(), true))
	require.WaitUntil(t, "tablet-2 has or defers the document", func() bool {
		var status json.RawMessage
		client := f.getNode("tablet-2").Client()
		return client.DoJSON(t.Context(), http.MethodGet, "/"+database+"/own", nil, nil) == nil ||
			client.DoJSON(t.Context(), http.MethodGet, "/"+database+"/_sync_status", nil, &status) == nil && bytes.Contains(status, []byte("content of an attachment is missing"))
	})
	require.NoError(t, f.getNode("tablet-2").Restart(t.Context())) // The hub asks each new session.

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if cluster.WaitUntil(ctx, func() error { return f.checkPhoto(tablet, "own", content) }) == nil {
		t.Error("tablet-1 reads the photo of another channel")
	}
}
