package node_test

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

// quarantineFixture has an order of crew, whose tablet roams to a depot that does not hold that channel.
// It is the store.PendingAuthority of its hubs.
type quarantineFixture struct {
	*fleet
	hub, peer, depot, tablet *member
	forwarders               []string
}

func (*quarantineFixture) GetEnrollment(string) (int64, error) { return 0, nil }

func (f *quarantineFixture) FindRights(_ *store.Database, sender store.PendingSender, _ time.Time) (store.SenderRights, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return store.SenderRights{Access: f.grants[sender.Name], Forwarders: f.forwarders}, nil
}

func (f *quarantineFixture) connectTablet(upstream string) {
	require.NoError(f.t, f.tablet.SetLink(node.Link{Database: databaseName, Upstreams: buildURLs(upstream), Channels: []string{"crew"}, Token: "tablet", Manual: true}))
}

// uploadEdits ignores the result of the sync, which is incomplete at a depot without the tablet's channel.
func (f *quarantineFixture) uploadEdits() {
	_, _ = f.tablet.Sync(f.t.Context(), databaseName, nil)
	waitUntilQuiescent()
}

func (f *quarantineFixture) requireQuarantine(expectedCount int) []store.PendingRecord {
	f.t.Helper()
	for _, hub := range []*member{f.hub, f.peer} {
		if records := hub.getDatabase().ListPendingRecords(); len(records) != expectedCount {
			f.t.Fatalf("%s has %d pending records, expected %d: %+v", hub.name, len(records), expectedCount, records[:min(3, len(records))])
		}
	}
	return f.hub.getDatabase().ListPendingRecords()
}

func (f *quarantineFixture) requireRefusal(reason string) {
	f.t.Helper()
	if refused := f.tablet.getStatus().Refused; len(refused) != 1 || refused[0].ID != "order" || !strings.Contains(refused[0].Reason, reason) {
		f.t.Fatalf("the tablet lists %v as refused, expected the order with the reason %q", refused, reason)
	}
}

func (f *quarantineFixture) requireUploaded() {
	f.t.Helper()
	if status := f.tablet.getStatus(); status.PendingEdits != 0 {
		f.t.Fatalf("the tablet has %d pending edits, expected none; refused: %v", status.PendingEdits, status.Refused)
	}
}

func (f *quarantineFixture) requireContent(m *member, attachment revtree.Attachment, expected string) {
	f.t.Helper()
	reader, err := m.getHandle().OpenAttachment("order", attachment.SHA256)
	require.NoError(f.t, err)
	content, err := io.ReadAll(reader)
	require.NoError(f.t, reader.Close())
	if err != nil || string(content) != expected {
		f.t.Fatalf("%s has the content %q (error %v), expected %q", m.name, content, err, expected)
	}
}

func runQuarantineTest(t *testing.T, test func(f *quarantineFixture)) {
	runFleetTest(t, func(_ *testing.T, base *fleet) {
		f := &quarantineFixture{fleet: base}
		f.grants["tablet"] = store.Access{Name: "tablet", Read: []string{"crew"}, Write: []string{"crew", "archive"}}
		f.grants["depot"] = store.Access{Name: "depot", Tier: store.TierDepot, Read: []string{"other"}, WriteAll: true}
		f.hub = f.add("hub", node.RoleHub, node.Link{Peers: buildURLs("peer")})
		f.peer = f.add("peer", node.RoleHub, node.Link{Peers: buildURLs("hub")})
		f.hub.Store().SetPendingAuthority(f)
		f.peer.Store().SetPendingAuthority(f)
		f.depot = f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub"), Channels: []string{"other"}, Token: "depot"})
		f.tablet = f.add("tablet", node.RoleTablet, node.Link{})
		waitUntilQuiescent()
		f.hub.edit("order", "crew")
		f.connectTablet("hub")
		f.tablet.sync()
		f.connectTablet("depot")
		test(f)
	})
}

func TestDepotForwardsAnEditOfADocumentThatItDoesNotHold(t *testing.T) {
	runQuarantineTest(t, func(f *quarantineFixture) {
		photo := f.tablet.storeAttachment([]byte("photo"))
		f.tablet.edit("order", "crew", photo)
		f.uploadEdits()
		f.requireUploaded()
		f.requireQuarantine(0)
		f.peer.requireGenerations("order", 2)
		f.requireContent(f.peer, photo, "photo")
		f.depot.requireDocumentCount(0)
		if records := f.depot.getDatabase().ListPendingRecords(); len(records) != 0 {
			f.t.Errorf("the depot still has the records %+v", records)
		}
	})
}

func TestMoveThroughAnUnlistedDepotWaitsUntilThatIsListed(t *testing.T) {
	runQuarantineTest(t, func(f *quarantineFixture) {
		f.tablet.edit("order", "archive")
		f.uploadEdits()
		f.requireQuarantine(1)
		f.uploadEdits()
		f.requireRefusal("forwarders")

		f.mutex.Lock()
		f.forwarders = []string{"depot"}
		f.mutex.Unlock()
		f.peer.Store().RequestPendingReview()
		waitUntilQuiescent()
		f.requireQuarantine(0)
		f.hub.requireGenerations("order", 2)
		f.uploadEdits()
		f.requireUploaded()
	})
}

func TestReleaseOnOneHubEmptiesTheQuarantineOfBoth(t *testing.T) {
	runQuarantineTest(t, func(f *quarantineFixture) {
		f.connectTablet("hub")
		photo := f.tablet.storeAttachment([]byte("photo"))
		f.tablet.edit("order", "mistyped", photo)
		f.uploadEdits()
		f.requireRefusal("quarantine")
		f.peer.restartFrom(f.peer.copyDisk())
		waitUntilQuiescent()
		record := f.requireQuarantine(1)[0]
		page, err := f.peer.getHandle().Scan(store.ScanOptions{Cursors: []store.Cursor{{}}})
		if err != nil || len(page.Entries) != 1 {
			f.t.Fatalf("the feed has %+v (error %v), expected only the order", page.Entries, err)
		}

		require.NoError(f.t, f.peer.getDatabase().ReleasePendingRecord(record.ID, false))
		waitUntilQuiescent()
		f.requireQuarantine(0)
		f.hub.requireGenerations("order", 2)
		f.requireContent(f.hub, photo, "photo")
		f.uploadEdits()
		f.requireUploaded()
	})
}

func TestDiscardedEditStaysRefusedOnItsDevice(t *testing.T) {
	runQuarantineTest(t, func(f *quarantineFixture) {
		f.tablet.edit("order", "mistyped")
		f.uploadEdits()
		require.NoError(f.t, f.peer.getDatabase().DiscardPendingRecord(f.requireQuarantine(1)[0].ID))
		waitUntilQuiescent()
		f.uploadEdits()
		f.requireRefusal("discarded")
		f.requireQuarantine(0)
		f.depot.requireBacklog(0, 0)
		f.hub.requireGenerations("order", 1)
		f.tablet.requireGenerations("order", 2)
	})
}

func TestDeviceKeepsTheEditsBeyondItsPendingQuota(t *testing.T) {
	runQuarantineTest(t, func(f *quarantineFixture) {
		f.connectTablet("hub")
		ids := make([]string, store.MaxPendingRecords+100)
		for index := range ids {
			ids[index] = fmt.Sprint("forbidden-", index)
		}
		f.tablet.writeMany(ids[:store.MaxPendingRecords], "mistyped")
		f.uploadEdits()
		f.tablet.writeMany(ids[store.MaxPendingRecords:], "mistyped")
		f.tablet.edit("order", "crew")
		f.uploadEdits()
		f.requireQuarantine(store.MaxPendingRecords)
		f.tablet.requireBacklog(len(ids), len(ids))
		f.hub.requireGenerations("order", 2)
	})
}
