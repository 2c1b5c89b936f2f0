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

// upgradeNode replaces the binary of n while it holds edits that no other node has.
func (f *fleet) upgradeNode(n *cluster.Node, isKilled bool) {
	f.setOnline(false)
	f.writeEveryKind(n, "unsent")
	f.extendPastPruning(n, "hot-"+n.Name)
	f.replaceBinary(n, isKilled)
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

// Between them, the two orders run each link of the topology with the older version on each side.
func TestRollingUpgrade(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		order    []string
		isKilled bool
	}{
		"servers first": {[]string{"hub-1", "hub-2", "depot-1", "depot-2", "tablet-1", "tablet-2"}, false},
		"tablets first": {[]string{"tablet-2", "tablet-1", "depot-2", "depot-1", "hub-2", "hub-1"}, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFleet(t)
			f.runRound("release")
			for _, nodeName := range test.order {
				t.Log("upgrading", nodeName)
				f.upgradeNode(f.getNode(nodeName), test.isKilled)
				f.runRound("after-" + nodeName)
			}

			for _, document := range f.expected {
				document.isVerified = false
			}
			f.waitUntilConverged()
			for _, n := range f.nodes {
				require.NoError(t, n.Stop(t.Context()))
				if output, err := exec.Command(currentBinary, "check", "--data", n.Config.Data).CombinedOutput(); err != nil {
					t.Errorf("coppice check of %s: %v\n%s", n.Name, err, output)
				}
			}
		})
	}
}

func TestReplicateBetweenVersions(t *testing.T) {
	t.Parallel()
	f := startFleet(t)
	current, release := f.getNode("hub-1"), f.getNode("hub-2")
	f.upgradeNode(current, false)
	f.upgradeNode(f.getNode("depot-1"), false)
	f.runRound("mixed")
	output, err := exec.Command(currentBinary, "devices", database, "--config", current.ConfigPath()).Output()
	require.NoError(t, err)
	for _, row := range []string{"hub-2 hub " + *releaseVersion, "depot-1 depot " + version.Get()} {
		if !strings.Contains(strings.Join(strings.Fields(string(output)), " "), row) {
			t.Errorf("coppice devices lacks the row %q:\n%s", row, output)
		}
	}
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
