package node_test

import (
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node"
)

func TestTabletThatKeepsEditingLeavesADepotWithoutItsChannel(t *testing.T) {
	runResumeTest(t, func(f *resumeFixture) {
		depot := f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub"), Channels: []string{"other"}})
		defer depot.stop()
		waitUntilQuiescent()
		f.hub.edit("dispatched", "crew")
		f.useSlowLink(1 << 30)
		f.tablet.restartFrom(f.tablet.copyDisk(), node.Link{Database: databaseName, Upstreams: buildURLs("depot", "hub"), Channels: crewChannels, Token: "token"})
		defer f.tablet.stop()
		// An edit is always in transfer, so the push never settles.
		for range 300 {
			f.tablet.edit("first", "crew")
			time.Sleep(100 * time.Millisecond)
		}
		f.tablet.requireGenerations("dispatched", 1)
		waitUntilQuiescent()
		f.hub.requireGenerations("first", 301)
	})
}
