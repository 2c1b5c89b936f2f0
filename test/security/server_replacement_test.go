package security_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/config"
	"github.com/portmere/coppice/test/clustertest"
	"github.com/portmere/coppice/test/require"
)

func TestRenewedCertificateMatchesTheKeyOfTheServer(t *testing.T) {
	t.Parallel()
	directory, movedDirectory := filepath.Join(t.TempDir(), "fleet"), filepath.Join(t.TempDir(), "hub-2")
	runCLI(t, "", "fleet", "init", directory, "--database", databaseName, "--hub", "hub-1.example:5984", "--hub", "hub-2.example:5984")
	copiedDirectory := t.TempDir()
	require.NoError(t, os.CopyFS(copiedDirectory, os.DirFS(filepath.Join(directory, "hub-1"))))
	require.NoError(t, os.Rename(filepath.Join(directory, "hub-2"), movedDirectory))
	for range 2 {
		runCLI(t, "", "fleet", "renew-certificates", directory)
		for name, serverDirectory := range map[string]string{"hub-1": copiedDirectory, "hub-2": movedDirectory} {
			files := config.TLS{Certificate: filepath.Join(serverDirectory, "certificate.pem"), Key: filepath.Join(serverDirectory, "key.pem")}
			previous, err := files.LoadCertificate()
			require.NoError(t, err)
			files.Certificate = filepath.Join(directory, name, "certificate.pem")
			renewed, err := files.LoadCertificate()
			require.NoError(t, err)
			if renewed.Leaf.Equal(previous.Leaf) {
				t.Errorf("the certificate of %s is unchanged", name)
			}
		}
	}
}

func TestFleetAddReplacesALostServerOnceItIsRevoked(t *testing.T) {
	t.Parallel()
	f := startSecuredFleet(t)
	require.NoError(t, f.depot.Kill())
	require.NoError(t, os.RemoveAll(filepath.Join(f.directory, f.depot.Name)))
	formatList := func(name string) string {
		return fmt.Sprintf("name,role,address,read,write\n%s,depot,%s,crew-1 crew-2,*\n", name, f.depot.Config.Listen)
	}
	for _, name := range []string{"depot-1", "depot-2"} {
		command := clustertest.NewCommand(t, "fleet", "add", f.directory, "--list", "-", "--config", f.hub1.ConfigPath())
		command.Stdin = strings.NewReader(formatList(name))
		if output, err := command.CombinedOutput(); err == nil || !strings.Contains(string(output), "revoke its credential") {
			t.Fatalf("fleet add of %s = %v, %q; expected a refusal that names the revocation", name, err, output)
		}
	}
	f.runOn(f.hub1, "", "credential", "revoke", "depot-1")
	f.runOn(f.hub1, formatList("depot-1"), "fleet", "add", f.directory, "--list", "-")
	f.loadGeneratedConfig(f.depot)
	require.NoError(t, f.depot.Start(t.Context()))
	f.waitForLeaves(f.tablet1, "order", f.putDocument(f.hub1, "order", "", "open", "crew-1"))

	f.runOn(f.hub1, "", "credential", "revoke", "depot-1")
	f.runOn(f.hub1, formatList("depot-2"), "fleet", "add", f.directory, "--list", "-")
}

func TestFleetAddReplacesALostGateway(t *testing.T) {
	f := startShardedFleet(t)
	revisions, gateway := f.createDocuments(), f.gateways[0]
	require.NoError(t, gateway.Kill())
	require.NoError(t, os.RemoveAll(filepath.Join(f.directory, gateway.Name)))
	f.runOn(f.hubs[0], "", "credential", "revoke", gateway.Name)
	list := fmt.Sprintf("name,role,address,region,gateway,read,write\n%s,gateway,%s,east,pair-0,,\n", gateway.Name, gateway.Config.Listen)
	f.runOn(f.hubs[0], list, "fleet", "add", f.directory, "--list", "-")
	f.loadGeneratedConfig(gateway)
	require.NoError(t, gateway.Start(t.Context()))
	for index, id := range f.ids {
		f.waitForLeaves(gateway, id, revisions[index])
	}
}

func TestConversionOmitsAReplacedHub(t *testing.T) {
	t.Parallel()
	f := startSecuredFleet(t)
	f.waitForLeaves(f.hub2, "order", f.putDocument(f.hub1, "order", "", "open", "crew-1"))
	f.runOn(f.hub1, "name,role,address,read,write\nhub-3,hub,hub-3.example:5984,,\n", "fleet", "add", f.directory, "--list", "-")
	require.NoError(t, f.hub2.Kill())
	f.runOn(f.hub1, "", "credential", "revoke", f.hub2.Name)
	f.runOn(f.hub1, "", "fleet", "shard", f.directory, "--shards", "4", "--hub", "east=hub-4.example:5984", "--hub", "west=hub-5.example:5984")
	for path, isExpected := range map[string]bool{
		"hub-1/gateway.toml": true, "hub-2/gateway.toml": false, "hub-3/gateway.toml": true, "hub-4/coppice.toml": true, "hub-5/coppice.toml": true,
	} {
		if _, err := os.Stat(filepath.Join(f.directory, path)); (err == nil) != isExpected {
			t.Errorf("Stat(%q) = %v, expected the file to exist: %t", path, err, isExpected)
		}
	}
}
