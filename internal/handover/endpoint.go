package handover

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/quic-go/quic-go"
	"golang.org/x/sync/semaphore"
)

const (
	// MaxSessionCount bounds the QUIC connections of an Endpoint, handshakes included. A further
	// client is refused and uses TCP alone; a Retry would cost it the same round trip.
	MaxSessionCount = 1024
	// streamTimeout bounds the wait for a connection's first byte.
	streamTimeout = 10 * time.Second
	// drainTimeout is how long Close lets QUIC connections deliver what was written.
	drainTimeout = time.Second
)

var errBusy = errors.New("the server accepts no further QUIC connection")

// Endpoint is the server's side: a UDP socket, and the streams that started on it.
type Endpoint struct {
	transport    *quic.Transport
	sessionSlots *semaphore.Weighted
	// lifetime ends the QUIC connections, whose goroutines are in sessions.
	lifetime context.Context
	cancel   context.CancelFunc
	sessions sync.WaitGroup

	mutex    sync.Mutex
	unjoined map[string]*Conn
	// added is closed and replaced when unjoined grows.
	added chan struct{}
}

// NewEndpoint takes over socket. With the same secret resetKey, a restarted server resets the
// connections of its predecessor; no other server may have that key.
func NewEndpoint(socket net.PacketConn, resetKey [32]byte) *Endpoint {
	e := &Endpoint{
		transport:    &quic.Transport{Conn: socket, StatelessResetKey: (*quic.StatelessResetKey)(&resetKey)},
		sessionSlots: semaphore.NewWeighted(MaxSessionCount), unjoined: map[string]*Conn{}, added: make(chan struct{}),
	}
	e.lifetime, e.cancel = context.WithCancel(context.Background())
	return e
}

// Listen returns a listener of Conns. It refuses a client before any cryptography unless hasCapacity returns true.
func (e *Endpoint) Listen(config *tls.Config, hasCapacity func() bool) (net.Listener, error) {
	e.transport.ConnContext = func(ctx context.Context, _ *quic.ClientInfo) (context.Context, error) {
		if !hasCapacity() || !e.sessionSlots.TryAcquire(1) {
			return nil, errBusy
		}
		context.AfterFunc(ctx, func() { e.sessionSlots.Release(1) })
		return ctx, nil
	}
	quicListener, err := e.transport.Listen(adaptTLSConfig(config), newQUICConfig(false))
	if err != nil {
		return nil, err
	}
	l := &listener{Listener: quicListener, accepted: make(chan *Conn), closed: make(chan struct{})}
	e.sessions.Go(func() {
		defer close(l.closed)
		for {
			session, err := quicListener.Accept(e.lifetime)
			if err != nil {
				return
			}
			e.sessions.Go(func() { e.serveSession(session, l) })
		}
	})
	return l, nil
}

func (e *Endpoint) serveSession(session *quic.Conn, l *listener) {
	closeSession := func() { _ = session.CloseWithError(0, "") }
	defer context.AfterFunc(e.lifetime, closeSession)()
	defer closeSession()
	ctx, cancel := context.WithTimeout(e.lifetime, streamTimeout)
	defer cancel()
	stream, err := session.AcceptStream(ctx)
	if err != nil {
		return
	}
	leg := newQUICLeg(session, stream)
	key, err := leg.exportJoinKey()
	if err != nil {
		return
	}
	conn := newConn(leg, false)
	select {
	case l.accepted <- conn:
		defer e.addUnjoined(key, conn)()
		e.sessions.Go(func() { leg.watchUplink(conn.handoverDue) })
		conn.runLeg(leg)
	case <-l.closed:
	}
}

// Close ends every QUIC connection within drainTimeout, and closes the socket.
func (e *Endpoint) Close() error {
	ctx, cancel := context.WithTimeout(e.lifetime, drainTimeout)
	defer cancel()
	_ = e.sessionSlots.Acquire(ctx, MaxSessionCount)
	e.cancel()
	e.sessions.Wait()
	return errors.Join(e.transport.Close(), e.transport.Conn.Close())
}

// listener yields the Conns of an Endpoint. Closing it leaves them open.
type listener struct {
	*quic.Listener
	accepted chan *Conn
	closed   chan struct{}
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.accepted:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}
