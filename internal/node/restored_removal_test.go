package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/protocol"
)

// One of the delays puts the reassignment between the hub's scan and its answer to the request.
func TestRestoreReturnsADocumentThatWasReassignedDuringASync(t *testing.T) {
	const readDelay = time.Second
	for delay := readDelay / 2; delay < 12*readDelay; delay += readDelay {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			runFleetTest(t, func(t *testing.T, f *fleet) {
				f.tuning.DisabledCapabilities = protocol.CapabilityChanges // Each document then takes a request.
				hub := f.add("hub", node.RoleHub, node.Link{})
				tablet := f.addTablet("tablet", "crew", "hub")
				hub.edit("order", "crew")
				backup := hub.copyDisk()
				f.readDelay.Store(int64(readDelay))
				time.AfterFunc(delay, func() { hub.edit("order", "other") })
				tablet.sync()
				waitUntilQuiescent()

				hub.restartFrom(backup)
				tablet.sync()
				tablet.requireGenerations("order", 1)
			})
		})
	}
}
