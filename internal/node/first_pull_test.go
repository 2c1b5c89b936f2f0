package node_test

import (
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node"
)

// slowStartConn delays its first write.
type slowStartConn struct {
	net.Conn
	waitForStart func()
}

func (c slowStartConn) Write(data []byte) (int, error) {
	c.waitForStart()
	return c.Conn.Write(data)
}

// The continuous session says that the tablet is empty, which the one-shot session makes untrue before the hub hears it.
func TestOverlappingFirstPullsMissNoRemoval(t *testing.T) {
	runFleetTest(t, func(_ *testing.T, f *fleet) {
		hub := f.add("hub", node.RoleHub, node.Link{})
		hub.edit("moved", "crew")
		hub.edit("kept", "crew")
		var connectionCount atomic.Int32
		f.wrapConnection = func(conn net.Conn) net.Conn {
			if connectionCount.Add(1) > 1 {
				return conn
			}
			return slowStartConn{conn, sync.OnceFunc(func() { time.Sleep(time.Second) })}
		}
		tablet := f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs("hub"), Channels: []string{"crew"}})
		time.Sleep(100 * time.Millisecond)
		tablet.sync()
		hub.edit("moved", "other")
		time.Sleep(time.Minute)
		tablet.requireDocumentCount(1)
	})
}
