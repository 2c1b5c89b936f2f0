package node_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/node/uploads"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

// addDisconnectedDepot adds a depot that has caught up with the hub, and then gone offline.
func (f *fleet) addDisconnectedDepot() {
	depot := f.addGrantedDepot("crew", "crew")
	waitUntilQuiescent()
	depot.SetOnline(false)
	waitUntilQuiescent()
}

func TestInterruptedFailoverMakesNoUploadedDocumentPending(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		hub := f.add("hub", node.RoleHub, node.Link{})
		f.addDisconnectedDepot()
		tablet := f.addTablet("tablet", "crew", "hub", "depot")
		editWithPhoto := func(m *member, id string) {
			photo := make([]byte, 100<<10)
			_, _ = rand.Read(photo)
			m.edit(id, "crew", m.storeAttachment(photo))
		}
		editWithPhoto(hub, "downloaded")
		editWithPhoto(tablet, "uploaded")
		editWithPhoto(tablet, "changed")
		tablet.sync()
		hub.stop()
		editWithPhoto(tablet, "changed")
		editWithPhoto(tablet, "new")
		(&resumeFixture{fleet: f}).useSlowLink(0)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		_, err := tablet.Sync(ctx, databaseName, nil)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		waitUntilQuiescent()
		tablet.requireBacklog(2, 0)
		for id, state := range map[string]uploads.State{
			"downloaded": uploads.StateUploaded, "uploaded": uploads.StateUploaded, "changed": uploads.StatePending, "new": uploads.StatePending,
		} {
			tablet.requireUploadState(id, state)
		}
	})
}

// failOverReader lets a tablet that may write only writeChannels pull "order" from the hub, and then sync with a depot that lacks it.
func (f *fleet) failOverReader(isHubRestored bool, writeChannels ...string) (reader *member) {
	hub := f.add("hub", node.RoleHub, node.Link{})
	f.addDisconnectedDepot()
	f.setGrant("reader", crewChannels, append([]string{}, writeChannels...))
	reader = f.add("reader", node.RoleTablet, node.Link{Upstreams: buildURLs("depot", "hub"), Channels: crewChannels, Token: "reader", Manual: true})
	snapshot, depot := hub.copyDisk(), f.members["depot"]
	hub.edit("order", "crew")
	depot.stop()
	reader.sync()
	if hub.stop(); isHubRestored {
		hub.restartFrom(snapshot)
	}
	depot.restartFrom(depot.disk)
	waitUntilQuiescent()
	hub.stop()
	_, _ = reader.Sync(f.t.Context(), databaseName, nil)
	return reader
}

func TestReaderAtALaggingDepotHasNoRefusedDocument(t *testing.T) {
	runFleetTest(t, func(_ *testing.T, f *fleet) {
		reader, hub := f.failOverReader(false), f.members["hub"]
		reader.requireUploadState("order", uploads.StateUploaded)
		reader.sync()
		hub.restartFrom(hub.disk)
		f.setUnreachable("")
		f.members["depot"].reconnect()
		reader.sync()
		reader.requireUploadState("order", uploads.StateUploaded)
	})
}

// addLaggingReader returns a tablet without a write grant that has pulled orderCount orders from the hub, which the depot lacks.
// The hub is stopped, and restoreHub restarts it without them.
func (f *fleet) addLaggingReader(orderCount int, isManual bool) (reader *member, restoreHub func()) {
	hub := f.add("hub", node.RoleHub, node.Link{})
	f.addDisconnectedDepot()
	snapshot, depot := hub.copyDisk(), f.members["depot"]
	depot.stop()
	for index := range orderCount {
		hub.edit(fmt.Sprintf("order-%04d", index), "crew")
	}
	f.setGrant("reader", crewChannels, []string{})
	reader = f.add("reader", node.RoleTablet, node.Link{Upstreams: buildURLs("depot", "hub"), Channels: crewChannels, Token: "reader", Manual: isManual})
	reader.sync()
	hub.stop()
	depot.restartFrom(depot.disk)
	waitUntilQuiescent()
	return reader, func() {
		hub.restartFrom(snapshot)
		depot.reconnect()
	}
}

// The depot's acknowledgements list only some of the orders.
func TestReaderAtALaggingDepotReportsOnlyItsOwnEdits(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		reader, _ := f.addLaggingReader(2*protocol.MaxReportedDeferred, true)
		for range 2 {
			reader.sync()
			reader.requireBacklog(0, 0)
		}
		reader.edit("order-0000", "crew")
		reader.edit("own", "crew")
		_, err := reader.Sync(t.Context(), databaseName, nil)
		require.ErrorIs(t, err, replicate.ErrIncomplete)
		reader.requireBacklog(2, 2)
	})
}

func TestConnectedReaderReportsTheOnlyCopyOnceItsDepotReachesTheHub(t *testing.T) {
	runFleetTest(t, func(_ *testing.T, f *fleet) {
		reader, restoreHub := f.addLaggingReader(1, false)
		time.Sleep(5 * time.Minute)
		reader.requireBacklog(0, 0)
		restoreHub()
		time.Sleep(5 * time.Minute)
		reader.requireBacklog(1, 1)
	})
}

func TestReaderAtADepotBehindACutOffDepotHasNoRefusedDocument(t *testing.T) {
	knownbug.ExpectFailure(t, 310, "reader reports {State:refused")
	runFleetTest(t, func(t *testing.T, f *fleet) {
		reader, _ := f.addLaggingReader(1, true)
		f.add("van", node.RoleDepot, node.Link{Upstreams: buildURLs("depot"), Channels: crewChannels})
		waitUntilQuiescent()
		link := reader.Links()[0]
		link.Upstreams = buildURLs("van", "hub")
		require.NoError(t, reader.SetLink(link))
		_, _ = reader.Sync(t.Context(), databaseName, nil)
		reader.requireUploadState("order-0000", uploads.StateUploaded)
	})
}

func TestWriterOfAnotherChannelAtALaggingDepotHasNoRefusedDocument(t *testing.T) {
	runFleetTest(t, func(_ *testing.T, f *fleet) {
		f.failOverReader(false, "reports").requireBacklog(0, 0)
	})
}

func TestReaderWithTheOnlyCopyReportsItsRefusal(t *testing.T) {
	runFleetTest(t, func(_ *testing.T, f *fleet) { f.failOverReader(true).requireBacklog(1, 1) })
}
