// Package rawconn gives access to the connection below TLS, which sees bytes arrive while a record
// is still incomplete. On a slow link, one record can take longer than the stall timeout.
package rawconn

import (
	"crypto/tls"
	"net"
	"sync/atomic"
	"time"
)

// Conn is a connection with an optional timeout between bytes.
type Conn struct {
	net.Conn
	readTimeout atomic.Int64
	arrivalTime atomic.Pointer[time.Time]
}

// SetReadTimeout makes the arrival of any byte move the read deadline to timeout after it.
func (c *Conn) SetReadTimeout(timeout time.Duration) {
	for ; c != nil; c = c.getContinuation() {
		c.readTimeout.Store(int64(timeout))
	}
}

// getContinuation returns the Conn below TLS on which a stream that started on QUIC continues, or nil.
func (c *Conn) getContinuation() *Conn {
	if stream, isStream := c.Conn.(interface{ GetContinuation() *Conn }); isStream {
		return stream.GetContinuation()
	}
	return nil
}

func (c *Conn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if timeout := time.Duration(c.readTimeout.Load()); timeout > 0 && err == nil {
		now := time.Now()
		c.arrivalTime.Store(&now)
		_ = c.SetReadDeadline(now.Add(timeout)) // The next Read reports a closed connection.
	}
	return count, err
}

// GetArrivalTime returns when the last byte since SetReadTimeout was read, or zero.
func (c *Conn) GetArrivalTime() (latest time.Time) {
	for ; c != nil; c = c.getContinuation() {
		if arrivalTime := c.arrivalTime.Load(); arrivalTime != nil && arrivalTime.After(latest) {
			latest = *arrivalTime
		}
	}
	return latest
}

// getConn lets Find recognize a type that embeds Conn.
func (c *Conn) getConn() *Conn { return c }

// Find returns the Conn below the TLS layers of conn. If there is none, SetReadTimeout on the
// result has no effect on conn, but its deadlines and Close still apply.
func Find(conn net.Conn) *Conn {
	switch c := conn.(type) {
	case *tls.Conn:
		return Find(c.NetConn())
	case interface{ getConn() *Conn }:
		return c.getConn()
	}
	return &Conn{Conn: conn}
}
