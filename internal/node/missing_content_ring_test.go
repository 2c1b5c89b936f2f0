package node_test

import (
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/knownbug"
)

// hub-2 asks only hub-3, which forwards no request of a hub.
func TestHubRaisesNoAlarmWhileAnUnlistedHubWithTheContentIsStopped(t *testing.T) {
	knownbug.ExpectFailure(t, 1693, "the alarm of hub-2 has 1 findings")
	bubbletest.Run(t, func(t *testing.T) {
		f := newFleet(t)
		holder := f.add("hub-1", node.RoleHub, node.Link{Peers: buildURLs("hub-2")})
		hub := f.add("hub-2", node.RoleHub, node.Link{Peers: buildURLs("hub-3")})
		last := f.add("hub-3", node.RoleHub, node.Link{Peers: buildURLs("hub-1")})
		tablet := f.addContinuousTablet("tablet", true, "hub-1")
		waitUntilQuiescent()
		hub.stop()
		last.stop()
		holder.attachPhoto("a")
		time.Sleep(time.Minute)
		tablet.requireGenerations("a", 1)
		holder.stop()
		hub.start()
		last.start()
		tablet.setUpstream("hub-2")
		waitUntilQuiescent()
		hub.requireFindingCount(0)
	})
}
