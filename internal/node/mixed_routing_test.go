package node_test

import (
	"testing"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/knownbug"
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

func TestRestoreReturnsADocumentToATabletWithoutRemovalOffers(t *testing.T) {
	knownbug.ExpectFailure(t, 68, "the tablet lacks the order after the restore")
	runFleetTest(t, func(t *testing.T, f *fleet) {
		f.tuning.DisabledCapabilities = protocol.CapabilityRemovalOffers
		hub := f.add("hub", node.RoleHub, node.Link{})
		depot := f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub"), Channels: []string{"crew"}, Manual: true})
		tablet := f.addTablet("tablet", "crew", "depot")
		syncWith := func(upstream string) {
			require.NoError(t, tablet.SetLink(node.Link{Database: databaseName, Upstreams: buildURLs(upstream), Channels: []string{"crew"}, Manual: true}))
			tablet.sync()
		}
		hub.edit("order", "crew")
		depot.sync()
		syncWith("depot")
		backup := hub.copyDisk()
		hub.edit("order", "other")
		syncWith("hub")
		syncWith("depot")

		hub.restartFrom(backup)
		for range 2 {
			depot.sync()
			syncWith("depot")
		}
		if tablet.getHandle().View("order", func(*store.Document) error { return nil }) != nil {
			t.Error("the tablet lacks the order after the restore")
		}
	})
}
