package remote

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/portmere/coppice/internal/rawconn"
)

// SyncProtocolID is the ALPN identifier with which a node lets a server defer its TLS handshake
// in favour of interactive clients. No server selects it.
const SyncProtocolID = "coppice-sync"

const idleConnectionTimeout = 30 * time.Second

// SyncClient is the HTTP client of a node. It follows no redirect, which could carry credentials
// to another server.
type SyncClient struct {
	*http.Client
	Clock Clock

	transport atomic.Pointer[http.Transport]
}

// NewSyncClient returns a client that uses tlsConfig, which may be nil.
func NewSyncClient(tlsConfig *tls.Config) *SyncClient {
	c := new(SyncClient)
	c.Client = &http.Client{Transport: c, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	c.transport.Store(c.newTransport(tlsConfig))
	return c
}

func (c *SyncClient) newTransport(tlsConfig *tls.Config) *http.Transport {
	// The transport's own TLS dialer omits ALPN for a WebSocket request.
	dialTLS := func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := rawconn.Dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		config := cmp.Or(tlsConfig.Clone(), new(tls.Config))
		host, _, _ := net.SplitHostPort(address) // Dial has parsed it.
		config.ServerName, config.NextProtos = cmp.Or(config.ServerName, host), []string{"http/1.1", SyncProtocolID}
		c.Clock.tolerateSlowClock(config)
		return tls.Client(conn, config), nil
	}
	return &http.Transport{
		Proxy: http.ProxyFromEnvironment, DialContext: rawconn.Dial, DialTLSContext: dialTLS, TLSClientConfig: tlsConfig,
		MaxIdleConnsPerHost: 32, IdleConnTimeout: idleConnectionTimeout,
	}
}

// SetTLS applies tlsConfig to later connections.
func (c *SyncClient) SetTLS(tlsConfig *tls.Config) {
	c.transport.Swap(c.newTransport(tlsConfig)).CloseIdleConnections()
}

// CloseIdleConnections releases pooled connections. The client remains usable.
func (c *SyncClient) CloseIdleConnections() { c.transport.Load().CloseIdleConnections() }

// RoundTrip implements http.RoundTripper.
func (c *SyncClient) RoundTrip(request *http.Request) (*http.Response, error) {
	transport := c.transport.Load()
	response, err := transport.RoundTrip(request)
	if err == nil {
		c.Clock.observeResponse(response)
	} else if request.Context().Err() != nil {
		// The dial and TLS handshake of a cancelled request continue, without a timeout, until this call.
		transport.CloseIdleConnections()
	}
	return response, ExplainClockError(err)
}
