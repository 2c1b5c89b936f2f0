package remote

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"time"

	"github.com/portmere/coppice/internal/cork"
)

// SyncProtocolID is the ALPN identifier with which a node lets a server defer its TLS handshake
// in favour of interactive clients. No server selects it.
const SyncProtocolID = "coppice-sync"

const idleConnectionTimeout = 30 * time.Second

// NewSyncClient returns the HTTP client of a node. tlsConfig may be nil. It follows no redirect,
// which could carry credentials to another server.
func NewSyncClient(tlsConfig *tls.Config) *http.Client {
	// The transport's own TLS dialer omits ALPN for a WebSocket request.
	dialTLS := func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := cork.Dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		config := cmp.Or(tlsConfig.Clone(), new(tls.Config))
		host, _, _ := net.SplitHostPort(address) // Dial has parsed it.
		config.ServerName, config.NextProtos = cmp.Or(config.ServerName, host), []string{"http/1.1", SyncProtocolID}
		return tls.Client(conn, config), nil
	}
	return &http.Client{
		Transport: &http.Transport{
			Proxy: http.ProxyFromEnvironment, DialContext: cork.Dial, DialTLSContext: dialTLS, TLSClientConfig: tlsConfig,
			MaxIdleConnsPerHost: 32, IdleConnTimeout: idleConnectionTimeout,
		},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}
