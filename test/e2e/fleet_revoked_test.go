package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/portmere/coppice/test/require"
)

func TestFleetAddOmitsARevokedHub(t *testing.T) {
	t.Parallel()
	hub, directory := startHub(t), filepath.Join(t.TempDir(), "fleet")
	runCLI(t, 0, "", "fleet", "init", directory, "--database", database, "--hub", "localhost:1", "--hub", "localhost:2")
	addTablet := func(expectedExitCode int, name, upstream string) string {
		return runOnNode(t, hub, expectedExitCode, "fleet", "add", directory, "--list", writeTemporaryFile(t, "name,upstream,read,write\n"+name+","+upstream+",crew-1,crew-1\n"))
	}
	readFile := func(name, file string) string {
		content, err := os.ReadFile(filepath.Join(directory, name, file))
		require.NoError(t, err)
		return string(content)
	}
	runOnNode(t, hub, 0, "credential", "issue", "hub-1", "--role", "hub")
	runOnNode(t, hub, 0, "credential", "revoke", "hub-1")
	expectText(t, addTablet(2, "tablet-1", "hub-1"), "was revoked")
	addTablet(0, "tablet-1", "")
	if settings := readFile("tablet-1", "coppice.toml"); strings.Contains(settings, "localhost:1") || !strings.Contains(settings, "localhost:2") {
		t.Errorf("expected only hub-2 among the upstreams in:\n%s", settings)
	}

	runOnNode(t, hub, 0, "credential", "issue", "hub-1", "--role", "hub")
	certificate := readFile("hub-1", "certificate.pem")
	runCLI(t, 0, "", "fleet", "renew-certificates", directory)
	if readFile("hub-1", "certificate.pem") == certificate {
		t.Error("the reinstated hub has no new certificate")
	}
	addTablet(0, "tablet-2", "")
	expectText(t, readFile("tablet-2", "coppice.toml"), "localhost:1")
}
