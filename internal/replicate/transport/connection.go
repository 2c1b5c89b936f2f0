package transport

import (
	"context"
	"net"
	"net/http"

	"github.com/portmere/coppice/internal/remote"
)

// Connection has reached a server, and has asked nothing of it yet. Its owner calls exactly one of the functions.
type Connection struct {
	// Upgrade opens the stream of a session, or closes the connection. ctx bounds only the call.
	Upgrade func(ctx context.Context, earlyData EarlyData) (net.Conn, error)
	Close   func() error
	// DeliversHello tells that Upgrade writes all of earlyData to the stream.
	DeliversHello bool
}

// ObserveUpgrade returns a copy of c that passes the results of Upgrade to observe, which may replace the error.
func (c Connection) ObserveUpgrade(observe func(net.Conn, error) error) Connection {
	return Connection{Close: c.Close, Upgrade: func(ctx context.Context, earlyData EarlyData) (net.Conn, error) {
		conn, err := c.Upgrade(ctx, earlyData)
		return conn, observe(conn, err)
	}}
}

// ConnectFunc connects to the server of a database. The context bounds only the call. Without a
// token, the credentials are those of serverURL.
type ConnectFunc func(ctx context.Context, serverURL, database, token string) (Connection, error)

// ConnectWebSocket completes the handshakes that precede DialWebSocket.
func ConnectWebSocket(ctx context.Context, client *remote.SyncClient, serverURL, database string, header http.Header) (Connection, error) {
	connection, err := client.Connect(ctx, serverURL)
	if err != nil {
		return Connection{}, err
	}
	return Connection{Close: connection.Close, Upgrade: func(ctx context.Context, earlyData EarlyData) (net.Conn, error) {
		conn, err := DialWebSocket(ctx, connection.NewClient(), serverURL, database, header, earlyData)
		if err != nil {
			_ = connection.Close() // err is the cause.
		}
		return conn, err
	}}, nil
}

// WrapStream returns a Connection for a stream that needs no upgrade, and leads to a server of this version.
func WrapStream(conn net.Conn) Connection {
	return Connection{Close: conn.Close, Upgrade: func(ctx context.Context, earlyData EarlyData) (net.Conn, error) {
		if len(earlyData.Preface) > 0 {
			stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
			_, _ = conn.Write(earlyData.Preface) // The session reports a failure.
			if !stop() {
				return nil, context.Cause(ctx)
			}
		}
		return conn, nil
	}}
}
