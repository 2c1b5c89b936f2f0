package remote

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptrace"
	"syscall"
)

// Connection is an http.RoundTripper on one new connection, which no other request shares.
type Connection struct {
	clock  *Clock
	client *http.ClientConn
	conn   net.Conn
}

// Connect completes the handshakes with the server of serverURL, and sends no request. It never
// takes a pooled connection, which a change of networks may have broken. ctx bounds only the call.
func (c *SyncClient) Connect(ctx context.Context, serverURL string) (*Connection, error) {
	address, err := ParseURL(serverURL)
	if err != nil {
		return nil, err
	}
	connection, transport := &Connection{clock: &c.Clock}, c.getTransports(ctx, address).selectTransport(address).Clone()
	for _, field := range []*func(context.Context, string, string) (net.Conn, error){&transport.DialContext, &transport.DialTLSContext} {
		if dial := *field; dial != nil {
			*field = func(ctx context.Context, network, address string) (_ net.Conn, err error) {
				connection.conn, err = dial(ctx, network, address)
				return connection.conn, err
			}
		}
	}
	// An empty port selects that of the scheme.
	if connection.client, err = transport.NewClientConn(ctx, address.Scheme, net.JoinHostPort(address.Hostname(), address.Port())); err != nil {
		return nil, ExplainClockError(err)
	}
	return connection, nil
}

// RoundTrip implements http.RoundTripper. Like http.Transport, it calls the GotConn hook of request.
func (c *Connection) RoundTrip(request *http.Request) (*http.Response, error) {
	if trace := httptrace.ContextClientTrace(request.Context()); trace != nil && trace.GotConn != nil {
		trace.GotConn(httptrace.GotConnInfo{Conn: c.conn})
	}
	response, err := c.client.RoundTrip(request)
	if err == nil {
		c.clock.observeResponse(response)
	}
	return response, err
}

// NewClient returns a client on c that follows no redirect.
func (c *Connection) NewClient() *http.Client {
	return &http.Client{Transport: c, CheckRedirect: refuseRedirect}
}

// Close ends the connection.
func (c *Connection) Close() error { return c.client.Close() }

// Winsock reports these numbers in place of the POSIX ones.
const (
	errWinsockAddressUnavailable syscall.Errno = 10049
	errWinsockNetworkDown        syscall.Errno = 10050
	errWinsockNetworkUnreachable syscall.Errno = 10051
	errWinsockHostUnreachable    syscall.Errno = 10065
)

// IsLocalFailure tells whether a dial failed for lack of a route, an address or a name server, so
// that no packet has reached the server.
func IsLocalFailure(err error) bool {
	switch code, _ := errors.AsType[syscall.Errno](err); code {
	case syscall.EADDRNOTAVAIL, syscall.ENETDOWN, syscall.ENETUNREACH, syscall.EHOSTUNREACH,
		errWinsockAddressUnavailable, errWinsockNetworkDown, errWinsockNetworkUnreachable, errWinsockHostUnreachable:
		return true
	}
	return errors.As(err, new(*net.DNSError))
}
