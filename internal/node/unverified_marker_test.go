package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node"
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
	knownbug.ExpectFailure(t, 1160, "the credential has no write grant")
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
	knownbug.ExpectFailure(t, 1161, "pending records have reached their limit")
	bubbletest.Run(t, func(t *testing.T) {
		f := newSingleHubFixture(t, 2*store.MaxPendingRecords, "crew")
		f.createOrders()
		f.retainEdits()

		// Only the depot's new connection has the read delay, so the tablet uploads faster than the depot forwards.
		f.readDelay.Store(int64(100 * time.Millisecond))
		f.hub.restartFrom(f.hub.disk)
		waitUntilQuiescent()
		f.hub.takeConfirmedBackup()
		waitUntilQuiescent()
		f.readDelay.Store(0)
		f.tablet.syncRepeatedly()
	})
}

func TestLostEditsReturnThroughADepotThatHasAcknowledgedThem(t *testing.T) {
	knownbug.ExpectFailure(t, 1162, "documents, expected 100")
	bubbletest.Run(t, func(t *testing.T) {
		f := newSingleHubFixture(t, 100, "crew")
		backup := f.hub.takeConfirmedBackup()
		f.createOrders()
		f.retainEdits()

		f.hub.restartFrom(backup)
		waitUntilQuiescent()
		f.tablet.syncRepeatedly()
		f.hub.requireDocumentCount(100)
	})
}
