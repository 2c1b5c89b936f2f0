package security_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/internal/httpapi"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/shard"
	"github.com/portmere/coppice/internal/store/layout"
	"github.com/portmere/coppice/test/require"
)

func (f *securedFleet) restartAsGateway(hub *cluster.Node) {
	directory := filepath.Join(f.directory, hub.Name)
	require.NoError(f.t, hub.Stop(f.t.Context()))
	require.NoError(f.t, os.Rename(filepath.Join(directory, "gateway.toml"), filepath.Join(directory, "coppice.toml")))
	f.loadGeneratedConfig(hub)
	require.NoError(f.t, hub.Start(f.t.Context()))
}

func TestTwoHubsBecomeGatewaysWhileTabletsSync(t *testing.T) {
	t.Parallel()
	f := &shardedFleet{securedFleet: startSecuredFleet(t)}
	revisions, records := map[string]string{}, map[string]string{}
	for index := range 200 {
		id := fmt.Sprint("order-", index)
		revisions[id] = f.putDocument(f.hub1, id, "", "created", "crew-1", "crew-2")
	}
	f.expectDocuments(revisions, f.tablet1, f.tablet2)
	require.NoError(t, f.putRetention(f.hub1.Client(), layout.RetainedPrefix, "order-7"))
	var refusedIDs []string
	for index := range 6 {
		id := fmt.Sprint("refused-", index)
		parent := f.putDocument(f.hub1, id, "", "open", "crew-1")
		f.waitForLeaves(f.tablet1, id, parent)
		records[id], refusedIDs = f.putPhoto(f.tablet1, id, parent, "pixels of "+id, "crew-2"), append(refusedIDs, id)
	}
	f.waitForQuarantine(f.hub2, refusedIDs...)
	// This tablet has synced with a hub directly, and is offline throughout.
	direct := f.tablet2
	direct.Config.Links[0].Upstreams, direct.Config.Links[0].Manual = []string{f.hub1.URL()}, true
	require.NoError(t, direct.Restart(t.Context()))
	syncDirectly := func() (byteCount int64) {
		var result struct {
			BytesReceived int64 `json:"bytes_received"`
			BytesSent     int64 `json:"bytes_sent"`
		}
		require.NoError(t, direct.Client().DoJSON(t.Context(), http.MethodPost, "/orders/_sync", nil, &result))
		return result.BytesReceived + result.BytesSent
	}
	syncDirectly()
	idleBytes := syncDirectly()

	stopWriters := f.startWriters(f.tablet1)
	arguments := []string{"fleet", "shard", f.directory, "--shards", fmt.Sprint(shardCount)}
	for index, region := range cluster.Regions {
		f.hubs = append(f.hubs, f.addNode(fmt.Sprint("hub-", index+3), "hub"))
		arguments = append(arguments, "--hub", region+"="+f.hubs[index].Config.Listen)
	}
	f.runOn(f.hub1, "", arguments...)
	for _, hub := range f.hubs {
		f.loadGeneratedConfig(hub)
	}
	require.NoError(t, f.cluster.Start(t.Context()))
	f.runOn(f.hubs[0], "", "shard", "list", "--wait")
	f.runOn(f.hub2, "", "credential", "issue", "late", "--database", databaseName, "--read", "crew-1")
	expectRefusals := func() {
		for _, path := range []string{"/orders", "/orders/on-the-last-hub", "/orders/_all_docs", "/orders/_changes"} {
			expectStatusCode(t, f.hubs[0].Client(), http.MethodGet, path, nil, http.StatusServiceUnavailable)
		}
		expectStatusCode(t, f.newClient(f.hubs[1], client.Options{Token: f.readToken(f.depot)}), http.MethodGet, "/orders$0/_all_docs", nil, http.StatusServiceUnavailable)
	}
	expectRefusals()
	f.restartAsGateway(f.hub1)
	revisions["on-the-last-hub"] = f.putDocument(f.hub2, "on-the-last-hub", "", "created", "crew-1")
	require.WaitUntil(t, "the shards await only hub-2", func() bool {
		var status node.ShardStatus
		return f.hubs[0].Client().DoJSON(t.Context(), http.MethodGet, "/_shards", nil, &status) == nil && slices.Equal(status.FormerHubs, []string{f.hub2.Name})
	})
	expectRefusals()
	f.restartAsGateway(f.hub2)
	for _, hub := range f.hubs { // The first answer of each region is complete.
		require.WaitUntil(t, hub.Name+" serves", func() bool { return hub.Client().DoJSON(t.Context(), http.MethodGet, "/orders", nil, nil) == nil })
		for id := range revisions {
			require.NoError(t, hub.Client().DoJSON(t.Context(), http.MethodGet, "/orders/"+id, nil, nil))
		}
	}

	for _, hub := range f.hubs {
		f.expectRetention(hub.Client(), "order-7")
	}
	f.expectDocuments(stopWriters(), f.hubs[0], f.hub1, f.hub2)
	f.expectDocuments(revisions, f.hubs[1], f.tablet1)
	_, err := f.newClient(f.hubs[1], client.Options{Token: f.readToken(f.tablet1)}).GetWinner(t.Context(), databaseName, "order-0")
	require.NoError(t, err)
	require.WaitUntil(t, "the new hubs know the credential late", func() bool {
		return f.hubs[0].Client().DoJSON(t.Context(), http.MethodDelete, "/_credentials/late", nil, nil) == nil
	})
	if byteCount := syncDirectly(); byteCount == 0 || byteCount > 2*idleBytes {
		t.Errorf("the first sync after the conversion took %d bytes, expected at most twice the %d of an idle one", byteCount, idleBytes)
	}
	for _, id := range refusedIDs {
		path := "/" + shard.Find(id, shardCount).QualifyName(databaseName) + "/_quarantine"
		var page httpapi.QuarantinePage
		require.WaitUntil(t, "the shard has the record of "+id, func() bool {
			return f.hubs[0].Client().DoJSON(t.Context(), http.MethodGet, path+"?document="+id, nil, &page) == nil && len(page.Rows) > 0
		})
		require.NoError(t, f.hubs[0].Client().DoJSON(t.Context(), http.MethodPost, path+"/"+page.Rows[0].ID+"/_release?accept_move=true", nil, nil))
		f.waitForLeaves(f.hub2, id, records[id])
	}
	for _, n := range []*cluster.Node{f.hub1, f.hub2, f.depot, f.tablet1} {
		f.waitForSyncStatus(n, func(status node.SyncStatus) bool { return status.CaughtUp })
	}

	// The former hubs give up their full access.
	for _, gateway := range []*cluster.Node{f.hub1, f.hub2} {
		f.installToken(gateway, f.runOn(f.hubs[0], "", "credential", "issue", gateway.Name, "--replace", "--role", "depot", "--database", databaseName, "--read", "*", "--write", "*"))
	}
	f.waitForLeaves(f.hubs[1], "order-0", f.putDocument(f.tablet1, "order-0", revisions["order-0"], "edited", "crew-1", "crew-2"))
}
