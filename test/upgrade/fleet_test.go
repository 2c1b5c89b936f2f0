//go:build upgrade

package upgrade

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/pflag"

	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/internal/config"
	"github.com/portmere/coppice/test/clustertest"
	"github.com/portmere/coppice/test/require"
)

const (
	database  = "orders"
	revsLimit = 5
	// Every node holds sharedChannel. Only the hubs and tablet-2 hold otherChannel.
	sharedChannel, otherChannel = "crew-1", "crew-2"
)

type topologyRow struct{ name, upstream, channels string }

// topology lists servers before their clients, and has every pair of roles that can sync.
var topology = []topologyRow{
	{"hub-1", "", ""},
	{"hub-2", "", ""},
	{"depot-1", "hub-1", sharedChannel},
	{"depot-2", "depot-1", sharedChannel},
	{"tablet-1", "depot-1", sharedChannel},
	{"tablet-2", "hub-2", sharedChannel + " " + otherChannel},
}

type fleet struct {
	t     *testing.T
	nodes []*cluster.Node // in the order of topology
	// expected holds the documents that acknowledged writes have produced, by id.
	expected map[string]*expectedDocument
}

// startFleet is startReleaseFleet for a test that mixes versions.
func startFleet(t *testing.T) *fleet {
	skipUnlessReleaseSyncs(t)
	return startReleaseFleet(t)
}

func skipUnlessReleaseSyncs(t *testing.T) {
	if !isSyncingRelease() {
		t.Skip("the current code does not sync with", *releaseVersion)
	}
}

// startReleaseFleet starts a fleet of the release, with the certificates and tokens of its `fleet init`.
func startReleaseFleet(t *testing.T) *fleet { return startTopology(t, topology) }

// startTopology starts a fleet of the release, with the certificates and tokens of its `fleet init`.
func startTopology(t *testing.T, rows []topologyRow) *fleet {
	f, c := &fleet{t: t, expected: map[string]*expectedDocument{}}, clustertest.New(t)
	directory := filepath.Join(t.TempDir(), "fleet")
	command := exec.Command(releaseBinary, "fleet", "init", directory, "--database", database, "--list", "-")
	nodeList := "name,role,address,upstream,read,write\n"
	for _, row := range rows {
		role, _, _ := strings.Cut(row.name, "-")
		n, err := c.AddNode(row.name, role)
		require.NoError(t, err)
		n.Binary, n.Environment = releaseBinary, []string{"GOMAXPROCS=2"} // 18 nodes run at once.
		f.nodes = append(f.nodes, n)
		switch role {
		case "hub":
			command.Args = append(command.Args, "--hub", n.Config.Listen)
		case "depot":
			nodeList += fmt.Sprintf("%s,depot,%s,%s,%s,*\n", row.name, n.Config.Listen, row.upstream, row.channels)
		default:
			nodeList += fmt.Sprintf("%s,tablet,,%s,%s,%s\n", row.name, row.upstream, row.channels, strings.Join(crewChannels, " "))
		}
	}
	command.Stdin, command.Stderr = strings.NewReader(nodeList), os.Stderr
	require.NoError(t, command.Run())

	for _, n := range f.nodes {
		flags := pflag.NewFlagSet("serve", pflag.ContinueOnError)
		config.AddFlags(flags)
		require.NoError(t, flags.Parse([]string{"--config", filepath.Join(directory, n.Name, "coppice.toml"), "--listen", n.Config.Listen}))
		var err error
		n.Config, err = config.Load(flags, func(string) string { return "" })
		require.NoError(t, err)
		n.Config.Admin.Password = c.AdminPassword()
		// A failover would hide a pair of nodes that cannot sync.
		link := &n.Config.Links[0]
		link.Upstreams, link.RevsLimit = link.Upstreams[:min(1, len(link.Upstreams))], revsLimit
	}
	require.NoError(t, c.Start(t.Context()))
	return f
}

func (f *fleet) getNode(name string) *cluster.Node {
	return f.nodes[slices.IndexFunc(f.nodes, func(n *cluster.Node) bool { return n.Name == name })]
}

func (f *fleet) listServers() []*cluster.Node {
	return slices.DeleteFunc(slices.Clone(f.nodes), func(n *cluster.Node) bool { return n.Config.Role == "tablet" })
}

// upgradeServers upgrades the hubs, and then the depots.
func (f *fleet) upgradeServers() {
	for _, n := range f.listServers() {
		f.restartWith(n, currentBinary)
	}
}

func (f *fleet) restartWith(n *cluster.Node, binary string) {
	require.NoError(f.t, n.Stop(f.t.Context()))
	n.Binary = binary
	require.NoError(f.t, n.Start(f.t.Context()))
}

// stopAndCheck stops every node, and verifies its data directory.
func (f *fleet) stopAndCheck() {
	for _, n := range f.nodes {
		require.NoError(f.t, n.Stop(f.t.Context()))
		if output, err := exec.Command(n.Binary, "check", "--data", n.Config.Data).CombinedOutput(); err != nil {
			f.t.Errorf("coppice check of %s: %v\n%s", describeNode(n), err, output)
		}
	}
}

func (f *fleet) setOnline(online bool) {
	for _, n := range f.nodes {
		require.NoError(f.t, n.Client().SetOnline(f.t.Context(), online))
	}
}

func (f *fleet) sendRequest(n *cluster.Node, method, path string, request, response any) {
	f.t.Helper()
	if err := n.Client().DoJSON(f.t.Context(), method, path, request, response); err != nil {
		f.t.Fatalf("%s %s on %s: %v", method, path, describeNode(n), err)
	}
}

func describeNode(n *cluster.Node) string {
	return fmt.Sprintf("%s (%s)", n.Name, filepath.Base(n.Binary))
}
