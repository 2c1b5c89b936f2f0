package node_test

import (
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/test/require"
)

// The server's sum includes a skipped state that then changes. The tablet must verify that sum before it hears of the change.
func TestChangeOfASkippedStateKeepsTheHintValid(t *testing.T) {
	runRoamingTest(t, func(f *resumeFixture, second *member) {
		for range 3 {
			f.editOrders(f.hub, "hub", 0, changedCount)
		}
		time.Sleep(5 * time.Second)
		f.hub.stop()
		f.hub = second
		link := &unreliableLink{bytesPerSecond: 1e9, roundTrip: time.Second}
		f.link.Store(link)
		require.NoError(f.t, f.tablet.SetLink(node.Link{Database: databaseName, Upstreams: buildURLs("second"), Channels: crewChannels, Token: "token"}))
		defer f.tablet.SetOnline(false)
		time.Sleep(link.roundTrip * 3 / 4)
		// The delta of the first order now fails, which delays the verification by a round trip.
		f.editOrders(f.tablet, "tablet", 0, 1)
		f.editOrders(second, "hub", orderCount-1, orderCount)
		time.Sleep(10 * link.roundTrip)
		f.requireConverged()
		if connectionCount := link.connectionCount.Load(); connectionCount != 1 {
			f.t.Errorf("the catch-up took %d connections, expected 1", connectionCount)
		}
	})
}
