package handover

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
)

// A TCP connection joins a Conn with an HTTP upgrade that carries the key of its QUIC connection.
const (
	joinKeyHeader = "Coppice-Join-Key"
	upgradeFields = "Connection: Upgrade\r\nUpgrade: " + protocolID + "\r\n"
	joinResponse  = "HTTP/1.1 101 Switching Protocols\r\n" + upgradeFields + "\r\n"
)

var errJoinRefused = errors.New("the server on TCP does not know the QUIC connection")

func requestJoin(tcp net.Conn, host, key string) error {
	if _, err := fmt.Fprintf(tcp, "GET /_handover HTTP/1.1\r\nHost: %s\r\n%s%s: %s\r\n\r\n", host, upgradeFields, joinKeyHeader, key); err != nil {
		return err
	}
	response := make([]byte, len(joinResponse))
	if _, err := io.ReadFull(tcp, response); err != nil {
		return err
	} else if string(response) != joinResponse {
		return errJoinRefused
	}
	return nil
}

// IsJoinRequest tells whether r is for Endpoint.ServeJoin.
func IsJoinRequest(r *http.Request) bool {
	return r.TLS != nil && r.Header.Get("Upgrade") == protocolID
}

// ServeJoin makes the connection of r part of the Conn that r names, and tells whether it did.
// The Conn then closes the connection below TLS.
func (e *Endpoint) ServeJoin(w http.ResponseWriter, r *http.Request) bool {
	// A join may overtake the first packets of the QUIC stream.
	ctx, cancel := context.WithTimeout(r.Context(), streamTimeout)
	defer cancel()
	conn := e.takeUnjoined(ctx, r.Header.Get(joinKeyHeader))
	if conn == nil {
		w.Header().Set("Connection", "close")
		http.Error(w, "no QUIC connection has this "+joinKeyHeader, http.StatusNotFound)
		return false
	}
	defer conn.endJoin()
	tcp, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return false
	}
	if !conn.attach(tcp) {
		_ = tcp.Close()
		return false
	}
	_, _ = io.WriteString(tcp, joinResponse) // The next read or write of conn reports a failure.
	return true
}

// takeUnjoined waits for the Conn with key. It returns each Conn once, and nil when ctx ends.
func (e *Endpoint) takeUnjoined(ctx context.Context, key string) *Conn {
	for {
		e.mutex.Lock()
		conn, added := e.unjoined[key], e.added
		delete(e.unjoined, key)
		e.mutex.Unlock()
		if conn != nil {
			return conn
		}
		select {
		case <-added:
		case <-ctx.Done():
			return nil
		}
	}
}

// addUnjoined offers conn to joins until remove is called.
func (e *Endpoint) addUnjoined(key string, conn *Conn) (remove func()) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	close(e.added)
	e.unjoined[key], e.added = conn, make(chan struct{})
	return func() {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		delete(e.unjoined, key)
	}
}
