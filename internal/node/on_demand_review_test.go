package node_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/test/require"
)

func TestDepotsThatAskEachOtherStopAfterAPartialDownload(t *testing.T) {
	runWithTwoHubs(t, func(t *testing.T, f *fleet, hub, _ *member) {
		photo := hub.attachPhoto("a")
		depot := f.add("depot-1", node.RoleDepot, node.Link{Upstreams: buildURLs("hub-1", "depot-2"), OnDemand: true})
		f.add("depot-2", node.RoleDepot, node.Link{Upstreams: buildURLs("hub-1", "depot-1"), OnDemand: true})
		waitUntilQuiescent()
		setUnreachable := func(name string) {
			f.mutex.Lock()
			defer f.mutex.Unlock()
			f.unreachable = name
		}
		// hub-1 fails after its first, truncated response.
		f.byteLimit.Store(onDemandPhotoBytes / 10)
		f.mutex.Lock()
		f.onAttachmentRequest = func() { setUnreachable("hub-1") }
		f.mutex.Unlock()
		defer time.AfterFunc(time.Minute, func() {
			f.byteLimit.Store(0)
			f.mutex.Lock()
			defer f.mutex.Unlock()
			f.onAttachmentRequest, f.unreachable = nil, ""
		}).Stop()
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		if content, err := depot.getHandle().FetchAttachment(ctx, "a", photo.SHA256); err == nil {
			require.NoError(t, content.Close())
		} else if ctx.Err() != nil {
			t.Errorf("the download still runs after 1 h, although hub-1 returned after 1 min: %v", err)
		}
		time.Sleep(2 * time.Minute)
		ctx, cancel = context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		content, err := depot.getHandle().FetchAttachment(ctx, "a", photo.SHA256)
		require.NoError(t, err)
		require.NoError(t, content.Close())
	})
}

func TestDamagedRetainedContentComesFromAPeer(t *testing.T) {
	runWithTwoHubs(t, func(t *testing.T, f *fleet, hub, _ *member) {
		photo := hub.attachPhoto("a")
		f.addOnDemandDepot(true, "")
		tablet := f.add("tablet", node.RoleTablet, buildOnDemandLink(0, "depot"))
		tablet.sync()
		waitUntilQuiescent()
		tablet.edit("a", "crew", photo)
		hub.edit("a", "crew")
		waitUntilQuiescent()
		file, err := hub.disk.Create(fmt.Sprintf("data/blobs/1/%x/%x", photo.SHA256[:1], photo.SHA256), "")
		require.NoError(t, err)
		require.NoError(t, file.Close())
		tablet.sync()
		waitUntilQuiescent()
		hub.requireGenerations("a", 2, 2)
	})
}
