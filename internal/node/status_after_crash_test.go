package node_test

import (
	"testing"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/knownbug"
)

func TestCrashAfterASyncLeavesNoDownloadPending(t *testing.T) {
	knownbug.ExpectFailure(t, 1356, "PendingEdits = 10 after the crash")
	bubbletest.Run(t, func(t *testing.T) {
		f := newFleet(t)
		f.add("hub", node.RoleHub, node.Link{}).editMany("crew", 10)
		tablet := f.addTablet("tablet", "crew", "hub")
		tablet.sync()
		tablet.restartFrom(tablet.copyDisk())
		tablet.requireDocumentCount(10)
		if count := tablet.getStatus().PendingEdits; count != 0 {
			t.Errorf("PendingEdits = %d after the crash, expected 0", count)
		}
	})
}
