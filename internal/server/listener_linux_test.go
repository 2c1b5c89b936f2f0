package server

import (
	"bufio"
	"io"
	"net"
	"net/http"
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
	accepted, err := (&limitedListener{listener, newConnectionLimits(1)}).Accept()
	require.NoError(t, err)
	defer accepted.Close()

	require.NoError(t, accepted.SetWriteDeadline(time.Now().Add(300*time.Millisecond)))
	count, err := accepted.Write(make([]byte, 16<<20))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	if count > 384<<10 {
		t.Errorf("the kernel took %d bytes that the client did not read, expected at most %d", count, 384<<10)
	}
}

func TestClientThatKeepsSendingGetsTheErrorResponse(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusRequestEntityTooLarge) })}
	go func() { _ = server.Serve(&limitedListener{listener, newConnectionLimits(1)}) }()
	defer server.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer client.Close()

	_, err = io.WriteString(client, "PUT / HTTP/1.1\r\nHost: server\r\nContent-Length: 1000000000\r\n\r\n")
	require.NoError(t, err)
	// This exceeds the socket buffers, so it succeeds only if the server reads it. It must take far less than lingerTimeout.
	require.NoError(t, client.(*net.TCPConn).SetWriteBuffer(64<<10))
	_, err = client.Write(make([]byte, 2<<20))
	require.NoError(t, err)
	response, err := http.ReadResponse(bufio.NewReader(client), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusRequestEntityTooLarge {
		t.Errorf("the status is %d, expected 413", response.StatusCode)
	}
}
