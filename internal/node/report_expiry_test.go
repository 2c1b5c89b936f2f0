package node_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

// checkEvictionBehindManualDepot empties both hubs after a depot's last sync. Its tablet opens a photo after delay.
func checkEvictionBehindManualDepot(t *testing.T, delay time.Duration) {
	runWithTwoHubs(t, func(t *testing.T, f *fleet, hub1, hub2 *member) {
		first, second, third := hub1.attachPhoto("first"), hub1.attachPhoto("second"), hub1.attachPhoto("third")
		depot := f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub-1"), Channels: []string{"crew"}, Manual: true})
		depot.sync()
		tablet := f.addOnDemandTablet("depot")
		for range 3 {
			waitUntilQuiescent()
			depot.sync()
		}
		require.NoError(t, tablet.fetchPhoto("first", first))
		time.Sleep(time.Second)
		require.NoError(t, tablet.fetchPhoto("second", second))
		time.Sleep(time.Minute)
		tablet.requireDownloaded(false, first)

		hub2.stop()
		hub1.restartFrom(vfs.NewCrashableMem())
		hub2.disk = vfs.NewCrashableMem()
		hub2.start()
		time.Sleep(delay)
		require.NoError(t, tablet.fetchPhoto("third", third))
		time.Sleep(time.Minute)
		tablet.requireDownloaded(true, second)
	})
}

func TestReportOfAManualDepotExpires(t *testing.T) {
	checkEvictionBehindManualDepot(t, 5*time.Minute)
}

func TestReportOfAManualDepotEndsAtARestore(t *testing.T) {
	knownbug.ExpectFailure(t, 1, "tablet has the content of photo 0: false, expected true")
	checkEvictionBehindManualDepot(t, 0)
}
