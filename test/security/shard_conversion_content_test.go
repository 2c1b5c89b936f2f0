package security_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/test/require"
)

// beginConversion runs the first two steps of docs/shards.md, and returns the new hubs.
func (f *securedFleet) beginConversion() (hubs []*cluster.Node) {
	arguments := []string{"fleet", "shard", f.directory, "--shards", fmt.Sprint(shardCount)}
	for index, region := range cluster.Regions {
		hubs = append(hubs, f.addNode(fmt.Sprint("hub-", index+3), "hub"))
		arguments = append(arguments, "--hub", region+"="+hubs[index].Config.Listen)
	}
	f.runOn(f.hub1, "", arguments...)
	for _, hub := range hubs {
		f.loadGeneratedConfig(hub)
	}
	require.NoError(f.t, f.cluster.Start(f.t.Context()))
	f.runOn(hubs[0], "", "shard", "list", "--wait")
	return hubs
}

func TestConversionCarriesAdminPasswordsAndPassesAMissingAttachment(t *testing.T) {
	t.Parallel()
	const password = "a long password"
	f := startSecuredFleet(t)
	line := `{"_id":"order","_rev":"1-a","channels":["crew-1"],"_attachments":{"photo":{"stub":true,"content_lost":true,"content_type":"image/jpeg",` +
		`"length":2,"digest":"md5-SfaKXIST7CwL9ImCHCH8Ow==","content_sha256":"8f434346648f6b96df89dda901c5176b10a6d83961dd3c1ac88b59b2dc327aa4"}}}`
	f.runOn(f.hub1, line, "import", databaseName, "--unedited")
	f.waitForLeaves(f.hub2, "order", "1-a")
	f.runOn(f.hub1, password, "user", "set", "early", "--admin")
	hubs := f.beginConversion()
	f.runOn(f.hub2, password, "user", "set", "late", "--admin")
	f.restartAsGateway(f.hub1)
	f.restartAsGateway(f.hub2)
	for _, hub := range hubs {
		require.WaitUntil(t, hub.Name+" serves", func() bool { return hub.Client().DoJSON(t.Context(), http.MethodGet, "/orders", nil, nil) == nil })
		require.NoError(t, hub.Client().DoJSON(t.Context(), http.MethodGet, "/orders/order", nil, nil))
		for _, name := range []string{"early", "late"} {
			f.waitForLogin(hub, client.Options{User: name, Password: password}, 0)
		}
	}
}
