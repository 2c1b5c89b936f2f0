package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

func TestMoveThroughAnUnlistedFormerHolderIsNotLost(t *testing.T) {
	for name, writeChannels := range map[string][]string{"every channel": nil, "its own channel": {"other"}} {
		t.Run("the depot writes "+name, func(t *testing.T) { runUnlistedFormerHolderTest(t, writeChannels) })
	}
}

// runUnlistedFormerHolderTest gives the depot the write grant * if depotWriteChannels is nil.
func runUnlistedFormerHolderTest(t *testing.T, depotWriteChannels []string) {
	runQuarantineTest(t, func(f *quarantineFixture) {
		f.mutex.Lock()
		f.grants["tablet"] = store.Access{Name: "tablet", Read: []string{"crew", "other"}, Write: []string{"crew", "archive", "other"}}
		f.grants["depot"] = store.Access{Name: "depot", Tier: store.TierDepot, Read: []string{"other"}, Write: depotWriteChannels, WriteAll: depotWriteChannels == nil}
		f.mutex.Unlock()
		f.hub.edit("order", "other")
		f.hub.edit("order", "crew")
		waitUntilQuiescent()
		f.connectTablet("hub")
		f.uploadEdits() // The link omits the granted channel other, so no sync is complete.
		f.connectTablet("depot")
		f.tablet.edit("order", "archive")
		f.uploadEdits()
		f.requireQuarantine(1)
		f.hub.requireGenerations("order", 3)

		f.connectTablet("hub")
		f.uploadEdits()
		f.requireQuarantine(0)
		require.NoError(f.t, f.peer.getHandle().View("order", func(d *store.Document) error {
			if channels := d.State.CurrentChannels(); !slices.Equal(channels, []string{"archive"}) {
				f.t.Errorf("the order has the channels %v, expected [archive]", channels)
			}
			return nil
		}))
	})
}

func TestCreationThroughAnUnlistedDepotMergesWithAnEqualOne(t *testing.T) {
	runQuarantineTest(t, func(f *quarantineFixture) {
		home := f.addDisconnectedHomeDepot()
		home.edit("report", "crew")
		f.tablet.edit("report", "crew", f.tablet.storeAttachment([]byte("photo")))
		f.uploadEdits()
		f.peer.requireGenerations("report", 1)
		home.reconnect()
		waitUntilQuiescent()
		f.requireQuarantine(0)
		f.peer.requireGenerations("report", 1, 1)
	})
}

// The depot could otherwise create an id in a crew's channel, move it, and receive the document that the crew creates later.
func TestUnlistedDepotMovesNoCreationThatItsAuthorReads(t *testing.T) {
	for _, isCreationUploaded := range []bool{false, true} {
		runQuarantineTest(t, func(f *quarantineFixture) {
			f.tablet.edit("report", "crew")
			if isCreationUploaded {
				f.uploadEdits()
			}
			f.tablet.edit("report", "archive")
			f.uploadEdits()
			f.requireQuarantine(1)
			f.connectTablet("hub")
			f.uploadEdits()
			f.requireQuarantine(0)
			f.peer.requireGenerations("report", 2)
		})
	}
}

func TestCreationAndItsCorrectionPassAnUnlistedDepotTogether(t *testing.T) {
	runQuarantineTest(t, func(f *quarantineFixture) {
		f.mutex.Lock()
		f.grants["tablet"] = store.Access{Name: "tablet", Read: []string{"crew"}, Write: []string{"crew", "archive", "office"}}
		f.mutex.Unlock()
		f.depot.SetOnline(false)
		f.tablet.edit("report", "office")
		f.tablet.edit("report", "archive")
		f.uploadEdits()
		f.depot.reconnect()
		f.requireQuarantine(0)
		f.peer.requireGenerations("report", 2)

		f.tablet.edit("report", "archive")
		f.uploadEdits()
		f.requireQuarantine(0)
		f.peer.requireGenerations("report", 3)
	})
}

// The hubs refuse the move through the unlisted depot, and accept it through the listed one.
func TestRefusalEndsWhenTheHubsConfirmAForeignDepotsUpload(t *testing.T) {
	for _, isManual := range []bool{false, true} {
		runQuarantineTest(t, func(f *quarantineFixture) {
			f.setGrant("listed", []string{"other"}, nil)
			listed := f.add("listed", node.RoleDepot, node.Link{Upstreams: buildURLs("hub"), Channels: []string{"other"}, Token: "listed"})
			f.mutex.Lock()
			f.forwarders = []string{"listed"}
			f.mutex.Unlock()
			waitUntilQuiescent()
			listed.stop()
			f.connectTablet("depot", "listed")
			f.tablet.edit("order", "archive")
			f.uploadEdits()
			f.uploadEdits()
			f.requireRefusal("forwarders")

			f.depot.stop()
			f.setUnreachable("hub")
			listed.restartFrom(listed.disk)
			require.NoError(f.t, f.tablet.SetLink(node.Link{Database: databaseName, Upstreams: buildURLs("depot", "listed"), Channels: crewChannels, Token: "tablet", Manual: isManual}))
			f.tablet.edit("report", "crew")
			time.Sleep(time.Minute)
			f.uploadEdits()
			f.requireRefusal("forwarders")
			f.tablet.requireBacklog(1, 1)

			f.setUnreachable("")
			listed.reconnect()
			time.Sleep(time.Minute)
			f.peer.requireGenerations("order", 2)
			if isManual {
				f.uploadEdits()
			}
			f.requireUploaded()
		})
	}
}
