package node_test

import (
	"encoding/base64"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

// The receiver leaves offers unanswered while it has more than Tuning.QueuedDownloads downloads.
func TestResumedSessionWithManyDownloadsKeepsSendingChunks(t *testing.T) {
	runResumeTest(t, func(f *resumeFixture) {
		f.tuning.QueuedDownloads = 2048
		f.tablet.restartFrom(f.tablet.disk)
		f.writeSharedAttachment(f.hub, 2100, 1_000_000)
		f.link.Store(&unreliableLink{bytesPerSecond: 100_000, roundTrip: 100 * time.Millisecond, budgetBytes: 700_000})
		link := f.link.Load()
		link.onConnection = func() { f.link.Store(&unreliableLink{bytesPerSecond: 100_000, roundTrip: 100 * time.Millisecond}) }
		_, err := f.syncFor(time.Minute, nil)
		require.NoError(f.t, err)
		f.requireConverged()
	})
}

func (f *resumeFixture) writeSharedAttachment(m *member, documentCount, attachmentBytes int) {
	edits := slices.Repeat([]store.Edit{f.generateEdit(m, "", 1, attachmentBytes)}, documentCount)
	for index := range edits {
		edits[index].ID = strconv.Itoa(index)
	}
	f.writeEdits(m, edits...)
}

func TestInterruptedDownloadSurvivesSuspendedGrant(t *testing.T) {
	for name, sizes := range map[string][2]int{"body": {400_000, 0}, "attachment": {100, 400_000}} {
		t.Run(name, func(t *testing.T) {
			runResumeTest(t, func(f *resumeFixture) {
				f.writeDocument(f.hub, "large", sizes[0], sizes[1])
				f.useSlowLink(0)
				_, _ = f.syncFor(10*time.Second, nil)
				f.link.Store(nil)
				time.Sleep(24 * time.Hour) // The hub's lease of the attachment expires.
				grant := f.grants["token"]
				f.grants["token"] = store.Access{Name: "tablet", Read: []string{"other"}}
				_, _ = f.syncFor(time.Minute, nil)
				f.grants["token"] = grant
				f.tablet.sync()
				f.requireConverged()
			})
		})
	}
}

// Clients with full access share the hub's namespace of staged content.
func TestConcurrentSnapshotsOfOneDocumentAreEachSentOnce(t *testing.T) {
	runResumeTest(t, func(f *resumeFixture) {
		const bodyBytes = 2_000_000
		link := &unreliableLink{bytesPerSecond: 100_000, roundTrip: 100 * time.Millisecond}
		f.link.Store(link)
		var syncs sync.WaitGroup
		for _, name := range []string{"first", "second"} {
			client := f.addTablet(name, "other", "hub")
			f.writeDocument(client, "large", base64.StdEncoding.DecodedLen(bodyBytes), 0)
			syncs.Go(func() {
				if _, err := client.Sync(f.t.Context(), databaseName, nil); err != nil {
					f.t.Errorf("Sync() of %s = %v", name, err)
				}
			})
		}
		syncs.Wait()
		f.hub.requireGenerations("large", 1, 1)
		if byteCount := link.deliveredBytes.Load(); byteCount > 2.2*bodyBytes {
			f.t.Errorf("%d bytes were delivered for two bodies of %d bytes", byteCount, bodyBytes)
		}
	})
}

func TestSnapshotsBeyondTheMemoryBudgetAreSentFromTheStore(t *testing.T) {
	runResumeTest(t, func(f *resumeFixture) {
		f.tuning.FrameBytes = 1024 // The budget is 256 KiB, and each body has a stream of its own.
		f.hub.restartFrom(f.hub.disk)
		f.writeDocument(f.hub, "medium", 300_000, 0)
		f.writeDocument(f.hub, "large", 600_000, 0)
		link := f.useSlowLink(200_000)
		f.tablet.sync()
		f.requireConverged()
		if byteCount := link.deliveredBytes.Load(); byteCount > 1_400_000 {
			f.t.Errorf("%d bytes were delivered for 1,200,000 bytes of bodies", byteCount)
		}
	})
}

func TestStateWithMoreBodiesThanOneSnapshotResumes(t *testing.T) {
	runResumeTest(t, func(f *resumeFixture) {
		f.writeBranches(f.hub, 300, 45_000, 1)
		link := &unreliableLink{bytesPerSecond: 1_000_000, roundTrip: 100 * time.Millisecond, budgetBytes: 2_000_000}
		f.link.Store(link)
		f.tablet.sync()
		f.requireConverged()
		if byteCount := link.deliveredBytes.Load(); byteCount > 19_000_000 {
			f.t.Errorf("%d bytes were delivered for 18,000,000 bytes of bodies", byteCount)
		}
	})
}

func TestSyncReturnsWhileLargeDocumentKeepsChanging(t *testing.T) {
	for name, sizes := range map[string][2]int{"body": {50_000, 0}, "attachment": {100, 50_000}} {
		runInBothDirections(t, name, func(t *testing.T, getEnds func(*resumeFixture) (*member, *member)) {
			runResumeTest(t, func(f *resumeFixture) {
				source, target := getEnds(f)
				link := f.useSlowLink(connectionBudgetBytes)
				// The second call finds generation 1 staged, and must not return with that one.
				f.writeDocument(source, "hot", sizes[0], sizes[1])
				_, _ = f.syncFor(6*time.Second, nil)
				f.writeDocument(source, "hot", sizes[0], sizes[1])
				link.onConnection = func() { f.writeDocument(source, "hot", sizes[0], sizes[1]) }
				result, err := f.syncFor(5*time.Minute, nil)
				require.NoError(f.t, err)
				if leaves := target.listLeaves("hot"); len(leaves) != 1 || leaves[0].Generation() < 2 || result.CaughtUp {
					f.t.Errorf("the target holds %v and CaughtUp = %t, expected generation 2 or later and false", leaves, result.CaughtUp)
				}
			})
		})
	}
}

func TestLongChannelListLeavesRoomForDocuments(t *testing.T) {
	runResumeTest(t, func(f *resumeFixture) {
		channels := slices.Clone(crewChannels)
		for range 1000 {
			channels = append(channels, fmt.Sprintf("c-%x", f.generateBytes(8)))
		}
		f.grants["wide"] = store.Access{Name: "wide", Read: channels, Write: channels}
		f.tablet = f.add("wide", node.RoleTablet, node.Link{Upstreams: buildURLs("hub"), Channels: channels, Token: "wide", Manual: true})
		f.writeDocuments(f.hub, 100, 800, 0)
		f.writeDocuments(f.tablet, 100, 800, 0)
		f.useSlowLink(connectionBudgetBytes)
		f.tablet.sync()
		f.requireConverged()
	})
}

func TestSyncCatchesUpWithDocumentsWrittenDuringTheCall(t *testing.T) {
	for _, laterID := range []string{"first", "second"} {
		runInBothDirections(t, laterID, func(t *testing.T, getEnds func(*resumeFixture) (*member, *member)) {
			runResumeTest(t, func(f *resumeFixture) {
				source, target := getEnds(f)
				link := f.useSlowLink(connectionBudgetBytes)
				f.writeDocument(source, "first", 100, 150_000)
				link.onConnection = func() {
					if link.connectionCount.Load() == 4 {
						f.writeDocument(source, laterID, 100, 300_000)
					}
				}
				result, err := f.syncFor(time.Hour, nil)
				require.NoError(f.t, err)
				if actual, expected := target.listLeaves(laterID), source.listLeaves(laterID); !result.CaughtUp || !slices.Equal(actual, expected) {
					f.t.Errorf("the target holds %v and CaughtUp = %t, expected %v and true", actual, result.CaughtUp, expected)
				}
			})
		})
	}
}
