package node_test

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/internal/store/layout"
	"github.com/portmere/coppice/test/require"
)

func runWithRetainedPhoto(t *testing.T, test func(t *testing.T, hub1, hub2 *member, photo revtree.Attachment)) {
	runWithTwoHubs(t, func(t *testing.T, f *fleet, hub1, hub2 *member) {
		photo := hub1.attachPhoto("a")
		f.addContinuousTablet("tablet", true, "hub-2")
		hub1.edit("a", "crew")
		waitUntilQuiescent()
		test(t, hub1, hub2, photo)
	})
}

func TestUnreadableRetainedFileBlocksNoRecovery(t *testing.T) {
	runWithRetainedPhoto(t, func(t *testing.T, hub1, hub2 *member, photo revtree.Attachment) {
		var isReadable atomic.Bool
		hub2.reopen(errorfs.Wrap(hub2.disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && op.Offset == 0 && strings.Contains(op.Path, fmt.Sprintf("%x", photo.SHA256[4:12])) && !isReadable.Load() {
				return syscall.EIO
			}
			return nil
		})), "")
		hub1.restartFrom(vfs.NewCrashableMem(), hub1.Links()...)
		time.Sleep(20 * time.Second)
		if hub1.CheckReady("") == nil {
			t.Error("hub-1 is ready after 20 s, expected it to wait for the end of a transient read error")
		}
		waitUntilQuiescent()
		require.NoError(t, hub1.CheckReady(""))
		isReadable.Store(true)
		hub1.restartFrom(hub1.disk)
		waitUntilQuiescent()
		hub1.requireDownloaded(true, photo)
	})
}

func TestManualHubSyncFailsWithoutTheRetainedFilesOfAPausedPeer(t *testing.T) {
	runWithRetainedPhoto(t, func(_ *testing.T, hub1, hub2 *member, photo revtree.Attachment) {
		link := hub1.Links()[0]
		link.Manual = true
		hub2.SetAttachmentsPaused(true)
		hub1.restartFrom(vfs.NewCrashableMem(), link)
		hub1.requireSyncFailure("copy the removed attachments")
		hub2.SetAttachmentsPaused(false)
		hub1.sync()
		hub1.requireDownloaded(true, photo)
	})
}

func TestMarkerOfADepotHidesNoContentOfAnotherUpstream(t *testing.T) {
	runWithMissingContent(t, func(t *testing.T, f restoredFleet, depot *member, clients []*member) {
		link := clients[0].Links()[0]
		link.Upstreams = buildURLs("depot", "hub-1")
		require.NoError(t, clients[0].SetLink(link))
		depot.SetAttachmentsPaused(true)
		f.holder.setUpstream("hub-2")
		f.connectHolder()
		clients[0].requireDownloaded(true, f.photo)
	})
}

func TestReadThroughAManualDepotFindsReturnedContent(t *testing.T) {
	runWithRestoredHubs(t, nil, func(t *testing.T, f restoredFleet) {
		f.uploadWithoutContent()
		f.add("depot", node.RoleDepot, buildOnDemandLink(0, "hub-1")).sync()
		reader := f.add("reader", node.RoleTablet, buildOnDemandLink(0, "depot"))
		reader.sync()
		require.ErrorIs(t, reader.fetchPhoto("a", f.photo), store.ErrContentMissing)
		f.connectHolder()
		require.NoError(t, reader.fetchPhoto("a", f.photo))
	})
}

func TestConnectedTabletSuppliesMissingContentThatItGetsLater(t *testing.T) {
	runWithRestoredHubs(t, nil, func(t *testing.T, f restoredFleet) {
		f.uploadWithoutContent()
		f.tablet.edit("b", "crew", f.tablet.storeAttachment(generateOnDemandPhoto("a")))
		waitUntilQuiescent()
		require.NoError(t, f.hub1.fetchPhoto("a", f.photo))
	})
}

func TestHubConfirmsWritesAfterItsFirstImportedRetention(t *testing.T) {
	const content = "a removed photo"
	sha := sha256.Sum256([]byte(content))
	contentKey := fmt.Appendf(nil, "%s%sorder", layout.RetainedPrefix, sha)
	channelKey := fmt.Appendf(nil, "%s%s\x05ordercrew", layout.FormerChannelPrefix, sha)
	for _, isPage := range []bool{false, true} {
		t.Run(fmt.Sprint("page=", isPage), func(t *testing.T) {
			runWithTwoHubs(t, func(t *testing.T, _ *fleet, hub1, hub2 *member) {
				for index, key := range [][]byte{channelKey, contentKey} {
					waitUntilQuiescent()
					retention := store.Retention{Key: key, Seconds: time.Now().Unix(), Length: int64(len(content))}
					if isPage {
						_, err := hub1.ImportReplicaState(t.Context(), hub1.getDatabase(), node.ReplicaState{Retentions: []store.Retention{retention}})
						require.NoError(t, err)
					} else {
						require.NoError(t, hub1.ImportRetention(t.Context(), hub1.getHandle(), retention, strings.NewReader(content)))
					}
					hub1.edit("order", "crew")
					require.NoError(t, hub1.waitUntilReplicated("order", 10*time.Second))
					if actual, expected := hub2.getDatabase().HasOnDemandNodes(), index == 1; actual != expected {
						t.Errorf("after the key %q, HasOnDemandNodes of the peer is %t, expected %t", key, actual, expected)
					}
				}
			})
		})
	}
}
