package simnet

import (
	"io"
	"net"
	"os"
	"slices"
	"syscall"
	"time"
)

// packetBytes bounds a segment under a Budget, so that a reset loses only what the link has not transmitted.
const packetBytes = 1400

// minSegmentsPerSecond splits a large write on a slow link, which the reader would otherwise see as silence until its last byte.
const minSegmentsPerSecond = 10

type segment struct {
	data        []byte
	arrivalTime time.Time
}

// stream is one direction of a connection.
type stream struct {
	segments       []segment
	bufferedBytes  int
	busyUntil      time.Time // when the link finishes transmitting the last segment
	stalledUntil   time.Time
	isLost         bool  // half-open: nothing arrives any more, not even the end of the stream
	endErr         error // returned by Read after the last segment
	remainingBytes int   // bytes until the connection is reset; 0 = unlimited
}

// Conn is one end of a connection. It implements net.Conn.
type Conn struct {
	host          *Host
	peer          *Conn
	latency       time.Duration
	inbound       stream
	readBudget    int   // bytes to read until the connection is reset; 0 = unlimited
	err           error // non-nil once this end is unusable
	readDeadline  time.Time
	writeDeadline time.Time
	changed       chan struct{} // closed and replaced on each change; nil if nobody waits
	writeLock     chan struct{} // keeps the bytes of one Write contiguous
}

func newConn(host *Host, latency time.Duration) *Conn {
	return &Conn{host: host, latency: latency, writeLock: make(chan struct{}, 1)}
}

func (c *Conn) notifyBothEnds() {
	for _, end := range [...]*Conn{c, c.peer} {
		if end.changed != nil {
			close(end.changed)
			end.changed = nil
		}
	}
}

// waitForChange releases the network's mutex until c changes or the earliest non-zero wakeTime.
func (c *Conn) waitForChange(wakeTimes ...time.Time) {
	if c.changed == nil {
		c.changed = make(chan struct{})
	}
	changed := c.changed
	c.host.network.mutex.Unlock()
	defer c.host.network.mutex.Lock()
	var timeout <-chan time.Time
	if wakeTimes = slices.DeleteFunc(wakeTimes, time.Time.IsZero); len(wakeTimes) > 0 {
		timer := time.NewTimer(time.Until(slices.MinFunc(wakeTimes, time.Time.Compare)))
		defer timer.Stop()
		timeout = timer.C
	}
	select {
	case <-changed:
	case <-timeout:
	}
}

func (c *Conn) checkUsable(deadline time.Time) error {
	if c.err == nil && !deadline.IsZero() && !time.Now().Before(deadline) {
		return os.ErrDeadlineExceeded
	}
	return c.err
}

func (c *Conn) isInboundBlocked() bool {
	return c.inbound.isLost || c.host.network.blockCounts[route{c.peer.host.name, c.host.name}] > 0
}

func getLatest(first, second time.Time) time.Time {
	if first.After(second) {
		return first
	}
	return second
}

// Read returns at most one segment.
func (c *Conn) Read(buffer []byte) (int, error) {
	c.host.network.mutex.Lock()
	defer c.host.network.mutex.Unlock()
	in := &c.inbound
	for {
		if err := c.checkUsable(c.readDeadline); err != nil {
			return 0, err
		}
		if c.isInboundBlocked() || len(in.segments) == 0 && in.endErr == nil {
			c.waitForChange(c.readDeadline)
			continue
		}
		if len(in.segments) == 0 {
			return 0, in.endErr
		}
		head := &in.segments[0]
		if arrivalTime := getLatest(head.arrivalTime, in.stalledUntil); time.Now().Before(arrivalTime) {
			c.waitForChange(c.readDeadline, arrivalTime)
			continue
		}
		byteCount := copy(buffer, head.data)
		if c.readBudget > 0 {
			byteCount = min(byteCount, c.readBudget)
			c.readBudget -= byteCount
			if c.readBudget == 0 {
				c.err, c.peer.err = syscall.ECONNRESET, syscall.ECONNRESET
			}
		}
		head.data = head.data[byteCount:]
		if len(head.data) == 0 {
			in.segments = in.segments[1:]
		}
		in.bufferedBytes -= byteCount
		c.notifyBothEnds()
		return byteCount, nil
	}
}

// Write blocks while the peer has WindowBytes unread.
func (c *Conn) Write(data []byte) (int, error) {
	c.writeLock <- struct{}{}
	defer func() { <-c.writeLock }()
	network := c.host.network
	network.mutex.Lock()
	defer network.mutex.Unlock()
	out := &c.peer.inbound
	writtenBytes := 0
	for writtenBytes < len(data) {
		if err := c.checkUsable(c.writeDeadline); err != nil {
			return writtenBytes, err
		}
		if out.endErr != nil {
			return writtenBytes, syscall.EPIPE
		}
		byteCount := min(len(data)-writtenBytes, network.options.WindowBytes-out.bufferedBytes)
		if byteCount == 0 {
			if c.inbound.endErr != nil && !c.isInboundBlocked() {
				return writtenBytes, syscall.EPIPE
			}
			c.waitForChange(c.writeDeadline)
			continue
		}
		if network.options.Budget != (Budget{}) {
			byteCount = min(byteCount, packetBytes)
		} else if rate := network.options.BytesPerSecond; rate > 0 {
			byteCount = min(byteCount, max(packetBytes, rate/minSegmentsPerSecond))
		}
		if out.remainingBytes > 0 {
			byteCount = min(byteCount, out.remainingBytes)
			out.remainingBytes -= byteCount
			if out.remainingBytes == 0 {
				out.endErr, c.inbound.endErr = syscall.ECONNRESET, syscall.ECONNRESET
			}
		}
		out.busyUntil = getLatest(out.busyUntil, time.Now())
		if rate := network.options.BytesPerSecond; rate > 0 {
			out.busyUntil = out.busyUntil.Add(time.Duration(byteCount) * time.Second / time.Duration(rate))
		}
		out.segments = append(out.segments, segment{slices.Clone(data[writtenBytes:][:byteCount]), out.busyUntil.Add(c.latency)})
		out.bufferedBytes += byteCount
		writtenBytes += byteCount
		c.notifyBothEnds()
	}
	return writtenBytes, nil
}

// update runs change under the network's mutex and wakes both ends.
func (c *Conn) update(change func()) {
	c.host.network.mutex.Lock()
	defer c.host.network.mutex.Unlock()
	change()
	c.notifyBothEnds()
}

// Close ends both directions. The peer reads what was already written, then io.EOF.
func (c *Conn) Close() error {
	c.update(func() {
		if c.err == nil && c.peer.inbound.endErr == nil {
			c.peer.inbound.endErr = io.EOF
		}
		c.err = net.ErrClosed
	})
	return nil
}

// Reset fails both ends at once and discards the bytes in flight.
func (c *Conn) Reset() {
	c.update(func() { c.err, c.peer.err = syscall.ECONNRESET, syscall.ECONNRESET })
}

// Stall delays all bytes towards this end by duration.
func (c *Conn) Stall(duration time.Duration) {
	c.update(func() { c.inbound.stalledUntil = time.Now().Add(duration) })
}

// MakeHalfOpen discards all bytes towards this end permanently, without an error.
// If failsPeer is set, the peer's end fails, and this end is not told.
func (c *Conn) MakeHalfOpen(failsPeer bool) {
	c.update(func() {
		c.inbound.isLost = true
		if failsPeer {
			c.peer.err = syscall.ECONNRESET
		}
	})
}

// Silence discards all bytes in both directions permanently, and tells neither end.
func (c *Conn) Silence() {
	c.update(func() { c.inbound.isLost, c.peer.inbound.isLost = true, true })
}

// SetDeadline implements net.Conn.
func (c *Conn) SetDeadline(deadline time.Time) error {
	c.update(func() { c.readDeadline, c.writeDeadline = deadline, deadline })
	return nil
}

// SetReadDeadline implements net.Conn.
func (c *Conn) SetReadDeadline(deadline time.Time) error {
	c.update(func() { c.readDeadline = deadline })
	return nil
}

// SetWriteDeadline implements net.Conn.
func (c *Conn) SetWriteDeadline(deadline time.Time) error {
	c.update(func() { c.writeDeadline = deadline })
	return nil
}

// LocalAddr implements net.Conn.
func (c *Conn) LocalAddr() net.Addr { return &net.UnixAddr{Net: "simnet", Name: c.host.name} }

// RemoteAddr implements net.Conn.
func (c *Conn) RemoteAddr() net.Addr { return c.peer.LocalAddr() }

// String names the direction that arrives at this end.
func (c *Conn) String() string { return c.peer.host.name + "->" + c.host.name }
