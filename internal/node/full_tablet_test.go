package node_test

import (
	"testing"

	"github.com/portmere/coppice/internal/node"
)

func TestFullTabletCompletesASyncThatOnlyUploads(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		hub := f.add("hub", node.RoleHub, node.Link{})
		tablet := f.addTablet("tablet", "crew", "hub")
		tablet.sync()
		tablet.edit("created", "crew")
		tablet.reportFreeBytes(1 << 20)
		tablet.sync()
		hub.requireGenerations("created", 1)
		tablet.requireBacklog(0, 0)
	})
}
