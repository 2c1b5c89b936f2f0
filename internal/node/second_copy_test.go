package node_test

import (
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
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

// pushStockCreation stores a replicated creation of "order" in the channel "crew".
func (m *member) pushStockCreation(attachments ...revtree.Attachment) {
	m.fleet.t.Helper()
	m.fleet.setGrant("stock", crewChannels, crewChannels)
	results, err := m.getDatabase().WithAccess(store.Access{Name: "stock", Read: crewChannels, Write: crewChannels}).Write([]store.Edit{{
		ID: "order", Path: []revtree.RevisionID{revtree.NewHashedRevisionID(1, [16]byte{1})},
		Channels: crewChannels, Body: []byte(`{"channels":["crew"]}`), Attachments: attachments,
	}})
	require.NoError(m.fleet.t, err)
	require.NoError(m.fleet.t, results[0].Err)
}

func TestSecondCopyIncludesTheAttachmentAndThePendingRecord(t *testing.T) {
	for _, serverName := range []string{"hub-2", "foreign"} {
		t.Run(serverName, func(t *testing.T) {
			runWithTwoHubs(t, func(t *testing.T, f *fleet, hub, _ *member) {
				f.addForeignDepot()
				server := f.members[serverName]
				hub.SetAttachmentsPaused(true)
				server.SetAttachmentsPaused(true)
				waitUntilQuiescent()
				server.pushStockCreation(server.storeAttachment([]byte("photo")))
				requireWait := func(expected time.Duration) {
					t.Helper()
					startTime := time.Now()
					if server.WaitForSecondCopy(t.Context(), server.getDatabase(), []string{"order"}); time.Since(startTime) != expected {
						t.Fatalf("the server has waited for %v, expected %v", time.Since(startTime), expected)
					}
				}
				requireWait(2 * time.Second)
				hub.SetAttachmentsPaused(false)
				server.SetAttachmentsPaused(false)
				waitUntilQuiescent()
				requireWait(0)
				hub.requireGenerations("order", 1)
			})
		})
	}
}
