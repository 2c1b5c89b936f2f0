package node_test

import (
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node"
)

func TestFirstSyncStartsWithTheNewestDocuments(t *testing.T) {
	runResumeTest(t, func(f *resumeFixture) {
		const firstEdited, editedCount = 700, 20
		f.createOrders()
		f.writeDocuments(f.hub, 1500, 100, 0) // The feed takes more than one scan.
		f.editOrders(f.hub, "hub", firstEdited, firstEdited+editedCount)
		f.tablet.stop()
		f.tablet = f.add("new", node.RoleTablet, node.Link{Upstreams: buildURLs("hub"), Channels: crewChannels, Token: "token", Manual: true})
		f.useSlowLink(0)
		if _, err := f.syncFor(8*time.Second, nil); err == nil || f.tablet.getStatus().CaughtUp {
			f.t.Fatal("the first sync has ended, expected it to be interrupted")
		}
		for index := firstEdited; index < firstEdited+editedCount; index++ {
			f.tablet.requireGenerations(formatOrderID(index), 2)
		}
		if leaves := f.tablet.listLeaves(formatOrderID(1)); len(leaves) > 0 {
			f.t.Errorf("the tablet holds %v of an old order, expected only the newest orders", leaves)
		}
		f.link.Store(nil)
		f.tablet.sync()
		f.requireConverged()
	})
}
