package node_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

func TestReaderLosesAReassignedDocumentBehindAnEmptiedDepot(t *testing.T) {
	for _, bodyBytes := range []int{10, 400_000} {
		checkReaderBehindEmptiedDepot(t, bodyBytes)
	}
}

func checkReaderBehindEmptiedDepot(t *testing.T, bodyBytes int) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		f.grants["token"] = store.Access{Name: "reader", Tier: store.TierDevice, Read: []string{"crew"}}
		hub := f.add("hub", node.RoleHub, node.Link{})
		link := node.Link{Database: databaseName, Upstreams: buildURLs("hub"), Channels: []string{"crew"}}
		depot := f.add("depot", node.RoleDepot, link)
		reader := f.add("reader", node.RoleTablet, node.Link{Upstreams: buildURLs("depot"), Channels: []string{"crew"}, Token: "token", Manual: true})
		(&resumeFixture{fleet: f, random: rand.NewChaCha8([32]byte{})}).writeDocument(hub, "order", bodyBytes, 0)
		waitUntilQuiescent()
		reader.sync()
		hub.edit("order", "other")
		depot.restartFrom(vfs.NewCrashableMem(), link)
		time.Sleep(10 * time.Minute)
		reader.requireIncompleteSync()
		time.Sleep(2 * time.Minute)
		_, _ = reader.Sync(t.Context(), databaseName, nil) // The depot may request the document before it sends the removal.
		require.ErrorIs(t, reader.readAsClient("order"), store.ErrNotFound)
		reader.sync()
		hub.edit("order", "crew")
		waitUntilQuiescent()
		reader.sync()
		reader.requireGenerations("order", 3)
	})
}
