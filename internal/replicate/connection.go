package replicate

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/rawconn"
)

// ErrStalled tells that the peer sent nothing, not even a heartbeat, within the timeout.
var ErrStalled = errors.New("connection stalled")

var errWrite = errors.New("write sync frame")

const (
	idleTimeout = 50 * time.Second

	// The peer must accept writeChunkBytes within writeTimeout.
	writeChunkBytes = 160 << 10
	writeTimeout    = 2 * time.Minute
	closeTimeout    = time.Second

	// maxBufferedBytes bounds the frames that wait for a flush.
	maxBufferedBytes = 48 << 10
)

// connection reads and writes messages. One goroutine may read while any number write.
type connection struct {
	conn     net.Conn
	engine   *Engine
	blobs    *blob.Store
	compress bool
	// sendsReasonCodes is set once the peer has announced protocol.CapabilityVersion6.
	sendsReasonCodes atomic.Bool

	// writeLock guards buffered, the frames that are not flushed yet, which is nil if there are none.
	writeLock chan struct{}
	buffered  *protocol.Buffer

	// writeLock guards localClock. peerClock belongs to the reader.
	localClock, peerClock sendClock
	// These are the callbacks of Options, from the end of the handshake. writeLock guards the first.
	issueSequenceProof func() *protocol.SequenceProof
	onSequenceProof    func(*protocol.SequenceProof)

	// unreadBytes precedes the bytes of conn.
	unreadBytes []byte

	readTimeout atomic.Int64
	heartbeater heartbeater
	// monitor is nil except in the session of a Client.
	monitor *silenceMonitor

	bytesRead, bytesWritten atomic.Int64
}

func newConnection(engine *Engine, blobs *blob.Store, compress bool) *connection {
	c := &connection{engine: engine, blobs: blobs, compress: compress, writeLock: make(chan struct{}, 1)}
	c.readTimeout.Store(int64(idleTimeout))
	c.heartbeater.interval = longHeartbeatInterval
	return c
}

// Read implements io.Reader. The timeout counts only time spent waiting for the peer.
func (c *connection) Read(buffer []byte) (int, error) {
	if count := copy(buffer, c.unreadBytes); count > 0 {
		c.unreadBytes = c.unreadBytes[count:]
		c.bytesRead.Add(int64(count))
		return count, nil
	}
	timeout := time.Duration(c.readTimeout.Load())
	// A closed connection may refuse the deadline; Read then reports the actual cause.
	_ = c.conn.SetReadDeadline(time.Now().Add(timeout))
	// TLS and WebSocket return only whole records and buffers, which a slow link takes longer to fill.
	rawconn.Find(c.conn).SetReadTimeout(timeout)
	c.monitor.beginRead()
	count, err := c.conn.Read(buffer)
	c.monitor.endRead()
	c.bytesRead.Add(int64(count))
	if errors.Is(err, os.ErrDeadlineExceeded) {
		err = fmt.Errorf("%w: nothing received for %v", ErrStalled, timeout)
	}
	return count, err
}

// readMessage passes the next message to handle. A large frame arrives in memory if
// Engine.arrivingFrames has room, and otherwise on disk. It is charged to Engine.largeFrames only
// from its last byte until handle returns, so no session waits for another's slow link.
func (c *connection) readMessage(ctx context.Context, handle func(message protocol.Message, isLarge bool) error) error {
	header, err := protocol.ReadHeader(c)
	if err != nil {
		return err
	}
	h := &c.heartbeater
	h.update(func() { h.frameTime = time.Now() })
	defer h.update(func() { h.frameTime = time.Time{} })
	isLarge := header.MemoryBytes() > largeFrameBytes
	handlePayload := func(payload io.Reader) error {
		if isLarge {
			if err := c.engine.largeFrames.Acquire(ctx, header.MemoryBytes()); err != nil {
				return err
			}
			defer c.engine.largeFrames.Release(header.MemoryBytes())
		}
		message, err := c.engine.framer.ReadMessage(payload, header)
		if err != nil {
			return err
		}
		// Both are prefixes of the next frame, and do not count in the schedule of heartbeats.
		if sendTime, isSendTime := message.(*protocol.SendTime); isSendTime && !c.peerClock.origin.IsZero() {
			c.peerClock.recordMessage(sendTime, time.Now())
			return nil
		}
		if proof, isProof := message.(*protocol.SequenceProof); isProof && c.onSequenceProof != nil {
			c.onSequenceProof(proof)
			return nil
		}
		h.recordMessage(message)
		c.monitor.recordMessage(message)
		return handle(message, isLarge)
	}
	if !isLarge {
		return handlePayload(c)
	}
	payload := io.LimitReader(c, header.PayloadBytes())
	if !c.engine.arrivingFrames.TryAcquire(header.PayloadBytes()) {
		return c.blobs.Spool(payload, handlePayload)
	}
	defer c.engine.arrivingFrames.Release(header.PayloadBytes())
	received := bytes.NewBuffer(make([]byte, 0, header.PayloadBytes()+bytes.MinRead))
	if _, err := received.ReadFrom(payload); err != nil {
		return err
	}
	return handlePayload(received)
}

// encodeFrame returns a pooled buffer, which writeFrame recycles.
func (c *connection) encodeFrame(message protocol.Message) (*protocol.Buffer, error) {
	if !c.sendsReasonCodes.Load() {
		message = protocol.OmitReasonCodes(message)
	}
	// Attachments are mostly compressed already.
	chunk, isChunk := message.(*protocol.Chunk)
	compress := c.compress && (!isChunk || len(chunk.Bodies) > 0)
	frame := c.engine.framer.GetBuffer()
	var err error
	frame.Data, err = c.engine.framer.AppendFrame(frame.Data, message, compress)
	return frame, err
}

// writeFrame buffers a small frame until the next flush, so that it shares a packet and a system
// call with those that follow.
func (c *connection) writeFrame(frame *protocol.Buffer, isHeartbeat bool) error {
	c.writeLock <- struct{}{}
	defer func() { <-c.writeLock }()
	c.heartbeater.update(func() { c.heartbeater.recordFrame(isHeartbeat) })
	if sendTime := c.localClock.takeDueMessage(time.Now()); sendTime != nil {
		if err := c.bufferPrefixLocked(sendTime); err != nil {
			return err
		}
	}
	if c.issueSequenceProof != nil && !isHeartbeat {
		if proof := c.issueSequenceProof(); proof != nil {
			if err := c.bufferPrefixLocked(proof); err != nil {
				return err
			}
		}
	}
	return c.bufferFrameLocked(frame)
}

func (c *connection) bufferPrefixLocked(message protocol.Message) error {
	prefix, err := c.encodeFrame(message)
	if err != nil {
		return err
	}
	return c.bufferFrameLocked(prefix)
}

func (c *connection) bufferFrameLocked(frame *protocol.Buffer) error {
	c.bytesWritten.Add(int64(len(frame.Data)))
	if c.buffered != nil && len(frame.Data) < maxBufferedBytes {
		c.buffered.Data = append(c.buffered.Data, frame.Data...)
		c.engine.framer.PutBuffer(frame)
	} else {
		if err := c.flushLocked(); err != nil {
			return err
		}
		c.buffered = frame
	}
	if len(c.buffered.Data) < maxBufferedBytes {
		return nil
	}
	return c.flushLocked()
}

func (c *connection) flush() error {
	c.writeLock <- struct{}{}
	defer func() { <-c.writeLock }()
	return c.flushLocked()
}

func (c *connection) flushLocked() error {
	frames := c.buffered
	if frames == nil {
		return nil
	}
	c.buffered = nil
	defer c.engine.framer.PutBuffer(frames)
	for chunk := range slices.Chunk(frames.Data, writeChunkBytes) {
		c.heartbeater.beginWrite()
		c.monitor.recordWrite()
		_ = c.conn.SetWriteDeadline(time.Now().Add(writeTimeout))
		if _, err := c.conn.Write(chunk); err != nil {
			return fmt.Errorf("%w: %w", errWrite, err)
		}
		c.heartbeater.endWrite()
	}
	return nil
}

func (c *connection) writeMessage(message protocol.Message) error {
	frame, err := c.encodeFrame(message)
	if err != nil {
		return err
	}
	switch message.(type) {
	case *protocol.Offers, *protocol.Changes:
		c.monitor.expectAnswer()
	}
	_, isHeartbeat := message.(*protocol.Heartbeat)
	return c.writeFrame(frame, isHeartbeat)
}

func (c *connection) writeAndFlush(message protocol.Message) error {
	if err := c.writeMessage(message); err != nil {
		return err
	}
	return c.flush()
}

// close sends reason, unless it is nil or the peer does not accept it within closeTimeout,
// and closes the connection.
func (c *connection) close(reason *protocol.Close) {
	c.heartbeater.stop()
	defer c.heartbeater.callbacks.Wait()
	if reason != nil {
		timer := time.AfterFunc(closeTimeout, func() { _ = c.conn.Close() })
		defer timer.Stop()
		_ = c.writeAndFlush(reason)
	}
	_ = c.conn.Close()
}
