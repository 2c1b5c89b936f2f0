//go:build upgrade

package upgrade

import (
	"net/http"
	"os/exec"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/internal/version"
	"github.com/portmere/coppice/test/require"
)

// upgradeNodes replaces the binary of each of nodes while it holds edits that no other node has.
func (f *fleet) upgradeNodes(nodes []*cluster.Node, isKilled bool) {
	f.setOnline(false)
	for _, n := range nodes {
		f.writeEveryKind(n, "unsent")
		f.extendPastPruning(n, "hot-"+n.Name)
		f.replaceBinary(n, isKilled)
	}
	f.setOnline(true)
	f.waitUntilConverged()
}

// replaceBinary restarts n with currentBinary on the same data directory.
func (f *fleet) replaceBinary(n *cluster.Node, isKilled bool) {
	if isKilled {
		require.NoError(f.t, n.Kill())
	} else {
		require.NoError(f.t, n.Stop(f.t.Context()))
	}
	n.Binary = currentBinary
	require.NoError(f.t, n.Start(f.t.Context()))
}

func TestRollingUpgrade(t *testing.T) {
	t.Parallel()
	for name, isKilled := range map[string]bool{"stopped": false, "killed": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFleet(t)
			f.runRound("release")
			for _, nodes := range [][]*cluster.Node{f.listServers(), {f.getNode("tablet-1")}, {f.getNode("tablet-2")}} {
				t.Log("upgrading", nodes[0].Name)
				f.upgradeNodes(nodes, isKilled)
				f.runRound("after-" + nodes[0].Name)
			}

			for _, document := range f.expected {
				document.isVerified = false
			}
			f.waitUntilConverged()
			f.stopAndCheck()
		})
	}
}

func TestDevicesListsBothVersions(t *testing.T) {
	t.Parallel()
	f := startFleet(t)
	f.upgradeNodes(f.listServers(), false)
	output, err := exec.Command(currentBinary, "devices", database, "--config", f.getNode("hub-2").ConfigPath()).Output()
	require.NoError(t, err)
	for _, row := range []string{"tablet-2 tablet " + *releaseVersion, "hub-1 hub " + version.Get()} {
		if !strings.Contains(strings.Join(strings.Fields(string(output)), " "), row) {
			t.Errorf("coppice devices lacks the row %q:\n%s", row, output)
		}
	}
}

func TestReplicateBetweenVersions(t *testing.T) {
	t.Parallel()
	f := startFleet(t)
	current, release := f.getNode("hub-1"), f.getNode("hub-2")
	f.runRound("release")
	f.replaceBinary(current, false)
	// The hubs' link is refused, so a one-shot replication carries what the upgraded hub writes.
	f.writeEveryKind(current, "upgraded")
	f.sendRequest(current, http.MethodPost, "/_replicate", map[string]any{"source": database, "target": release.AdminURL() + "/" + database}, nil)
	for _, pair := range [][2]*cluster.Node{{current, release}, {release, current}} {
		runner, other := pair[0], pair[1]
		f.sendRequest(runner, http.MethodPost, "/_replicate", map[string]any{"source": database, "target": other.AdminURL() + "/pushed", "create_target": true}, nil)
		f.sendRequest(runner, http.MethodPost, "/_replicate", map[string]any{"source": other.AdminURL() + "/" + database, "target": "pulled", "create_target": true}, nil)
		for id := range f.expected {
			require.NoError(t, f.compareDocument(other, "pushed", id))
			require.NoError(t, f.compareDocument(runner, "pulled", id))
		}
	}
}
