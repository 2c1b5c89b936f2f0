package server

import (
	"io"
	"log/slog"
	"net"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/portmere/coppice/test/require"
)

func TestAbandonedHandshakeIsNotLogged(t *testing.T) {
	var output strings.Builder
	server := httptest.NewUnstartedServer(nil)
	server.Config.ErrorLog = slog.NewLogLogger(httpErrorHandler{slog.NewTextHandler(&output, nil)}, slog.LevelWarn)
	server.StartTLS()
	for _, input := range []string{"", "not a handshake"} {
		conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", server.Listener.Addr().String())
		require.NoError(t, err)
		_, err = io.WriteString(conn, input)
		require.NoError(t, err)
		require.NoError(t, conn.(*net.TCPConn).CloseWrite())
		_, _ = io.Copy(io.Discard, conn) // The server may reset the connection.
		require.NoError(t, conn.Close())
	}
	server.Close()
	if logged := output.String(); strings.Count(logged, "\n") != 1 || !strings.Contains(logged, "does not look like a TLS handshake") {
		t.Errorf("the log is %q, expected only the malformed handshake", logged)
	}
}
