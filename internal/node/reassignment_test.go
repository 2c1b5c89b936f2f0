package node_test

import (
	"fmt"
	"testing"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

// reassignMany moves count new documents from crew to other, and calls between after their creation.
func (m *member) reassignMany(count int, between func()) {
	for _, channel := range []string{"crew", "other"} {
		for index := range count {
			m.edit(fmt.Sprint("moved-", index), channel)
		}
		waitUntilQuiescent()
		if channel == "crew" {
			between()
		}
	}
}

func TestFirstSyncPaysNothingForReassignedDocuments(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		a, _ := f.addHubPair()
		a.edit("order", "crew")
		waitUntilQuiescent()
		baseline := f.addTablet("first", "crew", "hub-a").sync().BytesReceived
		a.reassignMany(300, func() {})
		tablet := f.addTablet("second", "crew", "hub-a")
		if actual := tablet.sync().BytesReceived; actual > baseline+100 {
			t.Errorf("BytesReceived = %d, expected about %d as without the reassigned documents", actual, baseline)
		}
		a.edit("moved-0", "other")
		tablet.sync()
		if sequence := tablet.getDatabase().DurableSequence(); sequence != 1 {
			t.Errorf("DurableSequence() = %d, expected 1 for the only document of the crew", sequence)
		}
	})
}

func TestCatchUpDoesNotRequestEveryHiddenDocument(t *testing.T) {
	checkRequestsForHiddenDocuments(t, "hub-a")
}

func TestCatchUpAtADepotDoesNotRequestEveryHiddenDocument(t *testing.T) {
	checkRequestsForHiddenDocuments(t, "depot")
}

func checkRequestsForHiddenDocuments(t *testing.T, upstream string) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		a, b := f.addHubPair()
		if upstream == "depot" {
			f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub-a"), Channels: []string{"crew"}})
		}
		tablet := f.addTablet("tablet", "crew", upstream)
		measureEdit := func() int64 {
			tablet.sync()
			a.edit("order", "crew")
			if upstream == "depot" {
				waitUntilQuiescent()
			}
			return tablet.sync().BytesSent
		}
		var baseline int64
		a.reassignMany(200, func() {
			baseline = measureEdit()
			b.stop()
		})
		if actual := measureEdit(); actual > baseline+200 {
			t.Errorf("BytesSent = %d, expected about %d as without hidden documents", actual, baseline)
		}
		tablet.requireHidden("moved-199", true)

		b.start()
		waitUntilQuiescent()
		tablet.sync()
		for index := range 200 {
			tablet.requireHidden(fmt.Sprint("moved-", index), false)
		}
	})
}

func TestStaleCopyOfADocumentThatWasNeverHeldIsRemoved(t *testing.T) {
	for _, isManual := range []bool{false, true} {
		runFleetTest(t, func(t *testing.T, f *fleet) {
			a, b := f.addHubPair()
			a.edit("order", "crew")
			waitUntilQuiescent()
			b.stop()
			a.edit("order", "other")
			tablet := f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs("hub-a", "hub-b"), Channels: []string{"crew"}, Manual: isManual})
			tablet.sync()

			a.stop()
			b.start()
			b.serveWithoutWitness()
			tablet.sync()
			tablet.requireGenerations("order", 1)
			b.stop()
			a.start()
			a.serveWithoutWitness()
			tablet.sync()
			require.ErrorIs(t, tablet.getHandle().View("order", func(*store.Document) error { return nil }), store.ErrNotFound)
		})
	}
}

func TestOneSyncRemovesEveryStaleWideDocument(t *testing.T) {
	runResumeTest(t, func(f *resumeFixture) {
		const tombstoneCount = 17
		f.grants["token"] = store.Access{Name: "tablet", ReadAll: true, Write: crewChannels}
		depot := f.addSubscriber("second", node.RoleDepot, "hub", crewChannels, nil)
		ids := f.generateIDs(20, 0)
		f.hub.writeMany(ids, "crew")
		var tombstones []store.Edit
		for index := range tombstoneCount * len(ids) {
			path := []revtree.RevisionID{revtree.NewHashedRevisionID(1, [16]byte{byte(index % tombstoneCount)})}
			tombstones = append(tombstones, store.Edit{ID: ids[index/tombstoneCount], Deleted: true, Path: path})
		}
		_, err := f.hub.getHandle().Write(tombstones)
		require.NoError(t, err)
		waitUntilQuiescent()
		depot.SetOnline(false)
		f.hub.writeMany(ids, "other")
		f.tablet.sync()
		f.setUnreachable("hub")
		f.tablet.sync()
		f.tablet.requireDocumentCount(uint64(len(ids)) + 1)
		f.setUnreachable("second")
		f.useSlowLink(1 << 30)
		f.tablet.sync()
		f.tablet.requireDocumentCount(1)
	})
}
