package node_test

import (
	"fmt"
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

// Only the tablet has the assignment, which the restored hub cannot verify.
func TestEditAfterALostAssignmentIsQuarantinedUntilItsRelease(t *testing.T) {
	var longHistory []string
	for index := range 250 {
		longHistory = append(longHistory, fmt.Sprintf("site-%0235d", index))
	}
	for name, test := range map[string]struct {
		backupChannels, channels []string
		expectedGeneration       uint64
	}{
		"creation with an ungranted channel": {nil, []string{"crew", "depot"}, 2},
		"move after a long channel history":  {longHistory, crewChannels, 3},
	} {
		t.Run(name, func(t *testing.T) {
			runFleetTest(t, func(t *testing.T, f *fleet) {
				f.grants["token"] = store.Access{Name: "tablet", Tier: store.TierDevice, Read: crewChannels, Write: crewChannels}
				hub := f.add("hub", node.RoleHub, node.Link{})
				tablet := f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs("hub"), Channels: crewChannels, Token: "token", Manual: true})
				var parent revtree.RevisionID
				writeOrder := func(m *member, channels []string) {
					body, err := json.Marshal(map[string]any{"channels": channels})
					require.NoError(t, err)
					results, err := m.getHandle().Write([]store.Edit{{ID: "order", Parent: parent, Body: body, Channels: channels}})
					require.NoError(t, err)
					require.NoError(t, results[0].Err)
					parent = results[0].Revision
				}
				if test.backupChannels != nil {
					writeOrder(hub, test.backupChannels)
				}
				backup := hub.copyDisk()
				writeOrder(hub, test.channels)
				tablet.sync()
				writeOrder(tablet, test.channels)

				hub.restartFrom(backup)
				tablet.requireIncompleteSync()
				tablet.requireBacklog(1, 1)
				records := hub.getDatabase().ListPendingRecords()
				if len(records) != 1 {
					t.Fatalf("the hub has the pending records %+v, expected 1", records)
				}

				require.NoError(t, hub.getDatabase().ReleasePendingRecord(records[0].ID, true))
				waitUntilQuiescent()
				tablet.sync()
				tablet.requireBacklog(0, 0)
				hub.requireGenerations("order", test.expectedGeneration)
				tablet.requireGenerations("order", test.expectedGeneration)
			})
		})
	}
}
