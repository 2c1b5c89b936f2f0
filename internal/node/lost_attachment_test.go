package node_test

import (
	"bytes"
	"fmt"
	"io"
	"testing"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

func TestHubFetchesALostAttachmentFromAClient(t *testing.T) {
	for name, access := range map[string]store.Access{
		"writer": {Name: "tablet", Read: []string{"crew"}, Write: []string{"crew"}},
		"reader": {Name: "tablet", Read: []string{"crew"}},
	} {
		for _, isManual := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				runFleetTest(t, func(t *testing.T, f *fleet) {
					f.grants["token"] = access
					hub, content := f.add("hub", node.RoleHub, node.Link{}), bytes.Repeat([]byte("pixels"), 50_000)
					photo := hub.storeAttachment(content)
					hub.edit("order", "crew", photo)
					tablet := f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs("hub"), Channels: []string{"crew"}, Token: "token", Manual: isManual})
					tablet.sync()
					waitUntilQuiescent()

					hub.removeBlobFiles(photo.SHA256)
					_, err := hub.getHandle().OpenAttachment("order", photo.SHA256)
					require.ErrorIs(t, err, store.ErrCorruption)
					if isManual {
						hub.restartFrom(hub.disk)
						f.addTablet("empty", "other", "hub").sync()
						tablet.sync()
					}
					waitUntilQuiescent()
					reader, err := hub.getHandle().OpenAttachment("order", photo.SHA256)
					require.NoError(t, err)
					defer reader.Close()
					if actual, err := io.ReadAll(reader); err != nil || !bytes.Equal(actual, content) {
						t.Errorf("the attachment has %d bytes and the error %v, expected its content", len(actual), err)
					}
					if status := tablet.getStatus(); !status.CaughtUp {
						t.Errorf("status = %+v, expected the tablet to be caught up", status)
					}
				})
			})
		}
	}
}

func TestHubFetchesALostAttachmentFromADepotThatLacksItsLatestEdit(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		hub := f.add("hub", node.RoleHub, node.Link{})
		photo := hub.attachPhoto("a")
		depot := f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub"), Channels: crewChannels})
		waitUntilQuiescent()
		depot.SetOnline(false)
		hub.edit("a", "crew", photo)
		hub.removeBlobFiles(photo.SHA256)
		require.ErrorIs(t, hub.fetchPhoto("a", photo), store.ErrCorruption)

		depot.SetOnline(true)
		waitUntilQuiescent()
		require.NoError(t, hub.fetchPhoto("a", photo))
		depot.requireGenerations("a", 2)
	})
}

func (m *member) removeBlobFiles(sha [32]byte) {
	keyspaces, err := m.disk.List("data/blobs")
	require.NoError(m.fleet.t, err)
	for _, keyspace := range keyspaces {
		require.NoError(m.fleet.t, m.disk.RemoveAll(fmt.Sprintf("data/blobs/%s/%x/%x", keyspace, sha[:1], sha)))
	}
}
