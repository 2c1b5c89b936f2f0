package node_test

import (
	"context"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http/httptrace"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/replicate/transport"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
	"github.com/portmere/coppice/test/simulation/simnet"
)

// tabletNetwork connects one tablet to the hubs "hub-a" and "hub-b", with the steps of TCP, TLS and the upgrade.
type tabletNetwork struct {
	*fleet
	network    *simnet.Network
	roundTrip  time.Duration
	hubA, hubB *member
	// connectError, if set, fails every dial at once. upgradeError fails every upgrade.
	connectError, upgradeError atomic.Pointer[error]
	// setUpDelay is the time.Duration for which a hub delays each TLS handshake and each upgrade.
	setUpDelay atomic.Int64
	// The counters cover both hubs.
	dialCount, upgradeCount, writeCount atomic.Int64
}

func runNetworkTest(t *testing.T, roundTrip time.Duration, options simnet.Options, test func(*testing.T, *tabletNetwork)) {
	bubbletest.Run(t, func(t *testing.T) {
		options.MinimumLatency, options.WindowBytes = roundTrip/2, 1<<20
		n := &tabletNetwork{fleet: newFleet(t), network: simnet.New(options), roundTrip: roundTrip}
		host := n.network.Attach("tablet")
		n.network.Attach("hub-a")
		n.network.Attach("hub-b")
		n.replacedConnect = func(ctx context.Context, serverURL, _, _ string) (transport.Connection, error) {
			return n.connectTablet(ctx, host, strings.TrimPrefix(serverURL, "https://"))
		}
		n.hubA, n.hubB = n.add("hub-a", node.RoleHub, node.Link{}), n.add("hub-b", node.RoleHub, node.Link{})
		test(t, n)
	})
}

func (n *tabletNetwork) connectTablet(ctx context.Context, host *simnet.Host, hubName string) (transport.Connection, error) {
	n.dialCount.Add(1)
	if err := n.connectError.Load(); err != nil {
		return transport.Connection{}, *err
	}
	client, server, err := host.Dial(ctx, hubName)
	if err != nil {
		return transport.Connection{}, err
	}
	httptrace.ContextClientTrace(ctx).ConnectDone("tcp", hubName, nil)
	if err := n.waitForHub(ctx, n.roundTrip); err != nil {
		return transport.Connection{}, err
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	hub := n.members[hubName]
	if hub.Node == nil {
		return transport.Connection{}, syscall.ECONNREFUSED
	}
	target, handle := hub.Node, hub.getHandle()
	stream := transport.WrapStream(countingConn{client, &n.writeCount})
	return transport.Connection{Close: stream.Close, Upgrade: func(ctx context.Context, earlyData transport.EarlyData) (net.Conn, error) {
		n.upgradeCount.Add(1)
		if err := n.upgradeError.Load(); err != nil {
			return nil, *err
		}
		if err := n.waitForHub(ctx, 0); err != nil {
			return nil, err
		}
		go func() { _ = target.ServeSync(context.Background(), countingConn{server, &n.writeCount}, handle) }()
		return stream.Upgrade(ctx, earlyData)
	}}, nil
}

func (n *tabletNetwork) waitForHub(ctx context.Context, networkDelay time.Duration) error {
	select {
	case <-time.After(networkDelay + time.Duration(n.setUpDelay.Load())):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

type countingConn struct {
	net.Conn
	writeCount *atomic.Int64
}

func (c countingConn) Write(data []byte) (int, error) {
	c.writeCount.Add(1)
	return c.Conn.Write(data)
}

// addContinuousTablet returns a tablet that has caught up.
func (n *tabletNetwork) addContinuousTablet() *member {
	tablet := n.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs("hub-a", "hub-b"), Channels: []string{"crew"}})
	time.Sleep(time.Minute + time.Second)
	return tablet
}

// failDials breaks the tablet's connection, and fails its dials with err until its backoff has reached the maximum.
func (n *tabletNetwork) failDials(err error) {
	n.connectError.Store(&err)
	n.network.PickConnection().Reset()
	time.Sleep(5 * time.Minute)
	n.measureUntil(n.watchDials())
}

// watchDials returns a condition that holds after the next dial.
func (n *tabletNetwork) watchDials() func() bool {
	count := n.dialCount.Load()
	return func() bool { return n.dialCount.Load() > count }
}

// measureUntil returns the time until condition holds.
func (n *tabletNetwork) measureUntil(condition func() bool) time.Duration {
	n.t.Helper()
	startTime := time.Now()
	for ; !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Since(startTime) > 10*time.Minute {
			n.t.Fatal("the condition does not hold after 10 minutes")
		}
	}
	return time.Since(startTime)
}

func (n *tabletNetwork) requireWithin(limit time.Duration, event string, condition func() bool) {
	n.t.Helper()
	if actual := n.measureUntil(condition); actual > limit {
		n.t.Fatalf("%s took %v, expected at most %v", event, actual, limit)
	}
}

func (m *member) watchDocument(id string) func() bool {
	return func() bool { return len(m.listLeaves(id)) > 0 }
}

// writeIncompressible writes count documents of 1 KB that no codec shrinks much.
func (m *member) writeIncompressible(prefix string, count int) {
	random := rand.NewChaCha8([32]byte{})
	for index := range count {
		content := make([]byte, 1000)
		_, _ = random.Read(content) // ChaCha8.Read never fails.
		body := fmt.Appendf(nil, `{"channels":["crew"],"data":%q}`, base64.StdEncoding.EncodeToString(content))
		results, err := m.getHandle().Write([]store.Edit{{ID: fmt.Sprint(prefix, index), Channels: []string{"crew"}, Body: body}})
		require.NoError(m.fleet.t, err)
		require.NoError(m.fleet.t, results[0].Err)
	}
}
