package rawconn

import (
	"context"
	"net"
	"time"
)

// redialDelay exceeds the round trip of a cellular link. The kernel repeats a lost SYN only after 1 s.
const redialDelay = 400 * time.Millisecond

// Dial is net.Dialer.DialContext for a Conn. It selects BBR, and dials a second time if the first
// attempt has no answer within redialDelay.
func Dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := dialWithRedial(ctx, func(ctx context.Context) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, address)
	})
	if err != nil {
		return nil, err
	}
	SelectBBR(conn)
	return &Conn{Conn: conn}, nil
}

// dialWithRedial returns the result of the attempt that ends first, and closes the other's connection.
func dialWithRedial(ctx context.Context, dial func(context.Context) (net.Conn, error)) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		conn net.Conn
		err  error
	}
	results, done := make(chan result), make(chan struct{})
	defer close(done)
	runAttempt := func() {
		conn, err := dial(ctx)
		select {
		case results <- result{conn, err}:
		case <-done:
			if err == nil {
				conn.Close()
			}
		}
	}
	go runAttempt()
	defer time.AfterFunc(redialDelay, runAttempt).Stop()
	first := <-results
	return first.conn, first.err
}
