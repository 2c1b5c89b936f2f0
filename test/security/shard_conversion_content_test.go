package security_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/test/clustertest"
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

func TestConversionRefusesAHubWithABucket(t *testing.T) {
	t.Parallel()
	f := startSecuredFleet(t)
	path := filepath.Join(f.directory, f.hub2.Name, "coppice.toml")
	settings := f.hub2.Config
	settings.ObjectStorage.Endpoint, settings.ObjectStorage.Bucket = "https://objects.example", "photos"
	require.NoError(t, settings.WriteFile(path))
	output, err := clustertest.NewCommand(t, "fleet", "shard", f.directory, "--shards", "2",
		"--hub", "east=hub-3.example:5984", "--hub", "west=hub-4.example:5984", "--config", f.hub1.ConfigPath()).CombinedOutput()
	if _, statError := os.Stat(filepath.Join(f.directory, "hub-3")); err == nil || statError == nil || !strings.Contains(string(output), "[object_storage]") {
		t.Errorf("fleet shard = %v, %q; expected a refusal that names the section, and no new directory", err, output)
	}
}
