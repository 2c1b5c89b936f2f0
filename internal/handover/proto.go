package handover

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quic-go/quic-go"

	"github.com/portmere/coppice/internal/rawconn"
)

func cfg() *quic.Config {
	return &quic.Config{DisablePathMTUDiscovery: true, EnableDatagrams: true, InitialPacketSize: uint16(PacketSize), MaxIdleTimeout: time.Minute}
}

type sock struct {
	net.Conn
	n atomic.Int32
}

func (s *sock) ReadFrom(b []byte) (int, net.Addr, error) {
	n, err := s.Read(b)
	return n, s.RemoteAddr(), err
}
func (s *sock) WriteTo(b []byte, _ net.Addr) (int, error) {
	if isInitial := b[0]&0xb0 == 0x80 && s.n.Load() == 0; !isInitial && s.n.Load() == 0 {
		s.n.Store(-1)
	}
	return s.Write(b)
}
func (s *sock) SetReadBuffer(int) error  { return nil }
func (s *sock) SetWriteBuffer(int) error { return nil }

type dupSock struct {
	sock
	received  atomic.Bool
	remaining atomic.Int32
	first     atomic.Int32
}

func (s *dupSock) ReadFrom(b []byte) (int, net.Addr, error) {
	n, err := s.Read(b)
	s.received.Store(true)
	return n, s.RemoteAddr(), err
}
func (s *dupSock) WriteTo(b []byte, _ net.Addr) (int, error) {
	if s.received.Load() && s.remaining.Add(-1) >= 0 || !s.received.Load() && s.first.Add(-1) >= 0 {
		c := append([]byte(nil), b...)
		time.AfterFunc(10*time.Millisecond, func() { s.Write(c) })
	}
	return s.Write(b)
}

func key(s *quic.Conn) (k [32]byte) {
	st := s.ConnectionState().TLS
	b, _ := st.ExportKeyingMaterial("x", nil, 32)
	copy(k[:], b)
	return
}

type DialFunc func(ctx context.Context, network, address string) (net.Conn, error)

func ProtoDial(ctx context.Context, dial DialFunc, address string, config *tls.Config, useQUIC bool) (net.Conn, error) {
	tcpc := make(chan net.Conn, 1)
	if !NoJoin || !useQUIC {
		run := func() {
			c, err := dial(ctx, "tcp", address)
			if err != nil {
				return
			}
			rawconn.SelectBBR(c)
			select {
			case tcpc <- c:
			default:
				c.Close()
			}
		}
		go run()
		time.AfterFunc(400*time.Millisecond, run)
	}
	tlsc := make(chan net.Conn, 1)
	go func() {
		c := <-tcpc
		tcpc <- nil
		t := tls.Client(&rawconn.Conn{Conn: c}, config)
		t.Handshake()
		tlsc <- t
	}()
	qc := make(chan *quic.Conn, 1)
	if useQUIC {
		go func() {
			time.Sleep(10 * time.Millisecond)
			u, _ := dial(ctx, "udp", address)
			q := config.Clone()
			q.NextProtos = []string{"x"}
			d := &dupSock{sock: sock{Conn: u}}
			d.remaining.Store(int32(DuplicateCount))
			d.first.Store(int32(DuplicateSkip))
			s, err := quic.Dial(ctx, d, u.RemoteAddr(), q, cfg())
			if err == nil {
				context.AfterFunc(s.Context(), func() { u.Close() })
				qc <- s
			}
		}()
	}
	select {
	case t := <-tlsc:
		t.Write([]byte{0})
		return t, nil
	case s := <-qc:
		st, _ := s.OpenStream()
		c := newConn(s, st, true)
		go func() {
			t := <-tlsc
			k := key(s)
			t.Write(append([]byte{1}, k[:]...))
			if _, err := io.ReadFull(t, make([]byte, 1)); err != nil || !c.attach(t) {
				t.Close()
			}
			c.endJoin()
		}()
		return c, nil
	}
}

func ProtoServe(l net.Listener, u net.PacketConn, config *tls.Config, serve func(net.Conn)) {
	var m sync.Map
	get := func(k [32]byte) chan *Conn { v, _ := m.LoadOrStore(k, make(chan *Conn, 1)); return v.(chan *Conn) }
	q := config.Clone()
	q.NextProtos = []string{"x"}
	q.SessionTicketsDisabled = true
	ql, _ := quic.Listen(u, q, cfg())
	go func() {
		for {
			s, err := ql.Accept(context.Background())
			if err != nil {
				return
			}
			go func() {
				st, err := s.AcceptStream(context.Background())
				if err != nil {
					return
				}
				c := newConn(s, st, false)
				get(key(s)) <- c
				serve(c)
			}()
		}
	}()
	for {
		r, err := l.Accept()
		if err != nil {
			return
		}
		rawconn.SelectBBR(r)
		go func() {
			t := tls.Server(&rawconn.Conn{Conn: r}, config)
			var b [33]byte
			if _, err := io.ReadFull(t, b[:1]); err != nil {
				t.Close()
				return
			}
			if b[0] == 0 {
				serve(t)
				return
			}
			io.ReadFull(t, b[1:])
			c := <-get([32]byte(b[1:]))
			c.attach(t)
			t.Write([]byte{1})
			c.endJoin()
		}()
	}
}
func (c *Conn) OnTCP() bool { return isClosed(c.readEnded) }
