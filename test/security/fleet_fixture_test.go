package security_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/pflag"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/internal/config"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/test/clustertest"
	"github.com/portmere/coppice/test/require"
)

// securedFleet runs the directories of `coppice fleet init` as processes, over TLS: two hubs,
// a depot with crew-1 and crew-2, and one tablet of each crew that syncs only with the depot.
type securedFleet struct {
	t                                   *testing.T
	cluster                             *cluster.Cluster
	directory                           string
	hub1, hub2, depot, tablet1, tablet2 *cluster.Node
}

func startSecuredFleet(t *testing.T) *securedFleet {
	t.Helper()
	f := &securedFleet{t: t, cluster: clustertest.New(t), directory: filepath.Join(t.TempDir(), "fleet")}
	t.Cleanup(f.killNodes)
	f.hub1, f.hub2, f.depot = f.addNode("hub-1", "hub"), f.addNode("hub-2", "hub"), f.addNode("depot-1", "depot")
	f.tablet1, f.tablet2 = f.addNode("tablet-1", "tablet"), f.addNode("tablet-2", "tablet")
	list := fmt.Sprintf(`name,role,address,upstream,read,write
depot-1,depot,%s,,depot-1 crew-1 crew-2,*
tablet-1,,,depot-1,crew-1,crew-1 depot-1
tablet-2,,,depot-1,crew-2,crew-2 depot-1
`, f.depot.Config.Listen)
	runCLI(t, list, "fleet", "init", f.directory, "--database", databaseName, "--list", "-", "--hub", f.hub1.Config.Listen, "--hub", f.hub2.Config.Listen)
	for _, n := range f.cluster.Nodes() {
		f.loadGeneratedConfig(n)
	}
	require.NoError(t, f.cluster.Start(t.Context()))
	return f
}

// killNodes runs before the fleet's directory is removed.
func (f *securedFleet) killNodes() {
	for _, n := range f.cluster.Nodes() {
		if err := n.Kill(); err != nil {
			f.t.Error(err)
		}
	}
}

func (f *securedFleet) addNode(name, role string) *cluster.Node {
	n, err := f.cluster.AddNode(name, role)
	require.NoError(f.t, err)
	return n
}

func (f *securedFleet) loadGeneratedConfig(n *cluster.Node) {
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	config.AddFlags(flags)
	require.NoError(f.t, flags.Set("config", filepath.Join(f.directory, n.Name, "coppice.toml")))
	generated, err := config.Load(flags, func(string) string { return "" })
	require.NoError(f.t, err)
	generated.Admin, generated.Log.Level = n.Config.Admin, "debug"
	if generated.Role == "tablet" {
		generated.Listen, generated.Links[0].Upstreams = n.Config.Listen, generated.Links[0].Upstreams[:1]
	}
	n.Config = generated
}

// runCLI returns the standard output of a command that must succeed.
func runCLI(t *testing.T, input string, arguments ...string) string {
	t.Helper()
	command := clustertest.NewCommand(t, arguments...)
	var diagnostics strings.Builder
	command.Stdin, command.Stderr = strings.NewReader(input), &diagnostics
	output, err := command.Output()
	if err != nil {
		t.Fatalf("coppice %s: %v\n%s", strings.Join(arguments, " "), err, &diagnostics)
	}
	return strings.TrimSpace(string(output))
}

func (f *securedFleet) runOn(n *cluster.Node, input string, arguments ...string) string {
	f.t.Helper()
	return runCLI(f.t, input, append(arguments, "--config", n.ConfigPath())...)
}

func (f *securedFleet) readToken(n *cluster.Node) string {
	token, err := n.Config.Links[0].ReadToken()
	require.NoError(f.t, err)
	return token
}

// installToken restarts n with another credential.
func (f *securedFleet) installToken(n *cluster.Node, token string) {
	require.NoError(f.t, os.WriteFile(n.Config.Links[0].TokenFile, []byte(token), 0o600))
	require.NoError(f.t, n.Restart(f.t.Context()))
}

func (f *securedFleet) newClient(server *cluster.Node, options client.Options) *client.Client {
	var err error
	options.URL = server.URL()
	options.TLS, err = server.Config.TLS.LoadClientConfig()
	require.NoError(f.t, err)
	c, err := client.New(options)
	require.NoError(f.t, err)
	f.t.Cleanup(c.CloseIdleConnections)
	return c
}

// waitForLogin waits until server answers the credentials with the expected error status, or 0 for success.
func (f *securedFleet) waitForLogin(server *cluster.Node, options client.Options, expected int) {
	f.t.Helper()
	c := f.newClient(server, options)
	clustertest.WaitUntil(f.t, func() error {
		err := c.DoJSON(f.t.Context(), http.MethodGet, "/orders", nil, nil)
		if remote.GetStatusCode(err) == expected && (err == nil) == (expected == 0) {
			return nil
		}
		return fmt.Errorf("%s answered %v, expected status %d", server.Name, err, expected) //nolint:errorlint // err may be nil.
	})
}

func (f *securedFleet) putDocument(n *cluster.Node, id, parent, note string, channels ...string) string {
	f.t.Helper()
	revision, err := n.Client().PutDocument(f.t.Context(), databaseName, id, parent, map[string]any{"note": note, "channels": channels})
	require.NoError(f.t, err)
	return revision
}

// waitForLeaves waits until the live leaves of id on n are exactly expected.
func (f *securedFleet) waitForLeaves(n *cluster.Node, id string, expected ...string) {
	f.t.Helper()
	slices.Sort(expected)
	clustertest.WaitUntil(f.t, func() error {
		leaves, err := n.Client().GetLeaves(f.t.Context(), databaseName, id)
		if err != nil && remote.GetStatusCode(err) != http.StatusNotFound {
			return err
		}
		var actual []string
		for _, leaf := range leaves {
			if !leaf.Deleted {
				actual = append(actual, leaf.Revision)
			}
		}
		slices.Sort(actual)
		if !slices.Equal(actual, expected) {
			return fmt.Errorf("%s has the leaves %v of %s, expected %v", n.Name, actual, id, expected)
		}
		return nil
	})
}

func (f *securedFleet) waitForSyncStatus(n *cluster.Node, isExpected func(node.SyncStatus) bool) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, func() error {
		var status node.SyncStatus
		if err := n.Client().DoJSON(f.t.Context(), http.MethodGet, "/orders/_sync_status", nil, &status); err != nil || isExpected(status) {
			return err
		}
		return fmt.Errorf("unexpected sync status of %s: %+v", n.Name, status)
	})
}

func (f *securedFleet) setOnline(n *cluster.Node, online bool) {
	require.NoError(f.t, n.Client().SetOnline(f.t.Context(), online))
}
