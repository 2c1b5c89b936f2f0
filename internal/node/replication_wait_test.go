package node_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

// runReplicationWaitTest runs test with a writer of each kind, in a fleet of hubCount hubs. Only the first hub has clients.
func runReplicationWaitTest(t *testing.T, hubCount int, test func(t *testing.T, writer *member, hubs []*member)) {
	for _, writerName := range []string{"hub", "depot", "tablet at the hub", "tablet at the depot"} {
		t.Run(writerName, func(t *testing.T) {
			runFleetTest(t, func(t *testing.T, f *fleet) {
				channels := []string{"crew-1"}
				f.grants["crew"] = store.Access{Name: "crew", Tier: store.TierDevice, Read: channels, Write: []string{"crew-1", "crew-2"}}
				hubs := []*member{f.add("hub", node.RoleHub, node.Link{})}
				if hubCount == 2 {
					hubs[0].restartFrom(hubs[0].disk, buildPeerLink("peer"))
					hubs = append(hubs, f.add("peer", node.RoleHub, buildPeerLink("hub")))
				}
				f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub"), Channels: channels})
				f.add("tablet at the hub", node.RoleTablet, node.Link{Upstreams: buildURLs("hub"), Channels: channels, Token: "crew"})
				f.add("tablet at the depot", node.RoleTablet, node.Link{Upstreams: buildURLs("depot"), Channels: channels, Token: "crew"})
				waitUntilQuiescent()
				test(t, f.members[writerName], hubs)
			})
		})
	}
}

func (m *member) waitUntilReplicated(id string, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	return m.WaitUntilReplicated(ctx, m.getDatabase(), id)
}

func requireNotReplicated(t *testing.T, err error, expectsTimeout bool) {
	t.Helper()
	if !errors.Is(err, node.ErrNotReplicated) || errors.Is(err, context.DeadlineExceeded) != expectsTimeout {
		t.Fatalf("WaitUntilReplicated: %v, expected ErrNotReplicated with timeout %t", err, expectsTimeout)
	}
}

func TestReplicatedWriteIsOnTheDisksOfBothHubs(t *testing.T) {
	runReplicationWaitTest(t, 2, func(t *testing.T, writer *member, hubs []*member) {
		// The second edit moves the order, so that its writer may drop it during the wait.
		for _, channel := range []string{"crew-1", "crew-2"} {
			writer.edit("order", channel)
			require.NoError(t, writer.waitUntilReplicated("order", 2*time.Second))
		}
		disks := []*vfs.MemFS{hubs[0].copyDisk(), hubs[1].copyDisk()}
		writer.fleet.dialError.Store(new(errors.New("no route")))
		for index, hub := range hubs {
			hub.restartFrom(disks[index])
			hub.requireGenerations("order", 2)
		}
	})
}

func TestWriteIsNotReplicatedWhileTheSecondHubIsDown(t *testing.T) {
	runReplicationWaitTest(t, 2, func(t *testing.T, writer *member, hubs []*member) {
		hubs[1].stop()
		writer.edit("order", "crew-1")
		requireNotReplicated(t, writer.waitUntilReplicated("order", time.Minute), true)
		hubs[1].start()
		require.NoError(t, writer.waitUntilReplicated("order", 20*time.Second))
		hubs[1].requireGenerations("order", 1)
	})
}

func TestWriteIsNotReplicatedWithoutItsAttachment(t *testing.T) {
	runReplicationWaitTest(t, 2, func(t *testing.T, writer *member, hubs []*member) {
		hubs[1].SetAttachmentsPaused(true)
		writer.edit("order", "crew-1", writer.storeAttachment([]byte("photo")))
		requireNotReplicated(t, writer.waitUntilReplicated("order", time.Minute), true)
		writer.edit("other", "crew-1")
		require.NoError(t, writer.waitUntilReplicated("other", 2*time.Second))
		hubs[1].SetAttachmentsPaused(false)
		require.NoError(t, writer.waitUntilReplicated("order", 2*time.Minute))
		hubs[1].requireGenerations("order", 1)
	})
}

func TestDocumentFromTheOtherHubCountsAsReplicated(t *testing.T) {
	runReplicationWaitTest(t, 2, func(t *testing.T, writer *member, hubs []*member) {
		hubs[1].edit("order", "crew-1")
		time.Sleep(time.Second)
		require.NoError(t, writer.waitUntilReplicated("order", 2*time.Second))
	})
}

func TestReplicationWaitEndsAtOnceWithOneHub(t *testing.T) {
	runReplicationWaitTest(t, 1, func(t *testing.T, writer *member, _ []*member) {
		writer.edit("order", "crew-1")
		requireNotReplicated(t, writer.waitUntilReplicated("order", time.Second), false)
	})
}

func TestRefusedWriteIsNotReplicated(t *testing.T) {
	runReplicationWaitTest(t, 2, func(t *testing.T, writer *member, _ []*member) {
		if writer.role != node.RoleTablet {
			t.Skip("servers have full access")
		}
		writer.edit("order", "forbidden")
		requireNotReplicated(t, writer.waitUntilReplicated("order", time.Minute), false)
	})
}

func TestDisplacedCreationIsNotReplicated(t *testing.T) {
	runReplicationWaitTest(t, 2, func(t *testing.T, writer *member, hubs []*member) {
		for _, hub := range hubs {
			hub.SetOnline(false)
		}
		peer := hubs[1].getDatabase().WithAccess(store.Access{Name: "other", Tier: store.TierDevice, Write: []string{"crew-3"}})
		results, err := peer.Write([]store.Edit{{ID: "order", Body: []byte(`{"channels":["crew-3"]}`), Channels: []string{"crew-3"}}})
		require.NoError(t, errors.Join(err, results[0].Err))
		time.Sleep(time.Second)
		writer.edit("order", "crew-1")
		time.AfterFunc(time.Second, func() { hubs[0].SetOnline(true) })
		if err := writer.waitUntilReplicated("order", time.Minute); !errors.Is(err, node.ErrNotReplicated) {
			t.Fatalf("WaitUntilReplicated: %v, expected ErrNotReplicated", err)
		}
	})
}

func TestForwardedStockPushIsNotReplicatedWithoutItsAttachment(t *testing.T) {
	runWithTwoHubs(t, func(t *testing.T, f *fleet, _, hub2 *member) {
		hub2.edit("earlier", "other")
		depot := f.addForeignDepot()
		depot.SetAttachmentsPaused(true)
		depot.pushStockCreation(depot.storeAttachment([]byte("photo")))
		requireNotReplicated(t, depot.waitUntilReplicated("order", time.Minute), true)
		depot.SetAttachmentsPaused(false)
		require.NoError(t, depot.waitUntilReplicated("order", 2*time.Minute))
		hub2.requireGenerations("order", 1)
	})
}

func TestForeignDepotDoesNotConfirmADownloadThatItWasNotOffered(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		first, second := f.add("first", node.RoleHub, buildPeerLink("second")), f.add("second", node.RoleHub, buildPeerLink("first"))
		f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("first"), Channels: []string{"other"}})
		tablet := f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs("second", "depot"), Channels: []string{"crew"}})
		first.edit("earlier", "other")
		waitUntilQuiescent()

		// Only the second hub and the tablet get the order. The first hub has been confirmed for everything that the depot holds.
		third := f.add("third", node.RoleHub, buildPeerLink("first"))
		waitUntilQuiescent()
		second.stop()
		second.start(buildPeerLink("absent"))
		first.restartFrom(first.disk, buildPeerLink("third"))
		require.NoError(t, second.OverrideRecovery(databaseName))
		second.edit("order", "crew")
		waitUntilQuiescent()
		tablet.requireGenerations("order", 1)
		second.stop()
		waitUntilQuiescent()
		third.requireGenerations("order")
		requireNotReplicated(t, tablet.waitUntilReplicated("order", time.Minute), true)

		// The depot still confirms an edit that it has forwarded.
		tablet.edit("new", "crew")
		require.NoError(t, tablet.waitUntilReplicated("new", time.Minute))
	})
}
