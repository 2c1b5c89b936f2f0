package node_test

import (
	"testing"

	"github.com/portmere/coppice/internal/node"
)

// The hub accepts the writer's transfer only in a second merge, which omits the mistyped channel.
func TestHubGetsTheFingerprintsOfAReconsideredTransfer(t *testing.T) {
	runResumeTest(t, func(f *resumeFixture) {
		writer := f.add("writer", node.RoleTablet, node.Link{Upstreams: buildURLs("hub"), Channels: crewChannels, Token: "token", Manual: true})
		f.editPastIdenticalRevision(writer, 30, 0)
		writer.edit("order", "mistyped")
		writer.edit("order", "crew")
		writer.sync()
		writer.stop()
		f.tablet.sync()
		f.hub.requireGenerations("order", 32)
	})
}
