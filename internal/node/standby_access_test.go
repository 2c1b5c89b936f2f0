package node_test

import (
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

// rawStandby exchanges frames with a server. results receives the result of its StartSync.
type rawStandby struct {
	t       *testing.T
	conn    net.Conn
	framer  protocol.Framer
	results chan error
}

// openRawStandby names a peer that does not exist, and which is therefore always late.
func openRawStandby(t *testing.T, server *member, access store.Access, channels ...string) *rawStandby {
	client, served := net.Pipe()
	b := &rawStandby{t: t, conn: client, results: make(chan error, 1)}
	server.StartSync(t.Context(), served, server.getDatabase().WithAccess(access), func(err error) { b.results <- err })
	b.writeMessage(&protocol.Standby{Kind: protocol.StandbyOpen, PeerName: "absent", Channels: channels})
	return b
}

func (b *rawStandby) writeMessage(message protocol.Message) {
	frame, err := b.framer.AppendFrame(nil, message, false)
	require.NoError(b.t, err)
	_, err = b.conn.Write(frame)
	require.NoError(b.t, err)
}

func (b *rawStandby) requireKind(expected protocol.StandbyKind) {
	b.t.Helper()
	require.NoError(b.t, b.conn.SetReadDeadline(time.Now().Add(time.Second)))
	header, err := protocol.ReadHeader(b.conn)
	require.NoError(b.t, err)
	message, err := b.framer.ReadMessage(b.conn, header)
	require.NoError(b.t, err)
	if m, isStandby := message.(*protocol.Standby); !isStandby || m.Kind != expected {
		b.t.Fatalf("the server sent %+v, expected a Standby of kind %d", message, expected)
	}
}

func (b *rawStandby) requireReadError(expected error) {
	b.t.Helper()
	_ = b.conn.SetReadDeadline(time.Now().Add(time.Second)) // A closed pipe refuses it.
	_, err := b.conn.Read(make([]byte, 1))
	require.ErrorIs(b.t, err, expected)
}

var crewAccess = store.Access{Name: "tablet", Read: []string{"crew"}}

func TestStandbyIsAlertedOnlyForReadableChannels(t *testing.T) {
	runStandbyTest(t, 4*time.Millisecond, func(t *testing.T, f *standbyFleet) {
		for _, channels := range [][]string{nil, {"crew", "other"}} {
			b := openRawStandby(t, f.hubB, crewAccess, channels...)
			b.requireKind(protocol.StandbyStatus)
			f.hubB.edit("secret", "other")
			b.requireReadError(os.ErrDeadlineExceeded)
			f.hubB.edit("order", "crew")
			b.requireKind(protocol.StandbyAlert)
			require.NoError(t, b.conn.Close())
			require.NoError(t, <-b.results)
		}
	})
}

func TestStandbyPastTheLimitOrWithAnotherMessageIsClosed(t *testing.T) {
	runStandbyTest(t, 4*time.Millisecond, func(t *testing.T, f *standbyFleet) {
		var last *rawStandby
		for range 32 {
			last = openRawStandby(t, f.hubB, crewAccess)
			last.requireKind(protocol.StandbyStatus)
		}
		require.ErrorIs(t, <-openRawStandby(t, f.hubB, crewAccess).results, store.ErrLimitExceeded)
		last.writeMessage(&protocol.Heartbeat{})
		require.ErrorIs(t, <-last.results, protocol.ErrMalformed)
		openRawStandby(t, f.hubB, crewAccess).requireKind(protocol.StandbyStatus)
		openRawStandby(t, f.reader, crewAccess).requireReadError(io.EOF)
	})
}
