//go:build upgrade

package upgrade

import (
	"net/http"
	"slices"
	"testing"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/test/require"
)

// The credentials of the release list no forwarders, and tablet-1 reaches only depot-1.
func TestMovesThroughTheHomeDepotNeedNoForwarderList(t *testing.T) {
	t.Parallel()
	for name, isTabletUpgraded := range map[string]bool{"tablet of the release": false, "upgraded tablet": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFleet(t)
			hub, tablet := f.getNode("hub-1"), f.getNode("tablet-1")
			parents := map[string]string{}
			for _, id := range []string{"moved", "moved-twice", "moved-and-deleted", "moved-after-reassignment"} {
				parents[id] = f.writeRevisions(hub, true, newEdit(id, ""))
			}
			f.waitUntilConverged()
			f.upgradeServers()
			if isTabletUpgraded {
				f.restartWith(tablet, currentBinary)
			}
			require.NoError(t, tablet.Client().SetOnline(t.Context(), false))
			moveDocument := func(id, channel string) {
				parents[id] = f.writeRevisions(tablet, true, revision{ID: id, Revision: parents[id], Channels: []string{channel}})
			}
			const reassignedID = "moved-after-reassignment"
			f.writeRevisions(hub, true, revision{ID: reassignedID, Revision: parents[reassignedID], Channels: []string{thirdChannel}})
			require.WaitUntil(t, "depot-1 has dropped the reassigned document", func() bool { return f.countLeaves(f.getNode("depot-1"), reassignedID) == 0 })
			moveDocument("created-and-moved", sharedChannel)
			moveDocument("created-elsewhere-and-moved", thirdChannel)
			moveDocument("moved-twice", thirdChannel)
			expectedChannels := map[string]string{
				"moved": otherChannel, "moved-twice": otherChannel, "moved-and-deleted": otherChannel, reassignedID: thirdChannel,
				"created-elsewhere": otherChannel, "created-and-moved": otherChannel, "created-elsewhere-and-moved": otherChannel,
			}
			for id := range expectedChannels {
				moveDocument(id, otherChannel)
			}
			parents["moved-and-deleted"] = f.writeRevisions(tablet, true, revision{ID: "moved-and-deleted", Revision: parents["moved-and-deleted"], Deleted: true, Channels: []string{otherChannel}})
			require.NoError(t, tablet.Client().SetOnline(t.Context(), true))

			for id, channel := range expectedChannels {
				require.WaitUntil(t, "hub-1 has the last revision of "+id+", in channel "+channel, func() bool {
					var tree struct {
						Channels []string `json:"channels"`
					}
					var missing map[string]any
					f.sendRequest(hub, http.MethodPost, client.JoinPath(database, "_revs_diff"), map[string][]string{id: {parents[id]}}, &missing)
					err := hub.Client().DoJSON(t.Context(), http.MethodGet, client.JoinPath(database, "_tree", id), nil, &tree)
					return err == nil && len(missing) == 0 && slices.Equal(tree.Channels, []string{channel})
				})
			}
			require.WaitUntil(t, "the quarantine is empty", func() bool { return f.countQuarantinedRecords("hub-1") == 0 })
			clear(f.expected)
			f.waitUntilConverged()
		})
	}
}
