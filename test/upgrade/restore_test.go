//go:build upgrade

package upgrade

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/portmere/coppice/test/require"
)

// Every node's backup has edits and a move that no other has.
func TestBackupsOfTheReleaseRestoreWhole(t *testing.T) {
	t.Parallel()
	f := startReleaseFleet(t)
	f.runRound("release")
	var moves []revision
	for _, n := range f.nodes {
		id := "moved-by-" + n.Name
		moves = append(moves, revision{ID: id, Revision: f.writeRevisions(f.nodes[0], true, newEdit(id, "")), Channels: []string{otherChannel}})
	}
	f.waitUntilConverged()
	f.setOnline(false)
	for index, n := range f.nodes {
		f.writeEveryKind(n, "unsent")
		f.writeRevisions(n, true, moves[index])
		backupPath := filepath.Join(t.TempDir(), "backup")
		f.requireCommand(releaseBinary, n, "backup", backupPath)
		require.NoError(t, n.Stop(t.Context()))
		require.NoError(t, os.RemoveAll(n.Config.Data))
		f.requireCommand(currentBinary, n, "restore", backupPath)
	}
	for _, n := range f.nodes {
		n.Binary = currentBinary
		require.NoError(t, n.Launch())
	}
	for _, n := range f.nodes {
		require.NoError(t, n.WaitUntilReady(t.Context()))
	}
	f.setOnline(true)
	for _, document := range f.expected {
		document.isVerified = false
	}
	f.waitUntilConverged()
	f.stopAndCheck()
}
