package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/node/uploads"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

func (m *member) requireUploadState(id string, expected uploads.State) {
	m.fleet.t.Helper()
	status, err := m.GetUploadStatus(databaseName, id)
	require.NoError(m.fleet.t, err)
	if status.State != expected {
		m.fleet.t.Fatalf("%s reports %+v for %q, expected %s", m.name, status, id, expected)
	}
}

func TestCorrectedEditIsPending(t *testing.T) {
	runResumeTest(t, func(f *resumeFixture) {
		f.tablet.edit("order", "mistyped")
		f.tablet.requireIncompleteSync()
		f.tablet.requireUploadState("order", uploads.StateRefused)
		f.tablet.edit("order", "crew")
		f.tablet.requireUploadState("order", uploads.StatePending)
		f.tablet.requireBacklog(1, 0)
		require.ErrorIs(t, f.tablet.discardRefused("order"), node.ErrNotRefused)
	})
}

func TestCorrectedEditIsPendingBehindACutOffDepot(t *testing.T) {
	runFleetTest(t, func(_ *testing.T, f *fleet) {
		channels := []string{"crew", "reports"}
		hub := f.add("hub", node.RoleHub, node.Link{})
		depot := f.addSubscriber("depot", node.RoleDepot, "hub", channels, crewChannels)
		tablet := f.addSubscriber("tablet", node.RoleTablet, "depot", channels, channels)
		tablet.edit("order", "reports")
		waitUntilQuiescent()
		tablet.requireUploadState("order", uploads.StateRefused)
		depot.SetOnline(false)
		waitUntilQuiescent()
		tablet.edit("order", "crew")
		waitUntilQuiescent()
		tablet.requireUploadState("order", uploads.StatePending)
		tablet.requireBacklog(1, 0)
		f.setGrant("depot", channels, channels) // The depot has issued the creation, which no later move undoes.
		depot.reconnect()
		tablet.requireUploadState("order", uploads.StateUploaded)
		hub.requireGenerations("order", 2)
	})
}

func TestEditForAFullHubIsPending(t *testing.T) {
	runResumeTest(t, func(f *resumeFixture) {
		f.hub.reportFreeBytes(8 << 20)
		f.tablet.edit("text", "crew")
		f.writeDocument(f.tablet, "photo", 10, 200_000)
		f.tablet.requireIncompleteSync()
		f.tablet.requireUploadState("photo", uploads.StatePending)
		f.tablet.requireBacklog(2, 0)
	})
}

func TestUploadToAnotherHubReplacesTheDeferralOfAFullOne(t *testing.T) {
	runResumeTest(t, func(f *resumeFixture) {
		f.add("second", node.RoleHub, node.Link{})
		f.tablet.restartFrom(f.tablet.disk, node.Link{Database: databaseName, Upstreams: buildURLs("hub", "second"), Channels: crewChannels, Token: "token"})
		f.hub.reportFreeBytes(8 << 20)
		f.tablet.edit("order", "crew")
		time.Sleep(10 * time.Second)
		f.tablet.sync()
		f.tablet.requireBacklog(0, 0)
	})
}

func TestAuthorLearnsOfTheRefusalOfAHiddenEdit(t *testing.T) {
	runFleetTest(t, func(_ *testing.T, f *fleet) {
		writable := []string{"crew", "reports"}
		hub := f.add("hub", node.RoleHub, node.Link{})
		depot := f.addSubscriber("depot", node.RoleDepot, "hub", writable, nil)
		f.setGrant("author", crewChannels, writable)
		author := f.add("author", node.RoleTablet, node.Link{Upstreams: buildURLs("hub", "depot"), Channels: crewChannels, Token: "author", Manual: true})
		other := f.addSubscriber("other", node.RoleTablet, "depot", crewChannels, writable)
		waitUntilQuiescent()
		backup := hub.copyDisk()
		author.edit("report", "reports")
		author.sync()
		author.sync()
		waitUntilQuiescent()
		depot.SetOnline(false)
		f.setUnreachable("hub")
		author.sync()

		hub.restartFrom(backup)
		hub.edit("report", "other crew")
		f.setUnreachable("")
		depot.reconnect()
		f.setUnreachable("hub")
		author.requireIncompleteSync()
		author.requireBacklog(1, 1)
		other.sync()
		other.requireBacklog(0, 0)
	})
}

func TestRestartOfTheServerLeavesDownloadsUploaded(t *testing.T) {
	for isRestored, expectedCount := range map[bool]int{false: 0, true: 50} {
		t.Run(fmt.Sprint("restored=", isRestored), func(t *testing.T) {
			runResumeTest(t, func(f *resumeFixture) {
				f.connectTablet()
				waitUntilQuiescent()
				f.hub.edit("second", "crew")
				time.Sleep(5 * time.Second)
				disk := f.hub.copyDisk()
				f.hub.editMany("crew", 50)
				time.Sleep(time.Second) // The tablet delays its next empty page for longer.
				f.tablet.restartFrom(f.tablet.disk, node.Link{Database: databaseName, Upstreams: buildURLs("hub"), Channels: crewChannels, Token: "token", Manual: true})
				if !isRestored {
					disk = f.hub.disk
				}
				f.hub.restartFrom(disk)
				maxCount := 0
				_, err := f.syncFor(time.Minute, func(replicate.Progress) { maxCount = max(maxCount, f.tablet.getStatus().PendingEdits) })
				require.NoError(t, err)
				if maxCount != expectedCount {
					t.Errorf("at most %d edits were pending, expected %d", maxCount, expectedCount)
				}
			})
		})
	}
}

func TestDepotLearnsEveryRefusalOnShortConnections(t *testing.T) {
	runResumeTest(t, func(f *resumeFixture) {
		const refusalCount = 1000
		depot := f.addSubscriber("depot", node.RoleDepot, "hub", []string{"crew", "reports"}, crewChannels)
		other := f.addSubscriber("other", node.RoleTablet, "depot", crewChannels, crewChannels)
		defer depot.stop()
		defer other.stop()
		waitUntilQuiescent()
		f.useSlowLink(connectionBudgetBytes)
		depot.reconnect()
		depot.writeMany(f.generateIDs(refusalCount, 0), "reports")
		for deadline := time.Now().Add(5 * time.Minute); len(depot.getStatus().Refused) < refusalCount && time.Now().Before(deadline); {
			time.Sleep(5 * time.Second)
		}
		time.Sleep(5 * time.Second)
		if status := depot.getStatus(); len(status.Refused) != refusalCount {
			t.Fatalf("the depot lists %d of %d refusals, expected %d", len(status.Refused), status.RefusedCount, refusalCount)
		}
		other.requireBacklog(0, 0)
	})
}

func TestLastCompleteIsNotAheadOfDelayedWrites(t *testing.T) {
	runResumeTest(t, func(f *resumeFixture) {
		f.useSlowLink(0)
		f.connectTablet()
		defer f.tablet.stop()
		waitUntilQuiescent()
		const documentCount, tolerance = 200, 2 * time.Second
		// Each write is a page of its own that reaches the end of the feed, and waits behind the earlier ones.
		var writeTimes []time.Time
		for index := range documentCount {
			if index < 8 {
				f.writeEdits(f.hub, store.Edit{ID: fmt.Sprint("order-", index), Body: f.generateBody(5000)})
			} else {
				f.writeEdits(f.hub, store.Edit{ID: fmt.Sprint("order-", index), Body: f.generateBody(100)})
			}
			writeTimes = append(writeTimes, time.Now())
			time.Sleep(time.Millisecond)
		}
		for range 600 {
			lastComplete := f.tablet.getStatus().LastComplete
			for index, writeTime := range writeTimes {
				if lead := lastComplete.Sub(writeTime); lead > tolerance && f.tablet.listLeaves(fmt.Sprint("order-", index)) == nil {
					t.Fatalf("last_complete is %v later than the write of order-%d, which has not arrived", lead, index)
				}
			}
			time.Sleep(100 * time.Millisecond)
		}
		if age := time.Since(f.tablet.getStatus().LastComplete); age > 30*time.Second {
			t.Errorf("last_complete is %v old on an idle link, expected at most 30s", age)
		}
	})
}
