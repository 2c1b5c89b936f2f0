package node_test

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/replicate/transport"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

// A stalePeerFixture has a stopped hub that has lost the second generation of an order, a stopped peer that
// has never received it, and an offline depot that holds it.
type stalePeerFixture struct {
	hub, peer, depot *member
}

// runStalePeerTest runs test once for each disk of which the hub knows that it is old.
func runStalePeerTest(t *testing.T, diskNames []string, test func(t *testing.T, f stalePeerFixture)) {
	for _, diskName := range diskNames {
		t.Run(diskName, func(t *testing.T) {
			runFleetTest(t, func(t *testing.T, base *fleet) {
				base.grants["depot"] = store.Access{Name: "depot", Tier: store.TierDepot, Read: []string{"crew-1"}, WriteAll: true}
				f := stalePeerFixture{hub: base.add("hub", node.RoleHub, buildPeerLink("peer")), peer: base.add("peer", node.RoleHub, buildPeerLink("hub"))}
				f.depot = base.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub"), Channels: []string{"crew-1"}, Token: "depot"})
				waitUntilQuiescent()
				f.hub.edit("order", "crew-1")
				waitUntilQuiescent()
				oldDisk := f.hub.copyDisk()
				f.hub.edit("seen by the peer", "crew-1")
				waitUntilQuiescent()
				f.peer.stop()
				f.hub.edit("order", "crew-1")
				waitUntilQuiescent()
				f.depot.SetOnline(false)
				switch diskName {
				case "backup":
					f.hub.restartFrom(oldDisk)
					require.NoError(t, f.hub.getDatabase().MarkRolledBack(0))
					oldDisk = f.hub.copyDisk()
				case "empty":
					oldDisk = vfs.NewCrashableMem()
				}
				f.hub.stop()
				f.hub.disk = oldDisk
				test(t, f)
			})
		})
	}
}

var oldDiskNames = []string{"snapshot", "backup", "empty"}

func buildPeerLink(peerName string) node.Link {
	return node.Link{Database: databaseName, Peers: buildURLs(peerName)}
}

// startServingPeer lets the peer serve its stale state.
func (f stalePeerFixture) startServingPeer(t *testing.T) {
	t.Helper()
	f.peer.start()
	require.NoError(t, f.peer.OverrideRecovery(databaseName))
}

// requireFirstAnswer lets the depot connect after depotDelay.
func (f stalePeerFixture) requireFirstAnswer(t *testing.T, depotDelay time.Duration) {
	t.Helper()
	f.hub.start(buildPeerLink("peer"))
	timer := time.AfterFunc(depotDelay, func() { f.depot.SetOnline(true) })
	defer timer.Stop()
	for deadline := time.Now().Add(depotDelay + time.Minute); f.hub.CheckReady(databaseName) != nil; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal(f.hub.CheckReady(databaseName))
		}
	}
	f.hub.requireGenerations("order", 2)
}

func TestOldHubWithAStalePeerAwaitsTheDepotsThatReachIt(t *testing.T) {
	runStalePeerTest(t, oldDiskNames, func(t *testing.T, f stalePeerFixture) {
		f.startServingPeer(t)
		f.requireFirstAnswer(t, 4*time.Second)
	})
}

func TestOldHubThatOnlyTheStalePeerDialsAwaitsTheDepots(t *testing.T) {
	runStalePeerTest(t, []string{"snapshot"}, func(t *testing.T, f stalePeerFixture) {
		f.peer.start(buildPeerLink("hub"))
		require.NoError(t, f.peer.OverrideRecovery(databaseName))
		f.hub.fleet.setUnreachable("peer")
		f.peer.SetOnline(false)
		time.AfterFunc(time.Millisecond, func() { f.peer.SetOnline(true) })
		f.requireFirstAnswer(t, 2*time.Second)
	})
}

func TestOldHubWithAStalePeerAwaitsASlowUpload(t *testing.T) {
	runStalePeerTest(t, oldDiskNames, func(t *testing.T, f stalePeerFixture) {
		f.startServingPeer(t)
		time.AfterFunc(3*time.Second, func() { f.hub.fleet.readDelay.Store(int64(300 * time.Millisecond)) })
		f.requireFirstAnswer(t, 4*time.Second)
	})
}

func TestOldHubWithAWaitingPeerAwaitsEveryKnownDepot(t *testing.T) {
	runStalePeerTest(t, []string{"snapshot", "backup"}, func(t *testing.T, f stalePeerFixture) {
		f.peer.start()
		f.requireFirstAnswer(t, 10*time.Minute)
	})
}

// The hub's inputs equal those of a replacement beside a current peer, while a depot is offline.
func TestOldHubWithAStalePeerHasTheWritesOfAnUnreachableDepot(t *testing.T) {
	knownbug.ExpectFailure(t, 408, "hub holds generations [1]")
	runStalePeerTest(t, []string{"backup"}, func(t *testing.T, f stalePeerFixture) {
		f.startServingPeer(t)
		f.requireFirstAnswer(t, 10*time.Minute)
	})
}

// runSlowDialTest lets the depot begin a dial of 600 ms at retryDelay after the start of the hub.
func runSlowDialTest(t *testing.T, retryDelay time.Duration) {
	runStalePeerTest(t, []string{"backup"}, func(t *testing.T, f stalePeerFixture) {
		waitUntilQuiescent()
		f.hub.fleet.replacedConnect = func(ctx context.Context, serverURL, database, token string) (transport.Connection, error) {
			if token == "depot" {
				time.Sleep(600 * time.Millisecond)
			}
			conn, err := f.hub.fleet.dial(ctx, serverURL, database, token)
			if err != nil {
				return transport.Connection{}, err
			}
			return transport.WrapStream(conn), nil
		}
		f.startServingPeer(t)
		f.requireFirstAnswer(t, retryDelay)
	})
}

func TestOldHubWithAStalePeerAwaitsASlowDialAfterAShortBackoff(t *testing.T) {
	runSlowDialTest(t, 3*time.Second)
}

// The backoff of a reachable depot lasts up to 4.2 s.
func TestOldHubWithAStalePeerAwaitsASlowDialAfterTheLongestBackoff(t *testing.T) {
	knownbug.ExpectFailure(t, 2050, "hub holds generations [1]")
	runSlowDialTest(t, 4200*time.Millisecond)
}

func TestWriteOnAStaleAnswerBecomesAConflictWithALateDepotsWrite(t *testing.T) {
	runStalePeerTest(t, oldDiskNames, func(t *testing.T, f stalePeerFixture) {
		f.startServingPeer(t)
		f.hub.start(buildPeerLink("peer"))
		time.Sleep(5 * time.Second)
		require.NoError(t, f.hub.CheckReady(databaseName))
		f.hub.edit("order", "crew-1")
		f.depot.SetOnline(true)
		waitUntilQuiescent()
		f.hub.requireGenerations("order", 2, 2)
		f.peer.requireGenerations("order", 2, 2)
	})
}

func TestOldHubThatTheStalePeerDialsFirstAwaitsTheDepots(t *testing.T) {
	for _, isPeerServing := range []bool{false, true} {
		runStalePeerTest(t, []string{"snapshot"}, func(t *testing.T, f stalePeerFixture) {
			f.peer.start(buildPeerLink("hub"))
			depotDelay := time.Minute
			if isPeerServing {
				require.NoError(t, f.peer.OverrideRecovery(databaseName))
				depotDelay = 4 * time.Second
			}
			f.hub.fleet.setUnreachable("peer")
			f.peer.SetOnline(false)
			time.AfterFunc(time.Millisecond, func() { f.peer.SetOnline(true) })
			time.AfterFunc(300*time.Millisecond, func() { f.hub.fleet.setUnreachable("") })
			f.requireFirstAnswer(t, depotDelay)
		})
	}
}
