package node_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

// PouchDB carries a tombstone without its attachments from the hub to a depot that has not synced it.
func TestStrippedTombstoneGetsItsAttachmentsOnEveryNode(t *testing.T) {
	for _, isFromCouchDB := range []bool{false, true} {
		for _, tombstoneCount := range []int{0, 17} {
			t.Run(fmt.Sprint("CouchDB=", isFromCouchDB, "/", tombstoneCount, " tombstones"), func(t *testing.T) {
				runFleetTest(t, func(t *testing.T, f *fleet) { checkStrippedTombstone(t, f, isFromCouchDB, tombstoneCount) })
			})
		}
	}
}

func checkStrippedTombstone(t *testing.T, f *fleet, isFromCouchDB bool, tombstoneCount int) {
	hub := f.add("hub", node.RoleHub, node.Link{})
	depot := f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub"), Manual: true})
	hub.edit("order", "crew")
	depot.sync()
	tablet := f.addTablet("tablet", "crew", "depot")
	tablet.sync()
	root := hub.listLeaves("order")[0]
	photo := hub.attachPhoto("order")
	parent := hub.listLeaves("order")[0]
	writeTombstone := func(m *member, edit store.Edit) revtree.RevisionID {
		edit.ID, edit.Deleted = "order", true
		results, err := m.getHandle().Write([]store.Edit{edit})
		require.NoError(t, err)
		require.NoError(t, results[0].Err)
		return results[0].Revision
	}
	whole := store.Edit{Parent: parent, AttachmentStubs: []store.AttachmentStub{{Name: photo.Name}}}
	if isFromCouchDB {
		whole.Path = []revtree.RevisionID{revtree.NewHashedRevisionID(3, [16]byte{1}), parent}
	}
	tombstone := writeTombstone(hub, whole)
	for _, m := range []*member{hub, depot} {
		writeTombstone(m, store.Edit{Path: []revtree.RevisionID{tombstone, parent, root}})
	}
	if tombstoneCount > 0 {
		depot.addTombstones("order", tombstoneCount)
	}
	for _, m := range []*member{tablet, depot, depot, tablet} {
		m.sync()
	}
	for _, m := range []*member{hub, depot, tablet} {
		if alarmCount := m.Store().Statistics().AlarmCount; alarmCount != 0 {
			t.Errorf("%s has raised %d alarms, expected 0", m.name, alarmCount)
		}
		m.restartFrom(m.disk)
		if leaves := m.listLeaves("order"); len(leaves) != 1+tombstoneCount || !slices.Contains(leaves, tombstone) {
			t.Errorf("%s has the leaves %v, expected %s and %d others", m.name, leaves, tombstone, tombstoneCount)
		}
		if err := m.fetchPhoto("order", photo); err != nil {
			t.Errorf("%s cannot read the photo: %v", m.name, err)
		}
	}
}
