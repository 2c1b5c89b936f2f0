package node_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

// requireAncestor fails unless the path of the winner reaches ancestor, without which a stock peer that holds ancestor gets a false conflict.
func (m *member) requireAncestor(id string, ancestor revtree.RevisionID) {
	m.fleet.t.Helper()
	require.NoError(m.fleet.t, m.getHandle().View(id, func(document *store.Document) error {
		if path := document.State.Path(document.State.Winner().ID); !slices.Contains(path, ancestor) {
			return fmt.Errorf("%s has the path %v of %q, expected it to include %v", m.name, path, id, ancestor)
		}
		return nil
	}))
}

// The tablet assumes that the server has what the other one acknowledged. Its delta applies anyway, because all edits change one member.
func TestDeltaFromAWrongBaseLeavesNoGapInTheHistory(t *testing.T) {
	runRoamingTest(t, func(f *resumeFixture, second *member) {
		ancestor := second.listLeaves("first")[0]
		f.tablet.edit("first", "crew")
		f.tablet.sync()
		waitUntilQuiescent()
		second.stop()
		f.tablet.editRepeatedly("first", "crew", 3)
		f.tablet.sync()
		f.hub.stop()
		second.start()
		second.serveWithoutWitness()
		f.editOrders(second, "hub", 0, orderCount)
		f.tablet.edit("first", "crew")
		f.useSlowLink(0)
		f.tablet.sync()
		second.requireGenerations("first", 6)
		second.requireAncestor("first", ancestor)
	})
}

func TestStockPeerThatAppearsDuringASessionGetsPaths(t *testing.T) {
	runResumeTest(t, func(f *resumeFixture) {
		f.createOrders()
		require.NoError(f.t, f.tablet.SetLink(node.Link{Database: databaseName, Upstreams: buildURLs("hub"), Channels: crewChannels, Token: "token"}))
		waitUntilQuiescent()
		ancestor := f.tablet.listLeaves(formatOrderID(0))[0]
		require.NoError(f.t, f.tablet.getHandle().PutLocal("checkpoint", []byte("{}"), 1))
		f.editOrders(f.hub, "hub", 0, changedCount)
		waitUntilQuiescent()
		f.requireConverged()
		f.tablet.requireAncestor(formatOrderID(0), ancestor)
	})
}

// A hint skips the removal, and the sums agree because the tablet has only staged the document.
func TestHintDoesNotCompleteTheDownloadOfARemovedDocument(t *testing.T) {
	runRoamingTest(t, func(f *resumeFixture, second *member) {
		f.grants["token"] = store.FullAccess
		f.unreachable = "hub"
		f.tablet.sync()
		f.writeDocument(second, "moved", 100, 400_000)
		f.useSlowLink(0)
		_, _ = f.syncFor(10*time.Second, nil)
		f.link.Store(nil)
		f.tablet.requireGenerations("moved")

		require.NoError(f.t, second.getHandle().View("moved", func(document *store.Document) error {
			defer second.edit("moved", "other", document.State.Winner().Attachments...)
			return nil
		}))
		second.edit("first", "crew")
		waitUntilQuiescent()
		for _, unreachable := range []string{"second", "hub", "hub"} {
			f.unreachable = unreachable
			f.tablet.sync()
		}
		f.tablet.requireGenerations("moved")
	})
}

// Every session from a hint begins with the offers of the tablet's edits, which move no position.
func TestRoamingWithManyEditsFinishesOnShortConnections(t *testing.T) {
	runRoamingTest(t, func(f *resumeFixture, second *member) {
		const editCount, newCount = 1000, 100
		edits := make([]store.Edit, editCount)
		for index := range edits {
			edits[index] = f.generateEdit(f.hub, fmt.Sprintf("%x", f.generateBytes(16)), 0, 0)
		}
		f.writeEdits(f.hub, edits...)
		waitUntilQuiescent()
		f.tablet.sync()
		f.writeEdits(f.tablet, edits...)
		f.writeDocuments(f.hub, newCount, 800, 0)
		waitUntilQuiescent()
		f.hub.stop()
		f.hub = second
		link := f.useSlowLink(connectionBudgetBytes)
		f.tablet.sync()
		f.t.Logf("%d connections", link.connectionCount.Load())
		f.requireConverged()
	})
}

// Until its hint is verified, a tablet uploads only pages of offline edits, which move no checkpoint.
func TestRoamingPushDoesNotWaitForThePullOnShortConnections(t *testing.T) {
	runRoamingTest(t, func(f *resumeFixture, second *member) {
		const editCount = 40
		f.writeDocuments(f.hub, 600, 1000, 2000)
		f.writeDocuments(f.tablet, editCount, 3000, 0)
		waitUntilQuiescent()
		f.hub.stop()
		f.hub = second
		link, expectedCount := f.useSlowLink(connectionBudgetBytes), second.getDatabase().Info().DocumentCount+editCount
		var waitingCount atomic.Int64
		link.onConnection = func() {
			if second.getDatabase().Info().DocumentCount < expectedCount {
				waitingCount.Add(1)
			}
		}
		f.tablet.sync()
		f.requireConverged()
		f.t.Logf("%d connections", waitingCount.Load())
		if waitingCount.Load() > editCount {
			f.t.Errorf("%d edits took %d of %d connections, expected at most one each", editCount, waitingCount.Load(), link.connectionCount.Load())
		}
	})
}

func TestLastCompleteExcludesWhatWasWrittenDuringALongPull(t *testing.T) {
	for _, isManual := range []bool{true, false} {
		runResumeTest(t, func(f *resumeFixture) {
			defer f.tablet.SetOnline(false)
			f.writeDocuments(f.hub, 600, 1000, 0)
			f.useSlowLink(0)
			require.NoError(f.t, f.tablet.SetLink(node.Link{Database: databaseName, Upstreams: buildURLs("hub"), Channels: crewChannels, Token: "token", Manual: isManual}))
			startTime := time.Now()
			if isManual {
				go func() { _, _ = f.syncFor(time.Hour, nil) }()
			}
			time.Sleep(5 * time.Second)
			f.writeDocument(f.hub, "later", 4000, 0)
			for writeTime := time.Now(); time.Since(writeTime) < 2*time.Minute; time.Sleep(50 * time.Millisecond) {
				if completeTime := f.tablet.getStatus().LastComplete; completeTime.After(writeTime) && f.tablet.listLeaves("later") == nil {
					f.t.Fatalf("last_complete is %v after a write that has not arrived", completeTime.Sub(writeTime))
				}
			}
			if completeTime := f.tablet.getStatus().LastComplete; completeTime.Before(startTime) {
				f.t.Errorf("last_complete is %v, expected at least the start of the sync at %v", completeTime, startTime)
			}
		})
	}
}
