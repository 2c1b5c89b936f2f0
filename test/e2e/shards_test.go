package e2e

import (
	"fmt"
	"testing"

	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/test/clustertest"
	"github.com/portmere/coppice/test/require"
)

func TestShardedClusterSyncsAndKeepsItsShardCount(t *testing.T) {
	t.Parallel()
	c := clustertest.New(t)
	fleet, err := c.AddFleet(cluster.Topology{Database: database, HubCount: 2, GatewayCount: 2, ShardCount: 3, DepotCount: 1, TabletCount: 1, RevsLimit: revsLimit})
	require.NoError(t, err)
	require.NoError(t, c.Start(t.Context()))
	var documents []*cluster.TrackedDocument
	for index := range 12 {
		documents = append(documents, newDocument(fmt.Sprint("order-", index)))
		extendDocument(t, documents[index], fleet.Tablets[0], "", 2)
	}
	waitUntilConverged(t, documents, c.Nodes()...)

	for _, n := range []*cluster.Node{fleet.Hubs[0], fleet.Gateways[0]} {
		require.NoError(t, n.Kill())
		n.Config.Shards.Count = 4
		expectText(t, fmt.Sprint(n.Start(t.Context())), "was filled with 3 shards")
		_ = n.Kill() // It reports the exit.
	}
}
