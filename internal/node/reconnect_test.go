package node_test

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/test/require"
	"github.com/portmere/coppice/test/simulation/simnet"
)

const cellularRoundTrip = 300 * time.Millisecond

func runCellularTest(t *testing.T, test func(*testing.T, *tabletNetwork)) {
	runNetworkTest(t, cellularRoundTrip, simnet.Options{}, test)
}

func TestWakeupEndsBackoff(t *testing.T) {
	for name, wake := range map[string]func(*member){
		"SetOnline": func(tablet *member) { tablet.SetOnline(true) },
		"edit":      func(tablet *member) { tablet.edit("a", "crew") },
		"Sync":      func(tablet *member) { tablet.sync() },
	} {
		t.Run(name, func(t *testing.T) {
			runCellularTest(t, func(t *testing.T, n *tabletNetwork) {
				tablet := n.addContinuousTablet()
				n.failDials(syscall.ECONNREFUSED)
				n.connectError.Store(nil)
				hasDialled := n.watchDials()
				wake(tablet)
				n.hubA.edit("b", "crew")
				n.requireWithin(50*time.Millisecond, "the first packet", hasDialled)
				n.requireWithin(2*time.Second, "the pull", tablet.watchDocument("b"))
			})
		})
	}
}

func TestOnlyLocalFailuresAreRetriedEachSecond(t *testing.T) {
	runCellularTest(t, func(t *testing.T, n *tabletNetwork) {
		n.addContinuousTablet()
		n.failDials(&net.OpError{Op: "dial", Err: syscall.ENETUNREACH})
		for range 20 {
			n.requireWithin(time.Second, "the next dial", n.watchDials())
		}
		n.connectError.Store(new(error(syscall.ECONNREFUSED)))
		n.dialCount.Store(0)
		time.Sleep(10 * time.Minute)
		if n.dialCount.Load() > 2*60 {
			t.Fatalf("%d refused dials in 10 minutes, expected at most 60 to each hub", n.dialCount.Load())
		}
	})
}

func TestSilentSwitchOfNetworksIsNoticed(t *testing.T) {
	t.Run("edit", func(t *testing.T) {
		runCellularTest(t, func(t *testing.T, n *tabletNetwork) {
			tablet := n.addContinuousTablet()
			n.network.SilenceConnections("tablet")
			tablet.edit("a", "crew")
			n.requireWithin(3*time.Second, "the upload", n.hubA.watchDocument("a"))
		})
	})
	t.Run("SetOnline", func(t *testing.T) {
		runCellularTest(t, func(t *testing.T, n *tabletNetwork) {
			tablet := n.addContinuousTablet()
			n.network.SilenceConnections("tablet")
			n.hubA.edit("a", "crew")
			hasDialled := n.watchDials()
			tablet.SetOnline(true)
			n.requireWithin(50*time.Millisecond, "the first packet", hasDialled)
			n.requireWithin(2*time.Second, "the pull", tablet.watchDocument("a"))
		})
	})
}

func TestWorkingConnectionIsKept(t *testing.T) {
	runCellularTest(t, func(t *testing.T, n *tabletNetwork) {
		tablet := n.addContinuousTablet()
		n.writeCount.Store(0)
		time.Sleep(10 * time.Minute)
		if n.writeCount.Load() > 2*30 || n.dialCount.Load() != 1 {
			t.Fatalf("%d writes and %d dials in 10 idle minutes, expected one write in 20 s from each side and the first dial", n.writeCount.Load(), n.dialCount.Load())
		}
		for range 20 {
			tablet.SetOnline(true)
			time.Sleep(3 * time.Second)
			tablet.edit("a", "crew")
			time.Sleep(3 * time.Second)
		}
		n.requireUpgradeCount(1)
	})
}

func (n *tabletNetwork) requireUpgradeCount(expected int64) {
	n.t.Helper()
	if actual := n.upgradeCount.Load(); actual != expected {
		n.t.Fatalf("the hubs received %d upgrade requests, expected %d", actual, expected)
	}
}

func TestRetryAfterOutlastsWakeups(t *testing.T) {
	runCellularTest(t, func(t *testing.T, n *tabletNetwork) {
		const retryAfter = 20 * time.Second
		tablet := n.addContinuousTablet()
		n.upgradeError.Store(new(error(&remote.StatusError{StatusCode: http.StatusServiceUnavailable, RetryAfter: retryAfter})))
		n.network.PickConnection().Reset()
		n.measureUntil(func() bool { return n.upgradeCount.Load() == 3 })
		n.upgradeError.Store(nil)
		for range retryAfter/time.Second - 2 {
			tablet.edit("a", "crew")
			tablet.SetOnline(true)
			time.Sleep(time.Second)
		}
		n.requireUpgradeCount(3)
		n.requireWithin(retryAfter+time.Minute/2, "the retry", func() bool { return n.upgradeCount.Load() == 4 })
	})
}

func TestSilentHubCostsLessThanASecond(t *testing.T) {
	for name, failureDelay := range map[string]time.Duration{"before the dial": 0, "during the session": 50 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			// A byte budget that is never reached makes the link deliver packets.
			options := simnet.Options{BytesPerSecond: 1 << 20, Budget: simnet.Budget{MinimumBytes: 1 << 30, MaximumBytes: 1 << 30}}
			runNetworkTest(t, 10*time.Millisecond, options, func(t *testing.T, n *tabletNetwork) {
				n.hubA.writeIncompressible("order-", 100)
				n.hubB.writeIncompressible("order-", 100)
				tablet := n.addTablet("tablet", "crew", "hub-a", "hub-b")
				time.AfterFunc(failureDelay, func() { n.network.Block("hub-a", "tablet") })
				time.Sleep(time.Millisecond)
				if result := tablet.sync(); result.Peer != "hub-b" || result.Duration() > time.Second {
					t.Fatalf("synced with %s in %v, expected hub-b within 1 s", result.Peer, result.Duration())
				}
				tablet.requireDocumentCount(100)
			})
		})
	}
}

func TestBusyHubsReceiveOneRequest(t *testing.T) {
	runNetworkTest(t, 10*time.Millisecond, simnet.Options{}, func(t *testing.T, n *tabletNetwork) {
		n.hubA.syncDelay = 8 * time.Second
		n.hubA.restartFrom(n.hubA.disk)
		n.setUpDelay.Store(int64(1500 * time.Millisecond))
		tablet := n.addContinuousTablet()
		for index := range 10 {
			tablet.edit(fmt.Sprint("order-", index), "crew")
			time.Sleep(700 * time.Millisecond)
		}
		n.measureUntil(n.hubA.watchDocument("order-9"))
		n.requireUpgradeCount(1)
	})
}

// runSlowLinkTest moves 400 KB in each direction at 64 kbit/s, and returns the time that takes.
func runSlowLinkTest(t *testing.T, seed uint64, budget simnet.Budget) (duration time.Duration, upgradeCount int64) {
	runNetworkTest(t, 500*time.Millisecond, simnet.Options{Seed: seed, BytesPerSecond: 8000, Budget: budget}, func(t *testing.T, n *tabletNetwork) {
		tablet := n.addTablet("tablet", "crew", "hub-a", "hub-b")
		n.hubA.writeIncompressible("order-", 400)
		tablet.writeIncompressible("report-", 400)
		duration, upgradeCount = tablet.sync().Duration(), n.upgradeCount.Load()
		tablet.requireDocumentCount(800)
		n.hubA.requireDocumentCount(800)
	})
	return duration, upgradeCount
}

func TestSlowLinkKeepsItsSession(t *testing.T) {
	if _, upgradeCount := runSlowLinkTest(t, 1, simnet.Budget{MinimumLifetime: time.Hour, MaximumLifetime: time.Hour}); upgradeCount != 1 {
		t.Fatalf("the sync took %d sessions, expected 1", upgradeCount)
	}
}

func TestBreakBeforeAnyProgressKeepsTheHub(t *testing.T) {
	for name, breakConnection := range map[string]func(*simnet.Conn){"reset": (*simnet.Conn).Reset, "silence": (*simnet.Conn).Silence} {
		t.Run(name, func(t *testing.T) {
			options := simnet.Options{BytesPerSecond: 8000, Budget: simnet.Budget{MinimumLifetime: time.Hour, MaximumLifetime: time.Hour}}
			runNetworkTest(t, 500*time.Millisecond, options, func(t *testing.T, n *tabletNetwork) {
				n.hubA.writeIncompressible("order-", 100)
				time.AfterFunc(2*time.Second, func() { breakConnection(n.network.PickConnection()) })
				if result := n.addTablet("tablet", "crew", "hub-a", "hub-b").sync(); result.Peer != "hub-a" {
					t.Fatalf("synced with %s, expected hub-a", result.Peer)
				}
				n.requireUpgradeCount(2)
			})
		})
	}
}

func TestSilentBreaksCostLittleMoreThanResets(t *testing.T) {
	durations := map[int]time.Duration{}
	for _, silentPercent := range []int{0, 100} {
		for seed := range uint64(3) {
			duration, _ := runSlowLinkTest(t, seed, simnet.Budget{MinimumLifetime: 5 * time.Second, MaximumLifetime: 20 * time.Second, SilentPercent: silentPercent})
			durations[silentPercent] += duration
		}
	}
	t.Log(durations)
	if durations[100] > durations[0]*3/2 {
		t.Fatalf("the syncs took %v with silent breaks, expected at most 1.5 times the %v with resets", durations[100], durations[0])
	}
}

func TestLateHelloDoesNotEndANewerSession(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		hub := f.add("hub", node.RoleHub, node.Link{})
		var framer protocol.Framer
		openSession := func(sessionNumber uint32) (ended chan error) {
			client, server := net.Pipe()
			t.Cleanup(func() { _ = client.Close() })
			ended = make(chan error, 1)
			go func() { ended <- hub.ServeSync(t.Context(), server, hub.getHandle()) }()
			go func() { _, _ = io.Copy(io.Discard, client) }()
			frame, err := framer.AppendFrame(nil, &protocol.Hello{Capabilities: protocol.AllCapabilities, ReplicaID: 1, Epochs: []protocol.Epoch{{ID: 1}}, Continuous: true, Receives: true, SessionNumber: sessionNumber}, false)
			require.NoError(t, err)
			_, err = client.Write(frame)
			require.NoError(t, err)
			time.Sleep(time.Second)
			return ended
		}
		current, late := openSession(protocol.MaxSessionNumber), openSession(protocol.MaxSessionNumber-1)
		if len(current) != 0 || len(late) != 1 {
			t.Fatalf("%d current and %d late sessions have ended, expected only the late one", len(current), len(late))
		}
		if next := openSession(0); len(current) != 1 || len(next) != 0 {
			t.Fatalf("%d current and %d newer sessions have ended, expected only the current one", len(current), len(next))
		}
	})
}
