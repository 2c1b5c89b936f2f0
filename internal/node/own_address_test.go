package node_test

import (
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/test/require"
)

func TestHubsThatListThemselvesAsPeersRecover(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		link := node.Link{Peers: buildURLs("hub-1", "hub-2")}
		first, second := f.add("hub-1", node.RoleHub, link), f.add("hub-2", node.RoleHub, link)
		time.Sleep(2 * time.Minute)
		firstDisk := first.backUpToDisk()
		second.edit("order", "crew")
		secondDisk := second.backUpToDisk()
		second.stop()
		first.restartFrom(firstDisk)
		time.Sleep(2 * time.Minute)
		require.ErrorIs(t, first.CheckReady(databaseName), node.ErrNotReady)
		second.restartFrom(secondDisk)
		time.Sleep(2 * time.Minute)
		require.NoError(t, first.readAsClient("order"))
		require.NoError(t, second.readAsClient("order"))
	})
}
