package node_test

import (
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/test/bubbletest"
)

// measureSecondCopyWait writes id, and returns the duration of WaitForSecondCopy.
func (m *member) measureSecondCopyWait(id string) time.Duration {
	m.edit(id, "north")
	startTime := time.Now()
	m.WaitForSecondCopy(m.fleet.t.Context(), m.getDatabase(), []string{id})
	return time.Since(startTime)
}

func TestServerWaitsForTheSecondCopyOfAWrite(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFleet(t)
		f.readDelay.Store(int64(20 * time.Millisecond))
		hub, peer := f.add("hub", node.RoleHub, node.Link{Peers: buildURLs("peer")}), f.add("peer", node.RoleHub, node.Link{Peers: buildURLs("hub")})
		depot := f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub"), Channels: []string{"north"}})
		tablet := f.addTablet("tablet", "north", "depot")
		waitUntilQuiescent()
		for _, pair := range [][2]*member{{hub, peer}, {peer, hub}, {depot, hub}} {
			if duration := pair[0].measureSecondCopyWait(pair[0].name); duration > time.Second {
				t.Errorf("%s has waited for %v, expected at most 1s", pair[0].name, duration)
			}
			pair[1].requireGenerations(pair[0].name, 1)
		}
		peer.stop()
		waitUntilQuiescent()
		for _, m := range []*member{hub, tablet} {
			if duration := m.measureSecondCopyWait("alone-" + m.name); duration != 0 {
				t.Errorf("%s has waited for %v, expected 0", m.name, duration)
			}
		}
	})
}

func TestSlowUpstreamDelaysOnlyOneWriteUntilItHasCaughtUp(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFleet(t)
		hub := f.add("hub", node.RoleHub, node.Link{})
		hub.syncDelay = 3 * time.Second
		hub.restartFrom(hub.copyDisk())
		depot := f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub"), Channels: []string{"north"}})
		for range 2 {
			waitUntilQuiescent()
			for _, expected := range []time.Duration{2 * time.Second, 0} {
				if duration := depot.measureSecondCopyWait("order"); duration != expected {
					t.Errorf("the depot has waited for %v, expected %v", duration, expected)
				}
			}
		}
	})
}
