package node_test

import (
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/test/bubbletest"
)

// The removal has about 1,900 bytes, which no connection carries after its handshake. Frames of one byte make it a staged transfer.
func TestTabletCatchesUpOnShortConnectionsWhileItRetainsADocument(t *testing.T) {
	const writerCount, connectionBytes, maxReceivedBytes = 150, 1500, 100_000
	bubbletest.Run(t, func(t *testing.T) {
		f := newFleet(t)
		f.tuning.FrameBytes = 1
		hub := f.add("hub", node.RoleHub, node.Link{})
		tablet := f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs("hub"), Channels: crewChannels})
		tablet.edit("order", "crew")
		waitUntilQuiescent()
		tablet.SetOnline(false)
		for range writerCount {
			hub.restartFrom(hub.disk)
			hub.edit("order", "crew")
		}
		hub.edit("order", "other")
		tablet.SetOnline(true)
		waitUntilQuiescent()
		tablet.requireHidden("order", true)
		links := tablet.Links()
		tablet.stop()
		f.byteLimit.Store(connectionBytes)
		tablet.start(links...)
		for deadline := time.Now().Add(time.Minute); !tablet.getStatus().CaughtUp; time.Sleep(10 * time.Millisecond) {
			if receivedBytes := tablet.getStatus().Progress.BytesReceived; receivedBytes > maxReceivedBytes {
				t.Fatalf("the tablet is not caught up after receiving %d bytes", receivedBytes)
			} else if time.Now().After(deadline) {
				t.Fatalf("the tablet has received only %d bytes", receivedBytes)
			}
		}
	})
}
