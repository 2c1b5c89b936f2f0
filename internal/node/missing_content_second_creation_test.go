package node_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

// The hubs refuse the depot's creation of an existing id. An on-demand tablet then delivers that leaf.
func TestOnDemandTabletCarriesTheContentOfARefusedCreation(t *testing.T) {
	runWithTwoHubs(t, func(t *testing.T, f *fleet, hub1, _ *member) {
		hub1.edit("a", "other")
		f.mutex.Lock()
		f.grants["depot"] = store.Access{Name: "depot", Read: []string{"crew"}, Write: []string{"crew"}, Tier: store.TierDepot}
		f.mutex.Unlock()
		depot := f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub-1"), Channels: []string{"crew"}, Token: "depot"})
		waitUntilQuiescent()
		photo := depot.attachPhoto("a")
		tablet := f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs("depot"), Channels: []string{"crew"}, OnDemand: true})
		waitUntilQuiescent()
		tablet.edit("a", "crew", photo)
		tablet.setUpstream("hub-1")
		time.Sleep(store.SearchTimeout)
		wasAbsentAtTimeout := hub1.getDatabase().Blobs().IsAbsent(photo.SHA256)
		time.Sleep(time.Minute)
		require.NoError(t, hub1.fetchPhoto("a", photo))
		hub1.requireFindingCount(0)
		if wasAbsentAtTimeout {
			t.Error("the search of hub-1 timed out although a connected depot has the content")
		}
	})
}

// Bug 1691. The reader of another creation supplies the content, which proves nothing for the sender of the push.
func TestSearchEndsForASenderThatMayNotReadTheSuppliedContent(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		hub := f.add("hub", node.RoleHub, node.Link{})
		photo := hub.attachPhoto("a")
		f.setGrant("tablet", crewChannels, crewChannels)
		tablet := f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs("hub"), Channels: crewChannels, OnDemand: true, Token: "tablet"})
		holder := f.addSubscriber("holder", node.RoleTablet, "hub", []string{"other"}, []string{"other"})
		waitUntilQuiescent()
		tablet.SetOnline(false)
		holder.SetOnline(false)
		tablet.edit("a", "crew", photo)
		_, release, err := holder.getDatabase().PutBlob(bytes.NewReader(generateOnDemandPhoto("a")))
		require.NoError(t, err)
		holder.edit("a", "other", photo)
		release()

		hub.stop()
		hub = f.add("hub", node.RoleHub, node.Link{})
		holder.reconnect()
		tablet.reconnect()
		if records := hub.getDatabase().ListPendingRecords(); len(records) != 1 || records[0].GetLastSender() != "tablet" {
			t.Fatalf("the hub has the records %v, expected the push of the tablet, which has deferred %v", records, tablet.getStatus().Deferred)
		}
		hub.requireFindingCount(0)
	})
}
