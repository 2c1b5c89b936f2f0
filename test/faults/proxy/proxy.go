// Package proxy forwards TCP connections on loopback, and injects network faults.
package proxy

import (
	"context"
	"net"
	"sync"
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

// Proxy forwards the TCP connections of one node to one server.
type Proxy struct {
	ClientName, ServerName string
	Address                string

	mutex   sync.Mutex
	state   State
	changed chan struct{} // closed when state changes
}

// Start listens on loopback until ctx ends.
func Start(ctx context.Context, clientName, serverName, serverAddress string) (*Proxy, error) {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	p := &Proxy{ClientName: clientName, ServerName: serverName, Address: listener.Addr().String(), changed: make(chan struct{})}
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			go p.serve(ctx, connection, serverAddress)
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

func (p *Proxy) serve(ctx context.Context, client net.Conn, serverAddress string) {
	defer client.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	server, err := new(net.Dialer).DialContext(ctx, "tcp", serverAddress)
	if err != nil {
		return
	}
	defer server.Close()
	forward := func(destination, source net.Conn) {
		defer cancel()
		buffer := make([]byte, 16<<10)
		for {
			length, err := source.Read(buffer)
			state := p.waitWhile(ctx, func(s State) bool { return s == Silent || s == OneWay && destination == client })
			if err != nil || state == Reset {
				return
			}
			if state == Slow {
				time.Sleep(slowLinkDelay)
			}
			if _, err := destination.Write(buffer[:length]); err != nil {
				return
			}
		}
	}
	go forward(server, client)
	go forward(client, server)
	p.waitWhile(ctx, func(s State) bool { return s != Reset })
}
