package handover

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/quic-go/quic-go"

	"github.com/portmere/coppice/test/require"
)

func hasLeftQUIC(conn *Conn) bool {
	conn.mutex.Lock()
	defer conn.mutex.Unlock()
	return conn.leg == nil && conn.tcp != nil
}

func TestBothDirectionsArriveWholeAcrossTheHandover(t *testing.T) {
	for _, lossPercent := range []int64{0, 10} {
		for _, joinOffset := range []int{0, 1, 100 << 10} {
			t.Run(fmt.Sprintf("loss %d%%, join after %d bytes", lossPercent, joinOffset), func(t *testing.T) {
				f := newFixture(t)
				f.socket.lossPercent.Store(lossPercent)
				client, server, startTCP := f.connect()
				transferBytes(t, server, client, 1, joinOffset)
				startTCP()
				for seed := byte(2); !hasLeftQUIC(server.(*Conn)) && !t.Failed(); seed++ {
					var transfers sync.WaitGroup
					transfers.Go(func() { transferBytes(t, client, server, seed, 300<<10) })
					transferBytes(t, server, client, ^seed, 300<<10)
					transfers.Wait()
				}
				require.WaitUntil(t, "the end of the suspension", func() bool { return !f.isSuspended() })
				f.socket.lossPercent.Store(100)
				transferBytes(t, server, client, 1, 1<<20)
				transferBytes(t, client, server, 1, 1<<20)
			})
		}
	}
}

func TestIdleStreamLeavesQUIC(t *testing.T) {
	f := newFixture(t)
	client, server, startTCP := f.connect()
	startTCP()
	go func() { _, _ = io.Copy(io.Discard, client) }()
	go func() { _, _ = io.Copy(io.Discard, server) }()
	require.WaitUntil(t, "the handover", func() bool { return hasLeftQUIC(server.(*Conn)) })
	require.WaitUntil(t, "the release of the session slot", func() bool { return f.endpoint.sessionSlots.TryAcquire(MaxSessionCount) })
}

func TestCloseDeliversWhatWasWrittenOnQUIC(t *testing.T) {
	f := newFixture(t)
	client, server, _ := f.connect()
	f.socket.lossPercent.Store(100)
	expected := generateBytes(1, 2*chunkBytes)
	_, err := client.Write(expected)
	require.NoError(t, errors.Join(err, client.Close()))
	f.socket.lossPercent.Store(0)
	if received, err := io.ReadAll(server); err != nil || !bytes.Equal(received, expected) {
		t.Errorf("received %d bytes with error %v, expected %d and the end of the stream", len(received), err, len(expected))
	}
	require.NoError(t, server.Close())
	require.WaitUntil(t, "the end of the suspension", func() bool { return !f.isSuspended() })
}

func TestDeadlineAndCloseInterruptBlockedCalls(t *testing.T) {
	f := newFixture(t)
	client, server, _ := f.connect()
	require.NoError(t, client.SetReadDeadline(time.Now().Add(time.Millisecond)))
	_, err := client.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.NoError(t, client.SetReadDeadline(time.Time{}))
	transferBytes(t, server, client, 1, 10)

	failures := make(chan error)
	go func() { _, err := client.Read(make([]byte, 1)); failures <- err }()
	go func() { _, err := client.Write(make([]byte, 4*clientWindowBytes)); failures <- err }()
	_, err = server.Read(make([]byte, 1))
	require.NoError(t, errors.Join(err, client.Close()))
	require.ErrorIs(t, <-failures, net.ErrClosed)
	require.ErrorIs(t, <-failures, net.ErrClosed)
}

func TestWriteTimesOutOnQUIC(t *testing.T) {
	client, _, _ := newFixture(t).connect()
	require.NoError(t, client.SetWriteDeadline(time.Now().Add(50*time.Millisecond)))
	_, err := client.Write(make([]byte, 4*clientWindowBytes))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestStreamStaysOnQUICIfTCPReachesAnotherServer(t *testing.T) {
	f := newFixture(t)
	f.refusesJoins.Store(true)
	client, server, startTCP := f.connect()
	startTCP()
	transferBytes(t, server, client, 1, 2*clientWindowBytes)
	transferBytes(t, client, server, 2, 2*clientWindowBytes)
}

func TestJoinNeedsTheKey(t *testing.T) {
	f := newFixture(t)
	_, server, _ := f.connect()
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	request, response := httptest.NewRequestWithContext(ctx, http.MethodGet, "https://hub/_handover", nil), httptest.NewRecorder()
	request.Header.Set(joinKeyHeader, "wrong")
	if isJoined := f.endpoint.ServeJoin(response, request); isJoined || response.Code != http.StatusNotFound || server.(*Conn).getTCP() != nil {
		t.Errorf("isJoined = %v with status %d, expected false and 404", isJoined, response.Code)
	}
}

func TestDialUsesTCPWithoutQUIC(t *testing.T) {
	for name, breakQUIC := range map[string]func(*fixture){
		"blocked":     func(f *fixture) { f.socket.lossPercent.Store(100) },
		"closed port": func(f *fixture) { _ = f.endpoint.Close() },
		"overloaded":  func(f *fixture) { f.isFull.Store(true) },
		"no slot":     func(f *fixture) { f.endpoint.sessionSlots.TryAcquire(MaxSessionCount) },
		"blocked after a handshake": func(f *fixture) {
			client, _, _ := f.connect()
			f.socket.lossPercent.Store(100)
			_ = client.Close()
			if !f.isSuspended() {
				f.t.Error("QUIC is not suspended")
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			breakQUIC(f)
			f.expectTCP()
		})
	}
}

func TestSuspendedNetworkUsesTCP(t *testing.T) {
	f := newFixture(t)
	f.dialer.trySuspend(loopbackAddress)
	f.expectTCP()
	if f.socket.sentBytes.Load() > 0 {
		t.Errorf("the server sent %d bytes of UDP, expected none", f.socket.sentBytes.Load())
	}
}

func TestCancelledAttemptSuspendsQUICOnlyWhileItLasts(t *testing.T) {
	f := newFixture(t)
	f.socket.lossPercent.Store(100)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() { _, _ = f.dialUntil(ctx, nil) }()
	require.WaitUntil(t, "the attempt", f.isSuspended)
	cancel()
	require.WaitUntil(t, "the end of the suspension", func() bool { return !f.isSuspended() })
}

func TestDialVerifiesTheCertificateOnBothTransports(t *testing.T) {
	f := newFixture(t)
	f.clientConfig.ServerName = "another"
	conn, err := f.dial(time.After(20 * tcpHeadStart))
	if tlsConnection, isTLS := conn.(*tls.Conn); isTLS {
		err = tlsConnection.Handshake()
	}
	if !errors.As(err, new(*tls.CertificateVerificationError)) {
		t.Errorf("error = %v, expected a *tls.CertificateVerificationError", err)
	}
}

func TestRestartedServerResetsTheConnection(t *testing.T) {
	f := newFixture(t)
	client, _, _ := f.connect()
	f.socket.lossPercent.Store(100)
	require.NoError(t, f.endpoint.Close())
	f.startEndpoint(f.socket.LocalAddr().String())
	_, _ = client.Write(make([]byte, 1000))
	// A packet that arrives between the two servers meets a closed port.
	if _, err := client.Read(make([]byte, 1)); !errors.As(err, new(*quic.StatelessResetError)) && !errors.As(err, new(*net.OpError)) {
		t.Errorf("error = %v, expected a stateless reset", err)
	}
}
