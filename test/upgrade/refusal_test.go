//go:build upgrade

package upgrade

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/test/clustertest"
	"github.com/portmere/coppice/test/require"
)

// Each server of the release is refused in turn. Its clients still run the release, and tablet-2 is upgraded before its hub.
func TestRefusedServerServesItsClientsAndReceivesRevocations(t *testing.T) {
	t.Parallel()
	const refusal = "Upgrade hubs, then depots, then tablets"
	f := startFleet(t)
	f.runRound("release")
	f.replaceBinary(f.getNode("hub-1"), false)
	for _, names := range [][2]string{{"hub-2", "tablet-2"}, {"depot-1", "tablet-1"}, {"depot-2"}} {
		server := f.getNode(names[0])
		f.checkRefusedNodeKeepsEdits(server, refusal)
		f.checkRevocation(f.getNode("hub-1"), "spare-"+server.Name)
		if names[1] != "" {
			f.checkExchange(server, f.getNode(names[1]))
		}
		if server.Name == "hub-2" {
			f.checkRevocation(server, "spare-of-the-release")
			f.replaceBinary(f.getNode("tablet-2"), false)
			f.checkRefusedNodeKeepsEdits(f.getNode("tablet-2"), refusal)
		}
		f.replaceBinary(server, true)
	}
	f.waitUntilConverged()
	f.stopAndCheck()
}

// checkExchange requires that a write on either node reaches the other.
func (f *fleet) checkExchange(server, tablet *cluster.Node) {
	for _, pair := range [][2]*cluster.Node{{server, tablet}, {tablet, server}} {
		id := "exchanged-" + pair[0].Name
		f.writeRevisions(pair[0], true, newEdit(id, ""))
		clustertest.WaitUntil(f.t, func() error { return f.compareDocument(pair[1], database, id) })
	}
}

func TestRefusedReleaseUploadsItsEditsOnceUpgradedInPlace(t *testing.T) {
	if isSyncingRelease() {
		t.Skip("the current code syncs with", *releaseVersion)
	}
	t.Parallel()
	const refusal = "until it is upgraded in place"
	f := startReleaseFleet(t)
	f.runRound("release")

	// tablet-2 is the upgraded client of an old server. The other clients are older than their servers.
	f.replaceBinary(f.getNode("tablet-2"), false)
	f.checkRefusedNodeKeepsEdits(f.getNode("tablet-2"), refusal)
	f.replaceBinary(f.getNode("hub-1"), false)
	f.checkRefusedNodeKeepsEdits(f.getNode("hub-2"), refusal)
	f.replaceBinary(f.getNode("hub-2"), false)
	for _, name := range []string{"depot-1", "depot-2", "tablet-1"} {
		f.checkRefusedNodeKeepsEdits(f.getNode(name), refusal)
		f.replaceBinary(f.getNode(name), true)
	}
	f.waitUntilConverged()
}

// checkRefusedNodeKeepsEdits writes on n, whose status must contain refusal and count the edits as pending.
func (f *fleet) checkRefusedNodeKeepsEdits(n *cluster.Node, refusal string) {
	f.writeEveryKind(n, "refused")
	f.extendPastPruning(n, "hot-"+n.Name)
	clustertest.WaitUntil(f.t, func() error {
		var status map[string]any
		f.sendRequest(n, http.MethodGet, client.JoinPath(database, "_sync_status"), nil, &status)
		if !strings.Contains(fmt.Sprint(status), refusal) || status["caught_up"] == true || status["pending_edits"] == 0.0 {
			return fmt.Errorf("%s has the status %v, expected pending edits and a refusal that names the upgrade step", describeNode(n), status)
		}
		return nil
	})
	for id := range f.expected {
		if strings.HasPrefix(id, "refused-"+n.Name) {
			require.NoError(f.t, f.compareDocument(n, database, id))
		}
	}
}
