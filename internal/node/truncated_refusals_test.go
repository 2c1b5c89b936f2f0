package node_test

import (
	"testing"
	"time"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/bubbletest"
)

// The ids of 2,400 such documents exceed what a server lists for one device.
const longIDCount, longIDBytes = 2400, document.MaxIDBytes - 32

func TestContinuousLinkRetriesUnlistedDeferrals(t *testing.T) {
	if bubbletest.IsRaceBuild {
		t.Skip("it takes minutes under the race detector")
	}
	for name, refusalCount := range map[string]int{"beside one refusal": 1, "beside a full list of refusals": longIDCount} {
		t.Run(name, func(t *testing.T) {
			runResumeTest(t, func(f *resumeFixture) {
				f.grants["token"] = store.Access{Name: "tablet", Tier: store.TierDevice, Read: crewChannels, Write: crewChannels}
				ids := f.generateIDs(refusalCount+longIDCount, longIDBytes)
				f.tablet.writeMany(ids[:refusalCount], "other")
				f.connectTablet()
				defer f.tablet.stop()
				time.Sleep(10 * time.Second)
				f.hub.reportFreeBytes(8 << 20)
				f.tablet.writeMany(ids[refusalCount:], "crew")
				time.Sleep(10 * time.Second)
				f.tablet.requireBacklog(len(ids), refusalCount)

				f.hub.reportFreeBytes(1 << 30)
				if time.Sleep(time.Minute); refusalCount > 1 {
					time.Sleep(11 * time.Minute)
				}
				f.hub.requireDocumentCount(longIDCount + 1)
				f.tablet.requireBacklog(refusalCount, refusalCount)
			})
		})
	}
}

func TestCorrectedEditsBehindACutOffDepotAreNotRefused(t *testing.T) {
	runResumeTest(t, func(f *resumeFixture) {
		const documentCount = 200
		both := []string{"crew", "reports"}
		depot := f.addSubscriber("depot", node.RoleDepot, "hub", both, crewChannels)
		author := f.addSubscriber("author", node.RoleTablet, "depot", both, both)
		defer depot.stop()
		defer author.stop()
		waitUntilQuiescent()
		ids := f.generateIDs(documentCount, 0)
		author.writeMany(ids, "reports")
		time.Sleep(10 * time.Second)
		author.requireBacklog(documentCount, documentCount)

		depot.SetOnline(false)
		for _, id := range ids {
			author.edit(id, "crew")
		}
		time.Sleep(10 * time.Second)
		author.requireBacklog(documentCount, 0)
	})
}

func TestOtherCrewCountsNoRefusalWhileItsDepotLearnsThem(t *testing.T) {
	runResumeTest(t, func(f *resumeFixture) {
		const refusalCount = 1000
		both := []string{"crew", "reports"}
		depot := f.addSubscriber("depot", node.RoleDepot, "hub", both, crewChannels)
		other := f.addSubscriber("other", node.RoleTablet, "depot", crewChannels, crewChannels)
		defer depot.stop()
		defer other.stop()
		waitUntilQuiescent()
		f.useSlowLink(connectionBudgetBytes)
		depot.reconnect()
		depot.writeMany(f.generateIDs(refusalCount, 0), "reports")
		for deadline := time.Now().Add(5 * time.Minute); len(depot.getStatus().Refused) < refusalCount; time.Sleep(100 * time.Millisecond) {
			if status := other.getStatus(); status.PendingEdits > 0 || time.Now().After(deadline) {
				t.Fatalf("the other crew has %d pending edits while the depot lists %d refusals, expected 0", status.PendingEdits, len(depot.getStatus().Refused))
			}
		}
	})
}

func TestHiddenEditStaysPendingBehindATruncatedNotice(t *testing.T) {
	runResumeTest(t, func(f *resumeFixture) {
		writable := []string{"crew", "reports", "zones"}
		depot := f.addSubscriber("depot", node.RoleDepot, "hub", writable, writable[:2])
		f.setGrant("author", crewChannels, writable)
		author := f.add("author", node.RoleTablet, node.Link{Upstreams: buildURLs("hub", "depot"), Channels: crewChannels, Token: "author", Manual: true})
		other := f.addSubscriber("other", node.RoleTablet, "depot", crewChannels, writable)
		defer depot.stop()
		defer other.stop()
		waitUntilQuiescent()
		backup := f.hub.copyDisk()
		author.edit("zzz-report", "reports")
		author.sync()
		author.sync()
		waitUntilQuiescent()
		depot.SetOnline(false)
		f.setUnreachable("hub")
		author.sync()

		f.hub.restartFrom(backup)
		f.hub.edit("zzz-report", "other crew")
		depot.writeMany(f.generateIDs(protocol.MaxListedRefusals, 0), "zones")
		f.setUnreachable("")
		depot.reconnect()
		time.Sleep(10 * time.Second)
		f.setUnreachable("hub")
		author.requireIncompleteSync()
		author.requireBacklog(1, 0)
		other.sync()
		other.requireBacklog(0, 0)
	})
}
