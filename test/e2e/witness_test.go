package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"testing"

	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/test/clustertest"
	"github.com/portmere/coppice/test/require"
)

// launchWithoutWitness starts a hub whose peers and depots are down, and waits until it gives that as its only reason to refuse clients.
func launchWithoutWitness(t *testing.T, hub *cluster.Node) {
	t.Helper()
	require.NoError(t, hub.Launch())
	clustertest.WaitUntil(t, func() error {
		return requireText(fmt.Sprint(hub.Client().DoJSON(t.Context(), http.MethodGet, "/_up", nil, nil)), "waits for another hub or a depot")
	})
}

func TestRestartedHubServesOnceADepotHasUploaded(t *testing.T) {
	t.Parallel()
	c, fleet := addFleet(t, 2, 1, 0)
	require.NoError(t, c.Start(t.Context()))
	hub, depot := fleet.Hubs[0], fleet.Depots[0]
	runOnNode(t, hub, 0, "put", database, "order", "{}")
	require.NoError(t, fleet.Hubs[1].Kill())
	clustertest.WaitUntil(t, func() error { return requireText(runOnNode(t, hub, 0, "devices", database), " depot ") })
	require.NoError(t, errors.Join(depot.Kill(), hub.Kill()))

	launchWithoutWitness(t, hub)
	expectText(t, runOnNode(t, hub, 6, "get", database, "order"), "override-recovery")
	require.NoError(t, depot.Start(t.Context()))
	clustertest.WaitUntil(t, func() error { return hub.Client().DoJSON(t.Context(), http.MethodGet, "/orders/order", nil, nil) })
}

func TestHubOnAVolumeSnapshotRegainsAMoveFromItsDepot(t *testing.T) {
	t.Parallel()
	c, fleet := addFleet(t, 1, 1, 0)
	require.NoError(t, c.Start(t.Context()))
	hub, depot, snapshot := fleet.Hubs[0], fleet.Depots[0], t.TempDir()
	order := &cluster.TrackedDocument{Database: database, ID: "order", Channels: []string{"former-crew"}}
	created := extendDocument(t, order, hub, "", 1)
	clustertest.WaitUntil(t, func() error { return requireText(runOnNode(t, hub, 0, "devices", database), " depot ") })
	require.NoError(t, hub.Kill())
	require.NoError(t, os.CopyFS(snapshot, os.DirFS(hub.Config.Data)))
	require.NoError(t, hub.Start(t.Context()))
	order.Channels = []string{"crew-1", "depot-1"}
	extendDocument(t, order, hub, created, 1)
	waitUntilConverged(t, []*cluster.TrackedDocument{order}, depot)

	require.NoError(t, hub.Kill())
	require.NoError(t, os.RemoveAll(hub.Config.Data))
	require.NoError(t, os.CopyFS(hub.Config.Data, os.DirFS(snapshot)))
	require.NoError(t, hub.Start(t.Context()))
	require.NoError(t, order.Verify(t.Context(), hub))
}
