package node_test

import (
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/knownbug"
)

// A depot behind another, and its tablet, each create an order in a channel that neither depot may read.
func TestChainedDepotDropsAForwardedDocumentAfterARestore(t *testing.T) {
	knownbug.ExpectFailure(t, 1841, "expected document not found")
	runFleetTest(t, func(t *testing.T, f *fleet) {
		hub := f.add("hub-1", node.RoleHub, node.Link{})
		f.addForeignDepot()
		f.mutex.Lock()
		f.grants["van"] = store.Access{Name: "van", Read: []string{"other"}, WriteAll: true, Tier: store.TierDepot}
		f.mutex.Unlock()
		van := f.add("van", node.RoleDepot, node.Link{Upstreams: buildURLs("foreign"), Channels: []string{"other"}, Token: "van"})
		author := f.addTablet("author", "other", "van")
		syncAuthor := func() {
			for range 3 {
				_, _ = author.Sync(t.Context(), databaseName, nil) // A sync may be incomplete while a depot recovers.
				time.Sleep(2 * time.Minute)
			}
		}
		syncAuthor()
		backup := hub.takeConfirmedBackup()
		van.edit("order", "crew")
		waitUntilQuiescent()
		author.edit("order", "crew")
		syncAuthor()

		hub.restartFrom(backup)
		for range 2 {
			syncAuthor()
			hub.takeConfirmedBackup()
		}
		syncAuthor()
		hub.requireGenerations("order", 1, 1)
		van.requireHidden("order", false)
	})
}
