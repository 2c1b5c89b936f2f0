package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/portmere/coppice/test/require"
)

func TestFleetAddLinksOnlyTheDatabasesThatGroupsGrant(t *testing.T) {
	t.Parallel()
	hub, directory := startHub(t), filepath.Join(t.TempDir(), "fleet")
	runCLI(t, 0, "", "fleet", "init", directory, "--database", "orders", "--hub", "localhost:1",
		"--list", writeTemporaryFile(t, "name,database,read,write\noffice,parts,stock,stock\n"))
	runOnNode(t, hub, 0, "group", "set", "depots", "--database", "orders", "--read", "crew-1", "--write", "*")
	runOnNode(t, hub, 0, "group", "set", "stores", "--server", "depot-2", "--database", "parts", "--read", "stock")
	runOnNode(t, hub, 0, "group", "set", "store-1", "--group", "stores")
	runOnNode(t, hub, 0, "group", "set", "unassigned")
	runOnNode(t, hub, 0, "fleet", "add", directory, "--list", writeTemporaryFile(t, "name,role,address,read,write,group\n"+
		"depot-1,depot,localhost:2,,,depots\ndepot-2,depot,localhost:3,,,depots\ntablet-1,,,,,store-1\ntablet-2,,,,,unassigned\n"))
	for name, expected := range map[string]string{"depot-1": "orders", "depot-2": "orders parts", "tablet-1": "parts", "tablet-2": "orders parts"} {
		content, err := os.ReadFile(filepath.Join(directory, name, "coppice.toml"))
		require.NoError(t, err)
		var databases []string
		for _, match := range regexp.MustCompile(`database = '(\w+)'`).FindAllStringSubmatch(string(content), -1) {
			databases = append(databases, match[1])
		}
		if actual := strings.Join(databases, " "); actual != expected {
			t.Errorf("%s has links for %q, expected %q", name, actual, expected)
		}
	}
}
