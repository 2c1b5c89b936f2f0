package simulation

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/shard"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

// runShardScenario starts with one shard on hub0 and hub1, and afterwards requires the fleet to converge.
func runShardScenario(t *testing.T, scenario func(t *testing.T, f *shardFleet)) {
	t.Helper()
	runConfiguredShardScenario(t, configuration{ShardCount: 1}, scenario)
}

// runConfiguredShardScenario sets the topology of c.
func runConfiguredShardScenario(t *testing.T, c configuration, scenario func(t *testing.T, f *shardFleet)) {
	t.Helper()
	c.HubCount, c.HubTopology, c.DepotCount, c.TabletCount = 4, peerMesh, 2, 2
	bubbletest.Run(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 1))
		f := newShardFleet(newFleet(c, random), random)
		defer f.stopServers()
		scenario(t, f)
		f.startServers()
		if f.waitUntilSettled(); f.hasFailed() {
			t.Fatal(f.failure)
		}
	})
}

// expectRegionsServe requires that in each region a write passes from a hub to the gateway, and from there to the other hub.
func (f *shardFleet) expectRegionsServe(t *testing.T, idPrefix string) {
	t.Helper()
	for regionIndex, gateway := range f.gateways {
		route := []*authServer{f.hubs[regionIndex], gateway, f.hubs[regionIndex+2]}
		for index, writer := range route[:2] {
			path := fmt.Sprintf("/%s/%s-%s", databaseName, idPrefix, writer.name)
			if status, reply := writer.sendRequest("", http.MethodPut, path+"?w=2", `{"channels":["crew0"]}`); status != http.StatusAccepted {
				t.Fatalf("%s answers %d %s to PUT %s, expected 202", writer.name, status, reply, path)
			}
			route[index+1].requireReply(t, "", "GET "+path, http.StatusOK, "crew0")
		}
	}
}

func TestEachRegionServesAloneAndAfterRestarts(t *testing.T) {
	runShardScenario(t, func(t *testing.T, f *shardFleet) {
		defer f.blockRegions(false)()
		time.Sleep(time.Minute)
		f.expectRegionsServe(t, "partitioned")
		for _, s := range f.servers {
			s.losePower()
		}
		f.startServers()
		time.Sleep(2 * time.Minute)
		f.expectRegionsServe(t, "restarted")
	})
}

func TestJoiningReplicaConfirmsNoWrite(t *testing.T) {
	runShardScenario(t, func(t *testing.T, f *shardFleet) {
		f.hubs[0].losePower()
		if status, reply := f.hubs[1].sendRequest("", http.MethodPost, "/_shards/move", `{"database":"orders","shard":0,"from":"hub0","to":"hub2"}`); status != http.StatusOK {
			t.Fatalf("the move returned %d %s", status, reply)
		}
		time.Sleep(time.Minute)
		if status, reply := f.hubs[1].sendRequest("", http.MethodPut, "/orders/order0?w=2", `{"channels":["crew0"]}`); status != http.StatusAccepted {
			t.Errorf("a write with w=2 returned %d %s while the other region's active replica is down, expected 202", status, reply)
		}
	})
}

// Bug 1840. The other region removes the target of a move, and has not learned of the handover.
func TestShardLeavesAHubThatWasRemovedDuringItsHandover(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 1))
		f := newShardFleet(newFleet(configuration{ShardCount: 1, HubCount: 4, HubTopology: peerMesh, DepotCount: 2, TabletCount: 1}, random), random)
		defer f.stopServers()
		source, other, target, s := f.hubs[0], f.hubs[1], f.hubs[2], shard.Shard{Index: 0, Count: 1}
		source.putOrder(t, "early")
		unblockTarget := f.blockRoutes(f.replicas[:1], f.replicas[2:3], false)
		require.NoError(t, other.process.node.UpdateShardMap(func(m *shard.Map) (*shard.Map, error) { return m.Move(s.Index, source.name, target.name) }))
		time.Sleep(time.Minute)
		unblockRegions := f.blockRegions(false)
		unblockTarget()
		time.Sleep(time.Minute)
		if actual := source.process.node.GetShardMap().GetSlot(s, source.name).Hub; actual != target.name {
			t.Fatalf("%s serves the shard, expected %s", actual, target.name)
		}

		target.losePower()
		require.NoError(t, other.process.node.RemoveHub(t.Context(), target.name, true))
		unblockRegions()
		time.Sleep(2 * time.Minute)
		source.requireReply(t, "", "GET /orders/early", http.StatusOK, "")
		for _, hub := range []*authServer{source, other} {
			if state := hub.process.node.GetShardMap().GetReplicaState(s, source.name); state != shard.ReplicaActive {
				t.Errorf("the map of %s lists the replica on %s as %s, expected active", hub.name, source.name, state)
			}
		}
	})
}

func TestEveryShardLearnsOfAGatewaysFirstOnDemandClient(t *testing.T) {
	runConfiguredShardScenario(t, configuration{ShardCount: 4}, func(t *testing.T, f *shardFleet) {
		tablet := f.servers[len(f.servers)-1]
		tablet.losePower()
		tablet.link.OnDemand = true
		tablet.startProcess()
		time.Sleep(time.Minute)
		replicaCount := 0
		for _, hub := range f.hubs {
			for _, name := range hub.process.node.Store().DatabaseNames() {
				if database, err := hub.process.node.Store().Database(name); err == nil && database.HasOnDemandNodes() {
					replicaCount++
				}
			}
		}
		if replicaCount != 8 {
			t.Errorf("%d replicas retain removed attachments, expected 8", replicaCount)
		}
	})
}
