package security_test

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/internal/config"
	"github.com/portmere/coppice/internal/shard"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/internal/store/layout"
	"github.com/portmere/coppice/test/clustertest"
	"github.com/portmere/coppice/test/require"
)

// importRetentions makes n retain an attachment that id had in channel, and returns the keys.
func (f *securedFleet) importRetentions(n *cluster.Node, id, channel string) (keys []string) {
	content := "a removed photo of " + id
	sha := sha256.Sum256([]byte(content))
	keys = []string{
		fmt.Sprintf("%s%s%s%s", layout.FormerChannelPrefix, sha, layout.AppendField(nil, id), channel),
		fmt.Sprintf("%s%s%s", layout.RetainedPrefix, sha, id),
	}
	for _, key := range keys {
		path := fmt.Sprintf("/orders/_retained?key=%x&time=%d", key, time.Now().Unix())
		response, err := n.Client().Do(f.t.Context(), http.MethodPut, path, "application/octet-stream", strings.NewReader(content))
		require.NoError(f.t, err)
		require.NoError(f.t, response.Body.Close())
	}
	return keys
}

// listRetentionKeys returns the first page of database on n, without lost files.
func (f *securedFleet) listRetentionKeys(n *cluster.Node, database string) (keys []string) {
	var page []store.Retention
	require.NoError(f.t, n.Client().DoJSON(f.t.Context(), http.MethodGet, "/"+database+"/_attachment?retained_after=", nil, &page))
	for _, retention := range page {
		if !retention.IsLost {
			keys = append(keys, string(retention.Key))
		}
	}
	return keys
}

func TestSyncOfAStoppedServerUploadsItsRetainedAttachments(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"depot", "hub"} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			f := startSecuredFleet(t)
			revision := f.putDocument(f.hub1, "order", "", "created", "crew-1")
			f.waitForLeaves(f.depot, "order", revision)
			f.waitForLeaves(f.hub2, "order", revision)
			source := map[string]*cluster.Node{"depot": f.depot, "hub": f.hub2}[role]
			// The hubs cannot copy from each other while one is stopped.
			require.NoError(t, f.hub1.Stop(t.Context()))
			expected := f.importRetentions(source, "order", "crew-1")
			require.NoError(t, source.Stop(t.Context()))
			require.NoError(t, f.hub1.Start(t.Context()))
			if source != f.hub2 {
				require.NoError(t, f.hub2.Stop(t.Context()))
			}
			f.runOn(source, "", "sync", databaseName)
			if actual := f.listRetentionKeys(f.hub1, databaseName); !slices.Equal(actual, expected) {
				t.Errorf("hub-1 retains %q, expected %q", actual, expected)
			}
		})
	}
}

// createPasswordDepot returns a stopped depot whose link logs in by password, and the keys that only it retains.
func (f *securedFleet) createPasswordDepot(writeChannel string) (depot *cluster.Node, keys []string) {
	f.runOn(f.hub1, "site-password\n", "user", "set", "site", "--database", databaseName, "--read", "crew-1", "--write", writeChannel)
	depot = f.addNode("depot-2", "depot")
	depot.Config.TLS.CAFile = f.depot.Config.TLS.CAFile
	depot.Config.Links = []config.Link{{Database: databaseName, Upstreams: []string{strings.Replace(f.hub1.URL(), "://", "://site:site-password@", 1)}}}
	require.NoError(f.t, depot.Start(f.t.Context()))
	f.waitForLeaves(depot, "order", f.putDocument(f.hub1, "order", "", "created", "crew-1"))
	keys = f.importRetentions(depot, "order", "crew-1")
	require.NoError(f.t, depot.Stop(f.t.Context()))
	return depot, keys
}

func TestSyncOfAStoppedDepotWithAUserPasswordSkipsRetentionsOutsideItsWriteGrant(t *testing.T) {
	t.Parallel()
	depot, _ := startSecuredFleet(t).createPasswordDepot("crew-2")
	output, err := clustertest.NewCommand(t, "sync", databaseName, "--config", depot.ConfigPath()).CombinedOutput()
	if err != nil || !strings.Contains(string(output), "no grant to upload") {
		t.Errorf("sync = %v, %q; expected no error, and a log line about the refused retentions", err, output)
	}
}

func TestSyncOfAStoppedDepotWithAUserPasswordLeavesNoRetainedAttachmentBehind(t *testing.T) {
	t.Parallel()
	f := startSecuredFleet(t)
	depot, expected := f.createPasswordDepot("crew-1")
	f.runOn(depot, "", "sync", databaseName)
	if actual := f.listRetentionKeys(f.hub1, databaseName); !slices.Equal(actual, expected) {
		t.Errorf("hub-1 retains %q, expected %q", actual, expected)
	}
}

func TestConversionCarriesRetainedAttachmentsToBothRegions(t *testing.T) {
	t.Parallel()
	f := startSecuredFleet(t)
	keysByID := map[string][]string{}
	for index, hub := range []*cluster.Node{f.hub1, f.hub2, f.hub1, f.hub2} {
		id := fmt.Sprint("order-", index)
		f.putDocument(hub, id, "", "created", "crew-1")
		keysByID[id] = f.importRetentions(hub, id, "crew-2")
	}
	hubs := f.beginConversion()
	f.restartAsGateway(f.hub1)
	f.restartAsGateway(f.hub2)
	for _, hub := range hubs {
		require.WaitUntil(t, hub.Name+" serves", func() bool { return hub.Client().DoJSON(t.Context(), http.MethodGet, "/orders", nil, nil) == nil })
		for id, expected := range keysByID {
			actual := f.listRetentionKeys(hub, shard.Find(id, shardCount).QualifyName(databaseName))
			if !slices.Contains(actual, expected[0]) || !slices.Contains(actual, expected[1]) {
				t.Errorf("%s retains %q, expected %q among them", hub.Name, actual, expected)
			}
		}
	}
}
