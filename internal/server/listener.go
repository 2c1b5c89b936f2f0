package server

import (
	"container/list"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"time"

	"github.com/portmere/coppice/internal/rawconn"
)

// limitedListener bounds the number of open connections.
type limitedListener struct {
	net.Listener
	*connectionLimits
}

func (l *limitedListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	rawconn.SelectBBR(accepted)
	rawconn.LimitUnsentBytes(accepted)
	c := &connection{Conn: rawconn.Conn{Conn: accepted}, limits: l.connectionLimits}
	if evicted := l.addConnection(c); evicted != nil {
		evicted.Close()
	}
	return c, nil
}

// connection counts toward the limit until it is closed, or has joined another.
type connection struct {
	rawconn.Conn
	limits         *connectionLimits
	holdsSetUpSlot atomic.Bool

	// limits.mutex guards these fields. A counted connection has exactly one of them set.
	anonymousEntry *list.Element
	owner          connectionOwner
}

// lingerTimeout bounds how long the input after an error response is discarded.
const lingerTimeout = 3 * time.Second

// CloseWrite lets net/http deliver an error response before it resets a connection with unread input. It returns once the client
// has closed, or after lingerTimeout: net/http waits only 500 ms, and a client whose write fails first never reports the response.
func (c *connection) CloseWrite() error {
	tcpConnection, ok := c.Conn.Conn.(*net.TCPConn)
	if !ok {
		return errors.ErrUnsupported
	}
	if err := errors.Join(tcpConnection.CloseWrite(), tcpConnection.SetReadDeadline(time.Now().Add(lingerTimeout))); err != nil {
		return err
	}
	_, _ = io.Copy(io.Discard, tcpConnection) // The deadline or a reset ends it too.
	return nil
}

func (c *connection) Close() error {
	c.releaseSetUpSlot()
	c.limits.removeConnection(c)
	return c.Conn.Close()
}
