// Package proxy forwards TCP connections on loopback, over modelled links with injected faults.
package proxy

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// State is the condition of the network from one node to one server.
type State int

// The states of a link.
const (
	Healthy State = iota
	Reset         // connections are closed
	Silent        // connections stay open, and deliver nothing until the state changes
	Slow          // each read is delayed
	OneWay        // as Silent, but only toward the client
	StateCount
)

func (s State) String() string {
	return [...]string{"healthy", "reset", "silent", "slow", "one-way"}[s]
}

const slowLinkDelay = 40 * time.Millisecond

// Proxy forwards connections to one server, each over its own link.
type Proxy struct {
	// ClientName and ServerName are labels for the caller.
	ClientName, ServerName string
	Address                string
	// ByteCount is the total of both directions of all connections.
	ByteCount atomic.Int64
	// ResetCount counts the connections that reached their lifetime.
	ResetCount atomic.Int64

	profile Profile
	mutex   sync.Mutex
	state   State
	changed chan struct{} // closed when state changes
}

// Start is StartWithProfile for links that add no delay.
func Start(ctx context.Context, clientName, serverName, serverAddress string) (*Proxy, error) {
	p, err := StartWithProfile(ctx, serverAddress, Profile{})
	if err == nil {
		p.ClientName, p.ServerName = clientName, serverName
	}
	return p, err
}

// StartWithProfile listens on loopback until ctx ends.
func StartWithProfile(ctx context.Context, serverAddress string, profile Profile) (*Proxy, error) {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	p := &Proxy{Address: listener.Addr().String(), profile: profile, changed: make(chan struct{})}
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			go p.serveConnection(ctx, connection, serverAddress)
		}
	}()
	return p, nil
}

// SetState also applies to open connections.
func (p *Proxy) SetState(state State) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	close(p.changed)
	p.state, p.changed = state, make(chan struct{})
}

// waitWhile blocks while isBlocking holds for the state, and returns the state that ended the wait.
func (p *Proxy) waitWhile(ctx context.Context, isBlocking func(State) bool) State {
	for {
		p.mutex.Lock()
		state, changed := p.state, p.changed
		p.mutex.Unlock()
		if !isBlocking(state) {
			return state
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return Reset
		}
	}
}
