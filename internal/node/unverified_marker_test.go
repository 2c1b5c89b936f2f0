package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/knownbug"
)

// singleHubFixture has one hub, its depot, and a manual tablet whose first upstream is the hub.
type singleHubFixture struct {
	*fleet
	hub, depot, tablet *member
	orderIDs           []string
}

func newSingleHubFixture(t *testing.T, orderCount int, writeChannels ...string) *singleHubFixture {
	f := &singleHubFixture{fleet: newFleet(t)}
	f.grants["tablet"] = store.Access{Name: "tablet", Read: []string{"crew"}, Write: writeChannels}
	f.hub = f.add("hub", node.RoleHub, node.Link{})
	f.depot = f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub"), Channels: []string{"crew"}})
	f.tablet = f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs("hub"), Channels: []string{"crew"}, Token: "tablet", Manual: true})
	for index := range orderCount {
		f.orderIDs = append(f.orderIDs, fmt.Sprintf("order-%04d", index))
	}
	return f
}

func (f *singleHubFixture) createOrders() {
	f.hub.writeMany(f.orderIDs, "crew")
	waitUntilQuiescent()
	f.tablet.sync()
}

func (f *singleHubFixture) reassignOrders() {
	f.hub.writeMany(f.orderIDs, "archive")
	waitUntilQuiescent()
}

// retainEdits leaves the tablet with a retained edit of each order, which both the hub and the depot have acknowledged.
func (f *singleHubFixture) retainEdits() {
	f.tablet.writeMany(f.orderIDs, "crew")
	f.tablet.sync()
	waitUntilQuiescent()
	f.reassignOrders()
	for _, upstream := range []string{"hub", "depot"} {
		f.tablet.setUpstream(upstream)
		f.tablet.syncRepeatedly()
	}
}

func TestReaderSyncsReassignedOrdersAfterARestartOfTheOnlyHub(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newSingleHubFixture(t, 1000)
		f.createOrders()
		f.reassignOrders()
		f.hub.restartFrom(f.hub.disk)
		waitUntilQuiescent()

		// The read delay makes the tablet's push reach the depot before the last removal reaches the tablet.
		f.readDelay.Store(int64(10 * time.Millisecond))
		f.tablet.setUpstream("depot")
		f.tablet.sync()
		f.tablet.requireDocumentCount(0)
	})
}

func TestRetainedEditsAreNotRefusedAfterARestartOfTheOnlyHub(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newSingleHubFixture(t, store.MaxPendingRecords+20, "crew")
		f.createOrders()
		f.retainEdits()

		f.hub.restartFrom(f.hub.disk)
		waitUntilQuiescent()
		f.hub.takeConfirmedBackup()
		waitUntilQuiescent()
		f.hub.stop() // The depot forwards no record, so it must hold all at once.
		f.tablet.syncRepeatedly()
		if count := f.depot.getDatabase().CountPendingRecords(); count != len(f.orderIDs) {
			t.Errorf("the depot has %d pending records, expected %d", count, len(f.orderIDs))
		}
	})
}

func runLostEditsTest(t *testing.T, disabledTabletCapabilities protocol.Capabilities) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newSingleHubFixture(t, 100, "crew")
		f.tuning.DisabledCapabilities = disabledTabletCapabilities
		f.tablet.restartFrom(f.tablet.disk)
		f.tuning.DisabledCapabilities = 0
		backup := f.hub.takeConfirmedBackup()
		f.createOrders()
		f.retainEdits()

		f.hub.restartFrom(backup)
		waitUntilQuiescent()
		f.tablet.syncRepeatedly()
		f.hub.requireDocumentCount(100)
	})
}

func TestLostEditsReturnThroughADepotThatHasAcknowledgedThem(t *testing.T) { runLostEditsTest(t, 0) }

func TestLostEditsOfAnOldTabletReturnThroughADepot(t *testing.T) {
	knownbug.ExpectFailure(t, 1162, "documents, expected 100")
	runLostEditsTest(t, protocol.CapabilityVersion6)
}

// The depot has heard of the hub's new epoch, and cannot verify its markers.
func TestRetainedEditsAreRepeatedOnceAtACutOffDepot(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newSingleHubFixture(t, 20, "crew")
		f.createOrders()
		f.retainEdits()
		f.hub.restartFrom(f.hub.disk)
		waitUntilQuiescent()
		f.hub.stop()
		f.tablet.syncRepeatedly()
		if count := f.depot.getDatabase().CountPendingRecords(); count != 20 {
			t.Fatalf("the depot has %d pending records, expected 20", count)
		}

		sequence := f.tablet.getDatabase().DurableSequence()
		f.tablet.syncRepeatedly()
		if changeCount := f.tablet.getDatabase().DurableSequence() - sequence; changeCount != 0 {
			t.Errorf("further syncs have made %d changes on the tablet, expected none", changeCount)
		}
	})
}
