package node_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/test/require"
)

func TestEmptyHubWaitsForAPeer(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		link := node.Link{Database: databaseName, Peers: buildURLs("second")}
		first := f.add("first", node.RoleHub, link)
		waitUntilQuiescent()
		require.ErrorIs(t, first.CheckUp(), node.ErrNotReady)
		second := f.add("second", node.RoleHub, node.Link{Peers: buildURLs("first")})
		waitUntilQuiescent()
		require.NoError(t, first.CheckReady(""))
		require.NoError(t, second.CheckReady(""))

		first.editMany("crew", 3)
		waitUntilQuiescent()
		second.stop()
		first.restartFrom(vfs.NewCrashableMem(), link)
		for range 2 {
			waitUntilQuiescent()
			require.ErrorIs(t, first.CheckReady(databaseName), node.ErrNotReady)
			first.restartFrom(first.disk, link)
		}
		second.start()
		waitUntilQuiescent()
		require.NoError(t, first.CheckReady(""))
		first.requireDocumentCount(3)
	})
}
