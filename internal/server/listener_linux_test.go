package server

import (
	"net"
	"os"
	"testing"
	"time"

	"github.com/portmere/coppice/test/require"
)

// A write deadline measures the client's progress only if the kernel takes little more than the client has room for.
func TestAcceptedConnectionQueuesLittleUnsentData(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer client.Close()
	require.NoError(t, client.(*net.TCPConn).SetReadBuffer(32<<10))
	accepted, err := (&limitedListener{listener, &connectionLimits{maxConnections: 1}}).Accept()
	require.NoError(t, err)
	defer accepted.Close()

	require.NoError(t, accepted.SetWriteDeadline(time.Now().Add(300*time.Millisecond)))
	count, err := accepted.Write(make([]byte, 16<<20))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	if count > 384<<10 {
		t.Errorf("the kernel took %d bytes that the client did not read, expected at most %d", count, 384<<10)
	}
}
