// Package e2e tests fleets of real processes through the HTTP API and the command line.
package e2e

import (
	"context"
	"testing"

	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/test/clustertest"
	"github.com/portmere/coppice/test/require"
)

const (
	database  = "orders"
	revsLimit = 100
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// addFleet returns a fleet that is not started yet.
func addFleet(t testing.TB, hubCount, depotCount, tabletCount int) (*cluster.Cluster, cluster.Fleet) {
	t.Helper()
	c := clustertest.New(t)
	fleet, err := c.AddFleet(cluster.Topology{
		Database: database, HubCount: hubCount, DepotCount: depotCount, TabletCount: tabletCount, RevsLimit: revsLimit,
	})
	require.NoError(t, err)
	return c, fleet
}

func startHub(t testing.TB) *cluster.Node {
	t.Helper()
	c, fleet := addFleet(t, 1, 0, 0)
	require.NoError(t, c.Start(t.Context()))
	return fleet.Hubs[0]
}

func newDocument(id string) *cluster.TrackedDocument {
	return &cluster.TrackedDocument{Database: database, ID: id, Channels: []string{"crew-1", "depot-1"}}
}

func extendDocument(t testing.TB, d *cluster.TrackedDocument, n *cluster.Node, parent string, editCount int) string {
	t.Helper()
	revision, err := d.Extend(t.Context(), n, parent, editCount)
	require.NoError(t, err)
	return revision
}

func waitUntilConverged(t testing.TB, documents []*cluster.TrackedDocument, nodes ...*cluster.Node) {
	t.Helper()
	for _, n := range nodes {
		for _, d := range documents {
			clustertest.WaitUntil(t, func() error { return d.Verify(t.Context(), n) })
		}
	}
}

// crashAndRestart kills every node with SIGKILL before it starts any again.
func crashAndRestart(t testing.TB, c *cluster.Cluster) {
	t.Helper()
	require.NoError(t, cluster.ForEach(t.Context(), c.Nodes(), func(_ context.Context, n *cluster.Node) error { return n.Kill() }))
	require.NoError(t, c.Start(t.Context()))
}
