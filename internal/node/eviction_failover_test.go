package node_test

import (
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/test/require"
)

// checkEvictionOfEarlierDownload makes unreachableHub fail during the second of three downloads.
func checkEvictionOfEarlierDownload(t *testing.T, unreachableHub string) {
	runWithTwoHubs(t, func(t *testing.T, f *fleet, hub, _ *member) {
		first, second, third := hub.attachPhoto("first"), hub.attachPhoto("second"), hub.attachPhoto("third")
		waitUntilQuiescent()
		tablet := f.add("tablet", node.RoleTablet, buildOnDemandLink(onDemandPhotoBytes*5/2, "hub-1", "hub-2"))
		tablet.sync()
		waitUntilQuiescent()
		require.NoError(t, tablet.fetchPhoto("first", first))
		time.Sleep(10 * time.Second)
		f.setUnreachable(unreachableHub)
		require.NoError(t, tablet.fetchPhoto("second", second))
		f.setUnreachable("")
		time.Sleep(10 * time.Second)
		require.NoError(t, tablet.fetchPhoto("third", third))
		time.Sleep(time.Minute)
		tablet.requireDownloaded(false, first)
	})
}

func TestManualLinkEvictsAnEarlierDownload(t *testing.T) {
	checkEvictionOfEarlierDownload(t, "")
}

func TestManualLinkEvictsAnEarlierDownloadAfterAFailover(t *testing.T) {
	checkEvictionOfEarlierDownload(t, "hub-1")
}

func TestDownloadFromAnEarlierUpstreamIsEvictedOnlyOnItsCurrentReport(t *testing.T) {
	for _, upstreamState := range []string{"unchanged", "unreachable", "restarted"} {
		t.Run(upstreamState, func(t *testing.T) {
			runWithTwoHubs(t, func(t *testing.T, f *fleet, hub, _ *member) {
				first, second := hub.attachPhoto("first"), hub.attachPhoto("second")
				waitUntilQuiescent()
				tablet := f.add("tablet", node.RoleTablet, buildOnDemandLink(onDemandPhotoBytes*3/2, "hub-1", "hub-2"))
				tablet.sync()
				waitUntilQuiescent()
				require.NoError(t, tablet.fetchPhoto("first", first))
				waitUntilQuiescent()
				// The link repeats an eviction that finds a file in use.
				blobs := tablet.getDatabase().Blobs()
				release := blobs.Protect(first.SHA256)
				defer blobs.Protect(second.SHA256)()
				f.setUnreachable("hub-1")
				require.NoError(t, tablet.fetchPhoto("second", second))
				time.Sleep(30 * time.Second)
				if upstreamState != "unreachable" {
					f.setUnreachable("")
				}
				if upstreamState == "restarted" {
					hub.stop()
					hub.start()
				}
				time.Sleep(time.Minute)
				release()
				waitUntilQuiescent()
				tablet.requireDownloaded(upstreamState != "unchanged", first)
			})
		})
	}
}

func TestManualLinkRepeatsAnUnansweredConfirmationWhileItsReportLasts(t *testing.T) {
	for outage, expectsEviction := range map[time.Duration]bool{30 * time.Second: true, 10 * time.Minute: false} {
		runWithTwoHubs(t, func(t *testing.T, f *fleet, hub, _ *member) {
			photo := hub.attachPhoto("order")
			waitUntilQuiescent()
			tablet := f.add("tablet", node.RoleTablet, buildOnDemandLink(onDemandPhotoBytes/2, "hub-1"))
			tablet.sync()
			waitUntilQuiescent()
			release := tablet.getDatabase().Blobs().Protect(photo.SHA256)
			require.NoError(t, tablet.fetchPhoto("order", photo))
			time.Sleep(5 * time.Second) // The link repeats an eviction that finds a file in use.
			f.setUnreachable("hub-1")
			time.Sleep(5 * time.Second)
			release()
			time.Sleep(outage)
			f.setUnreachable("")
			waitUntilQuiescent()
			tablet.requireDownloaded(!expectsEviction, photo)
		})
	}
}
