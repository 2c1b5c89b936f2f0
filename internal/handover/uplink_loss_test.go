package handover

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/portmere/coppice/test/require"
)

func TestServerEndsAJoinedStreamWhoseUplinkPacketsAreLost(t *testing.T) {
	f := newFixture(t)
	client, server, startTCP := f.connect()
	f.socket.dropsUplink.Store(true)
	_, err := client.Write([]byte("lost"))
	require.NoError(t, err)
	startTCP()
	require.NoError(t, server.SetReadDeadline(time.Now().Add(40*time.Second)))
	if _, err := server.Read(make([]byte, 4)); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("Read() = %v, expected the end of the connection before the deadline", err)
	}
}
