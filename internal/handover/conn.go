// Package handover provides a byte stream that starts on QUIC and continues on TLS over TCP.
//
// QUIC delivers the first bytes one round trip earlier, with three times the initial congestion
// window. TCP with BBR keeps its rate under random loss, and costs less CPU and memory. So each
// direction soon ends its QUIC stream and continues on a TCP connection that has joined meanwhile,
// and the receiver reads one after the other. See journal/transport.md.
package handover

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/rawconn"
)

// After the join, a client writes to TCP at once, and a server after serverHandoverDelay, in which a fast
// link finishes a catch-up on QUIC.
const serverHandoverDelay = 100 * time.Millisecond

// Conn is the stream. It implements net.Conn, except that a write timeout is final.
type Conn struct {
	localAddress, remoteAddress net.Addr
	isClient                    bool
	// joinEnded is closed when the join has succeeded or failed, handoverDue only once tcp is set, and closed by Close.
	joinEnded, handoverDue, closed chan struct{}

	// A leg is nil once its direction has left QUIC.
	readMutex, writeMutex sync.Mutex
	readLeg, writeLeg     *quicLeg

	mutex sync.Mutex
	// leg is nil once the QUIC connection has ended, and tcp until the join.
	leg                         *quicLeg
	tcp                         net.Conn
	readDeadline, writeDeadline time.Time
}

// newConn returns a stream on leg, for which the caller must call runLeg.
func newConn(leg *quicLeg, isClient bool) *Conn {
	return &Conn{
		localAddress: leg.session.LocalAddr(), remoteAddress: leg.session.RemoteAddr(), isClient: isClient,
		joinEnded: make(chan struct{}), handoverDue: make(chan struct{}), closed: make(chan struct{}),
		leg: leg, readLeg: leg, writeLeg: leg,
	}
}

// runLeg returns when the QUIC connection has ended, and tells whether all of the peer's bytes arrived on it.
func (c *Conn) runLeg(leg *quicLeg) (isComplete bool) {
	isComplete = leg.run(c.isClient, c.closed, &c.readMutex)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.leg = nil
	return isComplete
}

// attach makes tcp the continuation of c, unless c is closed.
func (c *Conn) attach(tcp net.Conn) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if notify.IsClosed(c.closed) {
		return false
	}
	c.tcp = tcp
	_, _ = tcp.SetReadDeadline(c.readDeadline), tcp.SetWriteDeadline(c.writeDeadline) // Read and Write report a closed connection.
	return true
}

// endJoin lets writes move to the attached connection, if there is one. It must not be called twice.
func (c *Conn) endJoin() {
	close(c.joinEnded)
	switch {
	case c.getTCP() == nil:
	case c.isClient:
		c.handOver()
	default:
		time.AfterFunc(serverHandoverDelay, c.handOver)
	}
}

// handOver moves writes to TCP, including the rest of one that is blocked.
func (c *Conn) handOver() {
	close(c.handoverDue)
	c.endQUICWrites()
}

func (c *Conn) endQUICWrites() {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.endQUICWritesLocked()
}

func (c *Conn) endQUICWritesLocked() {
	if c.writeLeg != nil {
		close(c.writeLeg.chunks)
		c.writeLeg = nil
	}
}

func (c *Conn) getTCP() net.Conn {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.tcp
}

func (c *Conn) Read(buffer []byte) (int, error) {
	c.readMutex.Lock()
	defer c.readMutex.Unlock()
	if notify.IsClosed(c.closed) {
		return 0, net.ErrClosed
	}
	if leg := c.readLeg; leg != nil {
		leg.isReading.Store(true)
		count, err := leg.stream.Read(buffer)
		leg.isReading.Store(false)
		if !errors.Is(err, io.EOF) {
			return count, c.replaceErrorIfClosed(err)
		}
		close(leg.readEnded)
		c.readLeg = nil
		if count > 0 {
			return count, nil
		}
	}
	if err := c.waitForJoin(); err != nil {
		return 0, err
	}
	if tcp := c.getTCP(); tcp != nil {
		return tcp.Read(buffer)
	}
	return 0, io.EOF
}

// replaceErrorIfClosed hides the timeout with which Close interrupts a read.
func (c *Conn) replaceErrorIfClosed(err error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err != nil && notify.IsClosed(c.closed) {
		return net.ErrClosed
	}
	return err
}

// waitForJoin is for a client, which may see the end of the QUIC stream before the join's confirmation.
func (c *Conn) waitForJoin() error {
	if !c.isClient || notify.IsClosed(c.joinEnded) {
		return nil
	}
	var timeout <-chan time.Time
	c.mutex.Lock()
	if !c.readDeadline.IsZero() {
		timeout = time.After(time.Until(c.readDeadline))
	}
	c.mutex.Unlock()
	select {
	case <-c.joinEnded:
		return nil
	case <-c.closed:
		return net.ErrClosed
	case <-timeout:
		return os.ErrDeadlineExceeded
	}
}

func (c *Conn) Write(data []byte) (count int, err error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	for c.writeLeg != nil && count < len(data) {
		leg, chunk := c.writeLeg, data[count:min(count+chunkBytes, len(data))]
		select {
		case leg.chunks <- bytes.Clone(chunk):
			count += len(chunk)
		case <-c.handoverDue:
			c.endQUICWritesLocked()
		case <-leg.writeFailure.Done():
			return count, leg.writeFailure.Err()
		case <-c.closed:
			return count, net.ErrClosed
		}
	}
	if count == len(data) {
		return count, nil
	} else if notify.IsClosed(c.closed) {
		return count, net.ErrClosed
	}
	tcpCount, err := c.getTCP().Write(data[count:])
	return count + tcpCount, err
}

// Close does not wait for the peer. What was written is still delivered, on QUIC for up to lingerTimeout.
func (c *Conn) Close() (err error) {
	c.mutex.Lock()
	if !notify.IsClosed(c.closed) {
		if c.leg != nil {
			_ = c.leg.stream.SetReadDeadline(time.Unix(1, 0))
		}
		close(c.closed)
		if c.tcp != nil {
			err = rawconn.Find(c.tcp).Close() // The closing alert of TLS could block.
		}
	}
	c.mutex.Unlock()
	c.endQUICWrites()
	return err
}

// LocalAddr returns that of the QUIC connection.
func (c *Conn) LocalAddr() net.Addr { return c.localAddress }

// RemoteAddr returns that of the QUIC connection.
func (c *Conn) RemoteAddr() net.Addr { return c.remoteAddress }

// SetDeadline implements net.Conn.
func (c *Conn) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

// SetReadDeadline implements net.Conn.
func (c *Conn) SetReadDeadline(deadline time.Time) error {
	return c.setDeadline(&c.readDeadline, deadline, deadlineSetter.SetReadDeadline)
}

// SetWriteDeadline implements net.Conn.
func (c *Conn) SetWriteDeadline(deadline time.Time) error {
	return c.setDeadline(&c.writeDeadline, deadline, deadlineSetter.SetWriteDeadline)
}

type deadlineSetter interface {
	SetReadDeadline(time.Time) error
	SetWriteDeadline(time.Time) error
}

func (c *Conn) setDeadline(field *time.Time, deadline time.Time, set func(deadlineSetter, time.Time) error) (err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if notify.IsClosed(c.closed) {
		return net.ErrClosed
	}
	*field = deadline
	if c.leg != nil {
		err = set(c.leg.stream, deadline)
	}
	if c.tcp != nil {
		err = set(c.tcp, deadline)
	}
	return err
}

// GetContinuation returns the connection below TLS once it has joined, or nil. See rawconn.Conn.
func (c *Conn) GetContinuation() *rawconn.Conn {
	if tcp := c.getTCP(); tcp != nil {
		return rawconn.Find(tcp)
	}
	return nil
}
