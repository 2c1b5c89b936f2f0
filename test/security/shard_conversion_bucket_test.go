package security_test

import (
	"path/filepath"
	"testing"

	"github.com/portmere/coppice/test/clustertest"
	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

// Only the stored configuration names the bucket, so no process connects to it.
func TestConversionAcceptsAHubWithABucket(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 812, "a hub has an [object_storage] section")
	f := startSecuredFleet(t)
	settings := f.hub2.Config
	settings.ObjectStorage.Endpoint, settings.ObjectStorage.Bucket = "https://objects.example", "photos"
	require.NoError(t, settings.WriteFile(filepath.Join(f.directory, f.hub2.Name, "coppice.toml")))
	output, err := clustertest.NewCommand(t, "fleet", "shard", f.directory, "--shards", "2",
		"--hub", "east=hub-3.example:5984", "--hub", "west=hub-4.example:5984", "--config", f.hub1.ConfigPath()).CombinedOutput()
	if err != nil {
		t.Errorf("fleet shard = %v, %s; expected no error", err, output)
	}
}
