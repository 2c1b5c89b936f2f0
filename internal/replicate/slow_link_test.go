package replicate

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/rawconn"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

// recordConn returns nothing before its buffer is full, as TLS does with a record.
type recordConn struct{ *rawconn.Conn }

func (c recordConn) Read(buffer []byte) (int, error) { return io.ReadFull(c.Conn, buffer) }

func TestSlowLinkIsNotStalled(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		const recordBytes = 10
		local, remote := net.Pipe()
		reader := newConnection(NewEngine(Tuning{}), nil, false)
		reader.conn = recordConn{&rawconn.Conn{Conn: local}}
		go func() {
			for range recordBytes + 1 {
				time.Sleep(idleTimeout / 2)
				_, _ = remote.Write([]byte{0})
			}
		}()
		_, err := reader.Read(make([]byte, recordBytes))
		require.NoError(t, err)
		_, err = reader.Read(make([]byte, recordBytes))
		require.ErrorIs(t, err, ErrStalled)
	})
}
