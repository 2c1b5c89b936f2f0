package node_test

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"testing"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

// A flagClearingConn clears HasSupersededLeaf in each Acknowledgement that it reads. Release 0.3.0 never sets it.
type flagClearingConn struct {
	net.Conn
	framer protocol.Framer
	frame  bytes.Buffer
}

func (c *flagClearingConn) Read(b []byte) (int, error) {
	if c.frame.Len() == 0 {
		frame, err := c.readFrame()
		if err != nil {
			return 0, err
		}
		c.frame.Write(frame)
	}
	return c.frame.Read(b)
}

func (c *flagClearingConn) readFrame() ([]byte, error) {
	var frame bytes.Buffer
	reader := io.TeeReader(c.Conn, &frame)
	header, err := protocol.ReadHeader(reader)
	if err != nil {
		return nil, err
	}
	message, err := c.framer.ReadMessage(reader, header)
	if acknowledgement, ok := message.(*protocol.Acknowledgement); ok && err == nil {
		acknowledgement.HasSupersededLeaf = false
		return c.framer.AppendFrame(nil, acknowledgement, false)
	}
	return frame.Bytes(), err
}

func TestSyncWithAnEarlierReleaseEndsWithoutTheDiscardedLeaf(t *testing.T) {
	knownbug.ExpectFailure(t, 125, `tablet holds generations [32 2] of "order", expected [32]`)
	runFleetTest(t, func(t *testing.T, f *fleet) {
		// CapabilityFilter is the first capability that release 0.3.0 lacks.
		f.tuning.DisabledCapabilities = protocol.AllCapabilities &^ (protocol.CapabilityFilter - 1)
		hub := f.add("hub", node.RoleHub, node.Link{})
		f.tuning.DisabledCapabilities = 0
		f.wrapConnection = func(conn net.Conn) net.Conn { return &flagClearingConn{Conn: conn} }
		tablet := f.addTablet("tablet", "crew", "hub")
		writeGeneration := func(m *member, generation int) {
			results, err := m.getHandle().Write([]store.Edit{{
				ID: "order", Parent: m.listLeaves("order")[0], Channels: crewChannels, Body: fmt.Appendf(nil, `{"channels":["crew"],"n":%d}`, generation),
			}})
			require.NoError(t, err)
			require.NoError(t, results[0].Err)
		}
		hub.edit("order", "crew")
		tablet.sync()
		writeGeneration(tablet, 2)
		for generation := 2; generation <= 32; generation++ {
			writeGeneration(hub, generation)
		}
		tablet.sync()
		hub.requireGenerations("order", 32)
		tablet.requireGenerations("order", 32)
	})
}
