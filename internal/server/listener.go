package server

import (
	"errors"
	"net"
	"sync/atomic"

	"github.com/portmere/coppice/internal/rawconn"
)

// refusalConnections is how many connections past the limit are kept to be answered
// with 503. Any further one is closed unanswered.
const refusalConnections = 128

// limitedListener bounds the number of open connections.
type limitedListener struct {
	net.Listener
	maxConnections int64
	openCount      atomic.Int64
	setUpSlots     chan struct{}
}

func (l *limitedListener) Accept() (net.Conn, error) {
	for {
		accepted, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		openCount := l.openCount.Add(1)
		c := &connection{Conn: rawconn.Conn{Conn: accepted}, listener: l, isOverLimit: openCount > l.maxConnections}
		if openCount <= l.maxConnections+refusalConnections {
			rawconn.SelectBBR(accepted)
			return c, nil
		}
		c.Close()
	}
}

// connection counts toward its listener's limit until it is closed.
type connection struct {
	rawconn.Conn
	listener       *limitedListener
	isOverLimit    bool
	isClosed       atomic.Bool
	holdsSetUpSlot atomic.Bool
}

// CloseWrite lets net/http deliver an error response before it resets a connection with unread input.
func (c *connection) CloseWrite() error {
	if tcpConnection, ok := c.Conn.Conn.(*net.TCPConn); ok {
		return tcpConnection.CloseWrite()
	}
	return errors.ErrUnsupported
}

func (c *connection) Close() error {
	c.releaseSetUpSlot()
	if !c.isClosed.Swap(true) {
		c.listener.openCount.Add(-1)
	}
	return c.Conn.Close()
}
