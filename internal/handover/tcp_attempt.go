package handover

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http/httptrace"
	"sync"
	"time"
)

const joinTimeout = 30 * time.Second

type dialFunc func(ctx context.Context, network, address string) (net.Conn, error)

// tcpAttempt is the TCP side of a dial, which may outlive the dial as a join.
type tcpAttempt struct {
	ctx     context.Context
	cancel  context.CancelFunc
	address string
	// firstAddress yields one numeric address.
	firstAddress chan string
	// connected is closed when conn or err is set, and secured when runHandshake has set err.
	connected, secured chan struct{}
	conn               *tls.Conn
	err                error
}

func startTCP(ctx context.Context, dial dialFunc, address string, config *tls.Config) *tcpAttempt {
	a := &tcpAttempt{address: address, firstAddress: make(chan string, 1), connected: make(chan struct{}), secured: make(chan struct{})}
	var once sync.Once
	a.ctx, a.cancel = context.WithCancel(httptrace.WithClientTrace(context.WithoutCancel(ctx), &httptrace.ClientTrace{
		ConnectStart: func(_, address string) { once.Do(func() { a.firstAddress <- address }) },
	}))
	go func() {
		defer close(a.connected)
		var socket net.Conn
		if socket, a.err = dial(a.ctx, "tcp", address); a.err == nil {
			a.conn = tls.Client(socket, config)
		}
	}()
	return a
}

// runHandshake reports its start to trace, which may be nil, as net/http would.
func (a *tcpAttempt) runHandshake(trace *httptrace.ClientTrace) {
	defer close(a.secured)
	<-a.connected
	if a.conn == nil {
		return
	}
	if trace != nil && trace.TLSHandshakeStart != nil {
		trace.TLSHandshakeStart()
	}
	a.err = a.conn.HandshakeContext(a.ctx)
}

func (a *tcpAttempt) abort() {
	a.cancel()
	<-a.connected
	if a.conn != nil {
		_ = a.conn.NetConn().Close()
	}
}

// join attaches the connection to conn, or closes it. Without it, conn stays on QUIC.
func (a *tcpAttempt) join(conn *Conn, leg *quicLeg) error {
	key, err := leg.exportJoinKey()
	requested := make(chan error, 1)
	go func() {
		<-a.secured
		if err != nil || a.err != nil {
			requested <- errors.Join(err, a.err)
		} else {
			requested <- requestJoin(a.conn, a.address, key)
		}
	}()
	result := net.ErrClosed
	select {
	case result = <-requested:
	case <-conn.closed:
	case <-time.After(joinTimeout):
	}
	if result != nil || !conn.attach(a.conn) {
		a.abort()
	}
	a.cancel()
	return result
}
