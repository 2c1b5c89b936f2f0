package node_test

import (
	"context"
	"fmt"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/test/require"
)

// startWriting calls write at each interval, until stop.
func startWriting(interval time.Duration, write func()) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var writer sync.WaitGroup
	writer.Go(func() {
		for time.Sleep(interval); ctx.Err() == nil; time.Sleep(interval) {
			write()
		}
	})
	return func() {
		cancel()
		writer.Wait()
	}
}

func (f *resumeFixture) connectTablet() {
	require.NoError(f.t, f.tablet.SetLink(node.Link{Database: databaseName, Upstreams: buildURLs("hub"), Channels: crewChannels, Token: "token"}))
}

// The interval of the writes is below the round trip, so a download is always in flight.
func TestLagIsBoundedWhileAttachmentsKeepArriving(t *testing.T) {
	for name, newDocuments := range map[string]bool{"new documents": true, "one document": false} {
		runInBothDirections(t, name, func(t *testing.T, getEnds func(*resumeFixture) (*member, *member)) {
			runResumeTest(t, func(f *resumeFixture) {
				source, target := getEnds(f)
				f.link.Store(&unreliableLink{bytesPerSecond: 1_000_000, roundTrip: 500 * time.Millisecond})
				f.connectTablet()
				defer f.tablet.stop()
				var writeTimes []time.Time
				defer startWriting(200*time.Millisecond, func() {
					id := "hot"
					if newDocuments {
						id = fmt.Sprint(len(writeTimes))
					}
					f.writeDocument(source, id, 100, 4000)
					f.mutex.Lock()
					defer f.mutex.Unlock()
					writeTimes = append(writeTimes, time.Now())
				})()
				for range 12 {
					time.Sleep(5 * time.Second)
					status, deliveredCount := f.tablet.getStatus(), int(target.getDatabase().Info().DocumentCount-1)
					if !newDocuments {
						deliveredCount = int(target.listLeaves("hot")[0].Generation())
					}
					f.mutex.Lock()
					missingTime := writeTimes[deliveredCount]
					f.mutex.Unlock()
					// A pulled page is dated by its arrival, half a round trip after its scan.
					if status.Lag > 6*time.Second || status.LastComplete.After(missingTime.Add(500*time.Millisecond)) {
						f.t.Fatalf("Lag = %v and LastComplete = %v, expected at most 6s and no later than the missing write at %v", status.Lag, status.LastComplete, missingTime)
					}
				}
			})
		})
	}
}

func TestRecoveringHubBecomesReadyWhileAttachmentsKeepArriving(t *testing.T) {
	runResumeTest(t, func(f *resumeFixture) {
		link := node.Link{Database: databaseName, Peers: buildURLs("hub")}
		second := f.add("second", node.RoleHub, link)
		require.NoError(f.t, f.hub.SetLink(node.Link{Database: databaseName, Peers: buildURLs("second")}))
		waitUntilQuiescent()
		second.stop()
		f.writeDocument(f.hub, "video", 100, 5_000_000)
		defer startWriting(100*time.Millisecond, func() { f.writeDocuments(f.hub, 1, 100, 4000) })()
		f.link.Store(&unreliableLink{bytesPerSecond: 500_000, roundTrip: 500 * time.Millisecond})
		second.restartFrom(vfs.NewCrashableMem(), link)
		defer f.link.Store(nil)
		defer second.stop()
		ctx, cancel := context.WithTimeout(f.t.Context(), 40*time.Second)
		defer cancel()
		require.NoError(f.t, second.WaitUntilReady(ctx, databaseName))
		second.requireGenerations("video", 1)
	})
}

func TestSyncReturnsWhileLargeDocumentsKeepArriving(t *testing.T) {
	for name, sizes := range map[string][2]int{"bodies": {40_000, 0}, "attachments": {100, 40_000}} {
		runInBothDirections(t, name, func(t *testing.T, getEnds func(*resumeFixture) (*member, *member)) {
			runResumeTest(t, func(f *resumeFixture) {
				source, target := getEnds(f)
				for index := range 30 {
					f.writeDocument(source, fmt.Sprint("earlier-", index), sizes[0]/4, sizes[1]/4)
				}
				f.useSlowLink(connectionBudgetBytes).onConnection = func() { f.writeDocuments(source, 1, sizes[0], sizes[1]) }
				result, err := f.syncFor(time.Hour, nil)
				require.NoError(f.t, err)
				if result.CaughtUp {
					f.t.Errorf("CaughtUp = true while documents are in transfer")
				}
				for index := range 30 {
					target.requireGenerations(fmt.Sprint("earlier-", index), 1)
				}
			})
		})
	}
}

func TestSmallEditsOvertakeThousandsOfAttachments(t *testing.T) {
	runInBothDirections(t, "backlog", func(t *testing.T, getEnds func(*resumeFixture) (*member, *member)) {
		runResumeTest(t, func(f *resumeFixture) {
			source, target := getEnds(f)
			f.writeDocuments(source, 4500, 1, 9000)
			f.link.Store(&unreliableLink{bytesPerSecond: 100_000, roundTrip: 100 * time.Millisecond, budgetBytes: 1_000_000})
			f.connectTablet()
			defer f.tablet.stop()
			time.Sleep(30 * time.Second)
			for index := range 12 {
				id := fmt.Sprint("edit-", index)
				source.edit(id, "crew")
				time.Sleep(2 * time.Second)
				target.requireGenerations(id, 1)
			}
		})
	})
}

// suspendedConn returns what arrives first after suspendTime at resumeTime, as a socket buffer does, and then fails.
type suspendedConn struct {
	net.Conn
	suspendTime, resumeTime time.Time
}

func (c suspendedConn) Read(buffer []byte) (int, error) {
	if !time.Now().Before(c.resumeTime) {
		return 0, net.ErrClosed
	}
	count, err := c.Conn.Read(buffer)
	if time.Now().After(c.suspendTime) {
		time.Sleep(time.Until(c.resumeTime))
	}
	return count, err
}

func TestLastCompleteStopsWhileTabletIsSuspended(t *testing.T) {
	runResumeTest(t, func(f *resumeFixture) {
		suspendTime := time.Now().Add(5 * time.Minute)
		resumeTime := suspendTime.Add(time.Hour)
		f.wrapConnection = func(conn net.Conn) net.Conn { return suspendedConn{conn, suspendTime, resumeTime} }
		f.connectTablet()
		for _, checkTime := range []time.Time{suspendTime.Add(time.Minute), resumeTime.Add(time.Minute)} {
			time.Sleep(time.Until(checkTime))
			if actual := f.tablet.getStatus().LastComplete; actual.After(suspendTime) || actual.Before(suspendTime.Add(-21*time.Second)) {
				f.t.Errorf("LastComplete = %v at %v, expected the last heartbeat before %v", actual, checkTime, suspendTime)
			}
		}
	})
}
