package node_test

import (
	"bytes"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/disktest"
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
		synctest.Wait() // Messages in flight arrive, and no time passes.
		require.NoError(t, tablet.fetchPhoto("third", third))
		time.Sleep(time.Minute)
		tablet.requireDownloaded(true, second)
	})
}

func TestReportOfAManualDepotExpires(t *testing.T) {
	checkEvictionBehindManualDepot(t, 5*time.Minute)
}

func TestReportOfAManualDepotEndsAtARestore(t *testing.T) {
	checkEvictionBehindManualDepot(t, 0)
}

// The depot keeps its epoch, so only its report tells that the hubs have lost the photo which the tablet alone still has.
func TestDownloadRenewsNoWithdrawnReportOfAManualTablet(t *testing.T) {
	runWithTwoHubs(t, func(t *testing.T, f *fleet, hub1, hub2 *member) {
		first, second := hub1.attachPhoto("first"), hub1.attachPhoto("second")
		depot := f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub-1"), Channels: []string{"crew"}, OnDemand: true, AttachmentBudgetBytes: 1})
		waitUntilQuiescent()
		require.NoError(t, depot.SetPin(databaseName, store.Pin{ID: "second"}, true))
		tablet := f.add("tablet", node.RoleTablet, buildOnDemandLink(onDemandPhotoBytes*3/2, "depot"))
		for range 3 {
			waitUntilQuiescent()
			tablet.sync()
		}
		require.NoError(t, tablet.fetchPhoto("first", first))
		waitUntilQuiescent()
		depot.requireDownloaded(false, first)

		links := hub2.Links()
		hub2.stop()
		hub1.restartFrom(vfs.NewCrashableMem(), hub1.Links()...)
		hub2.disk = vfs.NewCrashableMem()
		hub2.start(links...)
		waitUntilQuiescent()
		require.NoError(t, tablet.fetchPhoto("second", second))
		waitUntilQuiescent()
		tablet.requireDownloaded(true, first)
	})
}

// An evictionCase describes how a manual tablet uploads a photo, before it needs that space.
type evictionCase struct {
	isHubReplaced, isCreation bool
	syncCount                 int
	readDelay                 time.Duration
}

func (test evictionCase) runTest(t *testing.T) {
	runWithTwoHubs(t, func(t *testing.T, f *fleet, hub1, hub2 *member) {
		f.readDelay.Store(int64(test.readDelay))
		tablet := f.add("tablet", node.RoleTablet, buildOnDemandLink(0, "hub-1"))
		disk := disktest.NewFS(tablet.disk, 64<<20)
		tablet.reopen(disk, "")
		if !test.isCreation {
			hub1.edit("a", "crew")
			tablet.sync()
		}
		info, release, err := tablet.getDatabase().PutBlob(bytes.NewReader(bytes.Repeat([]byte("p"), 16<<20)))
		require.NoError(t, err)
		photo := revtree.Attachment{Name: "photo", ContentType: "image/jpeg", Length: info.Length, SHA256: info.SHA256, MD5: info.MD5}
		tablet.edit("a", "crew", photo)
		release()
		for range test.syncCount {
			waitUntilQuiescent()
			tablet.sync()
		}
		if test.isHubReplaced {
			hub2.stop()
			hub1.restartFrom(vfs.NewCrashableMem())
		}
		disk.Fill(25 << 20)
		if _, release, err = tablet.getDatabase().PutBlob(bytes.NewReader(bytes.Repeat([]byte("v"), 14<<20))); err == nil {
			release()
		}
		tablet.requireDownloaded(test.isHubReplaced, photo)
	})
}

func TestManualTabletEvictsForSpaceOnlyOnAConfirmedReport(t *testing.T) {
	for _, isHubReplaced := range []bool{false, true} {
		// A creation may need the third sync (bug 500).
		for _, test := range []evictionCase{{isHubReplaced: isHubReplaced, syncCount: 2}, {isHubReplaced: isHubReplaced, isCreation: true, syncCount: 3}} {
			t.Run(fmt.Sprintf("%+v", test), test.runTest)
		}
	}
}

func TestManualTabletEvictsThePhotoOfItsCreationAfterTwoSyncs(t *testing.T) {
	knownbug.ExpectFailure(t, 500, "tablet has the content of photo 0: true, expected false")
	evictionCase{isCreation: true, syncCount: 2, readDelay: time.Millisecond}.runTest(t)
}
