package node_test

import (
	"testing"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/store"
)

// addDisconnectedHomeDepot adds the depot "home" of the channels crew and archive, and takes it offline once it has caught up.
func (f *quarantineFixture) addDisconnectedHomeDepot() *member {
	channels := []string{"archive", "crew"}
	f.mutex.Lock()
	f.grants["home"] = store.Access{Name: "home", Tier: store.TierDepot, Read: channels, WriteAll: true}
	f.mutex.Unlock()
	home := f.add("home", node.RoleDepot, node.Link{Upstreams: buildURLs("hub"), Channels: channels, Token: "home"})
	waitUntilQuiescent()
	home.SetOnline(false)
	return home
}

func TestEditThatOvertakesADepotsCreationNeedsNoRelease(t *testing.T) {
	for _, test := range []struct{ name, createdChannel, upstream string }{
		{"after a move", "archive", "hub"},
		{"through an unlisted depot", "crew", "depot"},
	} {
		t.Run(test.name, func(t *testing.T) {
			runQuarantineTest(t, func(f *quarantineFixture) {
				home := f.addDisconnectedHomeDepot()
				home.edit("report", test.createdChannel)
				home.edit("report", "crew")
				f.connectTablet("home")
				f.tablet.sync()
				f.tablet.edit("report", "crew")
				home.edit("report", "crew")
				f.connectTablet(test.upstream)
				f.uploadEdits()

				home.reconnect()
				waitUntilQuiescent()
				f.requireQuarantine(0)
				f.peer.requireGenerations("report", 3, 3)
				f.uploadEdits()
				f.requireUploaded()
			})
		})
	}
}
