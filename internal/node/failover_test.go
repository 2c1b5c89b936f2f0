package node_test

import (
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/test/require"
	"github.com/portmere/coppice/test/simulation/simnet"
)

// A hub that falls silent says nothing about the link, so the next hub sends without the window of a resumed session.
func TestCatchUpAfterASilentHubRunsAtFullSpeed(t *testing.T) {
	options := simnet.Options{BytesPerSecond: 1 << 20, Budget: simnet.Budget{MinimumBytes: 1 << 30, MaximumBytes: 1 << 30}}
	runNetworkTest(t, 300*time.Millisecond, options, func(t *testing.T, n *tabletNetwork) {
		const documentCount = 1000
		n.hubA.writeIncompressible("order-", documentCount)
		n.hubB.writeIncompressible("other-", documentCount)
		tablet := n.addTablet("tablet", "crew", "hub-a", "hub-b")
		time.AfterFunc(1200*time.Millisecond, func() { n.network.Block("hub-a", "tablet") })
		syncError := make(chan error, 1)
		go func() {
			_, err := tablet.Sync(t.Context(), databaseName, nil)
			syncError <- err
		}()
		n.measureUntil(func() bool { return n.upgradeCount.Load() == 2 })
		// It takes 1.9 s, and 3.2 s in a resumed session.
		n.requireWithin(2500*time.Millisecond, "the pull from hub-b", tablet.watchDocument("other-999"))
		require.NoError(t, <-syncError)
	})
}

func TestSilentHubOnACellularLinkIsReplacedInSevenRoundTrips(t *testing.T) {
	options := simnet.Options{BytesPerSecond: 1 << 20, Budget: simnet.Budget{MinimumBytes: 1 << 30, MaximumBytes: 1 << 30}}
	runNetworkTest(t, 300*time.Millisecond, options, func(t *testing.T, n *tabletNetwork) {
		n.hubA.writeIncompressible("order-", 1000)
		tablet := n.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs("hub-a", "hub-b"), Channels: []string{"crew"}})
		n.measureUntil(tablet.watchDocument("order-0"))
		n.network.Block("hub-a", "tablet")
		n.requireWithin(7*n.roundTrip, "the request to hub-b", func() bool { return n.upgradeCount.Load() == 2 })
	})
}
