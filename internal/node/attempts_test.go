package node_test

import (
	"testing"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
	"time"
)

func TestForwardedStockRevisionsAddNoWriterIDs(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFleet(t)
		hub, depot := f.add("hub-1", node.RoleHub, node.Link{}), f.addForeignDepot()
		f.setGrant("stock", crewChannels, crewChannels)
		var path []revtree.RevisionID
		for index := range 200 {
			path = append([]revtree.RevisionID{revtree.NewHashedRevisionID(uint64(index+1), [16]byte{byte(index), 1})}, path...)
			edit := store.Edit{ID: "order", Path: path, Channels: crewChannels, Body: []byte(`{"channels":["crew"]}`)}
			_, err := depot.getDatabase().WithAccess(store.Access{Name: "stock", Read: crewChannels, Write: crewChannels}).Write([]store.Edit{edit})
			require.NoError(t, err)
			waitUntilQuiescent()
		}
		hub.requireGenerations("order", 200)
		require.NoError(t, hub.getHandle().View("order", func(d *store.Document) error {
			if count := len(d.State.VersionVector()); count > 2 {
				t.Errorf("the version vector has %d entries, expected at most 2", count)
			}
			return nil
		}))
	})
}

// hub-2 reaches hub-3, which cannot reach hub-2 and has no other peer.
func TestSearchEndsDuringAOneWayPartition(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFleet(t)
		lost := f.add("hub-1", node.RoleHub, node.Link{})
		tablet := f.addContinuousTablet("tablet", true, "hub-1")
		lost.attachPhoto("a")
		time.Sleep(time.Minute)
		lost.stop()
		hub := f.add("hub-2", node.RoleHub, node.Link{Peers: buildURLs("hub-3")})
		f.add("hub-3", node.RoleHub, node.Link{Peers: buildURLs("hub-2-unreachable")})
		tablet.setUpstream("hub-2")
		time.Sleep(10 * time.Minute)
		hub.requireGenerations("a", 1)
	})
}
