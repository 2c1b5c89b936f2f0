package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

// copyDocument merges the state of id on m into target, as a sync between two devices does.
func (m *member) copyDocument(id string, target *member) {
	var data []byte
	require.NoError(m.fleet.t, m.getHandle().ReadTransfers([]store.TransferRequest{{ID: id}}, nil, func(_ int, transfer store.Transfer) bool {
		data = append(data, transfer.Data...)
		return true
	}))
	results, err := target.getHandle().Merge(store.MergeBatch{Documents: []store.Incoming{{ID: id, Transfer: data}}})
	require.NoError(m.fleet.t, err)
	require.NoError(m.fleet.t, results[0].Err)
}

func TestTabletDropsACreationThatAnotherDeviceHasUploadedAsAnEdit(t *testing.T) {
	for _, isManual := range []bool{true, false} {
		t.Run(fmt.Sprintf("manual=%t", isManual), func(t *testing.T) {
			runWithTwoHubs(t, func(t *testing.T, f *fleet, hub, _ *member) {
				f.grants["token"] = store.Access{Name: "author", Tier: store.TierDevice, Read: []string{"crew"}, Write: []string{"crew"}}
				hub.edit("order", "other")
				carrier := f.addTablet("carrier", "other", "hub-1")
				carrier.sync()
				link := node.Link{Database: databaseName, Upstreams: buildURLs("hub-1"), Channels: []string{"crew"}, Token: "token", Manual: true}
				author := f.add("author", node.RoleTablet, link)
				author.edit("order", "crew")
				author.edit("own", "crew")
				author.copyDocument("order", carrier)
				carrier.sync()
				hub.requireGenerations("order", 1, 1)

				link.Manual = isManual
				author.stop()
				author.start(link)
				for range 3 {
					time.Sleep(time.Minute)
					if isManual {
						author.sync()
					}
				}
				require.ErrorIs(t, author.readAsClient("order"), store.ErrNotFound)
				author.requireGenerations("own", 1)
				hub.requireGenerations("order", 1, 1)
			})
		})
	}
}

// The hub only echoes the version vector that the depot names, which is at first that of its own state.
func TestAuthorDropsADocumentThatItsDepotHasAlsoWritten(t *testing.T) {
	runWithTwoHubs(t, func(_ *testing.T, f *fleet, hub, _ *member) {
		depot := f.addForeignDepot()
		author := f.addTablet("author", "other", "foreign")
		f.setUnreachable("hub-1")
		depot.reconnect()
		depot.edit("order", "crew")
		author.edit("order", "crew")
		author.sync()
		f.setUnreachable("")
		depot.reconnect()
		for range 3 {
			time.Sleep(time.Minute)
			author.sync()
		}
		hub.requireGenerations("order", 1, 1)
		author.requireHidden("order", false)
	})
}

func TestRestoredTabletListsARefusalWhoseRecordWasSuperseded(t *testing.T) {
	runWithTwoHubs(t, func(_ *testing.T, f *fleet, hub, _ *member) {
		hub.edit("order", "other")
		f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub-1")})
		waitUntilQuiescent()
		f.setGrant("author", crewChannels, crewChannels)
		link := node.Link{Database: databaseName, Upstreams: buildURLs("depot"), Channels: crewChannels, Token: "author", Manual: true}
		author := f.add("author", node.RoleTablet, link)
		author.edit("order", "crew")
		oldDisk := author.copyDisk()
		author.requireIncompleteSync()
		author.edit("order", "crew")
		author.requireIncompleteSync()

		author.restartFrom(oldDisk, link)
		author.requireIncompleteSync()
		author.requireBacklog(1, 1)
	})
}
