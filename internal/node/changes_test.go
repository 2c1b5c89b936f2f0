package node_test

import (
	"bytes"
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

const (
	orderCount, changedCount = 1500, 600
	// maxDeltaBytes is a twentieth of what the random text of an order compresses to.
	maxDeltaBytes = 50
)

func formatOrderID(index int) string {
	return fmt.Sprintf("wo-%016x", uint64(index)*0x9e3779b97f4a7c15)
}

// createOrders writes documents with two members that edits change, around 1,000 random bytes.
func (f *resumeFixture) createOrders() { f.createFirstOrders(orderCount) }

func (f *resumeFixture) createFirstOrders(count int) {
	edits := make([]store.Edit, count)
	for index := range edits {
		body := bytes.Replace(f.generateBody(1000), []byte(`"text"`), []byte(`"hub":0,"text"`), 1)
		edits[index] = store.Edit{ID: formatOrderID(index), Body: append(body[:len(body)-1], `,"tablet":0}`...)}
	}
	f.writeEdits(f.hub, edits...)
}

func (f *resumeFixture) readOrder(m *member, id string) (body []byte) {
	require.NoError(f.t, m.getHandle().View(id, func(document *store.Document) error {
		leaf, err := document.LoadLeaf(document.State.Leaves()[0])
		require.NoError(f.t, err)
		body = bytes.Clone(leaf.Body)
		return nil
	}))
	return body
}

// editOrders prefixes a digit to the number in member, in the orders from first to before end.
func (f *resumeFixture) editOrders(m *member, member string, first, end int) {
	var edits []store.Edit
	for index := first; index < end; index++ {
		id, name := formatOrderID(index), fmt.Appendf(nil, "%q:", member)
		edits = append(edits, store.Edit{ID: id, Body: bytes.Replace(f.readOrder(m, id), name, append(name, '1'), 1)})
	}
	f.writeEdits(m, edits...)
}

// measureCatchUp returns the round trips, after the connection is open, and the bytes of one sync.
func (f *resumeFixture) measureCatchUp() (roundTripCount float64, byteCount int64) {
	f.t.Helper()
	link := &unreliableLink{bytesPerSecond: 1e9, roundTrip: time.Second}
	f.link.Store(link)
	defer f.link.Store(nil)
	roundTripCount = f.tablet.sync().Seconds
	time.Sleep(link.roundTrip)
	return roundTripCount, link.deliveredBytes.Load()
}

func (f *resumeFixture) requireCatchUpCost(maxRoundTripCount float64, maxByteCount int64) {
	f.t.Helper()
	roundTripCount, byteCount := f.measureCatchUp()
	f.t.Logf("%.2f round trips, %d bytes", roundTripCount, byteCount)
	if roundTripCount > maxRoundTripCount+0.1 || byteCount > maxByteCount {
		f.t.Errorf("the catch-up took %.2f round trips and %d bytes, expected at most %v and %d", roundTripCount, byteCount, maxRoundTripCount, maxByteCount)
	}
}

func TestReturningTabletPullsDeltasInOneRoundTrip(t *testing.T) {
	runResumeTest(t, func(f *resumeFixture) {
		f.createOrders()
		f.tablet.sync()
		for range 3 {
			f.editOrders(f.hub, "hub", 0, changedCount)
		}
		link, startTime := f.useSlowLink(0), time.Now()
		link.bytesPerSecond = 1e9
		var pullDuration time.Duration
		_, err := f.syncFor(time.Hour, func(p replicate.Progress) {
			if p.Pull.Settled && pullDuration == 0 {
				pullDuration = time.Since(startTime)
			}
		})
		require.NoError(f.t, err)
		const maxByteCount = changedCount * (maxDeltaBytes + 2*ancestorBytes)
		if byteCount := link.deliveredBytes.Load(); pullDuration > link.roundTrip*11/10 || byteCount > maxByteCount {
			f.t.Errorf("the pull took %v and %d bytes, expected one round trip of %v and at most %d", pullDuration, byteCount, link.roundTrip, maxByteCount)
		}
		f.requireConverged()
	})
}

func TestOfflineEditsAndTheirConflictsTakeTwoRoundTrips(t *testing.T) {
	for _, editCount := range []int{30, 500} {
		runResumeTest(t, func(f *resumeFixture) {
			conflictCount := editCount / 3
			f.createOrders()
			f.tablet.sync()
			f.editOrders(f.hub, "hub", 0, changedCount)
			f.editOrders(f.tablet, "tablet", changedCount-conflictCount, changedCount-conflictCount+editCount)
			f.requireCatchUpCost(2, int64((changedCount+editCount)*maxDeltaBytes+conflictCount*1200))
			f.requireConverged()
			f.hub.requireGenerations(formatOrderID(changedCount-1), 2, 2)
			f.hub.requireGenerations(formatOrderID(changedCount), 2)
			if pending := f.tablet.getStatus().PendingEdits; pending != 0 {
				f.t.Errorf("%d uploads are pending, expected 0", pending)
			}
		})
	}
}

// runRoamingTest has the tablet sync with the first of two hubs, which then becomes unreachable.
func runRoamingTest(t *testing.T, test func(f *resumeFixture, second *member)) {
	runResumeTest(t, func(f *resumeFixture) {
		require.NoError(f.t, f.hub.SetLink(node.Link{Database: databaseName, Peers: buildURLs("second")}))
		second := f.add("second", node.RoleHub, node.Link{Peers: buildURLs("hub")})
		waitUntilQuiescent()
		f.createOrders()
		time.Sleep(5 * time.Second)
		f.tablet.sync()
		test(f, second)
	})
}

func TestRoamingTabletPullsDeltasFromAHint(t *testing.T) {
	runRoamingTest(t, func(f *resumeFixture, second *member) {
		f.editOrders(f.hub, "hub", 0, changedCount)
		f.editOrders(f.tablet, "tablet", changedCount-10, changedCount+20)
		time.Sleep(5 * time.Second)
		f.hub.stop()
		f.hub = second
		f.requireCatchUpCost(2, (changedCount+30)*maxDeltaBytes+10*1200)
		f.requireConverged()
		f.requireCatchUpCost(2, 4000)
	})
}

func TestTabletFromADepotPullsDeltasFromTheOtherHub(t *testing.T) {
	runResumeTest(t, func(f *resumeFixture) {
		require.NoError(f.t, f.hub.SetLink(node.Link{Database: databaseName, Peers: buildURLs("second")}))
		second := f.add("second", node.RoleHub, node.Link{Peers: buildURLs("hub")})
		f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub")})
		waitUntilQuiescent()
		f.tablet.setUpstream("depot")
		f.tablet.sync()
		f.createOrders()
		waitUntilQuiescent()
		f.hub.edit("first", "crew") // Its page carries the hub's hints to the depot.
		time.Sleep(5 * time.Second)
		f.tablet.sync()
		f.editOrders(f.hub, "hub", 0, changedCount)
		f.editOrders(f.tablet, "tablet", orderCount-10, orderCount)
		time.Sleep(5 * time.Second)
		f.hub.stop()
		f.hub = second
		f.tablet.setUpstream("second")
		f.requireCatchUpCost(2, (changedCount+10)*maxDeltaBytes)
		f.requireConverged()
	})
}

func TestTabletFromAHubPullsDeltasFromADepot(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		runResumeTest(t, func(f *resumeFixture) {
			depot := f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub")})
			time.Sleep(5 * time.Second)
			f.createOrders()
			// The second round leaves the tablet's checkpoint on the depot older than that on the hub.
			for range 2 {
				time.Sleep(2 * time.Minute)
				f.editOrders(f.hub, "hub", 0, orderCount)
				time.Sleep(2 * time.Minute)
				f.tablet.setUpstream("hub")
				f.tablet.sync()
				f.editOrders(f.hub, "hub", 0, changedCount)
				f.editOrders(f.tablet, "tablet", orderCount-10, orderCount)
				time.Sleep(5 * time.Second)
				if isRestarted {
					depot.restartFrom(depot.disk, depot.Links()...)
					time.Sleep(time.Minute)
				}
				f.tablet.setUpstream("depot")
				f.requireCatchUpCost(3, (changedCount+10)*maxDeltaBytes)
				time.Sleep(5 * time.Second)
				f.requireConverged()
			}
		})
	}
}

func TestRoamingOnShortConnectionsKeepsItsHint(t *testing.T) {
	runRoamingTest(t, func(f *resumeFixture, second *member) {
		const editCount, conflictCount = 200, 10
		f.editOrders(f.hub, "hub", 0, orderCount-editCount+conflictCount)
		f.editOrders(f.tablet, "tablet", orderCount-editCount, orderCount)
		time.Sleep(5 * time.Second)
		f.hub.stop()
		f.hub = second
		link := f.useSlowLink(connectionBudgetBytes)
		f.tablet.sync()
		f.requireConverged()
		// Without the hint, the catch-up takes 13 connections and 400,000 bytes.
		const maxConnectionCount, maxByteCount = 6, 135_000 + orderCount*ancestorBytes
		connectionCount, byteCount := link.connectionCount.Load(), link.deliveredBytes.Load()
		f.t.Logf("%d bytes on %d connections", byteCount, connectionCount)
		if connectionCount > maxConnectionCount || byteCount > maxByteCount {
			f.t.Errorf("the catch-up took %d connections and %d bytes, expected at most %d and %d", connectionCount, byteCount, maxConnectionCount, maxByteCount)
		}
	})
}

func TestStatesThatTheHintedServerLacksAreUploaded(t *testing.T) {
	runRoamingTest(t, func(f *resumeFixture, second *member) {
		disk := second.copyDisk()
		second.stop()
		f.editOrders(f.hub, "hub", 0, 10)
		f.editOrders(f.tablet, "tablet", 10, 20)
		f.tablet.sync()
		f.hub.stop()
		second.restartFrom(disk)
		f.hub = second
		second.serveWithoutWitness()
		f.tablet.sync()
		second.requireGenerations(formatOrderID(0), 2)
		second.requireGenerations(formatOrderID(19), 2)
		f.tablet.sync() // The server has added its dot to each leaf whose parent the tablet does not know.
		f.requireConverged()
	})
}

func TestCatchUpAfterAResetIsAlmostAsFastAsACleanOne(t *testing.T) {
	runResumeTest(t, func(f *resumeFixture) {
		f.createOrders()
		f.tablet.sync()
		var seconds [2]float64
		for resetCount := range seconds {
			f.editOrders(f.hub, "hub", 0, orderCount)
			if resetCount > 0 {
				f.useSlowLink(1000)
				_, _ = f.syncFor(time.Second, nil)
				time.Sleep(time.Minute)
			}
			// These are the rate and the round trip of a cellular link, whose handshakes take two round trips more.
			f.link.Store(&unreliableLink{bytesPerSecond: 125_000, roundTrip: 300 * time.Millisecond})
			seconds[resetCount] = f.tablet.sync().Seconds + 0.6
			f.requireConverged()
		}
		f.t.Logf("seconds: %.2f", seconds)
		if seconds[1] > 1.3*seconds[0] {
			f.t.Errorf("the catch-up took %.2f s after a reset, expected at most 1.3 times the clean %.2f s", seconds[1], seconds[0])
		}
	})
}

// Another server has replaced bodies on the tablet, so no delta of the hub applies to them and no reference resolves.
func TestDeltasThatDoNotApplyAreSentAgain(t *testing.T) {
	for _, budgetBytes := range []int64{0, connectionBudgetBytes} {
		runResumeTest(t, func(f *resumeFixture) {
			const replacedCount = 50
			f.createOrders()
			f.tablet.sync()
			second := f.add("second", node.RoleHub, node.Link{})
			var edits []store.Edit
			for index := range replacedCount {
				edits = append(edits, f.generateEdit(second, formatOrderID(10*index), 1000, 0))
			}
			f.unreachable = "hub"
			f.tablet.sync()
			f.writeEdits(second, edits...)
			f.tablet.sync()
			f.unreachable = "second"
			f.editOrders(f.hub, "hub", 0, changedCount)
			f.useSlowLink(budgetBytes)
			f.tablet.sync()
			f.tablet.sync() // The hub has added its dot to each leaf whose parent the tablet does not know.
			// The two hubs never sync, so each keeps its own issue of the creations.
			if !maps.EqualFunc(f.hub.listDigests(), f.tablet.listDigests(), func(hub, tablet stateDigests) bool { return hub.tree == tablet.tree && hub.channels == tablet.channels }) {
				t.Fatal("the hub's trees differ from the tablet's")
			}
			f.tablet.requireGenerations(formatOrderID(10), 2, 2)
		})
	}
}
