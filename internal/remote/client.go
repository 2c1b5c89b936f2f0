package remote

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"maps"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/portmere/coppice/internal/handover"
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

	dialer handover.Dialer

	mutex      sync.Mutex
	tlsConfig  *tls.Config
	transports *transportPair
	// authorities holds, by owner, the transports of the servers that SetAuthority has named.
	authorities map[string]authorityTransports
}

type authorityTransports struct {
	hosts []string
	*transportPair
}

type transportPair struct {
	request *http.Transport
	// upgrade opens the connections of sync sessions, which may start on QUIC. It reuses none.
	upgrade *http.Transport
}

// NewSyncClient returns a client that uses tlsConfig, which may be nil.
func NewSyncClient(tlsConfig *tls.Config) *SyncClient {
	c := &SyncClient{tlsConfig: tlsConfig, authorities: make(map[string]authorityTransports)}
	c.Client = &http.Client{Transport: c, CheckRedirect: refuseRedirect}
	c.transports = c.newTransports(tlsConfig)
	return c
}

func (c *SyncClient) newTransports(tlsConfig *tls.Config) *transportPair {
	// The transport's own TLS dialer omits ALPN for a WebSocket request.
	buildConfig := func(address string) *tls.Config {
		config := cmp.Or(tlsConfig.Clone(), new(tls.Config))
		host, _, _ := net.SplitHostPort(address) // The dial reports a malformed address.
		config.ServerName, config.NextProtos = cmp.Or(config.ServerName, host), []string{"http/1.1", SyncProtocolID}
		c.Clock.tolerateSlowClock(config)
		return config
	}
	dialTLS := func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := rawconn.Dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return tls.Client(conn, buildConfig(address)), nil
	}
	return &transportPair{
		request: &http.Transport{
			Proxy: http.ProxyFromEnvironment, DialContext: rawconn.Dial, DialTLSContext: dialTLS, TLSClientConfig: tlsConfig,
			MaxIdleConnsPerHost: 32, IdleConnTimeout: idleConnectionTimeout,
		},
		upgrade: &http.Transport{
			DialContext: rawconn.Dial, DisableKeepAlives: true,
			DialTLSContext: func(ctx context.Context, _, address string) (net.Conn, error) {
				return c.dialer.Dial(ctx, address, buildConfig(address))
			},
		},
	}
}

// selectTransport keeps QUIC from bypassing a configured proxy.
func (t *transportPair) selectTransport(address *url.URL) *http.Transport {
	if t.request.Proxy != nil {
		if proxy, err := t.request.Proxy(&http.Request{URL: address}); proxy != nil || err != nil {
			return t.request
		}
	}
	return t.upgrade
}

func refuseRedirect(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }

// SetTransport replaces the network of later connections.
func (c *SyncClient) SetTransport(transport *http.Transport) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.transports = &transportPair{request: transport, upgrade: transport}
}

// SetTLS applies tlsConfig to later connections.
func (c *SyncClient) SetTLS(tlsConfig *tls.Config) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.transports.request.CloseIdleConnections()
	c.tlsConfig, c.transports = tlsConfig, c.newTransports(tlsConfig)
}

// SetAuthority makes later connections to serverURLs trust only roots. It replaces the last call with the same
// owner, and nil roots only undo that.
func (c *SyncClient) SetAuthority(owner string, serverURLs []string, roots *x509.CertPool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if previous, exists := c.authorities[owner]; exists {
		previous.request.CloseIdleConnections()
		delete(c.authorities, owner)
	}
	if roots == nil {
		return
	}
	tlsConfig := cmp.Or(c.tlsConfig.Clone(), new(tls.Config))
	tlsConfig.RootCAs = roots
	authority := authorityTransports{transportPair: c.newTransports(tlsConfig)}
	for _, serverURL := range serverURLs {
		if address, err := ParseURL(serverURL); err == nil { // Connect reports an invalid URL
			authority.hosts = append(authority.hosts, address.Host)
		}
	}
	c.authorities[owner] = authority
}

type ownerKey struct{}

// WithOwner returns a context whose connections trust no authority but that which SetAuthority has given owner.
func WithOwner(ctx context.Context, owner string) context.Context {
	return context.WithValue(ctx, ownerKey{}, owner)
}

// getTransports gives a context without an owner the first authority that names the server.
func (c *SyncClient) getTransports(ctx context.Context, address *url.URL) *transportPair {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if owner, hasOwner := ctx.Value(ownerKey{}).(string); hasOwner {
		return cmp.Or(c.authorities[owner].transportPair, c.transports)
	}
	for _, owner := range slices.Sorted(maps.Keys(c.authorities)) {
		if authority := c.authorities[owner]; slices.Contains(authority.hosts, address.Host) {
			return authority.transportPair
		}
	}
	return c.transports
}

// CloseIdleConnections releases pooled connections. The client remains usable.
func (c *SyncClient) CloseIdleConnections() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.transports.request.CloseIdleConnections()
	for _, authority := range c.authorities {
		authority.request.CloseIdleConnections()
	}
}

// RoundTrip implements http.RoundTripper.
func (c *SyncClient) RoundTrip(request *http.Request) (*http.Response, error) {
	transport := c.getTransports(request.Context(), request.URL).request
	response, err := transport.RoundTrip(request)
	if err == nil {
		c.Clock.observeResponse(response)
	} else if request.Context().Err() != nil {
		// The dial and TLS handshake of a cancelled request continue, without a timeout, until this call.
		transport.CloseIdleConnections()
	}
	return response, ExplainClockError(err)
}
