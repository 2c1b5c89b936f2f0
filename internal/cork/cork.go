// Package cork joins the writes to a connection into one system call. It sits below TLS, which
// otherwise writes each record of at most 16 KiB by itself.
package cork

import (
	"bytes"
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// Conn passes writes through, except between Cork and Uncork. It holds no buffer otherwise.
type Conn struct {
	net.Conn

	mutex   sync.Mutex
	pending *bytes.Buffer // nil unless corked

	readTimeout atomic.Int64
}

// SetReadTimeout makes the arrival of any byte move the read deadline to timeout after it.
func (c *Conn) SetReadTimeout(timeout time.Duration) { c.readTimeout.Store(int64(timeout)) }

func (c *Conn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if timeout := time.Duration(c.readTimeout.Load()); timeout > 0 && err == nil {
		_ = c.SetReadDeadline(time.Now().Add(timeout)) // The next Read reports a closed connection.
	}
	return count, err
}

// Cork buffers later writes, without a limit, until Uncork.
func (c *Conn) Cork() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pending == nil {
		c.pending, _ = buffers.Get().(*bytes.Buffer)
	}
}

// Uncork writes what was buffered.
func (c *Conn) Uncork() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pending == nil {
		return nil
	}
	_, err := c.pending.WriteTo(c.Conn)
	c.pending.Reset()
	buffers.Put(c.pending)
	c.pending = nil
	return err
}

func (c *Conn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pending != nil {
		return c.pending.Write(data)
	}
	return c.Conn.Write(data)
}

// getConn lets Find recognize a type that embeds Conn.
func (c *Conn) getConn() *Conn { return c }

// Find returns the Conn below the TLS layers of conn. If there is none, corking the result has
// no effect on conn, but its deadlines and Close still apply.
func Find(conn net.Conn) *Conn {
	switch c := conn.(type) {
	case *tls.Conn:
		return Find(c.NetConn())
	case interface{ getConn() *Conn }:
		return c.getConn()
	}
	return &Conn{Conn: conn}
}

// Dial is net.Dialer.DialContext for a Conn.
func Dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return &Conn{Conn: conn}, nil
}
