package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

// addHomeDepot adds a depot that holds the tablet's channel and "archive".
func (f *quarantineFixture) addHomeDepot() *member {
	channels := []string{"archive", "crew"}
	f.grants["home"] = store.Access{Name: "home", Tier: store.TierDepot, Read: channels, WriteAll: true}
	home := f.add("home", node.RoleDepot, node.Link{Upstreams: buildURLs("hub"), Channels: channels, Token: "home"})
	waitUntilQuiescent()
	return home
}

func TestRefusalDoesNotSendUploadedEditsThroughAForeignDepot(t *testing.T) {
	for _, isManual := range []bool{true, false} {
		t.Run(fmt.Sprint("manual=", isManual), func(t *testing.T) {
			runQuarantineTest(t, func(f *quarantineFixture) {
				const editCount = 50
				f.addHomeDepot()
				require.NoError(f.t, f.tablet.SetLink(node.Link{
					Database: databaseName, Upstreams: buildURLs("home", "depot", "hub"), Channels: []string{"crew"}, Token: "tablet", Manual: isManual,
				}))
				sequence := f.depot.getDatabase().AppliedSequence()
				f.tablet.editMany("crew", editCount)
				f.tablet.edit("order", "mistyped")
				f.uploadEdits()
				f.requireRefusal("grant")
				f.hub.requireDocumentCount(editCount + 1)
				if changeCount := f.depot.getDatabase().AppliedSequence() - sequence; changeCount > 0 {
					f.t.Errorf("the foreign depot stored %d changes, expected none", changeCount)
				}
			})
		})
	}
}

func TestForeignDepotIsTriedAfterTheOtherServers(t *testing.T) {
	runQuarantineTest(t, func(f *quarantineFixture) {
		f.addHomeDepot()
		f.connectTablet("home", "depot", "peer")
		f.setUnreachable("peer")
		f.tablet.edit("order", "mistyped")
		f.uploadEdits()
		if count := f.depot.getDatabase().CountPendingRecords(); count != 1 {
			f.t.Errorf("the foreign depot has %d pending records, expected 1", count)
		}
	})
}

func TestLaggingDepotForwardsAnEditAfterAMoveToItsSender(t *testing.T) {
	runQuarantineTest(t, func(f *quarantineFixture) {
		home := f.addHomeDepot()
		f.grants["tablet"] = store.Access{Name: "tablet", Read: []string{"crew"}, Write: []string{"crew"}}
		f.hub.edit("report", "archive")
		waitUntilQuiescent()
		f.setUnreachable("hub")
		home.reconnect()
		f.peer.edit("report", "crew")
		f.connectTablet("peer")
		f.tablet.sync()
		f.tablet.edit("report", "crew")
		f.connectTablet("home")
		f.tablet.sync()
		f.requireUploaded()
		f.setUnreachable("")
		home.reconnect()
		f.hub.requireGenerations("report", 3)
	})
}

func TestSyncStartsWithTheServerOfTheContinuousSession(t *testing.T) {
	runQuarantineTest(t, func(f *quarantineFixture) {
		f.setUnreachable("peer")
		require.NoError(f.t, f.tablet.SetLink(node.Link{Database: databaseName, Upstreams: buildURLs("peer", "hub"), Channels: []string{"crew"}, Token: "tablet"}))
		waitUntilQuiescent()
		f.setUnreachable("")
		result, err := f.tablet.Sync(f.t.Context(), databaseName, nil)
		require.NoError(f.t, err)
		if result.Peer != "hub" {
			f.t.Errorf("the sync used %q, expected hub", result.Peer)
		}
	})
}

// Bug 1170.
func TestSyncPrefersItsDepotToTheHubOfTheContinuousSession(t *testing.T) {
	runQuarantineTest(t, func(f *quarantineFixture) {
		home := f.addHomeDepot()
		require.NoError(f.t, f.tablet.SetLink(node.Link{Database: databaseName, Upstreams: buildURLs("home", "hub"), Channels: []string{"crew"}, Token: "tablet"}))
		waitUntilQuiescent()
		home.stop()
		time.Sleep(30 * time.Second)
		home.start()
		time.Sleep(10 * time.Second)
		if server := f.tablet.getStatus().Server; !strings.Contains(server, "hub") {
			f.t.Fatalf("the continuous session uses %q, expected hub", server)
		}
		result, err := f.tablet.Sync(f.t.Context(), databaseName, nil)
		require.NoError(f.t, err)
		if result.Peer != "home" {
			f.t.Errorf("the sync used %q, expected home", result.Peer)
		}
	})
}

// Bug 1130. The foreign depot is cut off, so it acknowledges the move that the hub has refused.
func TestForeignDepotDoesNotHideTheRefusalOfAHolder(t *testing.T) {
	for _, upstreams := range [][]string{{"home", "depot", "hub"}, {"home", "depot", "second", "hub"}} {
		t.Run(strings.Join(upstreams, ","), func(t *testing.T) {
			runQuarantineTest(t, func(f *quarantineFixture) {
				f.addHomeDepot()
				f.grants["second"] = store.Access{Name: "second", Tier: store.TierDepot, Read: []string{"crew"}, WriteAll: true}
				f.add("second", node.RoleDepot, node.Link{Upstreams: buildURLs("hub"), Channels: []string{"crew"}, Token: "second"})
				waitUntilQuiescent()
				f.setUnreachable("hub")
				f.depot.reconnect()
				f.connectTablet(upstreams...)
				f.tablet.edit("order", "mistyped")
				for range 2 {
					_, err := f.tablet.Sync(f.t.Context(), databaseName, nil)
					waitUntilQuiescent()
					f.requireRefusal("mistyped")
					if err == nil || !strings.Contains(err.Error(), "mistyped") {
						f.t.Fatalf("the sync returned %v, expected the refusal", err)
					}
				}
				f.requireQuarantine(len(upstreams) - 2)
			})
		})
	}
}

func TestFailoverToACutOffForeignDepotKeepsARefusal(t *testing.T) {
	runQuarantineTest(t, func(f *quarantineFixture) {
		home := f.addHomeDepot()
		f.setUnreachable("hub")
		f.depot.reconnect()
		f.connectTablet("home", "depot")
		f.tablet.edit("order", "mistyped")
		f.uploadEdits()
		f.requireQuarantine(1)
		f.requireRefusal("mistyped")
		home.stop()
		f.uploadEdits()
		if count := f.tablet.getStatus().PendingEdits; count != 1 {
			f.t.Fatalf("the tablet has %d pending edits after the failover, expected 1", count)
		}
	})
}
