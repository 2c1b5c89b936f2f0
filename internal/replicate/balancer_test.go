package replicate

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/replicate/scheduler"
	"github.com/portmere/coppice/internal/replicate/transport"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

// hubPair has the peers "a" and "b". Only "a" pulls, so it has no acknowledgements by which to judge "b".
type hubPair struct {
	t       *testing.T
	ctx     context.Context
	store   *store.Store
	a, b    *pairedHub
	running sync.WaitGroup
	// syncs counts the running syncs of tablets.
	syncs       sync.WaitGroup
	tabletCount int
	// isResumed marks the sessions of new tablets as resumed.
	isResumed bool
}

type pairedHub struct {
	engine  *Engine
	options Options
	// isUnready is what the hub reports. isRefusing makes it refuse the sessions of tablets.
	isStarved, isUnready, isRefusing atomic.Bool
	// dialCount and completedCount cover tablets.
	dialCount, completedCount atomic.Int64
	dialDuration              time.Duration
}

func runWithHubPair(t *testing.T, test func(*hubPair)) {
	bubbletest.Run(t, func(t *testing.T) {
		s, err := store.Open(store.Options{Directory: "data", FS: vfs.NewMem()})
		require.NoError(t, err)
		defer func() { require.NoError(t, s.Close()) }()
		ctx, cancel := context.WithCancel(t.Context())
		p := &hubPair{t: t, ctx: ctx, store: s}
		defer p.running.Wait()
		defer cancel()
		p.a, p.b = p.addHub("a"), p.addHub("b")
		p.running.Go(func() {
			_, _ = p.a.engine.RunClient(ctx, p.openStream(p.b, p.b.options), ClientOptions{Options: p.a.options, Pull: true, Continuous: true, Peer: true})
		})
		time.Sleep(time.Second)
		test(p)
		p.syncs.Wait()
	})
}

func (p *hubPair) createOptions(name, role string) Options {
	database, err := p.store.CreateDatabase(name)
	require.NoError(p.t, err)
	return Options{Handle: database.WithAccess(store.FullAccess), Name: name, Role: role}
}

func (p *hubPair) addHub(name string) *pairedHub {
	h := &pairedHub{options: p.createOptions(name, "hub")}
	h.engine = NewEngine(Tuning{MeasureStarvation: func() time.Duration {
		if h.isStarved.Load() {
			return time.Minute
		}
		return 0
	}})
	h.options.OffersStandby, h.options.CheckReady = true, func() error {
		if h.isUnready.Load() {
			return errors.New("not ready")
		}
		return nil
	}
	return h
}

func (p *hubPair) openStream(h *pairedHub, options Options) net.Conn {
	client, server := net.Pipe()
	p.running.Go(func() { _, _ = h.engine.RunServer(p.ctx, server, options) })
	return client
}

// occupySlots makes the units of engine wait until release is called.
func (p *hubPair) occupySlots(engine *Engine) (release func()) {
	slotCount := engine.scheduler.GetInitialSlotCount()
	for range slotCount {
		require.NoError(p.t, engine.scheduler.Acquire(p.ctx, scheduler.Live, time.Now()))
	}
	return func() {
		for range slotCount {
			engine.scheduler.Release()
		}
	}
}

// startSyncs starts one sync on each of count new tablets, whose upstreams are hubs.
func (p *hubPair) startSyncs(count int, hubs ...*pairedHub) (clients []*Client) {
	for range count {
		p.tabletCount++
		options := ClientOptions{Options: p.createOptions(fmt.Sprint("tablet-", p.tabletCount), tabletRole), Push: true, Pull: true}
		client := &Client{Engine: NewEngine(Tuning{}), Random: rand.New(rand.NewPCG(1, 1)), MaxBackoff: time.Second}
		client.Prepare = func(Server) (ClientOptions, error) { return options, nil }
		for _, h := range hubs {
			client.Servers = append(client.Servers, Server{Name: h.options.Name, Connect: func(context.Context) (transport.Connection, error) {
				h.dialCount.Add(1)
				time.Sleep(h.dialDuration)
				return transport.WrapStream(p.openStream(h, h.buildTabletOptions())), nil
			}})
		}
		if p.isResumed {
			loadResumeFlag(client.Servers, &options).setValue(0, true, true)
		}
		clients = append(clients, client)
		p.syncs.Go(func() {
			result, err := client.RunOnce(p.ctx)
			if err != nil {
				p.t.Errorf("RunOnce() = %v, expected nil", err)
				return
			}
			map[string]*pairedHub{"a": p.a, "b": p.b}[result.Peer].completedCount.Add(1)
		})
	}
	return clients
}

func (h *pairedHub) buildTabletOptions() Options {
	options := h.options
	options.OnHello = func(*protocol.Hello) error {
		if h.isRefusing.Load() {
			return errors.New("session refused")
		}
		return nil
	}
	return options
}

func (p *hubPair) requireCount(name string, actual *atomic.Int64, expected int64) {
	p.t.Helper()
	if count := actual.Load(); count != expected {
		p.t.Errorf("%s = %d, expected %d", name, count, expected)
	}
}

func TestQueuedTabletsMoveToAnIdlePeer(t *testing.T) {
	runWithHubPair(t, func(p *hubPair) {
		release := p.occupySlots(p.a.engine)
		clients := p.startSyncs(12, p.a, p.b)
		time.Sleep(time.Second)
		p.requireCount("syncs completed by b", &p.b.completedCount, 12-imbalanceMargin)
		release()
		p.syncs.Wait()
		p.requireCount("syncs completed by a", &p.a.completedCount, imbalanceMargin)
		for index, client := range clients {
			if client.marker.isSet(0) {
				t.Errorf("the next session of tablet %d with a is resumed, expected an ordinary one", index)
			}
		}
	})
}

func TestQueuedTabletsMoveOnlyUntilTheQueuesAreBalanced(t *testing.T) {
	for _, test := range []struct{ countAtA, countAtB, expectedMoveCount int }{{12, 12, 0}, {12, 5, 0}, {20, 0, 6}} {
		runWithHubPair(t, func(p *hubPair) {
			defer p.occupySlots(p.a.engine)()
			defer p.occupySlots(p.b.engine)()
			p.startSyncs(test.countAtA, p.a, p.b)
			p.startSyncs(test.countAtB, p.b, p.a)
			time.Sleep(30 * time.Second)
			p.requireCount("dials of a", &p.a.dialCount, int64(test.countAtA))
			p.requireCount("dials of b", &p.b.dialCount, int64(test.countAtB+test.expectedMoveCount))
		})
	}
}

func TestTabletsLeaveAStarvedHubByTheReportOfItsPeer(t *testing.T) {
	runWithHubPair(t, func(p *hubPair) {
		defer p.occupySlots(p.a.engine)()
		p.startSyncs(1, p.a, p.b)
		time.Sleep(time.Second)
		p.a.isStarved.Store(true)
		time.Sleep(2 * loadPollInterval)
		p.requireCount("syncs completed by b", &p.b.completedCount, 1)
	})
}

func TestTabletsStayBesideAPeerThatIsStarvedOrUnready(t *testing.T) {
	for _, isStarved := range []bool{true, false} {
		runWithHubPair(t, func(p *hubPair) {
			defer p.occupySlots(p.a.engine)()
			p.a.isStarved.Store(true)
			p.b.isStarved.Store(isStarved)
			p.b.isUnready.Store(!isStarved)
			p.startSyncs(6, p.a, p.b)
			time.Sleep(30 * time.Second)
			p.requireCount("dials of b", &p.b.dialCount, 0)
		})
	}
}

func TestRedirectedTabletReturnsOnceIfThePeerRefusesIt(t *testing.T) {
	runWithHubPair(t, func(p *hubPair) {
		defer p.occupySlots(p.a.engine)()
		p.a.isStarved.Store(true)
		p.b.isRefusing.Store(true)
		p.startSyncs(1, p.a, p.b)
		time.Sleep(time.Second)
		p.startSyncs(1, p.a, p.b) // The report is known, so this one is redirected ahead of the Hello.
		time.Sleep(30 * time.Second)
		p.requireCount("dials of a", &p.a.dialCount, 4)
		p.requireCount("dials of b", &p.b.dialCount, 2)
	})
}

func TestResumedCatchUpsStayInTheQueueUntilTheyAreOverdue(t *testing.T) {
	runWithHubPair(t, func(p *hubPair) {
		defer p.occupySlots(p.a.engine)()
		p.isResumed = true
		p.startSyncs(6, p.a, p.b)
		time.Sleep(overdueWait - time.Millisecond)
		p.requireCount("dials of b", &p.b.dialCount, 0)
		time.Sleep(time.Second)
		p.requireCount("syncs completed by b", &p.b.completedCount, 6-imbalanceMargin)
	})
}

func TestQueuedTabletsReturnToAHubThatHasRestarted(t *testing.T) {
	for _, isResumed := range []bool{false, true} {
		runWithHubPair(t, func(p *hubPair) {
			defer p.occupySlots(p.a.engine)()
			p.isResumed = isResumed
			p.b.isUnready.Store(true)
			p.b.isRefusing.Store(true)
			p.startSyncs(12, p.b, p.a)
			time.Sleep(30 * time.Second)
			p.b.isUnready.Store(false)
			p.b.isRefusing.Store(false)
			time.Sleep(time.Second)
			p.requireCount("syncs completed by b", &p.b.completedCount, 12-imbalanceMargin)
		})
	}
}

func TestOverdueTabletsMoveAfterTheirFirstPage(t *testing.T) {
	runWithHubPair(t, func(p *hubPair) {
		p.a.engine.tuning.PageOffers, p.a.dialDuration = 1, time.Millisecond
		for index := range 200 {
			_, err := p.a.options.Handle.Write([]store.Edit{{ID: fmt.Sprint("order-", index), Body: []byte(`{}`)}})
			require.NoError(t, err)
		}
		for _, client := range p.startSyncs(6, p.a, p.b) { // The first pages arrive, and are merged after a second.
			time.AfterFunc(time.Second, p.occupySlots(client.Engine))
		}
		time.Sleep(time.Second / 2)
		defer p.occupySlots(p.a.engine)()
		time.Sleep(overdueWait / 2)
		p.requireCount("dials of b", &p.b.dialCount, 0)
		time.Sleep(overdueWait)
		p.requireCount("syncs completed by b", &p.b.completedCount, 6-imbalanceMargin)
	})
}

func TestRedirectedTabletStaysIfItsFirstPageArrivesDuringTheDial(t *testing.T) {
	runWithHubPair(t, func(p *hubPair) {
		_, err := p.a.options.Handle.Write([]store.Edit{{ID: "order", Body: []byte(`{}`)}})
		require.NoError(t, err)
		p.b.dialDuration = time.Second
		release := p.occupySlots(p.a.engine)
		clients := p.startSyncs(3, p.a, p.b)
		time.Sleep(p.b.dialDuration / 2)
		p.requireCount("dials of b", &p.b.dialCount, 1)
		for _, client := range clients { // The page arrives, but is not merged.
			time.AfterFunc(2*p.b.dialDuration, p.occupySlots(client.Engine))
		}
		release()
		p.syncs.Wait()
		p.requireCount("syncs completed by a", &p.a.completedCount, 3)
	})
}
