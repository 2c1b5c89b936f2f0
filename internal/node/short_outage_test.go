package node_test

import (
	"io"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node"
)

// The delays between rounds are random, so many depots start.
func TestEmptyDepotWaitsThroughAShortOutageOfItsUpstream(t *testing.T) {
	const outageDuration, depotCount = 390 * time.Millisecond, 60
	runFleetTest(t, func(t *testing.T, f *fleet) {
		f.add("hub", node.RoleHub, node.Link{}).edit("order", "crew")
		for index := range depotCount {
			f.dialError.Store(new(io.ErrUnexpectedEOF))
			depot := f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub"), Channels: []string{"crew"}})
			time.Sleep(outageDuration)
			if depot.CheckReady(databaseName) == nil {
				t.Fatalf("depot %d: CheckReady() = nil after %v, expected an error while it is empty", index, outageDuration)
			}
			f.dialError.Store(nil)
			time.Sleep(5 * time.Second)
			depot.requireDocumentCount(1)
			depot.stop()
		}
	})
}
