// Package simnet is an in-memory network of reliable byte streams with latency, bandwidth, flow control
// and injected faults. It is meant for a testing/synctest bubble.
package simnet

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"
)

// connectTimeout is how long a dial waits for an unreachable host, as an operating system would.
const connectTimeout = 30 * time.Second

// Options describes every link of a Network.
type Options struct {
	Seed           uint64
	MinimumLatency time.Duration
	MaximumLatency time.Duration // each connection draws its one-way latency up to this
	BytesPerSecond int           // 0 = unlimited
	WindowBytes    int           // unread bytes at which Write blocks
	Budget         Budget
}

// Budget resets every connection after a lifetime, or once one of its ends has read a number of bytes, each drawn
// per connection. A zero maximum means no limit. The bytes in flight are lost.
type Budget struct {
	MinimumLifetime, MaximumLifetime time.Duration
	MinimumBytes, MaximumBytes       int
	// SilentPercent is the share of the lifetimes that end in silence instead of a reset.
	SilentPercent int
}

type route struct{ source, destination string }

// Network connects hosts, which are identified by name.
type Network struct {
	options Options

	mutex       sync.Mutex // guards the Network and all of its hosts and connections
	random      *rand.Rand
	hosts       map[string]*Host
	blockCounts map[route]int
	connections []*Conn // the dialling ends, until both ends are closed
	byteLimit   int
}

// Host is one process's attachment to the Network. A restarted process attaches a new Host.
type Host struct {
	network  *Network
	name     string
	detached bool
}

// New returns a Network without hosts.
func New(options Options) *Network {
	return &Network{
		options:     options,
		random:      rand.New(rand.NewPCG(options.Seed, 0)),
		hosts:       map[string]*Host{},
		blockCounts: map[route]int{},
	}
}

// Attach makes name reachable.
func (n *Network) Attach(name string) *Host {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	host := &Host{network: n, name: name}
	n.hosts[name] = host
	return host
}

// Detach stops all traffic of h; bytes that it has already sent still arrive. With sendsReset its peers see their
// connections fail, as after kill -9. Without, the connections stay half-open, as after a power loss.
func (h *Host) Detach(sendsReset bool) {
	n := h.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	h.detached = true
	if n.hosts[h.name] == h {
		delete(n.hosts, h.name)
	}
	for _, client := range n.connections {
		for _, end := range []*Conn{client, client.peer} {
			if end.host != h {
				continue
			}
			end.err = syscall.ECONNABORTED
			if sendsReset {
				end.peer.inbound.endErr = syscall.ECONNRESET
			}
			end.notifyBothEnds()
		}
	}
}

// Dial connects to the host named destination and returns both ends of the connection.
func (h *Host) Dial(ctx context.Context, destination string) (client, server *Conn, err error) {
	n := h.network
	n.mutex.Lock()
	latency := max(n.options.MinimumLatency, time.Duration(n.random.Int64N(int64(n.options.MaximumLatency)+1)))
	delay := 2 * latency
	if n.isSeparated(h.name, destination) {
		delay = connectTimeout
	}
	n.mutex.Unlock()

	timer := time.NewTimer(delay)
	defer timer.Stop()
	select {
	case <-ctx.Done():
		return nil, nil, ctx.Err()
	case <-timer.C:
	}

	n.mutex.Lock()
	defer n.mutex.Unlock()
	remote := n.hosts[destination]
	if n.isSeparated(h.name, destination) {
		return nil, nil, syscall.ETIMEDOUT
	}
	if h.detached || remote == nil {
		return nil, nil, syscall.ECONNREFUSED
	}
	client, server = newConn(h, latency), newConn(remote, latency)
	client.peer, server.peer = server, client
	if n.byteLimit > 0 {
		client.inbound.remainingBytes = 1 + n.random.IntN(n.byteLimit)
		server.inbound.remainingBytes = 1 + n.random.IntN(n.byteLimit)
	}
	budget := n.options.Budget
	if budget.MaximumBytes > 0 {
		client.readBudget = budget.MinimumBytes + n.random.IntN(budget.MaximumBytes-budget.MinimumBytes+1)
		server.readBudget = client.readBudget
	}
	if budget.MaximumLifetime > 0 {
		end := client.Reset
		if n.random.IntN(100) < budget.SilentPercent {
			end = client.Silence
		}
		time.AfterFunc(budget.MinimumLifetime+time.Duration(n.random.Int64N(int64(budget.MaximumLifetime-budget.MinimumLifetime)+1)), end)
	}
	n.connections = slices.DeleteFunc(n.connections, func(c *Conn) bool { return c.err != nil && c.peer.err != nil })
	n.connections = append(n.connections, client)
	return client, server, nil
}

func (n *Network) isSeparated(first, second string) bool {
	return n.blockCounts[route{first, second}] > 0 || n.blockCounts[route{second, first}] > 0
}

// Block withholds what source sends to destination until unblock is called. The other direction is unaffected.
func (n *Network) Block(source, destination string) (unblock func()) {
	addBlockCount := func(delta int) {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.blockCounts[route{source, destination}] += delta
		for _, client := range n.connections {
			client.notifyBothEnds()
		}
	}
	addBlockCount(1)
	return func() { addBlockCount(-1) }
}

// SetByteLimit makes each new connection fail after a random number of bytes below limit, usually in mid-frame.
// 0 removes the limit, from open connections too.
func (n *Network) SetByteLimit(limit int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.byteLimit = limit
	for _, client := range n.connections {
		client.inbound.remainingBytes, client.peer.inbound.remainingBytes = 0, 0
	}
}

// SilenceConnections silences every connection that the host named source has opened, as a change of networks does.
func (n *Network) SilenceConnections(source string) {
	n.mutex.Lock()
	connections := slices.Clone(n.connections)
	n.mutex.Unlock()
	for _, client := range connections {
		if client.host.name == source {
			client.Silence()
		}
	}
}

// PickConnection returns one end of a random open connection, or nil if there is none.
func (n *Network) PickConnection() *Conn {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	var candidates []*Conn
	for _, client := range n.connections {
		if client.err == nil && client.peer.err == nil {
			candidates = append(candidates, client, client.peer)
		}
	}
	if len(candidates) == 0 {
		return nil
	}
	return candidates[n.random.IntN(len(candidates))]
}
