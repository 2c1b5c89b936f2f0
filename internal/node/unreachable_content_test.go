package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/test/require"
)

func TestHubGetsLostContentThroughADepotThatHasDropped(t *testing.T) {
	runWithTwoHubs(t, func(t *testing.T, f *fleet, hub1, hub2 *member) {
		photo := hub1.attachPhoto("a")
		f.addOnDemandDepot(false, "")
		holder := f.addContinuousTablet("holder", false, "depot")
		holder.SetOnline(false)
		hub1.edit("a", "other", photo)
		waitUntilQuiescent()
		hub2.removeBlobFiles(photo.SHA256)
		hub1.losePhoto("a", photo)
		waitUntilQuiescent()
		holder.SetOnline(true)
		waitUntilQuiescent()
		if hub1.getDatabase().Blobs().IsAbsent(photo.SHA256) {
			holder.requireDownloaded(true, photo)
		}
		hub1.requireDownloaded(true, photo)
	})
}

func TestReadyHubHasCopiedTheRetainedAttachments(t *testing.T) {
	runWithTwoHubs(t, func(t *testing.T, f *fleet, hub1, hub2 *member) {
		photo := hub1.attachPhoto("a")
		f.addContinuousTablet("tablet", true, "hub-2")
		hub1.edit("a", "crew")
		waitUntilQuiescent()
		hub2.requireDownloaded(true, photo)
		hub2.SetAttachmentsPaused(true) // It stands for a slow copy.
		hub1.replaceDisk()
		if hub1.CheckReady("") != nil {
			hub2.SetAttachmentsPaused(false)
			waitUntilQuiescent()
			require.NoError(t, hub1.CheckReady(""))
		}
		hub1.requireDownloaded(true, photo)
	})
}

func TestManualHubCopiesTheRetainedAttachments(t *testing.T) {
	runWithTwoHubs(t, func(t *testing.T, f *fleet, hub1, _ *member) {
		photo := hub1.attachPhoto("a")
		f.addContinuousTablet("tablet", true, "hub-2")
		hub1.edit("a", "crew")
		waitUntilQuiescent()
		link := hub1.Links()[0]
		link.Manual = true
		hub1.restartFrom(vfs.NewCrashableMem(), link)
		hub1.sync()
		hub1.requireDownloaded(true, photo)
	})
}

func TestRetentionsAreCopiedOverShortConnections(t *testing.T) {
	runWithTwoHubs(t, func(t *testing.T, f *fleet, hub1, _ *member) {
		f.addContinuousTablet("tablet", true, "hub-2").stop()
		photo := hub1.storeAttachment([]byte("photo"))
		for index := range 300 {
			hub1.edit(fmt.Sprint(index), "crew", photo)
		}
		waitUntilQuiescent()
		for index := range 300 {
			hub1.edit(fmt.Sprint(index), "crew")
		}
		waitUntilQuiescent()
		f.byteLimit.Store(32 << 10)
		hub1.replaceDisk()
		require.NoError(t, hub1.CheckReady(""))
		hub1.requireDownloaded(true, photo)
	})
}

func TestReplacedHubCopiesRetainedAttachmentsConcurrently(t *testing.T) {
	runWithTwoHubs(t, func(t *testing.T, f *fleet, hub1, _ *member) {
		const photoCount, requestDelay = 160, 100 * time.Millisecond
		f.addContinuousTablet("tablet", true, "hub-2").stop()
		photos := make([]revtree.Attachment, photoCount)
		for index := range photos {
			photos[index] = hub1.storeAttachment(fmt.Append(nil, "photo ", index))
			hub1.edit(fmt.Sprint(index), "crew", photos[index])
		}
		waitUntilQuiescent()
		for index := range photos {
			hub1.edit(fmt.Sprint(index), "crew")
		}
		waitUntilQuiescent()
		f.setOnAttachmentRequest(func() { time.Sleep(requestDelay) })
		hub1.restartFrom(vfs.NewCrashableMem(), hub1.Links()...)
		defer waitUntilQuiescent() // The delayed requests end.
		time.Sleep(photoCount * requestDelay * 3 / 4)
		require.NoError(t, hub1.CheckReady(""))
		hub1.requireDownloaded(true, photos...)
	})
}
