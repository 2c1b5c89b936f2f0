package e2e

import (
	"encoding/binary"
	"hash/crc32"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/replicate/transport"
	"github.com/portmere/coppice/internal/version"
	"github.com/portmere/coppice/test/require"
)

// encodeFutureHello returns the frame of a Hello that ends after the next protocol version.
func encodeFutureHello() []byte {
	table, payload := crc32.MakeTable(crc32.Castagnoli), []byte{protocol.Version + 1}
	frame := binary.LittleEndian.AppendUint32([]byte{1, 1, 0, 0, 0, 1, 0, 0, 0}, crc32.Checksum(payload, table))
	return append(binary.LittleEndian.AppendUint32(frame, crc32.Checksum(frame, table)), payload...)
}

func TestOtherProtocolVersionIsExplainedOnBothSides(t *testing.T) {
	t.Parallel()
	const cause = "protocol version 2, expected 1"
	var requestCount atomic.Int64
	replies := make(chan string, 1)
	futureServer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// The outage comes first, because a link logs only the start of a series of failures.
		if requestCount.Add(1) == 1 {
			w.WriteHeader(http.StatusBadGateway)
		} else if conn, err := transport.AcceptWebSocket(w, r); err == nil {
			defer conn.Close()
			_, _ = conn.Write(encodeFutureHello())
			reply, _ := io.ReadAll(conn)
			select {
			case replies <- string(reply):
			default:
			}
		}
	}))
	defer futureServer.Close()
	c, fleet := addFleet(t, 1, 0, 1)
	hub, tablet := fleet.Hubs[0], fleet.Tablets[0]
	tablet.Config.Links[0].Upstreams = []string{futureServer.URL}
	require.NoError(t, c.Start(t.Context()))
	expectText(t, <-replies, cause)
	require.WaitUntil(t, "the tablet logs the cause", func() bool { return strings.Contains(tablet.ReadLogTail(), cause) })
	expectText(t, runOnNode(t, tablet, 0, "status"), cause, "upgrade the older one")

	conn, err := transport.DialWebSocket(t.Context(), http.DefaultClient, hub.AdminURL(), database, nil, transport.EarlyData{Hello: encodeFutureHello()})
	require.NoError(t, err)
	defer conn.Close()
	reply, _ := io.ReadAll(conn) // The hub closes without a closing handshake.
	expectText(t, string(reply), cause, `"hub-1" runs coppice `+version.Get())
	require.WaitUntil(t, "the hub logs the cause", func() bool { return strings.Contains(hub.ReadLogTail(), cause) })
}
