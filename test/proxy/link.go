package proxy

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"time"
)

// linkQueueDuration is the size of the bottleneck's buffer, in time to drain it.
const linkQueueDuration = 50 * time.Millisecond

// Profile describes the link of one connection. It models propagation delay, the TCP handshake
// and bandwidth in each direction, but neither loss nor slow start.
type Profile struct {
	RoundTrip time.Duration
	// MegabitsPerSecond is unlimited if zero.
	MegabitsPerSecond float64
	// Unless MaximumLifetime is zero, each connection is reset at a uniformly random age within these bounds.
	MinimumLifetime, MaximumLifetime time.Duration
	// StallAfterBytes, if not zero, stops delivery to the client after that many bytes, until Resume is closed.
	StallAfterBytes int
	Resume          <-chan struct{}
}

// getChunkBytes returns the unit in which the link delivers.
func (p *Profile) getChunkBytes() int {
	switch {
	case p.MaximumLifetime > 0:
		return 1400 // A reset must lose only what is in flight.
	case p.MegabitsPerSecond > 0:
		return 8 << 10
	}
	return 16 << 10
}

func (p *Proxy) serveConnection(ctx context.Context, client net.Conn, address string) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = client.Close() })
	time.Sleep(p.profile.RoundTrip)
	server, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	if spread := p.profile.MaximumLifetime - p.profile.MinimumLifetime; p.profile.MaximumLifetime > 0 {
		defer time.AfterFunc(p.profile.MinimumLifetime+rand.N(spread+1)-p.profile.RoundTrip, func() {
			p.ResetCount.Add(1)
			// Without lingering, Close sends RST.
			_, _ = client.(*net.TCPConn).SetLinger(0), server.(*net.TCPConn).SetLinger(0)
			cancel()
		}).Stop()
	}
	go func() {
		p.waitWhile(ctx, func(s State) bool { return s != Reset })
		cancel()
	}()
	var directions sync.WaitGroup
	directions.Go(func() { p.forwardStream(ctx, server, client, false) })
	directions.Go(func() { p.forwardStream(ctx, client, server, true) })
	directions.Wait()
}

// forwardStream copies source to destination over the link, then half-closes destination.
func (p *Proxy) forwardStream(ctx context.Context, destination, source net.Conn, isTowardClient bool) {
	type chunk struct {
		data    []byte
		arrival time.Time
	}
	// A link without delay holds nothing, so a receiver that stops reading blocks the sender.
	inFlight := make(chan chunk)
	if p.profile.RoundTrip > 0 || p.profile.MegabitsPerSecond > 0 {
		inFlight = make(chan chunk, 4096)
	}
	go func() {
		defer close(inFlight)
		var departure time.Time
		for totalBytes := 0; ; {
			if limit := p.profile.StallAfterBytes; isTowardClient && limit > 0 && totalBytes >= limit {
				select {
				case <-p.profile.Resume:
				case <-ctx.Done():
				}
			}
			data := make([]byte, p.profile.getChunkBytes())
			length, err := source.Read(data)
			state := p.waitWhile(ctx, func(s State) bool { return s == Silent || s == OneWay && isTowardClient })
			if err != nil || state == Reset {
				return
			}
			if state == Slow {
				time.Sleep(slowLinkDelay)
			}
			totalBytes += length
			p.ByteCount.Add(int64(length))
			if now := time.Now(); departure.Before(now) {
				departure = now
			}
			if p.profile.MegabitsPerSecond > 0 {
				departure = departure.Add(time.Duration(float64(length) * 8000 / p.profile.MegabitsPerSecond))
			}
			inFlight <- chunk{data[:length], departure.Add(p.profile.RoundTrip / 2)}
			time.Sleep(time.Until(departure) - linkQueueDuration)
		}
	}()
	for chunk := range inFlight {
		time.Sleep(time.Until(chunk.arrival))
		if _, err := destination.Write(chunk.data); err != nil {
			_ = source.Close()
		}
	}
	_ = destination.(*net.TCPConn).CloseWrite()
}
