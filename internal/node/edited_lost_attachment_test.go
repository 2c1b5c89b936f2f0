package node_test

import (
	"testing"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

func TestEditDoesNotCancelTheRepairOfAnAttachment(t *testing.T) {
	for name, access := range map[string]store.Access{
		"accepted": {Name: "tablet", Read: []string{"crew"}, Write: []string{"crew"}},
		"refused":  {Name: "tablet", Read: []string{"crew"}},
	} {
		t.Run(name, func(t *testing.T) {
			runFleetTest(t, func(t *testing.T, f *fleet) {
				f.grants["token"] = access
				photo := f.add("hub", node.RoleHub, node.Link{}).attachPhoto("a")
				tablet := f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs("hub"), Channels: []string{"crew"}, Token: "token", Manual: true})
				tablet.sync()
				tablet.removeBlobFiles(photo.SHA256)
				require.ErrorIs(t, tablet.fetchPhoto("a", photo), store.ErrCorruption)
				results, err := tablet.getHandle().Write([]store.Edit{{
					ID: "a", Parent: tablet.listLeaves("a")[0], Channels: []string{"crew"}, Body: []byte(`{"channels":["crew"]}`), AttachmentStubs: []store.AttachmentStub{{Name: photo.Name}},
				}})
				require.NoError(t, err)
				require.NoError(t, results[0].Err)
				_, _ = tablet.Sync(t.Context(), databaseName, nil) // A refusal fails it.
				tablet.requireDownloaded(true, photo)
			})
		})
	}
}

func TestLostAttachmentThatNoUpstreamHasBlocksNoPull(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		hub := f.add("hub", node.RoleHub, node.Link{})
		hub.edit("a", "crew")
		tablet := f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs("hub"), Channels: []string{"crew"}, Manual: true})
		tablet.sync()
		photo := tablet.attachPhoto("a")
		tablet.edit("a", "crew", photo)
		tablet.removeBlobFiles(photo.SHA256)
		require.ErrorIs(t, tablet.fetchPhoto("a", photo), store.ErrCorruption)
		hub.edit("a", "crew")
		_, err := tablet.Sync(t.Context(), databaseName, nil)
		require.ErrorIs(t, err, node.ErrIncomplete)
		tablet.requireAttachments("a", "2", "3 photo")
		tablet.edit("a", "crew")
		tablet.sync()
		hub.requireAttachments("a", "2", "4")
	})
}

func TestEditWithALostAttachmentPassesADepotAfterAReassignment(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		hub := f.add("hub", node.RoleHub, node.Link{})
		photo := hub.attachPhoto("a")
		f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub"), Channels: []string{"crew"}})
		waitUntilQuiescent()
		tablet := f.addTablet("tablet", "crew", "depot")
		tablet.sync()
		tablet.edit("a", "crew", photo)
		tablet.removeBlobFiles(photo.SHA256)
		require.ErrorIs(t, tablet.fetchPhoto("a", photo), store.ErrCorruption)
		hub.edit("a", "other", photo)
		waitUntilQuiescent()
		for range 3 {
			_, err := tablet.Sync(t.Context(), databaseName, nil)
			t.Log("Sync returned", err)
			waitUntilQuiescent()
		}
		hub.requireGenerations("a", 2, 2)
	})
}
