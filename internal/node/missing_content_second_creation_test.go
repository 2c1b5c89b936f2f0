package node_test

import (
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
