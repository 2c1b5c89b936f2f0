package node_test

import (
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/node/uploads"
	"github.com/portmere/coppice/test/require"
)

func TestAuthorOfAnAcknowledgedCreationLearnsThatItIsDisplaced(t *testing.T) {
	runQuarantineTest(t, func(f *quarantineFixture) {
		f.hub.SetOnline(false)
		f.peer.SetOnline(false)
		f.peer.edit("report", "archive")
		author := f.addSubscriber("author", node.RoleTablet, "hub", crewChannels, crewChannels)
		time.Sleep(time.Second)
		author.edit("report", "crew")
		waitUntilQuiescent()
		f.hub.requireGenerations("report", 1)
		f.hub.reconnect()
		f.peer.reconnect()
		if refused := author.getStatus().Refused; len(refused) != 1 || refused[0].ID != "report" {
			f.t.Fatalf("the author lists %v as refused, expected the report", refused)
		}
	})
}

func TestAuthorOfAHiddenCreationLearnsThatItsDepotHasDisplacedIt(t *testing.T) {
	runWithTwoHubs(t, func(t *testing.T, f *fleet, hub, _ *member) {
		channels := []string{"crew", "reports"}
		depot := f.addSubscriber("depot", node.RoleDepot, "hub-1", channels, channels)
		f.setGrant("author", crewChannels, channels)
		author := f.add("author", node.RoleTablet, node.Link{Upstreams: buildURLs("depot"), Channels: crewChannels, Token: "author"})
		waitUntilQuiescent()
		depot.SetOnline(false)
		hub.edit("report", "reports")
		author.edit("report", "reports")
		time.Sleep(time.Minute)
		author.requireHidden("report", true)

		depot.SetOnline(true)
		time.Sleep(3 * time.Minute)
		if refused := author.getStatus().Refused; len(refused) != 1 || refused[0].ID != "report" {
			t.Fatalf("the author lists %v as refused, expected the report", refused)
		}
	})
}

// The depot holds an earlier creation when the author pushes, so it forwards that push. The hub merges it into the later creation.
func TestAuthorOfAForwardedEditLearnsThatItsCreationIsDisplaced(t *testing.T) {
	runQuarantineTest(t, func(f *quarantineFixture) {
		channels := []string{"archive", "crew"}
		f.setGrant("home", channels, nil)
		home := f.add("home", node.RoleDepot, node.Link{Upstreams: buildURLs("hub"), Channels: channels, Token: "home"})
		f.mutex.Lock()
		f.forwarders = []string{"home"}
		f.mutex.Unlock()
		waitUntilQuiescent()
		home.SetOnline(false)
		f.hub.SetOnline(false)
		f.peer.SetOnline(false)
		f.peer.edit("report", "archive")
		home.edit("report", "archive")
		time.Sleep(time.Second)
		f.addSubscriber("creator", node.RoleTablet, "hub", crewChannels, crewChannels).edit("report", "crew")
		author := f.addSubscriber("author", node.RoleTablet, "home", crewChannels, crewChannels)
		author.edit("report", "crew")
		waitUntilQuiescent()
		author.SetOnline(false)
		home.reconnect()
		time.Sleep(time.Minute)
		f.hub.requireGenerations("report", 1, 1)

		f.hub.reconnect()
		f.peer.reconnect()
		time.Sleep(time.Minute)
		author.SetOnline(true)
		time.Sleep(3 * time.Minute)
		author.requireUploadState("report", uploads.StateRefused)
	})
}

// displaceForwardedCreation lets the hub accept a creation that the tablet's upstream only forwards, and that then loses to the peer's.
func (f *quarantineFixture) displaceForwardedCreation() {
	f.hub.SetOnline(false)
	f.peer.SetOnline(false)
	f.peer.edit("report", "archive")
	time.Sleep(time.Second)
	f.tablet.edit("report", "crew")
	f.uploadEdits()
	f.hub.requireGenerations("report", 1)
	f.hub.reconnect()
	f.peer.reconnect()
}

func (f *quarantineFixture) requireRefusedReport() {
	for range 4 {
		time.Sleep(time.Minute)
		f.uploadEdits()
	}
	for range 3 {
		f.tablet.requireUploadState("report", uploads.StateRefused)
		f.uploadEdits()
	}
}

// The depot only forwards the creation, so it has no record of the displacement.
func TestAuthorOfAForwardedCreationLearnsThatItIsDisplaced(t *testing.T) {
	runQuarantineTest(t, func(f *quarantineFixture) {
		f.displaceForwardedCreation()
		f.requireRefusedReport()
	})
}

func TestRestartedForwarderReportsADisplacedCreation(t *testing.T) {
	runQuarantineTest(t, func(f *quarantineFixture) {
		f.displaceForwardedCreation()
		for range 2 {
			f.depot.stop()
			f.depot.restartFrom(f.depot.disk)
			f.requireRefusedReport()
		}
	})
}

func TestChainedForwardersReportADisplacedCreation(t *testing.T) {
	runQuarantineTest(t, func(f *quarantineFixture) {
		access := f.grants["depot"]
		access.Name = "lower"
		f.mutex.Lock()
		f.grants["lower"] = access
		f.mutex.Unlock()
		f.add("lower", node.RoleDepot, node.Link{Upstreams: buildURLs("depot"), Channels: []string{"other"}, Token: "lower"})
		waitUntilQuiescent()
		f.connectTablet("lower")
		f.displaceForwardedCreation()
		f.requireRefusedReport()
	})
}

func TestAuthorOfAForwardedWinningCreationGetsNoRefusal(t *testing.T) {
	runQuarantineTest(t, func(f *quarantineFixture) {
		f.hub.SetOnline(false)
		f.peer.SetOnline(false)
		f.tablet.edit("report", "crew")
		f.uploadEdits()
		f.peer.edit("report", "archive")
		f.hub.reconnect()
		f.peer.reconnect()
		for range 6 {
			f.uploadEdits()
			if refused := f.tablet.getStatus().Refused; len(refused) != 0 {
				f.t.Fatalf("the tablet lists %v as refused, expected none", refused)
			}
		}
		f.requireQuarantine(1)
	})
}

// The depot's request names the pushes of both creations, so the hubs answer each with Removal.IsDisplaced.
func TestForwardedMoveOfTheWinningCreationIsUploadedOnlyOnceMore(t *testing.T) {
	runQuarantineTest(t, func(f *quarantineFixture) {
		f.displaceForwardedCreation()
		f.mutex.Lock()
		f.forwarders = []string{"depot"}
		f.mutex.Unlock()
		channels := []string{"archive", "office"}
		editor := f.addSubscriber("editor", node.RoleTablet, "hub", channels, channels)
		waitUntilQuiescent()
		require.NoError(f.t, editor.SetLink(node.Link{Database: databaseName, Upstreams: buildURLs("depot"), Channels: channels, Token: "editor", Manual: true}))
		editor.edit("report", "office") // An unanswered move makes the editor request the document by id.
		syncEditor := func() (sequence uint64) {
			for range 4 {
				_, _ = editor.Sync(f.t.Context(), databaseName, nil) // It is incomplete at a depot without the editor's channel.
				waitUntilQuiescent()
				editor.requireUploadState("report", uploads.StateUploaded)
			}
			return editor.getDatabase().DurableSequence()
		}
		if first, second := syncEditor(), syncEditor(); first != second {
			f.t.Errorf("the editor has sequence %d, expected %d", second, first)
		}
		f.peer.requireGenerations("report", 2)
		f.requireRefusedReport()
	})
}
