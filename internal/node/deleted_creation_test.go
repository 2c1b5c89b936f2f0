package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

// forwardDeletedCreation uploads a deleted "report", with one edit for each of channels, through a depot that may write only "other".
func (f *quarantineFixture) forwardDeletedCreation(tablet store.Access, channels ...string) {
	f.mutex.Lock()
	f.grants["tablet"] = tablet
	f.grants["depot"] = store.Access{Name: "depot", Tier: store.TierDepot, Read: []string{"other"}, Write: []string{"other"}}
	f.mutex.Unlock()
	f.depot.reconnect()
	for _, channel := range channels {
		f.tablet.edit("report", channel)
	}
	f.tablet.deleteWinner("report")
	f.uploadEdits()
}

func (f *quarantineFixture) requireReportHistory(expected ...string) {
	f.t.Helper()
	require.NoError(f.t, f.hub.getHandle().View("report", func(stored *store.Document) error {
		if history := stored.State.Routing().History; !slices.Equal(history, expected) {
			f.t.Errorf("the hub has the channel history %q, expected %q", history, expected)
		}
		return nil
	}))
}

// The grants that the tablet shares with the depot lack the channel, which is nevertheless not mistyped.
func TestDeletedCreationKeepsItsChannelThroughAnUnlistedDepot(t *testing.T) {
	for _, test := range []struct {
		name        string
		read, write []string
		channels    []string
	}{
		{name: "write grant for all channels", read: crewChannels, channels: []string{"crew"}},
		{name: "write-only channel", read: crewChannels, channels: []string{"archive"}},
		{name: "mistyped move", read: crewChannels, write: []string{"crew", "other"}, channels: []string{"crew", "mistyped"}},
	} {
		t.Run(test.name, func(t *testing.T) {
			runQuarantineTest(t, func(f *quarantineFixture) {
				f.forwardDeletedCreation(store.Access{Name: "tablet", Read: test.read, Write: test.write, WriteAll: test.write == nil}, test.channels...)
				f.requireQuarantine(1)
				f.connectTablet("hub")
				f.uploadEdits()
				f.requireReportHistory(test.channels[0])
				f.requireQuarantine(0)
				f.requireUploaded()
			})
		})
	}
}

func TestDeletedCreationWithAMistypedChannelPassesAnUnlistedDepot(t *testing.T) {
	runQuarantineTest(t, func(f *quarantineFixture) {
		f.forwardDeletedCreation(store.Access{Name: "tablet", Read: crewChannels, Write: []string{"crew", "other"}}, "mistyped")
		f.requireReportHistory("other")
		f.requireQuarantine(0)
		f.requireUploaded()
	})
}

// Bug 2021. The depot may write only the intermediate channel. The direct upload is the control.
func TestDeletedCreationEndsInItsLastChannel(t *testing.T) {
	for _, upstream := range []string{"hub", "depot"} {
		t.Run(upstream, func(t *testing.T) {
			if upstream == "depot" {
				knownbug.ExpectFailure(t, 2021, `the hub has the channels ["other"]`)
			}
			runQuarantineTest(t, func(f *quarantineFixture) {
				f.connectTablet(upstream)
				f.forwardDeletedCreation(store.Access{Name: "tablet", Read: []string{"other"}, WriteAll: true}, "crew", "other", "crew")
				time.Sleep(time.Minute) // The hub reviews the forwarded record.
				if len(f.hub.getDatabase().ListPendingRecords()) > 0 {
					// Only a quarantined push needs a direct upload. After a merged one, its result depends on the interleaving.
					f.connectTablet("hub")
					f.uploadEdits()
				}
				require.NoError(f.t, f.hub.getHandle().View("report", func(stored *store.Document) error {
					if channels := stored.State.Routing().Channels(); !slices.Equal(channels, []string{"crew"}) {
						f.t.Errorf(`the hub has the channels %q, expected ["crew"]`, channels)
					}
					return nil
				}))
				f.requireQuarantine(0)
				f.requireUploaded()
			})
		})
	}
}
