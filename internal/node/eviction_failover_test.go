package node_test

import (
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/test/knownbug"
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
	knownbug.ExpectFailure(t, 282, "tablet has the content of photo 0: true")
	checkEvictionOfEarlierDownload(t, "hub-1")
}
