package node_test

import (
	"fmt"
	"math"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

const listedRefusalCount = 20

func (f *resumeFixture) limitListedRefusals() {
	f.tuning = replicate.Tuning{ListedRefusals: listedRefusalCount, PageOffers: 8}
	f.hub.restartFrom(f.hub.disk)
	f.tablet.restartFrom(f.tablet.disk)
}

func (m *member) requireDeferredCount(expected int) {
	m.fleet.t.Helper()
	if status := m.getStatus(); status.DeferredCount != expected || status.CaughtUp != (expected == 0) || len(status.Deferred) > listedRefusalCount {
		m.fleet.t.Fatalf("%s lists %d of %d deferred documents with CaughtUp = %t, expected %d", m.name, len(status.Deferred), status.DeferredCount, status.CaughtUp, expected)
	}
}

func TestFullDepotPastTheDeferralLimitWaitsForSpace(t *testing.T) {
	const documentCount, bodyBytes = 3 * listedRefusalCount, 1000
	runResumeTest(t, func(f *resumeFixture) {
		f.limitListedRefusals()
		depot := f.addSubscriber("depot", node.RoleDepot, "hub", crewChannels, nil)
		defer depot.stop()
		waitUntilQuiescent()
		depot.reportFreeBytes(8 << 20)
		f.writeDocuments(f.hub, documentCount, bodyBytes, 0)
		time.Sleep(10 * time.Second)
		depot.requireDeferredCount(documentCount)
		link := &unreliableLink{bytesPerSecond: 1 << 20, roundTrip: 20 * time.Millisecond}
		f.link.Store(link)
		firstBytes := depot.getStatus().Progress.BytesReceived
		time.Sleep(5 * time.Minute)
		if laterBytes := depot.getStatus().Progress.BytesReceived - firstBytes; laterBytes > bodyBytes || link.deliveredBytes.Load() > 0 {
			f.t.Errorf("the full depot received %d further bytes, and %d on new connections, expected no document", laterBytes, link.deliveredBytes.Load())
		}
		depot.reportFreeBytes(60 << 20)
		time.Sleep(time.Minute)
		depot.requireDocumentCount(documentCount + 1)
		depot.requireDeferredCount(0)
	})
}

func TestUnlistedDeferralsOfAClientArriveAfterARestart(t *testing.T) {
	const documentCount = 3 * listedRefusalCount
	for _, budgetBytes := range []int64{0, connectionBudgetBytes} {
		t.Run(fmt.Sprint("connection budget ", budgetBytes), func(t *testing.T) {
			runResumeTest(t, func(f *resumeFixture) {
				f.limitListedRefusals()
				f.writeDocuments(f.hub, documentCount, 1000, 100)
				f.useSlowLink(budgetBytes)
				f.tablet.SetAttachmentsPaused(true)
				_, err := f.syncFor(time.Hour, nil)
				require.ErrorIs(t, err, node.ErrIncomplete)
				f.tablet.requireDeferredCount(documentCount)

				f.tablet.restartFrom(f.tablet.disk)
				f.tablet.sync()
				f.tablet.requireDocumentCount(documentCount + 1)
				f.tablet.requireDeferredCount(0)
			})
		})
	}
}

func TestFullHubPastTheDeferralLimitGetsEveryEditLater(t *testing.T) {
	const documentCount = 3 * listedRefusalCount
	runResumeTest(t, func(f *resumeFixture) {
		f.limitListedRefusals()
		depot := f.addSubscriber("depot", node.RoleDepot, "hub", crewChannels, nil)
		waitUntilQuiescent()
		f.hub.reportFreeBytes(8 << 20)
		depot.writeMany(f.generateIDs(documentCount, 0), "crew")
		time.Sleep(10 * time.Second)
		if count := depot.getStatus().PendingEdits; count != documentCount {
			f.t.Errorf("%d edits are pending, expected %d", count, documentCount)
		}
		f.hub.reportFreeBytes(60 << 20)
		time.Sleep(time.Minute)
		f.hub.requireDocumentCount(documentCount + 1)
		depot.requireBacklog(0, 0)
	})
}

func TestDeferredDocumentsArriveAfterARestart(t *testing.T) {
	const documentCount = 40
	for name, losesRecord := range map[string]bool{"with their record": false, "without their record": true} {
		t.Run(name, func(t *testing.T) {
			runResumeTest(t, func(f *resumeFixture) {
				f.writeDocuments(f.hub, documentCount, 10, 100)
				f.tablet.SetAttachmentsPaused(true)
				_, err := f.syncFor(time.Hour, nil)
				require.ErrorIs(t, err, node.ErrIncomplete)
				var recordKey string
				require.NoError(t, f.tablet.getDatabase().ScanMetadata(store.SyncMetadataPrefix+"checkpoint/", func(key string, value []byte) error {
					if stored, err := protocol.DecodeCheckpoint(value); err == nil && stored.RefusalDigest != 0 {
						recordKey = key + "/refusals"
					}
					return nil
				}))
				if recordKey == "" {
					t.Fatal("no checkpoint has a refusal record")
				} else if losesRecord {
					require.NoError(t, f.tablet.getDatabase().PutMetadata(store.MetadataEntry{Key: recordKey}))
				}
				f.tablet.restartFrom(f.tablet.copyDisk())
				f.tablet.sync()
				f.tablet.requireDocumentCount(documentCount + 1)
				if value, err := f.tablet.getDatabase().GetMetadata(recordKey); err != nil || value != nil {
					t.Errorf("GetMetadata(%q) = %d bytes, %v, expected no record", recordKey, len(value), err)
				}
			})
		})
	}
}

func TestPausedTabletUploadsEachWaitingDocumentOnce(t *testing.T) {
	const documentCount, bodyBytes = 8, 4000
	runResumeTest(t, func(f *resumeFixture) {
		f.tablet.SetAttachmentsPaused(true)
		f.writeDocuments(f.tablet, documentCount, bodyBytes, 50_000)
		f.connectTablet()
		waitUntilQuiescent()
		firstBytes := f.tablet.getStatus().Progress.BytesSent
		time.Sleep(5 * time.Minute)
		if laterBytes := f.tablet.getStatus().Progress.BytesSent - firstBytes; laterBytes >= bodyBytes {
			f.t.Errorf("the tablet sent %d bytes for unchanged documents, expected less than %d", laterBytes, bodyBytes)
		}
		f.tablet.SetAttachmentsPaused(false)
		time.Sleep(5 * time.Second)
		f.hub.requireDocumentCount(documentCount + 1)
	})
}

func TestDocumentsArriveOnShortConnectionsAfterAPause(t *testing.T) {
	const documentCount = 60
	runInBothDirections(t, "pause", func(t *testing.T, getEnds func(*resumeFixture) (*member, *member)) {
		runResumeTest(t, func(f *resumeFixture) {
			source, target := getEnds(f)
			f.tablet.SetAttachmentsPaused(true)
			f.writeDocuments(source, documentCount, 1000, 100)
			f.useSlowLink(connectionBudgetBytes)
			f.connectTablet()
			defer f.tablet.stop()
			time.Sleep(3 * time.Minute)
			f.tablet.SetAttachmentsPaused(false)
			time.Sleep(3 * time.Minute)
			target.requireDocumentCount(documentCount + 1)
		})
	})
}

func TestRefusalsAddNoWorkToALaterEditOfADepot(t *testing.T) {
	knownbug.ExpectFailure(t, 1240, "allocations for one edit after")
	const refusalCount, maxRatio = 1000, 3
	runResumeTest(t, func(f *resumeFixture) {
		depot := f.addSubscriber("depot", node.RoleDepot, "hub", crewChannels, crewChannels)
		// The minimum omits the rounds of retries.
		countAllocations := func() uint64 {
			time.Sleep(3 * time.Minute)
			minCount := uint64(math.MaxUint64)
			for range 5 {
				var before, after runtime.MemStats
				runtime.ReadMemStats(&before)
				depot.edit("order", "crew")
				time.Sleep(3 * time.Second)
				runtime.ReadMemStats(&after)
				minCount = min(minCount, after.Mallocs-before.Mallocs)
			}
			return minCount
		}
		firstCount := countAllocations()
		depot.writeMany(f.generateIDs(refusalCount, 0), "other")
		laterCount := countAllocations()
		depot.requireBacklog(refusalCount, refusalCount)
		if laterCount > maxRatio*firstCount {
			t.Errorf("%d allocations for one edit after %d refusals, and %d before them", laterCount, refusalCount, firstCount)
		}
	})
}

func TestSessionPastTheChannelLimitIsRefusedWithThatLimit(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		channels := make([]string, protocol.MaxChannels+1)
		for index := range channels {
			channels[index] = fmt.Sprint("c", index)
		}
		f.setGrant("token", channels, nil) // Several groups can grant that many.
		f.add("hub", node.RoleHub, node.Link{})
		link := node.Link{Database: databaseName, Upstreams: buildURLs("hub"), Token: "token", Manual: true}
		tablet := f.add("tablet", node.RoleTablet, link)
		if _, err := tablet.Sync(t.Context(), databaseName, nil); !strings.Contains(fmt.Sprint(err), "16385 channels exceed the limit of 16384") {
			t.Errorf("Sync() = %v, expected an error that names the limit", err)
		}
		link.Channels = channels
		require.ErrorIs(t, tablet.SetLink(link), node.ErrInvalidRequest)
		link.Channels = channels[1:]
		require.NoError(t, tablet.SetLink(link))
		tablet.sync()
	})
}
