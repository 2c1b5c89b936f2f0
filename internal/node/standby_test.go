package node_test

import (
	"context"
	"fmt"
	"net"
	"net/http/httptrace"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/replicate/transport"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/simulation/simnet"
)

// standbyFleet has the peers "hub-a" and "hub-b", and the tablets "writer" and "reader" of one crew and "idle" of another,
// which all prefer "hub-a". The token of each link is the name of its node.
type standbyFleet struct {
	*tabletNetwork
	hosts                map[string]*simnet.Host
	writer, reader, idle *member
	// starvations has the time.Duration that each hub reports.
	starvations map[string]*atomic.Int64
	// traffic has a *routeTraffic for each "source->destination".
	traffic sync.Map
	// delayedRoute, if not nil, names a route whose server gets a lateReadConn.
	delayedRoute atomic.Pointer[string]
	// The counters cover the events of all tablets.
	moveCount, hintCount, syncCount atomic.Int64
}

// routeTraffic counts both directions of the connections that one node has opened to another.
type routeTraffic struct {
	mutex                           sync.Mutex
	dialCount, byteCount, wakeCount int
	transferTime                    time.Time
}

type meteredConn struct {
	net.Conn
	meters []*routeTraffic
}

func (c meteredConn) Write(data []byte) (int, error) {
	for _, meter := range c.meters {
		meter.mutex.Lock()
		if time.Since(meter.transferTime) > time.Second {
			meter.wakeCount++
		}
		meter.byteCount, meter.transferTime = meter.byteCount+len(data), time.Now()
		meter.mutex.Unlock()
	}
	return c.Conn.Write(data)
}

// lateReadConn reads nothing from its first write until 2 s after startTime.
type lateReadConn struct {
	net.Conn
	startTime  time.Time
	hasWritten atomic.Bool
}

func (c *lateReadConn) Write(data []byte) (int, error) {
	c.hasWritten.Store(true)
	return c.Conn.Write(data)
}

func (c *lateReadConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if c.hasWritten.Load() {
		time.Sleep(time.Until(c.startTime.Add(2 * time.Second)))
	}
	return count, err
}

func runStandbyTest(t *testing.T, roundTrip time.Duration, test func(*testing.T, *standbyFleet)) {
	bubbletest.Run(t, func(t *testing.T) {
		network := simnet.New(simnet.Options{MinimumLatency: roundTrip / 2, WindowBytes: 1 << 20})
		f := &standbyFleet{tabletNetwork: &tabletNetwork{fleet: newFleet(t), network: network, roundTrip: roundTrip}, hosts: map[string]*simnet.Host{}}
		for _, name := range []string{"hub-a", "hub-b", "depot", "writer", "reader", "idle", "site"} {
			f.hosts[name] = network.Attach(name)
		}
		f.replacedConnect, f.starvations = f.connectHosts, map[string]*atomic.Int64{"hub-a": {}, "hub-b": {}}
		addHub := func(name, peer string) *member {
			f.tuning.MeasureStarvation = func() time.Duration { return time.Duration(f.starvations[name].Load()) }
			return f.add(name, node.RoleHub, node.Link{Peers: buildURLs(peer), Token: name})
		}
		f.hubA, f.hubB = addHub("hub-a", "hub-b"), addHub("hub-b", "hub-a")
		time.Sleep(time.Minute)
		f.tuning = replicate.Tuning{CountEvent: func(event replicate.Event) {
			counters := map[replicate.Event]*atomic.Int64{replicate.EventStandbyMove: &f.moveCount, replicate.EventVerifiedHint: &f.hintCount, replicate.EventStandbySync: &f.syncCount}
			if counter := counters[event]; counter != nil {
				counter.Add(1)
			}
		}}
		addTablet := func(name, channel string) *member {
			return f.add(name, node.RoleTablet, node.Link{Upstreams: buildURLs("hub-a", "hub-b"), Channels: []string{channel}, Token: name})
		}
		f.writer, f.reader, f.idle = addTablet("writer", "crew"), addTablet("reader", "crew"), addTablet("idle", "other")
		f.measureDelivery("first")
		time.Sleep(time.Minute + 7*time.Second)
		test(t, f)
	})
}

func (f *standbyFleet) getTraffic(route string) *routeTraffic {
	meter, _ := f.traffic.LoadOrStore(route, new(routeTraffic))
	return meter.(*routeTraffic)
}

// takeTraffic returns the counts of route since the last call. The name of a node stands for all its routes.
func (f *standbyFleet) takeTraffic(route string) (dialCount, byteCount, wakeCount int) {
	meter := f.getTraffic(route)
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	dialCount, byteCount, wakeCount = meter.dialCount, meter.byteCount, meter.wakeCount
	meter.dialCount, meter.byteCount, meter.wakeCount = 0, 0, 0
	return dialCount, byteCount, wakeCount
}

func (f *standbyFleet) connectHosts(ctx context.Context, serverURL, database, source string) (transport.Connection, error) {
	destination := strings.TrimPrefix(serverURL, "https://")
	var meters []*routeTraffic
	if database == databaseName {
		meters = []*routeTraffic{f.getTraffic(source), f.getTraffic(source + "->" + destination)}
	}
	for _, meter := range meters {
		meter.mutex.Lock()
		meter.dialCount++
		meter.mutex.Unlock()
	}
	client, server, err := f.hosts[source].Dial(ctx, destination)
	if err != nil {
		return transport.Connection{}, err
	}
	if trace := httptrace.ContextClientTrace(ctx); trace != nil {
		trace.ConnectDone("tcp", destination, nil)
	}
	if err := f.waitForHub(ctx, f.roundTrip); err != nil {
		return transport.Connection{}, err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	target := f.members[destination]
	if target == nil || target.Node == nil {
		return transport.Connection{}, syscall.ECONNREFUSED
	}
	d, err := target.Store().Database(database)
	if err != nil {
		return transport.Connection{}, err
	}
	var served net.Conn = meteredConn{server, meters}
	if route := f.delayedRoute.Load(); route != nil && *route == source+"->"+destination {
		served = &lateReadConn{Conn: served, startTime: time.Now()}
	}
	target.StartSync(context.Background(), served, d.WithAccess(f.grants[""]), func(error) {})
	return transport.WrapStream(meteredConn{client, meters}), nil
}

// silenceRoutes withholds the packets between name and others.
func (f *standbyFleet) silenceRoutes(name string, others ...string) {
	for _, other := range others {
		f.network.Block(name, other)
		f.network.Block(other, name)
	}
}

func (f *standbyFleet) pauseHubA() { f.silenceRoutes("hub-a", "hub-b", "writer", "reader", "idle") }

func (f *standbyFleet) measureDelivery(id string) time.Duration {
	f.writer.edit(id, "crew")
	return f.measureUntil(f.reader.watchDocument(id))
}

func (f *standbyFleet) requireMoveCount(expected int64) {
	f.t.Helper()
	if actual := f.moveCount.Load(); actual != expected {
		f.t.Errorf("%d sessions moved to their standby, expected %d", actual, expected)
	}
}

func TestEditReachesAnIdleTabletSoonAfterItsHubFails(t *testing.T) {
	for name, injectFault := range map[string]func(*standbyFleet){
		"paused":  (*standbyFleet).pauseHubA,
		"stopped": func(f *standbyFleet) { f.hubA.stop() },
	} {
		t.Run(name, func(t *testing.T) {
			runStandbyTest(t, 4*time.Millisecond, func(t *testing.T, f *standbyFleet) {
				injectFault(f)
				duration := f.measureDelivery("second")
				if t.Log(duration); duration > 500*time.Millisecond {
					t.Errorf("the edit took %v, expected at most 500ms", duration)
				}
			})
		})
	}
}

func TestMoveOfALargeChannelStartsFromARecentCheckpoint(t *testing.T) {
	runStandbyTest(t, 4*time.Millisecond, func(t *testing.T, f *standbyFleet) {
		f.hubA.writeIncompressible("order-", 600)
		time.Sleep(2 * time.Minute)
		f.takeTraffic("reader->hub-a")
		f.takeTraffic("reader->hub-b")
		for index := range 300 {
			f.writer.edit(fmt.Sprint("hot-", index%50), "crew")
			time.Sleep(time.Second)
		}
		_, sessionBytes, _ := f.takeTraffic("reader->hub-a")
		_, standbyBytes, _ := f.takeTraffic("reader->hub-b")
		t.Logf("300 edits: %d bytes of the session, %d of the standby and its sync", sessionBytes, standbyBytes)
		if syncCount := f.syncCount.Load(); syncCount != 4 {
			t.Errorf("%d standby syncs, expected 2 by each tablet of the crew", syncCount)
		}
		hintCount := f.hintCount.Load()
		f.pauseHubA()
		duration := f.measureDelivery("second")
		time.Sleep(time.Second)
		f.requireMoveCount(2)
		if count := f.hintCount.Load() - hintCount; count > 0 || duration > 500*time.Millisecond {
			t.Errorf("the edit took %v and %d hints, expected at most 500ms and none", duration, count)
		}
	})
}

func TestPausedHubWakesNoTabletWithoutChanges(t *testing.T) {
	runStandbyTest(t, 4*time.Millisecond, func(t *testing.T, f *standbyFleet) {
		f.takeTraffic("idle->hub-b")
		f.pauseHubA()
		f.measureDelivery("second")
		time.Sleep(time.Second)
		if _, byteCount, _ := f.takeTraffic("idle->hub-b"); byteCount > 0 {
			t.Errorf("the standby of another crew carried %d bytes, expected 0", byteCount)
		}
		f.requireMoveCount(2)
	})
}

func TestStandbyCarriesOnlyPingsAndWakesNoRadio(t *testing.T) {
	runStandbyTest(t, 4*time.Millisecond, func(t *testing.T, f *standbyFleet) {
		routes := []string{"idle", "idle->hub-a", "idle->hub-b", "reader->hub-b"}
		for _, route := range routes {
			f.takeTraffic(route)
		}
		for index := range 360 {
			f.writer.edit(fmt.Sprint("order-", index), "crew")
			time.Sleep(10 * time.Second)
		}
		_, _, wakeCount := f.takeTraffic("idle")
		_, sessionBytes, sessionWakeCount := f.takeTraffic("idle->hub-a")
		t.Logf("an idle hour: %d bytes and %d wake-ups of the session, %d wake-ups in all", sessionBytes, sessionWakeCount, wakeCount)
		if wakeCount > sessionWakeCount {
			t.Errorf("the tablet woke %d times, expected the %d of its session", wakeCount, sessionWakeCount)
		}
		for _, route := range routes[2:] {
			dialCount, byteCount, _ := f.takeTraffic(route)
			if t.Log(route, byteCount); dialCount > 0 || byteCount == 0 || byteCount > 5000 {
				t.Errorf("%s had %d dials and %d bytes in an hour, expected none and 1 to 5000", route, dialCount, byteCount)
			}
		}
		f.requireMoveCount(0)
	})
}

func TestTabletsStayWhenOnlyTheHubsAreSeparated(t *testing.T) {
	runStandbyTest(t, 80*time.Millisecond, func(t *testing.T, f *standbyFleet) {
		f.silenceRoutes("hub-a", "hub-b")
		f.takeTraffic("reader->hub-b")
		for index := range 600 {
			f.hubB.edit(fmt.Sprint("order-", index), "crew")
			time.Sleep(500 * time.Millisecond)
		}
		f.requireMoveCount(0)
		if _, byteCount, _ := f.takeTraffic("reader->hub-b"); byteCount > 2500 {
			t.Errorf("the standby carried %d bytes for 600 changes, expected at most 2500", byteCount)
		}
	})
}

func TestTabletsLeaveASlowHubUntilItRecovers(t *testing.T) {
	runStandbyTest(t, 4*time.Millisecond, func(t *testing.T, f *standbyFleet) {
		f.starvations["hub-a"].Store(int64(time.Minute))
		if slow, healthy := f.hubA.DescribeSlowness(), f.hubB.DescribeSlowness(); slow == "" || healthy != "" {
			t.Errorf("DescribeSlowness() = %q and %q, expected a reason from hub-a only", slow, healthy)
		}
		time.Sleep(30 * time.Minute)
		f.requireMoveCount(3)
		if _, byteCount, _ := f.takeTraffic("idle->hub-b"); byteCount == 0 || !strings.Contains(f.idle.getStatus().Server, "hub-b") {
			t.Fatalf("the tablet syncs with %q, expected hub-b", f.idle.getStatus().Server)
		}
		f.starvations["hub-a"].Store(0)
		f.measureUntil(func() bool { return strings.Contains(f.idle.getStatus().Server, "hub-a") })
	})
}

func TestCatchUpLeavesASlowHubOnlyIfItsPeerIsTimely(t *testing.T) {
	for _, isPeerTimely := range []bool{true, false} {
		runStandbyTest(t, 4*time.Millisecond, func(t *testing.T, f *standbyFleet) {
			f.starvations["hub-a"].Store(int64(time.Minute))
			if !isPeerTimely {
				f.silenceRoutes("hub-a", "hub-b")
			}
			f.hubA.edit("second", "crew")
			time.Sleep(time.Second)
			tablet := f.add("site", node.RoleTablet, node.Link{Upstreams: buildURLs("hub-a", "hub-b"), Channels: []string{"crew"}, Token: "site", Manual: true})
			tablet.edit("offline", "crew")
			f.delayedRoute.Store(new("site->hub-a"))
			result := tablet.sync()
			if expected := map[bool]string{true: "hub-b", false: "hub-a"}[isPeerTimely]; result.Peer != expected || isPeerTimely && result.Duration() > time.Second {
				t.Errorf("the sync ended with %q after %v, expected %q, and at most 1s if that is hub-b", result.Peer, result.Duration(), expected)
			}
		})
	}
}

func TestTabletsStayWhenEveryHubIsSlow(t *testing.T) {
	runStandbyTest(t, 4*time.Millisecond, func(t *testing.T, f *standbyFleet) {
		for _, starvation := range f.starvations {
			starvation.Store(int64(time.Minute))
		}
		f.takeTraffic("reader")
		f.takeTraffic("reader->hub-b")
		for index := range 100 {
			f.measureDelivery(fmt.Sprint("order-", index))
			time.Sleep(6 * time.Second)
		}
		f.requireMoveCount(0)
		dialCount, _, _ := f.takeTraffic("reader")
		if _, byteCount, _ := f.takeTraffic("reader->hub-b"); dialCount > 0 || byteCount > 2500 {
			t.Errorf("the reader made %d dials and its standby carried %d bytes, expected none and at most 2500", dialCount, byteCount)
		}
	})
}

func TestTabletBehindADepotOpensNoStandby(t *testing.T) {
	runStandbyTest(t, 4*time.Millisecond, func(t *testing.T, f *standbyFleet) {
		f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub-a", "hub-b"), Channels: []string{"crew"}, Token: "depot"})
		time.Sleep(time.Minute)
		tablet := f.add("site", node.RoleTablet, node.Link{Upstreams: buildURLs("depot", "hub-a", "hub-b"), Channels: []string{"crew"}, Token: "site"})
		time.Sleep(10 * time.Minute)
		if dialCount, _, _ := f.takeTraffic("site"); dialCount != 1 {
			t.Errorf("the tablet made %d dials, expected 1", dialCount)
		}
		f.silenceRoutes("hub-a", "depot")
		f.pauseHubA()
		f.writer.edit("second", "crew")
		f.requireWithin(500*time.Millisecond, "the delivery through the depot", tablet.watchDocument("second"))
	})
}
