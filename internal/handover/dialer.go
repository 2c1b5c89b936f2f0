package handover

import (
	"context"
	"crypto/tls"
	"errors"
	"maps"
	"net"
	"net/http/httptrace"
	"net/netip"
	"sync"
	"time"

	"github.com/quic-go/quic-go"

	"github.com/portmere/coppice/internal/rawconn"
)

const (
	// QUIC is not tried if TCP connects within tcpHeadStart, since it could save only that much.
	tcpHeadStart = 10 * time.Millisecond
	// maxQUICLag is how long after TCP has connected the QUIC handshake may end. That allows for
	// a lost packet, but not for a link that is too slow for QUIC's initial window.
	maxQUICLag = 500 * time.Millisecond
	// suspensionDuration is how long a network on which QUIC has failed uses TCP alone.
	suspensionDuration = 5 * time.Minute
)

var errSuspended = errors.New("QUIC is suspended on this network")

// Dialer opens streams. The zero value is ready and safe for concurrent use.
type Dialer struct {
	mutex sync.Mutex
	// suspensionEnds has the local addresses whose latest QUIC attempt has not ended well, or not yet.
	// The cause is usually the local network, so a suspension covers every server.
	suspensionEnds map[netip.Addr]time.Time
}

// Dial races QUIC against TLS over TCP, which it delays only for a server that answers on UDP. It returns
// a *tls.Conn, whose handshake may not have begun, or a rawconn.Conn on a Conn. ctx bounds only the dial.
func (d *Dialer) Dial(ctx context.Context, address string, config *tls.Config) (net.Conn, error) {
	return d.dialWith(ctx, rawconn.Dial, address, config)
}

func (d *Dialer) dialWith(ctx context.Context, dialTCP dialFunc, address string, config *tls.Config) (_ net.Conn, err error) {
	tcp := startTCP(ctx, dialTCP, address, config)
	defer func() {
		if err != nil {
			tcp.abort()
		}
	}()
	// QUIC goes to the first address that TCP has resolved and tried.
	var resolvedAddress string
	for headStart := (<-chan time.Time)(nil); ; {
		select {
		case resolvedAddress = <-tcp.firstAddress:
			headStart = time.After(tcpHeadStart)
		case <-headStart:
			return d.raceHandshakes(ctx, tcp, resolvedAddress, config)
		case <-tcp.connected:
			tcp.cancel()
			if tcp.conn == nil {
				return nil, tcp.err
			}
			return tcp.conn, nil
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

func (d *Dialer) raceHandshakes(ctx context.Context, tcp *tcpAttempt, address string, config *tls.Config) (net.Conn, error) {
	go tcp.runHandshake(httptrace.ContextClientTrace(ctx))
	if leg, localAddress, err := d.dialQUIC(ctx, tcp, address, config); err == nil {
		conn := newConn(leg, true)
		go d.runConn(conn, leg, localAddress, tcp)
		return &rawconn.Conn{Conn: conn}, nil
	}
	select {
	case <-tcp.secured:
		tcp.cancel()
		if tcp.err != nil {
			return nil, tcp.err
		}
		return tcp.conn, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// dialQUIC returns the local address, which stays suspended if it succeeds or exceeds maxQUICLag.
// Concurrent dials use TCP alone, because each handshake takes 300 ms of a slow link.
func (d *Dialer) dialQUIC(ctx context.Context, tcp *tcpAttempt, address string, config *tls.Config) (*quicLeg, netip.Addr, error) {
	socket, err := net.Dial("udp", address) //nolint:noctx // It does not block, and must not fire the trace of ctx.
	if err != nil {
		return nil, netip.Addr{}, err
	}
	localAddress := socket.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap()
	var session *quic.Conn
	err = errSuspended
	if d.trySuspend(localAddress) {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		packetConn := &clientSocket{Conn: socket}
		go cancelLateHandshake(ctx, cancel, tcp, packetConn)
		session, err = quic.Dial(ctx, packetConn, socket.RemoteAddr(), adaptTLSConfig(config), newQUICConfig(true))
		if err != nil && !errors.Is(err, errSuspended) {
			d.endSuspension(localAddress)
		}
	}
	if err != nil {
		return nil, localAddress, errors.Join(err, socket.Close())
	}
	context.AfterFunc(session.Context(), func() { _ = socket.Close() })
	stream, err := session.OpenStream()
	if err != nil {
		return nil, localAddress, errors.Join(err, session.CloseWithError(0, ""))
	}
	return newQUICLeg(session, stream), localAddress, nil
}

// cancelLateHandshake ends ctx, that of a QUIC handshake on socket, when tcp is the better choice.
func cancelLateHandshake(ctx context.Context, cancel context.CancelCauseFunc, tcp *tcpAttempt, socket *clientSocket) {
	startTime := time.Now()
	select {
	case <-tcp.connected:
		defer time.AfterFunc(maxQUICLag, func() { cancel(errSuspended) }).Stop()
	case <-ctx.Done():
	}
	select {
	case <-tcp.secured:
	case <-ctx.Done():
		return
	}
	if tcp.err == nil && socket.hasReceived.Load() {
		// QUIC's initial window is worth a third of a round trip, of which TCP has taken two.
		select {
		case <-time.After(time.Since(startTime) / 6):
		case <-ctx.Done():
		}
	}
	cancel(nil)
}

// runConn joins tcp to conn, and ends the suspension of localAddress if both legs have worked.
func (d *Dialer) runConn(conn *Conn, leg *quicLeg, localAddress netip.Addr, tcp *tcpAttempt) {
	joined := make(chan error, 1)
	go func() {
		defer conn.endJoin()
		joined <- tcp.join(conn, leg)
	}()
	if isComplete := conn.runLeg(leg); isComplete && !errors.Is(<-joined, errJoinRefused) {
		d.endSuspension(localAddress)
	}
}

// trySuspend returns false if localAddress is suspended already.
func (d *Dialer) trySuspend(localAddress netip.Addr) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	maps.DeleteFunc(d.suspensionEnds, func(_ netip.Addr, end time.Time) bool { return !time.Now().Before(end) })
	if _, isSuspended := d.suspensionEnds[localAddress]; isSuspended {
		return false
	} else if d.suspensionEnds == nil {
		d.suspensionEnds = map[netip.Addr]time.Time{}
	}
	d.suspensionEnds[localAddress] = time.Now().Add(suspensionDuration)
	return true
}

func (d *Dialer) endSuspension(localAddress netip.Addr) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.suspensionEnds, localAddress)
}
