// Package transport opens and accepts the byte streams that carry native sync.
package transport

import (
	"bufio"
	"cmp"
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strings"

	"github.com/coder/websocket"

	"github.com/portmere/coppice/internal/rawconn"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/version"
)

// The first bytes of a client's stream travel in its upgrade request, which saves a round trip.
// The server confirms that the Hello arrived by selecting earlyDataProtocol.
const (
	prefaceHeader     = "Coppice-Preface"
	maxPrefaceBytes   = 4 << 10
	earlyDataHeader   = "Coppice-Early-Data"
	earlyDataProtocol = "coppice-early-data"
	// maxEarlyDataBytes keeps the header well below the 8 KiB that proxies commonly accept.
	maxEarlyDataBytes = 2 << 10
)

// productHeader is the server's counterpart of User-Agent. Proxies replace the Server header.
const productHeader = "Coppice-Product"

// CredentialHeader, in the response to an upgrade, describes the credential of the server.
const CredentialHeader = "Coppice-Credential"

// upstreamsHeader, in the response to an upgrade, holds a version and the URLs that the client's groups assign, separated by spaces.
const upstreamsHeader = "Coppice-Upstreams"

// EarlyData is the start of a client's stream, which a dial tries to deliver. Either part may be nil.
type EarlyData struct {
	// Preface precedes Hello. It is optional, and must not reach a server of version 0.2.0 or earlier.
	Preface []byte
	// Hello is the caller's to send unless HasSentEarlyData.
	Hello []byte
}

// DialWebSocket opens GET /{database}/_sync on a server.
func DialWebSocket(ctx context.Context, client *http.Client, serverURL, database string, header http.Header, earlyData EarlyData) (net.Conn, error) {
	address, header, err := remote.SplitCredentials(serverURL, header)
	if err != nil {
		return nil, err
	}
	header.Set("User-Agent", version.FormatProduct())
	options := &websocket.DialOptions{HTTPClient: client, HTTPHeader: header}
	if len(earlyData.Preface) > 0 && len(earlyData.Preface) <= maxPrefaceBytes {
		header.Set(prefaceHeader, base64.StdEncoding.EncodeToString(earlyData.Preface))
	}
	if len(earlyData.Hello) > 0 && len(earlyData.Hello) <= maxEarlyDataBytes {
		header.Set(earlyDataHeader, base64.StdEncoding.EncodeToString(earlyData.Hello))
		options.Subprotocols = []string{earlyDataProtocol}
	}
	var transport net.Conn
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { transport = info.Conn }})
	socket, response, err := websocket.Dial(ctx, address+"/"+url.PathEscape(database)+"/_sync", options)
	if err != nil {
		if response != nil && response.StatusCode != http.StatusSwitchingProtocols && response.Body != nil {
			return nil, explainRefusedUpgrade(response)
		}
		return nil, err
	}
	conn := newSocketConn(socket, transport, cmp.Or(version.ParseProduct(response.Header.Get(productHeader)), version.First))
	conn.serverCredential, conn.assignedUpstreams = response.Header.Get(CredentialHeader), response.Header.Get(upstreamsHeader)
	return conn, nil
}

// explainRefusedUpgrade names the proxy where a node would not have given response to an upgrade request.
func explainRefusedUpgrade(response *http.Response) error {
	err, proxy := remote.ReadStatusError(response), "a proxy"
	if name := cmp.Or(response.Header.Get("Via"), response.Header.Get("Server")); name != "" && !strings.Contains(strings.ToLower(name), "coppice") {
		proxy = fmt.Sprintf("the proxy %.100q", name)
	}
	switch {
	case err.StatusCode == http.StatusUpgradeRequired:
		err.Reason = proxy + " did not forward the WebSocket upgrade: it must use HTTP/1.1 and pass the Upgrade and Connection headers; see docs/operations.md"
	case err.StatusCode < http.StatusBadRequest:
		err.Reason = proxy + " or a captive portal answered instead of forwarding the WebSocket upgrade"
	}
	return err
}

// HasSentEarlyData tells whether the dial that returned conn delivered EarlyData.Hello.
func HasSentEarlyData(conn net.Conn) bool {
	c, isSocket := conn.(*socketConn)
	return isSocket && c.socket.Subprotocol() == earlyDataProtocol
}

// AcceptWebSocket upgrades a request. On failure it has already written the response.
func AcceptWebSocket(w http.ResponseWriter, r *http.Request) (net.Conn, error) {
	var options websocket.AcceptOptions
	earlyData, err := base64.StdEncoding.DecodeString(r.Header.Get(earlyDataHeader))
	if err == nil && len(earlyData) > 0 {
		options.Subprotocols = []string{earlyDataProtocol}
	}
	w.Header().Set(productHeader, version.FormatProduct())
	recorder := &hijackRecorder{ResponseWriter: w}
	socket, err := websocket.Accept(recorder, r, &options)
	if err != nil {
		return nil, err
	}
	conn := newSocketConn(socket, recorder.conn, version.ParseProduct(r.UserAgent()))
	if preface, err := base64.StdEncoding.DecodeString(r.Header.Get(prefaceHeader)); err == nil {
		conn.earlyData = preface
	}
	if socket.Subprotocol() == earlyDataProtocol {
		conn.earlyData = append(conn.earlyData, earlyData...)
	}
	return conn, nil
}

// A server holds these buffers for each connection, in place of the 8 KiB of net/http. They fit an acknowledgement
// and one packet. Longer messages bypass them.
const readBufferBytes, writeBufferBytes = 256, 1408

// hijackRecorder keeps the connection that the WebSocket library takes over.
type hijackRecorder struct {
	http.ResponseWriter
	conn net.Conn
}

func (h *hijackRecorder) Hijack() (_ net.Conn, buffers *bufio.ReadWriter, err error) {
	h.conn, buffers, err = http.NewResponseController(h.ResponseWriter).Hijack()
	if err != nil || buffers.Reader.Buffered() > 0 {
		return h.conn, buffers, err
	}
	return h.conn, bufio.NewReadWriter(bufio.NewReaderSize(h.conn, readBufferBytes), bufio.NewWriterSize(h.conn, writeBufferBytes)), nil
}

// socketConn is the byte stream of a WebSocket. Each Write is one message.
// Deadlines and addresses are those of the embedded transport.
type socketConn struct {
	*rawconn.Conn
	socket *websocket.Conn
	// message is the unread rest of the current message, or nil.
	message io.Reader
	// earlyData is read first.
	earlyData                                        []byte
	peerVersion, serverCredential, assignedUpstreams string
}

func newSocketConn(socket *websocket.Conn, transport net.Conn, peerVersion string) *socketConn {
	socket.SetReadLimit(-1) // Frames have their own limits.
	return &socketConn{Conn: rawconn.Find(transport), socket: socket, peerVersion: peerVersion}
}

// GetPeerVersion returns the software version of the node at the other end of conn, or "" if it is unknown.
func GetPeerVersion(conn net.Conn) string {
	if c, isSocket := conn.(*socketConn); isSocket {
		return c.peerVersion
	}
	return ""
}

// GetServerCredential returns the CredentialHeader of the server that conn was dialled to, or "".
func GetServerCredential(conn net.Conn) string {
	if c, isSocket := conn.(*socketConn); isSocket {
		return c.serverCredential
	}
	return ""
}

// SetAssignedUpstreams completes the response to an upgrade. It adds nothing if version is "".
func SetAssignedUpstreams(header http.Header, version string, serverURLs []string) {
	if version != "" {
		header.Set(upstreamsHeader, strings.Join(append([]string{version}, serverURLs...), " "))
	}
}

// GetAssignedUpstreams returns the arguments of SetAssignedUpstreams on the server that conn was dialled to.
func GetAssignedUpstreams(conn net.Conn) (version string, serverURLs []string) {
	if c, isSocket := conn.(*socketConn); isSocket {
		version, list, _ := strings.Cut(c.assignedUpstreams, " ")
		return version, strings.Fields(list)
	}
	return "", nil
}

// Read passes no context that can end, unlike websocket.NetConn: registering one allocates in every call.
func (c *socketConn) Read(buffer []byte) (count int, err error) {
	if len(c.earlyData) > 0 {
		return c.readEarlyData(buffer), nil
	}
	for count == 0 && err == nil && len(buffer) > 0 {
		if c.message == nil {
			var kind websocket.MessageType
			if kind, c.message, err = c.socket.Reader(context.Background()); err != nil || kind != websocket.MessageBinary {
				return 0, explainMissingMessage(kind, err)
			}
		}
		if count, err = c.message.Read(buffer); err == io.EOF { //nolint:errorlint // A wrapped io.EOF is the end of the connection.
			c.message, err = nil, nil
		}
	}
	return count, err
}

func explainMissingMessage(kind websocket.MessageType, err error) error {
	switch status := websocket.CloseStatus(err); {
	case err == nil:
		return fmt.Errorf("WebSocket message of type %v, expected %v", kind, websocket.MessageBinary)
	case status == websocket.StatusNormalClosure, status == websocket.StatusGoingAway:
		return io.EOF
	}
	return err
}

func (c *socketConn) readEarlyData(buffer []byte) int {
	count := copy(buffer, c.earlyData)
	if c.earlyData = c.earlyData[count:]; len(c.earlyData) == 0 {
		c.earlyData = nil // Releases the array.
	}
	return count
}

func (c *socketConn) Write(data []byte) (int, error) {
	if err := c.socket.Write(context.Background(), websocket.MessageBinary, data); err != nil {
		return 0, err
	}
	return len(data), nil
}

// Close skips the closing handshakes of WebSocket and TLS, which would wait for a peer that may
// be gone. The sync protocol has its own Close message.
func (c *socketConn) Close() error {
	err := c.Conn.Close()
	_ = c.socket.CloseNow() // Releases the socket's buffers.
	return err
}
