package replicate

import (
	"context"
	"net"
	"net/http"
	"net/url"

	"github.com/coder/websocket"

	"github.com/portmere/coppice/internal/remote"
)

// DialFunc opens a connection to the sync endpoint of a database. The context bounds only the
// dial. Without a token, the credentials are those of serverURL.
type DialFunc func(ctx context.Context, serverURL, database, token string) (net.Conn, error)

// DialWebSocket opens GET /{database}/_sync on a server.
func DialWebSocket(ctx context.Context, client *http.Client, serverURL, database string, header http.Header) (net.Conn, error) {
	address, header, err := remote.SplitCredentials(serverURL, header)
	if err != nil {
		return nil, err
	}
	socket, response, err := websocket.Dial(ctx, address+"/"+url.PathEscape(database)+"/_sync", &websocket.DialOptions{HTTPClient: client, HTTPHeader: header})
	if err != nil {
		if response != nil && response.StatusCode != http.StatusSwitchingProtocols && response.Body != nil {
			return nil, remote.ReadStatusError(response)
		}
		return nil, err
	}
	return newSocketConn(socket), nil
}

// AcceptWebSocket upgrades a request. On failure it has already written the response.
func AcceptWebSocket(w http.ResponseWriter, r *http.Request) (net.Conn, error) {
	socket, err := websocket.Accept(w, r, nil)
	if err != nil {
		return nil, err
	}
	return newSocketConn(socket), nil
}

// socketConn closes without the WebSocket closing handshake, which would wait for a peer that
// may be gone. The sync protocol has its own Close message.
type socketConn struct {
	net.Conn
	socket *websocket.Conn
}

func newSocketConn(socket *websocket.Conn) net.Conn {
	return &socketConn{Conn: websocket.NetConn(context.Background(), socket, websocket.MessageBinary), socket: socket}
}

func (c *socketConn) Close() error {
	err := c.socket.CloseNow()
	_ = c.Conn.Close() // Stops the deadline timers.
	return err
}
