package node_test

import (
	"context"
	"crypto/rand"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/node/uploads"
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
	knownbug.ExpectFailure(t, 310, "reader reports {State:refused")
	runFleetTest(t, func(_ *testing.T, f *fleet) {
		f.failOverReader(false).requireUploadState("order", uploads.StateUploaded)
	})
}

// The reader cannot tell this history from that of TestReaderWithTheOnlyCopyReportsItsRefusal. See docs/limits.md.
func TestReaderAtALaggingDepotReportsARefusalUntilThatHasCaughtUp(t *testing.T) {
	runFleetTest(t, func(_ *testing.T, f *fleet) {
		reader, hub := f.failOverReader(false), f.members["hub"]
		reader.requireBacklog(1, 1)
		hub.restartFrom(hub.disk)
		f.setUnreachable("")
		f.members["depot"].reconnect()
		reader.sync()
		reader.requireUploadState("order", uploads.StateUploaded)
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
