package node_test

import (
	"testing"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/test/bubbletest"
)

func TestCrashAfterASyncLeavesNoDownloadPending(t *testing.T) {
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
