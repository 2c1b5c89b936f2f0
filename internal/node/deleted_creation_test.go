package node_test

import (
	"slices"
	"testing"

	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

// The hub takes the channel for a mistyped one, because the grants that the tablet shares with the depot lack it.
func TestDeletedCreationKeepsItsChannelThroughAnUnlistedDepot(t *testing.T) {
	knownbug.ExpectFailure(t, 1695, `the hub has the channels ["other"]`)
	runQuarantineTest(t, func(f *quarantineFixture) {
		f.mutex.Lock()
		f.grants["tablet"] = store.Access{Name: "tablet", Read: crewChannels, WriteAll: true}
		f.grants["depot"] = store.Access{Name: "depot", Tier: store.TierDepot, Read: []string{"other"}, Write: []string{"other"}}
		f.mutex.Unlock()
		f.depot.reconnect()
		f.tablet.edit("report", "crew")
		f.tablet.deleteWinner("report")
		f.uploadEdits()
		f.connectTablet("hub")
		f.uploadEdits()
		require.NoError(f.t, f.hub.getHandle().View("report", func(stored *store.Document) error {
			if channels := stored.State.CurrentChannels(); !slices.Equal(channels, crewChannels) {
				f.t.Errorf("the hub has the channels %q, expected %q", channels, crewChannels)
			}
			return nil
		}))
	})
}
