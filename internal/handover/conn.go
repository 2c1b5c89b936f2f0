// Package handover provides a byte stream that starts on QUIC and continues on TLS over TCP.
//
// QUIC delivers the first bytes one round trip earlier, and with three times the initial congestion
// window. TCP with BBR keeps its rate under random loss, and costs less CPU and memory. Each
// direction ends its QUIC stream and continues on a TCP connection that has joined meanwhile, so
// the receiver reads one after the other. See journal/transport.md.
package handover

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"github.com/quic-go/quic-go"

	"github.com/portmere/coppice/internal/rawconn"
)

const (
	chunkBytes = 8 << 10
	// lingerTimeout bounds the delivery of the QUIC stream's remainder after Close.
	lingerTimeout = 15 * time.Second
)

var (
	// queuedChunkCount chunks wait for QUIC's congestion window, and fill the link while TCP is in slow start.
	QueuedChunkCount = 6
	// After the join, a direction moves to TCP once it has put quotaBytes on QUIC, or after maxHandoverDelay.
	QuotaBytes       = 88 << 10
	ClientQuotaBytes = 0
	maxHandoverDelay = time.Second
	ProbeInterval    time.Duration
	MinWindow        int
	NoJoin           = false
	DuplicateCount   = 0
	DuplicateSkip    = 0
	PacketSize       = 0
)

// Conn is the stream. One goroutine may read while others write. A write timeout is final.
type Conn struct {
	localAddress, remoteAddress net.Addr
	quotaBytes                  int
	session                     *quic.Conn
	// awaitsJoin is true for a client, which may see the QUIC stream end before the join is confirmed.
	awaitsJoin bool
	// joinEnded is closed when the join has succeeded or failed, and closed by Close.
	joinEnded, closed chan struct{}
	// readEnded is closed when no more is read from QUIC, and writeFailed after writeError is set.
	readEnded, writeFailed chan struct{}
	writeError             error
	endRead, close         func()

	writeMutex sync.Mutex
	// chunks is nil once writes go to TCP.
	chunks      chan []byte
	queuedBytes int

	mutex sync.Mutex
	// stream is nil once the QUIC connection has done its work, and tcp until the join.
	stream                      *quic.Stream
	tcp                         net.Conn
	readDeadline, writeDeadline time.Time
	readTimeout                 time.Duration
}

// newConn owns session. It calls onEnd when session is closed, with whether it delivered both directions.
func newConn(session *quic.Conn, stream *quic.Stream, isClient bool) *Conn {
	c := &Conn{
		localAddress: session.LocalAddr(), remoteAddress: session.RemoteAddr(), awaitsJoin: isClient, stream: stream, session: session,
		joinEnded: make(chan struct{}), closed: make(chan struct{}), readEnded: make(chan struct{}), writeFailed: make(chan struct{}),
		chunks: make(chan []byte, QueuedChunkCount), quotaBytes: QuotaBytes,
	}
	if isClient {
		c.quotaBytes = ClientQuotaBytes
	}
	c.endRead, c.close = sync.OnceFunc(func() { close(c.readEnded) }), sync.OnceFunc(func() { close(c.closed) })
	go c.sendChunks(session, stream, c.chunks)
	go c.closeSession(session)
	return c
}

func (c *Conn) sendChunks(session *quic.Conn, stream *quic.Stream, chunks <-chan []byte) {
	for chunk := range chunks {
		if _, c.writeError = stream.Write(chunk); c.writeError != nil {
			close(c.writeFailed)
			return
		}
	}
	_ = stream.Close() // The reader reports a failed connection.
	for index := 0; ProbeInterval > 0 && index < 20; index++ {
		if time.Sleep(ProbeInterval); session.SendDatagram(nil) != nil {
			return
		}
	}
}

// closeSession ends session when neither side reads from it any more. Closing it discards what is
// in flight, so each side announces the end of its reading with an empty unidirectional stream.
func (c *Conn) closeSession(session *quic.Conn) {
	<-c.readEnded
	if announcement, err := session.OpenUniStream(); err == nil {
		_ = announcement.Close()
	}
	ctx, cancel := context.WithCancel(session.Context())
	defer cancel()
	go func() {
		select {
		case <-c.closed:
			time.AfterFunc(lingerTimeout, cancel)
		case <-ctx.Done():
		}
	}()
	_, _ = session.AcceptUniStream(ctx)
	_ = session.CloseWithError(0, "")
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.stream = nil
}

// attach makes tcp the continuation, unless c is closed or has one.
func (c *Conn) attach(tcp net.Conn) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.tcp != nil || isClosed(c.closed) {
		return false
	}
	c.tcp = tcp
	_, _ = tcp.SetReadDeadline(c.readDeadline), tcp.SetWriteDeadline(c.writeDeadline)
	rawconn.Find(tcp).SetReadTimeout(c.readTimeout)
	return true
}

// endJoin lets writes move to the attached connection, if there is one. It must be called once at most.
func (c *Conn) endJoin() {
	close(c.joinEnded)
	if c.getTCP() != nil {
		delay := maxHandoverDelay
		if c.quotaBytes == 0 {
			delay = 0
		}
		time.AfterFunc(delay, c.endQUICWrites)
	}
}

func (c *Conn) endQUICWrites() {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.closeChunks()
}

func (c *Conn) closeChunks() {
	if c.chunks != nil {
		close(c.chunks)
		c.chunks = nil
	}
}

func (c *Conn) getTCP() net.Conn {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.tcp
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

func (c *Conn) Read(buffer []byte) (int, error) {
	c.mutex.Lock()
	stream, deadline := c.stream, c.readDeadline
	c.mutex.Unlock()
	if !isClosed(c.readEnded) {
		count, err := stream.Read(buffer)
		if !errors.Is(err, io.EOF) {
			return count, err
		}
		if c.endRead(); count > 0 {
			return count, nil
		}
	}
	if c.awaitsJoin && !isClosed(c.joinEnded) {
		var timeout <-chan time.Time
		if !deadline.IsZero() {
			timeout = time.After(time.Until(deadline))
		}
		select {
		case <-c.joinEnded:
		case <-c.closed:
		case <-timeout:
			return 0, os.ErrDeadlineExceeded
		}
	}
	if tcp := c.getTCP(); tcp != nil {
		return tcp.Read(buffer)
	}
	return 0, io.EOF
}

func (c *Conn) Write(data []byte) (count int, err error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	for joinEnded := c.joinEnded; c.chunks != nil && count < len(data); {
		if isClosed(joinEnded) {
			if c.getTCP() == nil {
				joinEnded = nil
			} else if c.queuedBytes >= c.quotaBytes || MinWindow == 0 && len(c.chunks) == cap(c.chunks) || c.session.ConnectionStats().CongestionWindow < uint64(MinWindow) {
				c.closeChunks()
				break
			} else {
				joinEnded = nil
				continue
			}
		} else if joinEnded == nil && c.getTCP() != nil && (c.queuedBytes >= c.quotaBytes || MinWindow == 0 && len(c.chunks) == cap(c.chunks) || c.session.ConnectionStats().CongestionWindow < uint64(MinWindow)) {
			c.closeChunks()
			break
		}
		chunk := bytes.Clone(data[count:min(count+chunkBytes, len(data))])
		select {
		case c.chunks <- chunk:
			count, c.queuedBytes = count+len(chunk), c.queuedBytes+len(chunk)
		case <-joinEnded:
		case <-c.writeFailed:
			return count, c.writeError
		case <-c.closed:
			return count, net.ErrClosed
		}
	}
	if count == len(data) {
		return count, nil
	}
	if isClosed(c.closed) {
		return count, net.ErrClosed
	}
	written, err := c.getTCP().Write(data[count:])
	return count + written, err
}

// Close returns at once. What was written is still delivered, on QUIC for up to lingerTimeout.
func (c *Conn) Close() (err error) {
	c.mutex.Lock()
	c.close()
	if c.stream != nil {
		_ = c.stream.SetReadDeadline(time.Unix(1, 0))
	}
	if c.tcp != nil {
		err = rawconn.Find(c.tcp).Close()
	}
	c.mutex.Unlock()
	c.endRead()
	c.endQUICWrites()
	return err
}

func (c *Conn) LocalAddr() net.Addr  { return c.localAddress }
func (c *Conn) RemoteAddr() net.Addr { return c.remoteAddress }

func (c *Conn) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

func (c *Conn) SetReadDeadline(deadline time.Time) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isClosed(c.closed) {
		return net.ErrClosed
	}
	if c.readDeadline = deadline; c.stream != nil {
		_ = c.stream.SetReadDeadline(deadline)
	}
	if c.tcp != nil {
		return c.tcp.SetReadDeadline(deadline)
	}
	return nil
}

func (c *Conn) SetWriteDeadline(deadline time.Time) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.writeDeadline = deadline; c.stream != nil {
		_ = c.stream.SetWriteDeadline(deadline)
	}
	if c.tcp != nil {
		return c.tcp.SetWriteDeadline(deadline)
	}
	return nil
}
