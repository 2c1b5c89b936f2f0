package server

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/portmere/coppice/internal/certificate"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

const (
	syncRequest         = "GET /orders/_sync HTTP/1.1\r\nHost: test\r\nConnection: close\r\n\r\n"
	blockingSyncRequest = "GET /blocking/_sync HTTP/1.1\r\nHost: test\r\n\r\n"
)

func createTLSConfigs(t *testing.T) (server, client *tls.Config) {
	authority, err := certificate.NewAuthority("test")
	require.NoError(t, err)
	pair, err := authority.Issue([]string{"test"})
	require.NoError(t, err)
	keyPair, err := tls.X509KeyPair(pair.CertificatePEM, pair.KeyPEM)
	require.NoError(t, err)
	authorities := x509.NewCertPool()
	authorities.AppendCertsFromPEM(authority.CertificatePEM)
	return &tls.Config{Certificates: []tls.Certificate{keyPair}}, &tls.Config{RootCAs: authorities, ServerName: "test"}
}

// startTLSServer returns a function that opens a connection whose handshake has not begun.
func startTLSServer(t *testing.T) (connect func(protocols ...string) *tls.Conn) {
	serverConfig, clientConfig := createTLSConfigs(t)
	send, _ := startServerWithOptions(t, httpOptions{
		maxConnections: 1000, tlsConfig: serverConfig,
		handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/blocking/_sync" {
				<-r.Context().Done()
			}
			fmt.Fprint(w, "served")
			_ = http.NewResponseController(w).Flush()
		}),
	})
	return func(protocols ...string) *tls.Conn {
		return tls.Client(send(""), &tls.Config{RootCAs: clientConfig.RootCAs, ServerName: "test", NextProtos: protocols})
	}
}

func expectLatency(t *testing.T, c *tls.Conn, request string, expected time.Duration) {
	t.Helper()
	startTime := time.Now()
	fmt.Fprint(c, request)
	expectResponse(t, c, "served")
	if latency := time.Since(startTime); latency != expected {
		t.Errorf("latency = %v, expected %v", latency, expected)
	}
}

func TestOnlySyncConnectionsWaitForSetUpSlots(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		connect := startTLSServer(t)
		for range cap(newSetUpSlots()) {
			fmt.Fprint(connect(remote.SyncProtocolID), blockingSyncRequest)
		}
		synctest.Wait()
		expectLatency(t, connect(), getRequest, 0)
		expectLatency(t, connect(), syncRequest, maxSetUpWait)
		expectLatency(t, connect(remote.SyncProtocolID), syncRequest, 2*maxSetUpWait)
	})
}

func TestSlowHolderDoesNotStallTheQueue(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		connect := startTLSServer(t)
		var holders []*tls.Conn
		for range cap(newSetUpSlots()) + 1 {
			holder := connect()
			fmt.Fprint(holder, blockingSyncRequest)
			synctest.Wait()
			holders = append(holders, holder)
		}
		holders[0].NetConn().Close()
		synctest.Wait()
		expectLatency(t, connect(), syncRequest, maxSetUpDuration)
	})
}

// unreadConn never reads, so a write of its peer blocks.
type unreadConn struct{ net.Conn }

func (unreadConn) Read([]byte) (int, error) { return 0, io.EOF }

func TestStalledClientsHoldNoSetUpSlot(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		connect := startTLSServer(t)
		for range cap(newSetUpSlots()) {
			connect(remote.SyncProtocolID) // sends no ClientHello
			config := &tls.Config{ServerName: "test", NextProtos: []string{remote.SyncProtocolID}}
			_ = tls.Client(unreadConn{connect().NetConn()}, config).HandshakeContext(t.Context())
			fmt.Fprint(connect(remote.SyncProtocolID), "GET /orders/_sync HTTP/1.1\r\n")
			fmt.Fprint(connect(remote.SyncProtocolID), "GET /orders/_sync HTTP/1.1\r\nHost: test\r\nContent-Length: 10\r\n\r\n")
			fmt.Fprint(connect(remote.SyncProtocolID), syncRequest) // does not read the response
		}
		synctest.Wait()
		expectLatency(t, connect(remote.SyncProtocolID), syncRequest, 0)
	})
}
