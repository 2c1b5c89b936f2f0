//go:build linux

package storm

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/pflag"

	"github.com/portmere/coppice/bench/harness"
	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/internal/config"
	"github.com/portmere/coppice/test/require"
	"github.com/portmere/coppice/test/workload"
)

// startExternalFleet runs two hubs and two gateways of `coppice fleet init`, and returns its directory.
func startExternalFleet(t *testing.T, binary string) string {
	t.Helper()
	directory := filepath.Join(t.TempDir(), "fleet")
	nodes, err := cluster.New(cluster.Options{Binary: binary, Directory: t.TempDir()})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, nodes.Close()) })
	t.Setenv("COPPICE_ADMIN_PASSWORD", nodes.AdminPassword())
	command := exec.CommandContext(t.Context(), binary, "fleet", "init", directory, "--database", harness.DatabaseName, "--shards", "2", "--list", "-")
	list := "name,role,address,region,gateway,read,write\n"
	for index, region := range cluster.Regions {
		hub, err := nodes.AddNode(fmt.Sprint("hub-", index+1), "hub")
		require.NoError(t, err)
		gateway, err := nodes.AddNode(fmt.Sprint("gateway-", index+1), config.RoleGateway)
		require.NoError(t, err)
		command.Args = append(command.Args, "--hub", region+"="+hub.Config.Listen)
		list += fmt.Sprintf("%s,gateway,%s,%s,pair-1,,\n", gateway.Name, gateway.Config.Listen, region)
	}
	command.Stdin = strings.NewReader(list)
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("coppice fleet init: %v\n%s", err, output)
	}
	for _, node := range nodes.Nodes() {
		flags, admin := pflag.NewFlagSet("", pflag.ContinueOnError), node.Config.Admin
		config.AddFlags(flags)
		require.NoError(t, flags.Set("config", filepath.Join(directory, node.Name, "coppice.toml")))
		node.Config, err = config.Load(flags, func(string) string { return "" })
		require.NoError(t, err)
		node.Config.Admin, node.Config.Links[0].RevsLimit = admin, workload.RevsLimit
	}
	require.NoError(t, nodes.Start(t.Context()))
	return directory
}
