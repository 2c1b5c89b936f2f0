package replicate

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"

	"github.com/coder/websocket"
	"github.com/go-json-experiment/json"
)

// DialFunc opens a connection to the sync endpoint of a database. The context bounds only the
// dial. Without a token, the credentials are those of serverURL.
type DialFunc func(ctx context.Context, serverURL, database, token string) (net.Conn, error)

// StatusError is an HTTP error response of a remote server.
type StatusError struct {
	StatusCode int    `json:"-"`
	Kind       string `json:"error"`
	Reason     string `json:"reason"`
}

func (e *StatusError) Error() string {
	return strings.TrimSpace(fmt.Sprintf("HTTP %d %s: %s", e.StatusCode, e.Kind, e.Reason))
}

// ReadStatusError describes an error response. A body that is not a JSON error is ignored.
func ReadStatusError(response *http.Response) *StatusError {
	statusError := &StatusError{StatusCode: response.StatusCode, Kind: http.StatusText(response.StatusCode)}
	_ = json.UnmarshalRead(io.LimitReader(response.Body, 4096), statusError)
	return statusError
}

// PrepareRequest returns the URL of path on a server, without credentials, and a copy of header
// that carries them. Errors never include the URL.
func PrepareRequest(serverURL, escapedPath string, header http.Header) (string, http.Header, error) {
	address, err := ParseServerURL(serverURL)
	if err != nil {
		return "", nil, err
	}
	request := http.Request{Header: http.Header{}}
	if password, _ := address.User.Password(); address.User != nil {
		request.SetBasicAuth(address.User.Username(), password)
	}
	for name, values := range header {
		request.Header[http.CanonicalHeaderKey(name)] = values
	}
	address.User = nil
	return strings.TrimSuffix(address.String(), "/") + "/" + escapedPath, request.Header, nil
}

// ParseServerURL accepts an http or https URL without query or fragment.
func ParseServerURL(serverURL string) (*url.URL, error) {
	address, err := url.Parse(serverURL)
	if err != nil || address.Host == "" || address.Scheme != "http" && address.Scheme != "https" ||
		address.RawQuery != "" || address.Fragment != "" {
		return nil, errors.New("a server URL must have the form http[s]://[user:password@]host[:port][/path], with special characters percent-encoded")
	}
	return address, nil
}

// RedactURL returns serverURL without its credentials.
func RedactURL(serverURL string) string {
	address, err := ParseServerURL(serverURL)
	if err != nil {
		return "(invalid URL)"
	}
	address.User = nil
	return address.String()
}

// DialWebSocket opens GET /{database}/_sync on a server.
func DialWebSocket(ctx context.Context, client *http.Client, serverURL, database string, header http.Header) (net.Conn, error) {
	address, header, err := PrepareRequest(serverURL, url.PathEscape(database)+"/_sync", header)
	if err != nil {
		return nil, err
	}
	socket, response, err := websocket.Dial(ctx, address, &websocket.DialOptions{HTTPClient: client, HTTPHeader: header})
	if err != nil {
		if response != nil && response.StatusCode != http.StatusSwitchingProtocols && response.Body != nil {
			return nil, ReadStatusError(response)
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
