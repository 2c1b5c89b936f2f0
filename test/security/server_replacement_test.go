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
