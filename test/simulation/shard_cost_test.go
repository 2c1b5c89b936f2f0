package simulation

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/shard"
	"github.com/portmere/coppice/test/simulation/simnet"
)

// createDocuments writes count documents at interval, whose ids start with idPrefix and belong to target. It returns the last id.
func (s *authServer) createDocuments(t *testing.T, idPrefix string, target shard.Shard, count int, interval time.Duration) (id string) {
	t.Helper()
	for index := 0; count > 0; index++ {
		if id = fmt.Sprint(idPrefix, index); target.Contains(id) {
			if status, reply := s.sendRequest("", http.MethodPut, "/orders/"+id, `{"channels":["crew0"]}`); status != http.StatusCreated {
				t.Fatalf("%s answers %d %s to PUT %s, expected 201", s.name, status, reply, id)
			}
			count--
			time.Sleep(interval)
		}
	}
	return id
}

func (s *authServer) countCommits() int { return int(s.process.node.Store().Statistics().CommitCount) }

// startStorm lets the first tablet open 5 sessions a second at the first gateway.
func (f *shardFleet) startStorm(t *testing.T) (stop func()) {
	// A one-shot sync begins with the server of the continuous session, which may have failed over while the gateways started.
	server := f.servers[len(f.hubs)+len(f.gateways)]
	server.losePower()
	server.link.Upstreams = server.link.Upstreams[:1]
	server.startProcess()
	tablet, stopping, stopped := server.process.node, make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		for {
			select {
			case <-time.After(200 * time.Millisecond):
				_, _ = tablet.Sync(t.Context(), databaseName, nil) // Only the arrival matters.
			case <-stopping:
				return
			}
		}
	}()
	time.Sleep(3 * time.Second)
	return func() { close(stopping); <-stopped }
}

func TestHubBatchesItsPagesOnlyWhileAGatewayIsBusy(t *testing.T) {
	runShardScenario(t, func(t *testing.T, f *shardFleet) {
		hub, peer := f.hubs[0], f.hubs[1]
		stopStorm := f.startStorm(t)
		hub.createDocuments(t, "early", shard.Shard{}, 1, time.Second)
		initialCount := peer.countCommits()
		id := hub.createDocuments(t, "busy", shard.Shard{}, 200, 20*time.Millisecond)
		if count := peer.countCommits() - initialCount; count > 100 {
			t.Errorf("%s made %d commits for 200 writes in 4 s, expected at most 100", peer.name, count)
		}
		time.Sleep(time.Second)
		f.gateways[1].requireReply(t, "", "GET /orders/"+id, http.StatusOK, "crew0")

		// The hub fails while it delays a page, and the scenario ends with a comparison of all nodes.
		hub.createDocuments(t, "interrupted", shard.Shard{}, 10, time.Millisecond)
		hub.losePower()
		f.gateways[0].createDocuments(t, "rerouted", shard.Shard{}, 10, 100*time.Millisecond)
		stopStorm()
		f.startServers()
		time.Sleep(5 * time.Minute)
		id = hub.createDocuments(t, "idle", shard.Shard{}, 3, 10*time.Millisecond)
		f.gateways[1].requireReply(t, "", "GET /orders/"+id, http.StatusOK, "crew0")
	})
}

func TestCommitsOfOneShardCauseFewPagesOfAnother(t *testing.T) {
	c := configuration{ShardCount: 2, Network: simnet.Options{MinimumLatency: 10 * time.Millisecond}}
	runConfiguredShardScenario(t, c, func(t *testing.T, f *shardFleet) {
		time.Sleep(time.Minute)
		gateway, otherHub := f.gateways[0], f.hubs[2]
		initialCount := otherHub.countCommits()
		gateway.createDocuments(t, "unacknowledged", shard.Shard{Index: 1, Count: 2}, 1, time.Millisecond)
		gateway.createDocuments(t, "stream", shard.Shard{Index: 0, Count: 2}, 200, 5*time.Millisecond)
		if count := otherHub.countCommits() - initialCount; count > 20 {
			t.Errorf("%s made %d commits during 200 writes to a shard that it does not hold, expected at most 20", otherHub.name, count)
		}
		time.Sleep(3 * time.Second)
		if status, err := gateway.process.node.SyncStatus(databaseName); err != nil || !status.CaughtUp || status.PendingEdits > 0 {
			t.Errorf("SyncStatus() = %+v, %v, expected a gateway that has caught up", status, err)
		}
	})
}

func TestStandbySyncsOfAGatewayFollowTheChangesOfEachShard(t *testing.T) {
	runConfiguredShardScenario(t, configuration{ShardCount: 2}, func(t *testing.T, f *shardFleet) {
		f.gateways[0].createDocuments(t, "initial", shard.Shard{}, 520, 0)
		time.Sleep(5 * time.Minute)
		// The second gateway's links have their standbys at the hubs 0 and 2.
		readStatistics := func() node.Statistics { return f.hubs[0].process.node.Statistics() }
		initial := readStatistics()
		f.gateways[0].createDocuments(t, "first", shard.Shard{}, 300, 10*time.Millisecond)
		time.Sleep(time.Minute)
		if count := readStatistics().Sessions - initial.Sessions; count != 0 {
			t.Errorf("%d standby syncs after 150 changes of each shard, expected none", count)
		}
		f.gateways[0].createDocuments(t, "second", shard.Shard{}, 220, 0)
		time.Sleep(400 * time.Millisecond) // The writes are acknowledged, and the sync waits at least 500 ms.
		initial = readStatistics()
		time.Sleep(time.Minute)
		final := readStatistics()
		if count, byteCount := final.Sessions-initial.Sessions, final.BytesSent-initial.BytesSent; count != 1 || byteCount > 12_000 {
			t.Errorf("%d standby syncs after 260 changes of each shard, and %d bytes sent, expected 1 and at most 12000, which excludes pushed states", count, byteCount)
		}
	})
}
