package node_test

import (
	"context"
	"net"
	"sync/atomic"
	"time"
)

// unreliableLink delays and resets connections. Like socket and proxy buffers, it accepts far more than it delivers.
type unreliableLink struct {
	bytesPerSecond int
	roundTrip      time.Duration
	// budgetBytes, unless 0, resets a connection that has delivered this much in both directions together.
	budgetBytes  int64
	onConnection func()

	connectionCount, deliveredBytes atomic.Int64
}

// relayConnection returns a connection that reaches server through the link.
func (l *unreliableLink) relayConnection(server net.Conn) net.Conn {
	l.connectionCount.Add(1)
	if l.onConnection != nil {
		l.onConnection()
	}
	client, relay := net.Pipe()
	ctx, reset := context.WithCancel(context.Background())
	context.AfterFunc(ctx, func() { _, _ = relay.Close(), server.Close() })
	usedBytes := new(atomic.Int64)
	go func() { defer reset(); l.copyStream(ctx, server, relay, usedBytes) }()
	go func() { defer reset(); l.copyStream(ctx, relay, server, usedBytes) }()
	return client
}

func (l *unreliableLink) copyStream(ctx context.Context, destination, source net.Conn, usedBytes *atomic.Int64) {
	const packetBytes, bufferedPacketCount = 1400, 2000
	type packet struct {
		content     []byte
		arrivalTime time.Time
	}
	packets := make(chan packet, bufferedPacketCount)
	go func() {
		defer close(packets)
		for freeTime := time.Now(); ; {
			content := make([]byte, packetBytes)
			count, err := source.Read(content)
			if err != nil {
				return
			}
			freeTime = time.Now().Add(max(0, time.Until(freeTime)) + time.Duration(count)*time.Second/time.Duration(l.bytesPerSecond))
			select {
			case packets <- packet{content[:count], freeTime.Add(l.roundTrip / 2)}:
			case <-ctx.Done():
			}
		}
	}()
	for p := range packets {
		select {
		case <-time.After(time.Until(p.arrivalTime)):
		case <-ctx.Done():
			return
		}
		if l.budgetBytes > 0 && usedBytes.Add(int64(len(p.content))) > l.budgetBytes {
			return
		}
		l.deliveredBytes.Add(int64(len(p.content)))
		if _, err := destination.Write(p.content); err != nil {
			return
		}
	}
}
