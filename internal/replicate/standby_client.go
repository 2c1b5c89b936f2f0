package replicate

import (
	"cmp"
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/portmere/coppice/internal/backoff"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/replicate/transport"
)

const (
	// A client pings its standby with the first write of its session after standbyPingInterval, so that the ping wakes no
	// radio. A session writes at least once in longHeartbeatInterval.
	standbyPingInterval = 30 * time.Second
	standbyTimeout      = 2 * (standbyPingInterval + longHeartbeatInterval)
)

// standbyDelays precedes each attempt to open a standby. It doubles after failures, and after moves within failBackDelay
// of each other, which bounds how often a client can alternate between two servers.
var standbyDelays = backoff.Backoff{Min: time.Second, Max: failBackDelay / 2}

var errStandbyClosed = errors.New("the standby connection has ended")

// A standby is an authenticated connection to a second hub, on which a session can start in one round trip.
type standby struct {
	serverIndex int
	connection  *connection
	// statuses receives each StandbyStatus. pingMutex, a channel of one, pairs them with pings.
	statuses  chan *protocol.Standby
	pingMutex chan struct{}
	// isOverdue tells that a comparison has given up waiting for a status.
	isSlow, isOverdue atomic.Bool
	// ended is closed when the reader has returned. isPromoted is set before that.
	ended      chan struct{}
	isPromoted bool
}

// standbySlot holds the standby of a Client, which outlasts the session that opened it until the next one starts.
type standbySlot struct {
	current atomic.Pointer[standby]
	// suspicions reports an alert, a late acknowledgement, or that the session's server calls itself slow.
	suspicions chan struct{}
	readers    sync.WaitGroup
	// moveCount counts the moves before moveTime that followed each other within failBackDelay.
	moveCount int
	moveTime  time.Time
}

func (b *standby) close() { _ = b.connection.conn.Close() } // The reader reports the end.

// close releases the standby, if there is one.
func (l *standbySlot) close() {
	if b := l.current.Swap(nil); b != nil {
		b.close()
	}
}

func (l *standbySlot) recordMove() {
	l.moveCount, l.moveTime = l.countRecentMoves()+1, time.Now()
}

func (l *standbySlot) countRecentMoves() int {
	if time.Since(l.moveTime) > failBackDelay {
		return 0
	}
	return l.moveCount
}

// isSlow tells that the standby's server has last called itself slow.
func (l *standbySlot) isSlow() bool {
	b := l.current.Load()
	return b != nil && b.isSlow.Load()
}

// maintainStandby keeps a standby open while s runs, if its server offers that. delayIndex selects the first of
// standbyDelays, and jitterFraction is in [0, 1).
func (c *Client) maintainStandby(ctx context.Context, s *session, serverIndex, delayIndex int, jitterFraction float64) {
	monitor := s.connection.monitor
	if waitUntilClosed(ctx, monitor.standbyOffered) != nil {
		return
	}
	for ; ; delayIndex++ {
		delay := standbyDelays.ComputeDelay(delayIndex)
		if !notify.Sleep(ctx, delay+time.Duration(jitterFraction*float64(max(delay, 2*monitor.getReconnectWindow())))) {
			return
		}
		for _, index := range c.listServersFrom(serverIndex)[1:] {
			if time.Now().Before(c.dialer.deferrals[index].endTime) {
				continue
			}
			if b, err := c.openStandby(ctx, s, index); err == nil {
				openTime := time.Now()
				if c.useStandby(ctx, s, b, jitterFraction); time.Since(openTime) > standbyDelays.Max {
					delayIndex = -1
				}
				break
			}
		}
	}
}

// useStandby returns when b or ctx has ended.
func (c *Client) useStandby(ctx context.Context, s *session, b *standby, jitterFraction float64) {
	syncing, stopSyncs := context.WithCancel(ctx)
	var syncs sync.WaitGroup
	if c.NewStandbyClient != nil {
		syncs.Go(func() { c.runStandbySyncs(syncing, s, b, jitterFraction) })
	}
	b.sendKeepalives(ctx, s.connection.monitor.writes)
	stopSyncs()
	syncs.Wait()
	if ctx.Err() == nil {
		c.serverStates[b.serverIndex].syncedSequence = 0 // The server may have lost its disk.
	}
}

func (c *Client) openStandby(ctx context.Context, s *session, serverIndex int) (*standby, error) {
	ctx, cancel := context.WithTimeout(ctx, singleTimeout)
	defer cancel()
	dialed, err := c.Servers[serverIndex].Connect(ctx)
	if err != nil {
		return nil, err
	}
	b := &standby{serverIndex: serverIndex, statuses: make(chan *protocol.Standby, 1), pingMutex: make(chan struct{}, 1), ended: make(chan struct{})}
	b.connection = newConnection(c.Engine, s.database.Blobs(), false)
	b.connection.readTimeout.Store(int64(standbyTimeout))
	if b.connection.conn, err = dialed.Upgrade(ctx, transport.EarlyData{}); err != nil {
		return nil, err
	}
	slot := c.standby
	slot.readers.Go(func() {
		b.readMessages(slot.suspicions)
		slot.current.CompareAndSwap(b, nil)
	})
	if _, err := b.request(ctx, &protocol.Standby{Kind: protocol.StandbyOpen, PeerName: s.peer.Name, Channels: s.local.RequestedChannels}); err != nil {
		b.close()
		return nil, err
	}
	slot.current.Store(b)
	s.countEvent(EventStandby)
	return b, nil
}

func (b *standby) readMessages(suspicions chan struct{}) {
	defer close(b.ended)
	for {
		m, err := b.connection.readStandbyMessage(context.Background(), protocol.StandbyStatus, protocol.StandbyAlert, protocol.StandbyPromoted)
		if err != nil {
			b.close()
			return
		}
		b.isSlow.Store(m.IsSlow)
		switch m.Kind {
		case protocol.StandbyPromoted:
			b.isPromoted = true
			return
		case protocol.StandbyAlert:
			notify.Send(suspicions)
		default:
			if b.isOverdue.Swap(false) {
				notify.Send(suspicions)
			}
			select {
			case b.statuses <- m:
			default:
			}
		}
	}
}

// sendKeepalives returns when b or ctx has ended.
func (b *standby) sendKeepalives(ctx context.Context, writes <-chan struct{}) {
	for pingTime := time.Now(); ; {
		select {
		case <-writes:
		case <-b.ended:
			return
		case <-ctx.Done():
			return
		}
		if time.Since(pingTime) >= standbyPingInterval {
			pingTime = time.Now()
			if _, err := b.ping(ctx, protocol.StandbyPing, singleTimeout); err != nil && ctx.Err() == nil {
				b.close()
			}
		}
	}
}

func (b *standby) ping(ctx context.Context, kind protocol.StandbyKind, timeout time.Duration) (*protocol.Standby, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return b.request(ctx, &protocol.Standby{Kind: kind})
}

// request returns a status that has arrived after the call.
func (b *standby) request(ctx context.Context, m *protocol.Standby) (status *protocol.Standby, err error) {
	select {
	case b.pingMutex <- struct{}{}:
		defer func() { <-b.pingMutex }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	select {
	case <-b.statuses: // It answers an abandoned ping.
	default:
	}
	// A write blocks only if the server has stopped reading.
	stop := context.AfterFunc(ctx, b.close)
	err = b.connection.writeAndFlush(m)
	if stop(); err != nil {
		return nil, err
	}
	select {
	case status = <-b.statuses:
		return status, nil
	case <-b.ended:
		return nil, errStandbyClosed
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// takeConnection empties the slot, and returns the connection whose upgrade promotes b.
func (l *standbySlot) takeConnection(b *standby) (_ transport.Connection, isTaken bool) {
	if !l.current.CompareAndSwap(b, nil) {
		return transport.Connection{}, false
	}
	return transport.Connection{Close: b.connection.conn.Close, Upgrade: b.promote, DeliversHello: true}, true
}

func (b *standby) promote(ctx context.Context, earlyData transport.EarlyData) (net.Conn, error) {
	c := b.connection
	stop := context.AfterFunc(ctx, b.close)
	frame, err := c.encodeFrame(&protocol.Standby{Kind: protocol.StandbyPromote})
	if err == nil {
		frame.Data = slices.Concat(frame.Data, earlyData.Preface, earlyData.Hello)
		err = cmp.Or(c.writeFrame(frame, false), c.flush())
	}
	if err != nil {
		b.close()
	}
	<-b.ended
	if !stop() || !b.isPromoted {
		b.close()
		return nil, cmp.Or(context.Cause(ctx), err, errStandbyClosed)
	}
	return c.conn, nil
}

// connect is Server.Connect, except that it takes a standby to that server which answers within timeout.
func (l *standbySlot) connect(ctx context.Context, server Server, serverIndex int, timeout time.Duration) (transport.Connection, error) {
	if b := l.current.Load(); b != nil && b.serverIndex == serverIndex {
		if _, err := b.ping(ctx, protocol.StandbyPing, timeout); err == nil {
			if connection, isTaken := l.takeConnection(b); isTaken {
				return connection, nil
			}
		} else if ctx.Err() == nil {
			b.close()
		}
	}
	return server.Connect(ctx)
}
