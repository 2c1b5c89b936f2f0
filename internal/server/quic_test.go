package server

import (
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/quic-go/quic-go"

	"github.com/portmere/coppice/test/require"
)

func TestQUICServesOnlySyncUpgrades(t *testing.T) {
	serverConfig, clientConfig := createTLSConfigs(t)
	address := findFreeUDPAddress(t)
	endpoint, err := openQUICEndpoint(address, &serverConfig.Certificates[0], t.TempDir())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, endpoint.Close()) })
	startServerWithOptions(t, httpOptions{
		maxConnections: 100, tlsConfig: serverConfig, quicEndpoint: endpoint,
		handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "served") }),
	})
	joinRequest := strings.Replace(getRequest, "Host:", "Upgrade: coppice-handover\r\nHost:", 1)
	for request, expected := range map[string]string{syncRequest: "served", getRequest: "421", joinRequest: "421"} {
		stream := openQUICStream(t, address, clientConfig)
		fmt.Fprint(stream, request)
		expectResponse(t, stream, expected)
	}
}

func findFreeUDPAddress(t *testing.T) *net.TCPAddr {
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	defer socket.Close()
	return (*net.TCPAddr)(socket.LocalAddr().(*net.UDPAddr))
}

func openQUICStream(t *testing.T, address net.Addr, config *tls.Config) *quic.Stream {
	config = config.Clone()
	config.NextProtos = []string{"coppice-handover"}
	session, err := quic.DialAddr(t.Context(), address.String(), config, nil)
	require.NoError(t, err)
	t.Cleanup(func() { _ = session.CloseWithError(0, "") })
	stream, err := session.OpenStream()
	require.NoError(t, err)
	require.NoError(t, stream.SetDeadline(time.Now().Add(time.Minute)))
	return stream
}

func TestQUICIsRefusedNearTheLimitAndInABurst(t *testing.T) {
	for _, test := range []struct {
		openCount, waitingCount int64
		expected                bool
	}{{0, 0, true}, {80, maxWaitingCountForQUIC - 1, true}, {90, 0, false}, {0, maxWaitingCountForQUIC, false}} {
		limits := newConnectionLimits(100)
		limits.openCount.Store(test.openCount)
		limits.waitingCount.Store(test.waitingCount)
		if limits.hasCapacityForQUIC() != test.expected {
			t.Errorf("%+v: hasCapacityForQUIC() = %v", test, !test.expected)
		}
	}
}
