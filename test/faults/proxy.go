package faults

import (
	"context"
	"net"
	"sync"
	"time"
)

// linkState is the condition of the network from one node to one server.
type linkState int

const (
	linkHealthy linkState = iota
	linkReset             // connections are closed
	linkSilent            // connections stay open, and deliver nothing until the state changes
	linkSlow              // each read is delayed
	linkOneWay            // as linkSilent, but only toward the client
	linkStateCount
)

func (s linkState) String() string {
	return [...]string{"healthy", "reset", "silent", "slow", "one-way"}[s]
}

const slowLinkDelay = 40 * time.Millisecond

// proxy forwards the TCP connections of one node to one server.
type proxy struct {
	clientName, serverName string
	address                string

	mutex   sync.Mutex
	state   linkState
	changed chan struct{} // closed when state changes
}

// startProxy listens on loopback until ctx ends.
func startProxy(ctx context.Context, clientName, serverName, serverAddress string) (*proxy, error) {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	p := &proxy{clientName: clientName, serverName: serverName, address: listener.Addr().String(), changed: make(chan struct{})}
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

func (p *proxy) setState(state linkState) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	close(p.changed)
	p.state, p.changed = state, make(chan struct{})
}

// waitWhile blocks while isBlocking holds for the state, and returns the state that ended the wait.
func (p *proxy) waitWhile(ctx context.Context, isBlocking func(linkState) bool) linkState {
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
			return linkReset
		}
	}
}

func (p *proxy) serve(ctx context.Context, client net.Conn, serverAddress string) {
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
			state := p.waitWhile(ctx, func(s linkState) bool { return s == linkSilent || s == linkOneWay && destination == client })
			if err != nil || state == linkReset {
				return
			}
			if state == linkSlow {
				sleep(ctx, slowLinkDelay)
			}
			if _, err := destination.Write(buffer[:length]); err != nil {
				return
			}
		}
	}
	go forward(server, client)
	go forward(client, server)
	p.waitWhile(ctx, func(s linkState) bool { return s != linkReset })
}
