package node_test

import (
	"testing"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

// Each merge of the record gives the stock revision another dot, and the hub has lost the fingerprint that links the two.
func TestForwardedStockRevisionDoesNotReturnAsAConflictOnAnEmptyHub(t *testing.T) {
	knownbug.ExpectFailure(t, 1692, `hub-1 holds generations [21 1] of "order"`)
	bubbletest.Run(t, func(t *testing.T) {
		f := newFleet(t)
		hub, depot := f.add("hub-1", node.RoleHub, node.Link{}), f.addForeignDepot()
		f.setGrant("stock", crewChannels, crewChannels)
		edit := store.Edit{ID: "order", Path: []revtree.RevisionID{revtree.NewHashedRevisionID(1, [16]byte{1})}, Channels: crewChannels, Body: []byte(`{"channels":["crew"]}`)}
		results, err := depot.getDatabase().WithAccess(store.Access{Name: "stock", Read: crewChannels, Write: crewChannels}).Write([]store.Edit{edit})
		require.NoError(t, err)
		require.NoError(t, results[0].Err)
		waitUntilQuiescent()
		hub.editRepeatedly("order", "crew", 20)
		tablet := f.addTablet("tablet", "crew", "hub-1")
		tablet.sync()
		tablet.requireGenerations("order", 21)

		hub.stop()
		hub = f.add("hub-1", node.RoleHub, node.Link{})
		depot.reconnect()
		tablet.sync()
		hub.requireGenerations("order", 21)
	})
}
