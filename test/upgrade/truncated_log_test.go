//go:build upgrade

package upgrade

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/portmere/coppice/test/require"
)

// A directory of 0.1.0 does not show that its log is truncated, so only the sync can return the lost edits.
func TestTruncatedLogOfTheReleaseLosesNoSyncedEdit(t *testing.T) {
	if *releaseVersion != "0.1.0" {
		t.Skip(*releaseVersion, "records the length of its log")
	}
	t.Parallel()
	for _, name := range []string{"hub-1", "tablet-1"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startTopology(t, []topologyRow{{"hub-1", "", ""}, {"tablet-1", "hub-1", sharedChannel}})
			for index := range 40 {
				id := fmt.Sprint("order-", index)
				f.writeRevisions(f.nodes[index%2], true, newEdit(id, ""))
				f.waitForDocument(f.nodes[1-index%2], id)
			}
			for _, n := range f.nodes {
				require.NoError(t, n.Kill())
			}
			logPaths, err := filepath.Glob(filepath.Join(f.getNode(name).Config.Data, "documents", "*.log"))
			require.NoError(t, err)
			info, err := os.Stat(slices.Max(logPaths))
			require.NoError(t, err)
			require.NoError(t, os.Truncate(slices.Max(logPaths), info.Size()/2))
			for _, n := range f.nodes {
				n.Binary = currentBinary
				require.NoError(t, n.Launch())
			}
			for _, n := range f.nodes {
				require.NoError(t, n.WaitUntilReady(t.Context()))
			}
			for id := range f.expected {
				f.waitForDocument(f.getNode(name), id)
			}
		})
	}
}
