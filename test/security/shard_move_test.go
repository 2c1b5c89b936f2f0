package security_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/internal/config"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/shard"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/clustertest"
	"github.com/portmere/coppice/test/require"
)

// addHub runs `fleet add` and starts the hub.
func (f *shardedFleet) addHub(region string) *cluster.Node {
	f.t.Helper()
	hub := f.addNode(fmt.Sprint("hub-", len(f.hubs)+1), "hub")
	f.runOn(f.hubs[1], fmt.Sprintf("name,role,address,region,read,write\n%s,hub,%s,%s,,\n", hub.Name, hub.Config.Listen, region), "fleet", "add", f.directory, "--list", "-")
	f.loadGeneratedConfig(hub)
	require.NoError(f.t, hub.Start(f.t.Context()))
	f.hubs = append(f.hubs, hub)
	return hub
}

// waitForReplicas waits until hub reports the replicas of shard index as expected, each like "hub-1 active".
func (f *shardedFleet) waitForReplicas(hub *cluster.Node, index int, expected ...string) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, func() error {
		var status node.ShardStatus
		err := hub.Client().DoJSON(f.t.Context(), http.MethodGet, "/_shards", nil, &status)
		var actual []string
		for _, replica := range status.Replicas {
			if replica.Shard == index {
				actual = append(actual, fmt.Sprint(replica.Hub, " ", replica.State))
			}
		}
		if err == nil && !slices.Equal(actual, expected) {
			err = fmt.Errorf("the status is %+v, expected the replicas %q of shard %d", status, expected, index)
		}
		return err
	})
}

// startWriters creates documents on each of nodes, and reads each back from the same node. The returned function stops them, and
// returns the revisions of the confirmed writes by id.
func (f *shardedFleet) startWriters(nodes ...*cluster.Node) (stop func() map[string]string) {
	ctx, cancel := context.WithCancel(f.t.Context())
	var group sync.WaitGroup
	var mutex sync.Mutex
	revisions := map[string]string{}
	for _, n := range nodes {
		c := n.Client()
		group.Go(func() {
			for index := 0; notify.Sleep(ctx, 10*time.Millisecond); index++ {
				id := fmt.Sprint(n.Name, "-", index)
				revision, err := c.PutDocument(ctx, databaseName, id, "", map[string]any{"channels": []string{"crew-1"}})
				if err != nil {
					continue
				}
				mutex.Lock()
				revisions[id] = revision
				mutex.Unlock()
				if _, err := c.GetWinner(ctx, databaseName, id); remote.GetStatusCode(err) == http.StatusNotFound {
					f.t.Errorf("%s confirmed %s, and then answered %v", n.Name, id, err)
				}
			}
		})
	}
	stop = func() map[string]string {
		cancel()
		group.Wait()
		return revisions
	}
	f.t.Cleanup(func() { stop() })
	return stop
}

func (f *shardedFleet) expectDocuments(revisions map[string]string, nodes ...*cluster.Node) {
	f.t.Helper()
	if len(revisions) == 0 {
		f.t.Error("no write was confirmed")
	}
	for _, n := range nodes {
		for id, revision := range revisions {
			f.waitForLeaves(n, id, revision)
		}
	}
}

func TestHubsAreAddedDrainedAndRemovedUnderLoad(t *testing.T) {
	f := startShardedFleet(t)
	require.NoError(t, f.hubs[0].Client().DoJSON(t.Context(), http.MethodPut, "/orders/_local/checkpoint", map[string]any{"position": 7}, nil))
	require.NoError(t, f.hubs[0].Client().DoJSON(t.Context(), http.MethodPut, "/orders/_revs_limit", 77, nil))
	stopWriters := f.startWriters(f.hubs[2], f.hubs[1], f.tablet1)
	east, west := f.addHub("east"), f.addHub("west")
	f.runOn(west, "", "shard", "rebalance")
	output := f.runOn(f.hubs[1], "", "shard", "drain", "hub-1", "--wait")
	if !strings.Contains(output, "draining") {
		t.Errorf("shard drain printed %q, expected a draining hub", output)
	}
	f.runOn(east, "", "shard", "remove-hub", "hub-1")
	require.NoError(t, f.hubs[0].Kill())
	f.expectDocuments(stopWriters(), east, west, f.tablet1, f.gateways[1])
	require.NoError(t, east.Client().DoJSON(t.Context(), http.MethodGet, "/orders/_local/checkpoint", nil, nil))
	var revsLimit int
	if err := east.Client().DoJSON(t.Context(), http.MethodGet, "/orders/_revs_limit", nil, &revsLimit); revsLimit != 77 {
		t.Errorf("the revs_limit is %d with the error %v, expected 77", revsLimit, err)
	}

	// These start from seeds that no longer describe the fleet.
	for _, n := range []*cluster.Node{f.gateways[1], f.hubs[2]} {
		require.NoError(t, n.Kill())
		require.NoError(t, os.RemoveAll(n.Config.Data))
		require.NoError(t, n.Start(t.Context()))
	}
	f.expectDocuments(stopWriters(), f.gateways[1], f.hubs[2])
}

func TestMoveResumesAfterKills(t *testing.T) {
	f := startShardedFleet(t)
	stopWriters := f.startWriters(f.hubs[2], f.tablet1)
	source, partner, target := f.hubs[0], f.hubs[1], f.addHub("east")
	require.NoError(t, partner.Kill())
	f.runOn(source, "", "shard", "move", databaseName, "0", source.Name, target.Name)
	f.waitForReplicas(target, 0, "hub-1 active", "hub-2 active", "hub-5 joining")
	require.NoError(t, target.Client().DoJSON(t.Context(), http.MethodGet, "/_up", nil, nil))

	// Only the source holds its latest writes while the target catches up.
	require.NoError(t, source.Kill())
	require.NoError(t, target.Kill())
	for _, n := range []*cluster.Node{partner, target} {
		require.NoError(t, n.Launch())
	}
	require.NoError(t, partner.WaitUntilReady(t.Context()))
	require.NoError(t, f.cluster.Start(t.Context()))
	f.waitForReplicas(target, 0, "hub-2 active", "hub-5 active")
	f.expectDocuments(stopWriters(), target, partner, f.tablet1)
}

func TestRestoredReplicaIsDeletedOnlyWhenTwoOthersHoldIt(t *testing.T) {
	f := startShardedFleet(t)
	source, partner, target, backupPath := f.hubs[0], f.hubs[1], f.hubs[2], t.TempDir()+"/backup"
	f.createDocuments()
	// Only the backup will hold this document, which no gateway subscribes to.
	id := "unique"
	for shard.ComputeIndex(id, shardCount) != 0 {
		id += "0"
	}
	require.NoError(t, partner.Kill())
	revision := f.putDocument(source, id, "", "unique", "archive")
	f.runOn(source, "", "backup", backupPath)
	require.NoError(t, source.Kill())
	require.NoError(t, os.RemoveAll(source.Config.Data))
	require.NoError(t, partner.Start(t.Context()))
	f.runOn(partner, "", "shard", "remove-hub", source.Name, "--force")
	f.waitForReplicas(target, 0, "hub-2 active", "hub-3 active")
	f.waitForLeaves(target, id)

	require.NoError(t, partner.Kill())
	f.runOn(source, "", "restore", backupPath)
	require.NoError(t, source.Launch())
	f.waitForLeaves(target, id, revision)
	listReplicas := func() (replicas []node.ReplicaStatus) {
		require.NoError(t, source.Client().DoJSON(t.Context(), http.MethodGet, node.ReplicasPath, nil, &replicas))
		return replicas
	}
	require.WaitUntil(t, "both replicas await hub-2", func() bool {
		replicas := listReplicas()
		return len(replicas) == 2 && strings.Contains(replicas[0].Problem, `"hub-2"`) && strings.Contains(replicas[1].Problem, `"hub-2"`)
	})
	require.NoError(t, partner.Start(t.Context()))
	require.WaitUntil(t, "hub-1 has deleted its replicas", func() bool { return len(listReplicas()) == 0 })
	f.waitForLeaves(partner, id, revision)
}

func TestFleetIsRestoredFromTheBackupsOfOneRegion(t *testing.T) {
	f := startShardedFleet(t)
	f.runOn(f.hubs[0], "", "shard", "move", databaseName, "0", "hub-1", "hub-3", "--wait")
	var revisions [shardCount]string
	for index, id := range f.ids {
		revisions[index] = f.putDocument(f.hubs[0], id, "", "created", "archive")
	}
	east, directory := []*cluster.Node{f.hubs[0], f.hubs[2]}, t.TempDir()
	for _, hub := range east {
		f.runOn(hub, "", "backup", filepath.Join(directory, hub.Name))
	}
	for _, n := range slices.Concat(f.hubs, f.gateways) {
		require.NoError(t, n.Kill())
		require.NoError(t, os.RemoveAll(n.Config.Data))
	}
	for _, hub := range east {
		f.runOn(hub, "", "restore", filepath.Join(directory, hub.Name))
		f.runOn(hub, "", "check")
	}
	for _, n := range slices.Concat(f.hubs, f.gateways) { // A restored hub awaits a gateway.
		require.NoError(t, n.Launch())
	}
	require.NoError(t, f.hubs[3].WaitUntilReady(t.Context()))
	for index, id := range f.ids {
		winner, err := f.hubs[3].Client().GetWinner(t.Context(), databaseName, id)
		if remote.GetStatusCode(err) != http.StatusServiceUnavailable && (err != nil || winner.Revision != revisions[index]) {
			t.Errorf("%s is %+v with the error %v, expected revision %s", id, winner, err, revisions[index])
		}
		f.waitForLeaves(f.hubs[3], id, revisions[index])
	}
	f.waitForReplicas(f.hubs[1], 0, "hub-2 active", "hub-3 active")
	f.waitForLeaves(f.hubs[1], "later", f.putDocument(f.tablet1, "later", "", "created", "crew-1"))

	hub := f.hubs[0]
	require.NoError(t, hub.Kill())
	hub.Config.Shards, hub.Config.Region = config.Shards{}, ""
	if err := hub.Start(t.Context()); !strings.Contains(fmt.Sprint(err), "is shard 2 of 4") {
		t.Errorf("without [shards], the start returned %v, expected a refusal", err)
	}
	_ = hub.Kill() // It reports the exit.
}

func TestMoveCarriesRetainedAttachments(t *testing.T) {
	f := startShardedFleet(t)
	source, content := f.hubs[0], "a removed photo"
	sha := sha256.Sum256([]byte(content))
	path := fmt.Sprintf("/orders$0/_retained?key=%x%x%x&time=%d", "attachments/retained/", sha, f.ids[0], time.Now().Unix())
	response, err := source.Client().Do(t.Context(), http.MethodPut, path, "application/octet-stream", strings.NewReader(content))
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	f.runOn(source, "", "shard", "move", databaseName, "0", "hub-1", "hub-3", "--wait")
	for _, hub := range f.hubs[1:3] {
		var retentions []store.Retention
		err := hub.Client().DoJSON(t.Context(), http.MethodGet, "/orders$0/_attachment?retained_after=", nil, &retentions)
		if len(retentions) != 1 || retentions[0].IsLost || retentions[0].Length != int64(len(content)) {
			t.Errorf("%s retains %+v with the error %v, expected the attachment of %s", hub.Name, retentions, err, source.Name)
		}
	}

	// An override of the logical name covers every replica of a hub that awaits a witness.
	for _, n := range f.cluster.Nodes() {
		require.NoError(t, n.Kill())
	}
	require.NoError(t, f.hubs[2].Launch())
	clustertest.WaitUntil(t, func() error {
		return f.hubs[2].Client().DoJSON(t.Context(), http.MethodPost, "/orders/_override_recovery", nil, nil)
	})
	require.NoError(t, f.hubs[2].WaitUntilReady(t.Context()))
}
