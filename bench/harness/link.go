package harness

import (
	"context"
	"math/rand/v2"
	"net"
	"net/url"
	"sync"
	"sync/atomic"
	"time"
)

const (
	linkChunkBytes = 8 << 10
	// packetBytes replaces linkChunkBytes on a link that resets, which must lose only what is in flight.
	packetBytes = 1400
	// linkQueueDuration is the size of the bottleneck's buffer, in time to drain it.
	linkQueueDuration = 50 * time.Millisecond
)

// LinkProfile describes the link of one connection. It models propagation delay, the TCP handshake
// and bandwidth in each direction, but neither loss nor slow start.
type LinkProfile struct {
	RoundTrip time.Duration
	// MegabitsPerSecond is unlimited if zero.
	MegabitsPerSecond float64
	// Unless MaximumLifetime is zero, each connection is reset at a uniformly random age within these bounds.
	MinimumLifetime, MaximumLifetime time.Duration
	// StallAfterBytes, if not zero, stops delivery to the client after that many bytes, until Resume is closed.
	StallAfterBytes int
	Resume          <-chan struct{}
}

// Proxy forwards loopback connections to one server, each over its own link.
type Proxy struct {
	// URL replaces the server's base URL.
	URL string
	// ByteCount is the total of both directions of all connections.
	ByteCount atomic.Int64
	// ResetCount counts the connections that reached their lifetime.
	ResetCount atomic.Int64

	profile LinkProfile
}

// StartProxy starts a proxy that runs until ctx ends.
func StartProxy(ctx context.Context, serverURL string, profile LinkProfile) (*Proxy, error) {
	target, err := url.Parse(serverURL)
	if err != nil {
		return nil, err
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	proxy := &Proxy{URL: target.Scheme + "://" + listener.Addr().String(), profile: profile}
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			go proxy.serve(ctx, client, target.Host)
		}
	}()
	return proxy, nil
}

func (p *Proxy) serve(ctx context.Context, client net.Conn, address string) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = client.Close() })
	if Sleep(ctx, p.profile.RoundTrip) != nil {
		return
	}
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
	var directions sync.WaitGroup
	directions.Go(func() { p.forward(ctx, server, client, 0) })
	directions.Go(func() { p.forward(ctx, client, server, p.profile.StallAfterBytes) })
	directions.Wait()
}

// forward copies source to destination over the link, then half-closes destination.
func (p *Proxy) forward(ctx context.Context, destination, source net.Conn, stallAfterBytes int) {
	type chunk struct {
		data    []byte
		arrival time.Time
	}
	chunkBytes := linkChunkBytes
	if p.profile.MaximumLifetime > 0 {
		chunkBytes = packetBytes
	}
	inFlight := make(chan chunk, 4096)
	go func() {
		defer close(inFlight)
		var departure time.Time
		for totalBytes := 0; ; {
			if stallAfterBytes > 0 && totalBytes >= stallAfterBytes {
				select {
				case <-p.profile.Resume:
				case <-ctx.Done():
				}
			}
			data := make([]byte, chunkBytes)
			length, err := source.Read(data)
			if err != nil {
				return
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
