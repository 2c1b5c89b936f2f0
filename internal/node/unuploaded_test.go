package node_test

import (
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

func TestOnDemandTabletCarriesContentThatNoHubHolds(t *testing.T) {
	for _, upstream := range []string{"depot", "relay"} {
		t.Run(upstream, func(t *testing.T) {
			runWithTwoHubs(t, func(t *testing.T, f *fleet, hub1, _ *member) {
				uploaded := hub1.attachPhoto("b")
				depot := f.addOnDemandDepot(false, "")
				f.add("relay", node.RoleDepot, node.Link{Upstreams: buildURLs("depot"), OnDemand: true})
				waitUntilQuiescent()
				depot.SetOnline(false)
				photo := depot.attachPhoto("a")
				depot.edit("b", "crew", uploaded)
				waitUntilQuiescent()
				tablet := f.add("tablet", node.RoleTablet, buildOnDemandLink(0, upstream))
				tablet.sync()
				tablet.requireDownloaded(true, photo)
				tablet.requireDownloaded(false, uploaded)

				tablet.edit("a", "crew", photo)
				tablet.setUpstream("hub-1")
				tablet.sync()
				require.NoError(t, hub1.fetchPhoto("a", photo))
				hub1.requireNoMissingContent()
			})
		})
	}
}

func TestOnDemandTabletOmitsNewContentWhileTheUplinkWorks(t *testing.T) {
	runWithTwoHubs(t, func(t *testing.T, f *fleet, _, hub2 *member) {
		depot := f.addOnDemandDepot(false, "")
		tablet := f.addContinuousTablet("tablet", true, "depot")
		hub2.stop()
		depot.SetOnline(false)
		photo := depot.attachPhoto("a")
		time.Sleep(store.UploadTimeout / 2)
		depot.SetOnline(true)
		waitUntilQuiescent()
		tablet.requireAttachments("a", "1 photo")
		tablet.requireDownloaded(false, photo)
		depot.restartFrom(depot.disk)
		if digests := depot.getDatabase().ListUnuploadedBlobs("a"); digests != nil {
			t.Errorf("ListUnuploadedBlobs = %x after the upload, expected nil", digests)
		}
	})
}
