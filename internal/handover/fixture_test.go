package handover

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/certificate"
	"github.com/portmere/coppice/internal/rawconn"
	"github.com/portmere/coppice/test/require"
)

var loopbackAddress = netip.MustParseAddr("127.0.0.1")

// fixture is a server whose TCP side the test connects when it chooses.
type fixture struct {
	t                          *testing.T
	dialer                     Dialer
	serverConfig, clientConfig *tls.Config
	socket                     *faultySocket
	endpoint                   *Endpoint
	listener                   net.Listener
	tcpAddress                 string
	isFull, refusesJoins       atomic.Bool
}

// faultySocket drops a fraction of the datagrams of both directions.
type faultySocket struct {
	net.PacketConn
	lossPercent, sentBytes atomic.Int64
	dropsUplink            atomic.Bool
}

func (s *faultySocket) ReadFrom(buffer []byte) (int, net.Addr, error) {
	for {
		if count, address, err := s.PacketConn.ReadFrom(buffer); err != nil || rand.Int64N(100) >= s.lossPercent.Load() && !s.dropsUplink.Load() {
			return count, address, err
		}
	}
}

func (s *faultySocket) WriteTo(datagram []byte, address net.Addr) (int, error) {
	if rand.Int64N(100) < s.lossPercent.Load() {
		return len(datagram), nil
	}
	s.sentBytes.Add(int64(len(datagram)))
	return s.PacketConn.WriteTo(datagram, address)
}

func (*faultySocket) SetReadBuffer(int) error  { return nil }
func (*faultySocket) SetWriteBuffer(int) error { return nil }

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	authority, err := certificate.NewAuthority("test")
	require.NoError(t, err)
	pair, err := authority.Issue([]string{"hub"})
	require.NoError(t, err)
	keyPair, err := tls.X509KeyPair(pair.CertificatePEM, pair.KeyPEM)
	require.NoError(t, err)
	f := &fixture{t: t, serverConfig: &tls.Config{Certificates: []tls.Certificate{keyPair}}, clientConfig: &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "hub"}}
	f.clientConfig.RootCAs.AppendCertsFromPEM(authority.CertificatePEM)
	f.startEndpoint("127.0.0.1:0")
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if f.refusesJoins.Load() || !IsJoinRequest(r) {
			http.NotFound(w, r)
		} else {
			f.endpoint.ServeJoin(w, r)
		}
	}))
	server.TLS, server.Config.ErrorLog = f.serverConfig, log.New(io.Discard, "", 0)
	server.StartTLS()
	t.Cleanup(server.Close)
	f.tcpAddress = server.Listener.Addr().String()
	return f
}

func (f *fixture) startEndpoint(address string) {
	socket, err := net.ListenPacket("udp", address)
	require.NoError(f.t, err)
	f.socket = &faultySocket{PacketConn: socket}
	endpoint := NewEndpoint(f.socket, [32]byte{1})
	f.t.Cleanup(func() { _ = endpoint.Close() })
	f.endpoint = endpoint
	f.listener, err = endpoint.Listen(f.serverConfig, func() bool { return !f.isFull.Load() })
	require.NoError(f.t, err)
}

// dial lets TCP connect when tcpStart yields.
func (f *fixture) dial(tcpStart <-chan time.Time) (net.Conn, error) {
	return f.dialUntil(f.t.Context(), tcpStart)
}

func (f *fixture) dialUntil(ctx context.Context, tcpStart <-chan time.Time) (net.Conn, error) {
	address := f.socket.LocalAddr().String()
	conn, err := f.dialer.dialWith(ctx, func(ctx context.Context, network, _ string) (net.Conn, error) {
		httptrace.ContextClientTrace(ctx).ConnectStart(network, address)
		select {
		case <-tcpStart:
		case <-ctx.Done():
		}
		return rawconn.Dial(ctx, network, f.tcpAddress)
	}, address, f.clientConfig)
	if err == nil {
		f.t.Cleanup(func() { _ = conn.Close() })
		err = conn.SetDeadline(time.Now().Add(time.Minute))
	}
	return conn, err
}

// connect returns both ends of a stream that is on QUIC until startTCP is called.
func (f *fixture) connect() (client, server net.Conn, startTCP func()) {
	tcpStart := make(chan time.Time)
	client, err := f.dial(tcpStart)
	require.NoError(f.t, err)
	_, err = client.Write([]byte{0})
	require.NoError(f.t, err)
	server, err = f.listener.Accept()
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = server.Close() })
	require.NoError(f.t, server.SetDeadline(time.Now().Add(time.Minute)))
	_, err = server.Read(make([]byte, 1))
	require.NoError(f.t, err)
	return client, server, func() { close(tcpStart) }
}

func (f *fixture) isSuspended() bool {
	f.dialer.mutex.Lock()
	defer f.dialer.mutex.Unlock()
	return len(f.dialer.suspensionEnds) > 0
}

// expectTCP requires a dial to give a working TLS connection over TCP.
func (f *fixture) expectTCP() {
	f.t.Helper()
	conn, err := f.dial(time.After(20 * tcpHeadStart))
	require.NoError(f.t, err)
	tlsConnection, isTLS := conn.(*tls.Conn)
	if !isTLS {
		f.t.Fatalf("the dial returned a %T, expected a *tls.Conn", conn)
	}
	require.NoError(f.t, tlsConnection.Handshake())
}

func generateBytes(seed byte, byteCount int) []byte {
	data := make([]byte, byteCount)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

// transferBytes writes in pieces of varying size, and requires reader to receive the same bytes.
func transferBytes(t *testing.T, writer io.Writer, reader io.Reader, seed byte, byteCount int) {
	expected := generateBytes(seed, byteCount)
	go func() {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		for rest := expected; len(rest) > 0; {
			count, err := writer.Write(rest[:min(len(rest), 1+random.IntN(5*chunkBytes))])
			rest = rest[count:]
			if err != nil {
				return
			}
		}
	}()
	received := make([]byte, byteCount)
	if count, err := io.ReadFull(reader, received); err != nil || !bytes.Equal(received, expected) {
		t.Errorf("received %d bytes with error %v, expected the %d that were written", count, err, byteCount)
	}
}
