package replicate

import (
	"context"
	"flag"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/replicate/transport"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

// The cost of simulated time grows with the square of the number of timers: 8,000 tablets take a minute.
var tabletCount = flag.Int("tablets", 1000, "number of tablets that lose a hub together")

// testHub serves sessions of an empty database over pipes.
type testHub struct {
	engine   *Engine
	handle   *store.Handle
	isSilent atomic.Bool
	lifetime context.Context
	kill     context.CancelFunc

	mutex sync.Mutex
	// arrivalCounts counts the connections of each 100 ms.
	arrivalCounts map[int64]int
}

func openTestStore(t *testing.T) *store.Store {
	s, err := store.Open(store.Options{Directory: "data", FS: vfs.NewMem()})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, s.Close()) })
	return s
}

func openTestHandle(t *testing.T) *store.Handle { return createTestHandle(t, openTestStore(t)) }

func createTestHandle(t *testing.T, s *store.Store) *store.Handle {
	database, err := s.CreateDatabase("orders")
	require.NoError(t, err)
	return database.WithAccess(store.FullAccess)
}

func newTestHub(t *testing.T) *testHub {
	h := &testHub{engine: NewEngine(Tuning{}), handle: openTestHandle(t), arrivalCounts: map[int64]int{}}
	h.lifetime, h.kill = context.WithCancel(t.Context())
	return h
}

func (h *testHub) connect(ctx context.Context) (transport.Connection, error) {
	if h.isSilent.Load() {
		<-ctx.Done()
		return transport.Connection{}, ctx.Err()
	} else if h.lifetime.Err() != nil {
		return transport.Connection{}, syscall.ECONNREFUSED
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.arrivalCounts[time.Now().UnixMilli()/100]++
	client, server := net.Pipe()
	go func() {
		_, _ = h.engine.RunServer(h.lifetime, silencedConn{server, &h.isSilent}, Options{Handle: h.handle})
	}()
	return transport.WrapStream(client), nil
}

// silencedConn discards its writes while isSilent is set.
type silencedConn struct {
	net.Conn
	isSilent *atomic.Bool
}

func (c silencedConn) Write(data []byte) (int, error) {
	if c.isSilent.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

// The tablets connect in the same instant, so their heartbeats are due together as well.
func TestTabletsThatLoseAHubSpreadTheirArrivals(t *testing.T) {
	const maxArrivalCount = 150 // The mean is 100.
	for name, fail := range map[string]func(*testHub){
		"killed": func(h *testHub) { h.kill() },
		"silent": func(h *testHub) { h.isSilent.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			bubbletest.Run(t, func(t *testing.T) {
				first, second, engine := newTestHub(t), newTestHub(t), NewEngine(Tuning{})
				options := ClientOptions{Options: Options{Handle: openTestHandle(t)}, Pull: true, Continuous: true, SavesPower: true}
				var tablets sync.WaitGroup
				t.Cleanup(tablets.Wait)
				for index := range *tabletCount {
					client := &Client{
						Engine: engine, Servers: []Server{{Name: "first", Connect: first.connect}, {Name: "second", Connect: second.connect}},
						Prepare:    func(Server) (ClientOptions, error) { return options, nil },
						MaxBackoff: 30 * time.Second, Random: rand.New(rand.NewPCG(1, uint64(index))),
					}
					tablets.Go(func() { _ = client.RunContinuously(t.Context()) })
				}
				time.Sleep(25 * time.Second)
				fail(first)
				time.Sleep(30 * time.Second)

				second.mutex.Lock()
				defer second.mutex.Unlock()
				peak := slices.Max(slices.Collect(maps.Values(second.arrivalCounts)))
				t.Logf("%d tablets arrived over %d ms, at most %d in 100 ms", *tabletCount, 100*len(second.arrivalCounts), peak)
				if count := second.engine.continuousCount.Load(); count != int64(*tabletCount) || peak > maxArrivalCount {
					t.Errorf("the second hub has %d sessions after a peak of %d in 100 ms, expected %d and at most %d", count, peak, *tabletCount, maxArrivalCount)
				}
			})
		})
	}
}
