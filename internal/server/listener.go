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

// connectionLimits is shared by the listeners of a server.
type connectionLimits struct {
	maxConnections int64
	openCount      atomic.Int64
	setUpSlots     chan struct{}
	// waitingCount is the length of the queue for setUpSlots.
	waitingCount atomic.Int64
}

// limitedListener bounds the number of open connections.
type limitedListener struct {
	net.Listener
	*connectionLimits
}

func (l *limitedListener) Accept() (net.Conn, error) {
	for {
		accepted, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		openCount := l.openCount.Add(1)
		c := &connection{Conn: rawconn.Conn{Conn: accepted}, limits: l.connectionLimits, isOverLimit: openCount > l.maxConnections}
		if openCount <= l.maxConnections+refusalConnections {
			rawconn.SelectBBR(accepted)
			rawconn.LimitUnsentBytes(accepted)
			return c, nil
		}
		c.Close()
	}
}

// connection counts toward the limit until it is closed, or has joined another.
type connection struct {
	rawconn.Conn
	limits         *connectionLimits
	isOverLimit    bool
	isUncounted    atomic.Bool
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
	c.stopCounting()
	return c.Conn.Close()
}

func (c *connection) stopCounting() {
	if !c.isUncounted.Swap(true) {
		c.limits.openCount.Add(-1)
	}
}
