package node_test

import (
	"testing"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

func TestDeletionThatAnEarlierReleaseHasJoinedIsADeleteConflict(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		f.tuning.DisabledCapabilities = protocol.CapabilityFilter
		hub := f.add("hub", node.RoleHub, node.Link{})
		tablet := f.addTablet("tablet", "crew", "hub")
		hub.edit("order", "crew")
		path := []revtree.RevisionID{revtree.NewHashedRevisionID(2, [16]byte{1}), hub.listLeaves("order")[0]}
		hub.edit("order", "crew")

		// The state has the hub's edit and a concurrent tombstone, without the delete conflict counter.
		var joined *revtree.State
		require.NoError(t, hub.getHandle().View("order", func(d *store.Document) error {
			joined = d.State.Clone()
			return nil
		}))
		_, err := joined.AddPath(revtree.Leaf{ID: path[0], Deleted: true, Body: []byte("{}")}, path, revtree.Options{DocumentID: "order", Writer: 7})
		require.NoError(t, err)
		transfer, err := revtree.AppendTransfer(nil, joined, nil, revtree.TransferOptions{})
		require.NoError(t, err)
		_, err = tablet.getHandle().Merge(store.MergeBatch{Documents: []store.Incoming{{ID: "order", Transfer: transfer}}})
		require.NoError(t, err)

		tablet.sync()
		require.NoError(t, hub.getHandle().View("order", func(d *store.Document) error {
			if !d.State.HasDeleteConflict() {
				t.Errorf("the hub has %d leaves and no delete conflict", d.State.LeafCount())
			}
			return nil
		}))
	})
}
