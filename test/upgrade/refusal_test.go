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

func TestRefusedReleaseUploadsItsEditsOnceUpgradedInPlace(t *testing.T) {
	if *releaseVersion == syncingVersion {
		t.Skip("the current code syncs with", syncingVersion)
	}
	t.Parallel()
	f := startReleaseFleet(t)
	f.runRound("release")

	// tablet-2 is the upgraded client of an old server. The other clients are older than their servers.
	f.replaceBinary(f.getNode("tablet-2"), false)
	f.checkRefusedNodeKeepsEdits(f.getNode("tablet-2"))
	f.replaceBinary(f.getNode("hub-1"), false)
	f.checkRefusedNodeKeepsEdits(f.getNode("hub-2"))
	f.replaceBinary(f.getNode("hub-2"), false)
	for _, name := range []string{"depot-1", "depot-2", "tablet-1"} {
		f.checkRefusedNodeKeepsEdits(f.getNode(name))
		f.replaceBinary(f.getNode(name), true)
	}
	f.waitUntilConverged()
}

// checkRefusedNodeKeepsEdits writes on n, whose status must name the upgrade step and count the edits as pending.
func (f *fleet) checkRefusedNodeKeepsEdits(n *cluster.Node) {
	f.writeEveryKind(n, "refused")
	f.extendPastPruning(n, "hot-"+n.Name)
	clustertest.WaitUntil(f.t, func() error {
		var status map[string]any
		f.sendRequest(n, http.MethodGet, client.JoinPath(database, "_sync_status"), nil, &status)
		if !strings.Contains(fmt.Sprint(status), "until it is upgraded in place") || status["caught_up"] == true || status["pending_edits"] == 0.0 {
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
