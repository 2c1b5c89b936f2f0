package security_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/shard"
	"github.com/portmere/coppice/test/clustertest"
	"github.com/portmere/coppice/test/require"
)

const shardCount = 4

// shardedFleet has two pairs of hubs, of which the first holds the even shards, and two pairs of gateways. tablet1 (crew-1) syncs
// through depot with the first pair, and tablet2 (crew-2) directly with the second. Even indexes are in the region east.
type shardedFleet struct {
	*securedFleet
	hubs, gateways []*cluster.Node
	// ids holds a document id of each shard.
	ids [shardCount]string
}

func startShardedFleet(t *testing.T) *shardedFleet {
	t.Helper()
	t.Parallel()
	f := &shardedFleet{securedFleet: &securedFleet{t: t, cluster: clustertest.New(t), directory: filepath.Join(t.TempDir(), "fleet")}}
	t.Cleanup(f.killNodes)
	f.depot, f.tablet1, f.tablet2 = f.addNode("depot-1", "depot"), f.addNode("tablet-1", "tablet"), f.addNode("tablet-2", "tablet")
	list := fmt.Sprintf(`name,role,address,region,gateway,upstream,read,write
depot-1,depot,%s,,pair-0,,crew-1,*
tablet-1,,,,,depot-1,crew-1,crew-1
tablet-2,,,,pair-1,,crew-2,crew-2
`, f.depot.Config.Listen)
	arguments := []string{"fleet", "init", f.directory, "--database", databaseName, "--list", "-", "--shards", fmt.Sprint(shardCount)}
	for index := range 4 {
		hub, gateway, region := f.addNode(fmt.Sprint("hub-", index+1), "hub"), f.addNode(fmt.Sprint("gateway-", index+1), "gateway"), cluster.Regions[index%2]
		f.hubs, f.gateways, arguments = append(f.hubs, hub), append(f.gateways, gateway), append(arguments, "--hub", region+"="+hub.Config.Listen)
		list += fmt.Sprintf("%s,gateway,%s,%s,pair-%d,,,\n", gateway.Name, gateway.Config.Listen, region, index/2)
	}
	runCLI(t, list, arguments...)
	for _, n := range f.cluster.Nodes() {
		f.loadGeneratedConfig(n)
	}
	for index := range 100 {
		id := fmt.Sprint("order-", index)
		f.ids[shard.ComputeIndex(id, shardCount)] = id
	}
	require.NoError(t, f.cluster.Start(t.Context()))
	for _, n := range f.gateways {
		f.waitForSyncStatus(n, func(status node.SyncStatus) bool { return status.CaughtUp })
	}
	return f
}

// createDocuments returns the revisions of f.ids, once tablet1 holds them.
func (f *shardedFleet) createDocuments() (revisions [shardCount]string) {
	for index, id := range f.ids {
		revisions[index] = f.putDocument(f.hubs[0], id, "", "created", "crew-1")
		f.waitForLeaves(f.tablet1, id, revisions[index])
	}
	return revisions
}

func expectStatusCode(t *testing.T, c *client.Client, method, path string, body any, expected int) {
	t.Helper()
	if err := c.DoJSON(t.Context(), method, path, body, nil); remote.GetStatusCode(err) != expected {
		t.Errorf("%s %s on %s returned %v, expected status %d", method, path, c.URL(), err, expected)
	}
}

func TestAnyShardedHubAnswersByIDWithTheCallersGrants(t *testing.T) {
	f := startShardedFleet(t)
	revisions := f.createDocuments()
	for _, hub := range f.hubs {
		member, outsider := f.newClient(hub, client.Options{Token: f.readToken(f.tablet1)}), f.newClient(hub, client.Options{Token: f.readToken(f.tablet2)})
		for index, id := range f.ids {
			f.waitForLeaves(hub, id, revisions[index])
			require.NoError(t, member.DoJSON(t.Context(), http.MethodGet, "/orders/"+id, nil, nil))
			expectStatusCode(t, outsider, http.MethodGet, "/orders/"+id, nil, http.StatusNotFound)
			expectStatusCode(t, outsider, http.MethodPut, "/orders/"+id+"?rev="+revisions[index], map[string]any{"channels": []string{"crew-2"}}, http.StatusForbidden)
		}
	}
	for _, id := range []string{"a/b", "a|b", "a b+c", "100%", "ü?#"} {
		f.waitForLeaves(f.hubs[2], id, f.putDocument(f.hubs[0], id, "", "escaped", "crew-1"))
	}
	expectStatusCode(t, f.hubs[0].Client(), http.MethodGet, "/orders$0/"+f.ids[2], nil, http.StatusMisdirectedRequest)
	expectStatusCode(t, f.hubs[0].Client(), http.MethodPost, "/orders$0", map[string]any{"_id": f.ids[2]}, http.StatusMisdirectedRequest)
}

func TestUnreachableShardGives503(t *testing.T) {
	f := startShardedFleet(t)
	revisions := f.createDocuments()
	f.waitForLeaves(f.hubs[1], f.ids[1], revisions[1])
	for _, interrupt := range []func() error{f.hubs[2].Pause, f.hubs[2].Kill} {
		require.NoError(t, interrupt())
		// SIGSTOP takes effect asynchronously.
		require.WaitUntil(t, "the hub stops answering", func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			return f.hubs[2].Client().DoJSON(ctx, http.MethodGet, "/", nil, nil) != nil
		})
		expectStatusCode(t, f.hubs[0].Client(), http.MethodGet, "/orders/"+f.ids[1], nil, http.StatusServiceUnavailable)
		f.waitForLeaves(f.hubs[0], f.ids[0], revisions[0])
	}
	// The gateways use the other replica.
	f.waitForLeaves(f.hubs[1], f.ids[1], f.putDocument(f.tablet1, f.ids[1], revisions[1], "edited", "crew-1"))
}

func TestAttachmentsAndDeletionsCrossEveryShard(t *testing.T) {
	f := startShardedFleet(t)
	revisions, content := f.createDocuments(), strings.Repeat("photo", 100_000)
	for index, id := range f.ids {
		path := "/orders/" + id + "/photo"
		response, err := f.hubs[0].Client().Do(t.Context(), http.MethodPut, path+"?rev="+revisions[index], "text/plain", strings.NewReader(id+content))
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		winner, err := f.hubs[0].Client().GetWinner(t.Context(), databaseName, id)
		require.NoError(t, err)
		for _, n := range []*cluster.Node{f.tablet1, f.hubs[3]} {
			f.waitForLeaves(n, id, winner.Revision)
			response, err = n.Client().Do(t.Context(), http.MethodGet, path, "", nil)
			require.NoError(t, err)
			if actual, err := io.ReadAll(response.Body); err != nil || string(actual) != id+content {
				t.Errorf("%s returned %d bytes of %s and error %v, expected the uploaded content", n.Name, len(actual), path, err)
			}
			require.NoError(t, response.Body.Close())
		}
		_, err = f.tablet1.Client().DeleteDocument(t.Context(), databaseName, id, winner.Revision)
		require.NoError(t, err)
		f.waitForLeaves(f.hubs[3], id)
	}
}

// The depot has removed each order when the edit arrives, so the edit travels as a pending record.
// Behind two relays the tablet may keep the order afterwards, also without shards; see journal/shards.md.
func TestLateEditFollowsAMoveToAnotherGatewayPair(t *testing.T) {
	f := startShardedFleet(t)
	revisions := f.createDocuments()
	f.setOnline(f.tablet1, false)
	var edits, moves [shardCount]string
	for index, id := range f.ids {
		edits[index] = f.putDocument(f.tablet1, id, revisions[index], "late", "crew-1")
		moves[index] = f.putDocument(f.hubs[0], id, revisions[index], "moved", "crew-2")
		f.waitForLeaves(f.depot, id)
	}
	f.setOnline(f.tablet1, true)
	for index, id := range f.ids {
		f.waitForLeaves(f.tablet2, id, edits[index], moves[index])
	}
	for _, n := range []*cluster.Node{f.tablet1, f.depot, f.gateways[0], f.gateways[1]} {
		f.waitForSyncStatus(n, func(status node.SyncStatus) bool { return status.CaughtUp })
	}
}

func TestGatewayKeepsEditsOfAShardWhoseReplicasAreDown(t *testing.T) {
	f := startShardedFleet(t)
	revisions := f.createDocuments()
	f.waitForLeaves(f.gateways[1], f.ids[1], revisions[1])
	require.NoError(t, f.hubs[2].Kill())
	require.NoError(t, f.hubs[3].Kill())
	gateway := f.gateways[0]
	stranded := f.putDocument(gateway, f.ids[1], revisions[1], "edited", "crew-1")
	f.waitForLeaves(f.hubs[0], f.ids[0], f.putDocument(gateway, f.ids[0], revisions[0], "edited", "crew-1"))
	require.NoError(t, gateway.Stop(t.Context())) // After a crash, the status also counts the downloads of the last second.
	require.NoError(t, gateway.Start(t.Context()))
	f.waitForSyncStatus(gateway, func(status node.SyncStatus) bool { return status.PendingEdits == 1 && !status.CaughtUp })
	require.NoError(t, f.cluster.Start(t.Context()))
	f.waitForLeaves(f.gateways[1], f.ids[1], stranded)
}

func TestEmptyGatewayAwaitsEveryShard(t *testing.T) {
	f := startShardedFleet(t)
	revisions, gateway := f.createDocuments(), f.gateways[1]
	for _, n := range []*cluster.Node{f.hubs[2], f.hubs[3], gateway} {
		require.NoError(t, n.Kill())
	}
	require.NoError(t, os.RemoveAll(gateway.Config.Data))
	// The second start finds the documents of the reachable shards on disk.
	for range 2 {
		require.NoError(t, gateway.Kill())
		require.NoError(t, gateway.Launch())
		clustertest.WaitUntil(t, func() error {
			return gateway.Client().DoJSON(t.Context(), http.MethodGet, "/orders/_sync_status", nil, nil)
		})
		for deadline := time.Now().Add(3 * time.Second); time.Now().Before(deadline) && !t.Failed(); time.Sleep(50 * time.Millisecond) {
			expectStatusCode(t, gateway.Client(), http.MethodGet, "/orders/"+f.ids[1], nil, http.StatusServiceUnavailable)
		}
	}
	require.NoError(t, f.cluster.Start(t.Context()))
	require.NoError(t, gateway.WaitUntilReady(t.Context()))
	for index, id := range f.ids {
		f.waitForLeaves(gateway, id, revisions[index])
	}
}

func TestGatewayConfirmsOnlyWhatBothRegionsHold(t *testing.T) {
	f := startShardedFleet(t)
	revisions, gateway := f.createDocuments(), f.gateways[0]
	isCovered := func() bool {
		var info struct {
			UpdateSequence string `json:"update_seq"`
		}
		var report struct {
			IsCovered bool `json:"covered"`
		}
		require.NoError(t, gateway.Client().DoJSON(t.Context(), http.MethodGet, "/orders", nil, &info))
		sequence, _, _ := strings.Cut(info.UpdateSequence, "-")
		require.NoError(t, gateway.Client().DoJSON(t.Context(), http.MethodGet, "/orders/_attachment?report="+sequence, nil, &report))
		return report.IsCovered
	}
	// The links of the other shards have nothing to upload, and must still advance.
	f.putDocument(gateway, f.ids[0], revisions[0], "edited", "crew-1")
	require.WaitUntil(t, "the gateway reports two copies", isCovered)

	require.NoError(t, f.hubs[3].Kill())
	f.waitForLeaves(f.hubs[0], f.ids[1], f.putDocument(gateway, f.ids[1], revisions[1], "edited", "crew-1"))
	for deadline := time.Now().Add(2 * time.Second); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if isCovered() {
			t.Fatalf("%s reports two copies of %s, but %s is down", gateway.Name, f.ids[1], f.hubs[3].Name)
		}
	}
	require.NoError(t, f.cluster.Start(t.Context()))
	require.WaitUntil(t, "the gateway reports two copies again", isCovered)
}

func TestOnlyAHubOrAdminMayForwardAShardRequest(t *testing.T) {
	f := startShardedFleet(t)
	f.createDocuments()
	for _, n := range []*cluster.Node{f.tablet2, f.depot, f.gateways[0]} {
		for _, route := range []string{"GET /orders/" + f.ids[0], "GET /orders/_quarantine", "POST /orders/_compact", "POST /_shards/state"} {
			method, path, _ := strings.Cut(route, " ")
			request, err := http.NewRequestWithContext(t.Context(), method, f.hubs[0].URL()+path, nil)
			require.NoError(t, err)
			request.Header = http.Header{"Authorization": {"Bearer " + f.readToken(n)}, "X-Coppice-Shard-Scope": {"e30"}}
			tlsConfig, err := f.hubs[0].Config.TLS.LoadClientConfig()
			require.NoError(t, err)
			response, err := (&http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}).RoundTrip(request)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			if response.StatusCode != http.StatusForbidden {
				t.Errorf("%s with a scope and the token of %s returned %d, expected 403", route, n.Name, response.StatusCode)
			}
		}
	}
}
