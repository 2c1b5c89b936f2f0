package node_test

import (
	"fmt"
	"testing"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/test/require"
)

func TestHubThatHasMissedAReassignmentKeepsTheHistoryOfTheNewCrew(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprint("restarted=", isRestarted), func(t *testing.T) {
			runWithTwoHubs(t, func(t *testing.T, f *fleet, first, second *member) {
				setPolicy(t, historyPolicy, first, second)
				f.setGrant("tablet", crewChannels, crewChannels)
				tablet := f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs("hub-1", "hub-2"), Channels: crewChannels, Token: "tablet", Manual: true})
				first.edit("order", "other")
				waitUntilQuiescent()
				first.SetOnline(false)
				second.SetOnline(false)
				waitUntilQuiescent()
				first.edit("order", "crew")
				tablet.sync()
				for step := range 3 {
					tablet.setMember("order", "step", step)
				}
				f.setUnreachable("hub-1")
				_, err := tablet.Sync(t.Context(), databaseName, nil)
				require.ErrorIs(t, err, node.ErrIncomplete)
				if isRestarted {
					second.restartFrom(second.disk)
					setPolicy(t, historyPolicy, second)
				}
				waitUntilQuiescent()
				requireEqualText(t, second.countAuthors("order"), "map[]")
				f.setUnreachable("")
				second.SetOnline(true)
				first.reconnect()
				for _, hub := range []*member{first, second} {
					requireEqualText(t, hub.countAuthors("order"), "map[tablet:3]")
				}
			})
		})
	}
}
