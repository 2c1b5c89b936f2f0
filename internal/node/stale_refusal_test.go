package node_test

import (
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/node/uploads"
	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

// The idle continuous session repeats no acknowledgement, so that of the one-shot session stays the newest in the ledger.
func TestRefusalOfAOneShotSyncEndsOnceTheLaggingHubHasTheDocument(t *testing.T) {
	knownbug.ExpectFailure(t, 1699, "tablet reports {State:refused")
	runFleetTest(t, func(t *testing.T, f *fleet) {
		hub := f.add("hub", node.RoleHub, node.Link{})
		lagging := f.add("lagging", node.RoleHub, node.Link{})
		f.addSubscriber("depot", node.RoleDepot, "hub", crewChannels, nil)
		waitUntilQuiescent()
		f.setGrant("tablet", crewChannels, nil)
		tablet := f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs("depot", "lagging"), Channels: crewChannels, Token: "tablet"})
		waitUntilQuiescent()
		hub.edit("order", "other")
		hub.edit("order", "crew")
		waitUntilQuiescent()
		tablet.edit("order", "crew")
		time.Sleep(time.Second) // After a long idle period, a new session with depot follows the sync and hides the bug.
		tablet.requireBacklog(0, 0)

		// The continuous session with depot stays open.
		f.setUnreachable("depot")
		_, err := tablet.Sync(t.Context(), databaseName, nil)
		require.ErrorIs(t, err, node.ErrIncomplete)
		f.setUnreachable("")
		require.NoError(t, lagging.SetLink(node.Link{Database: databaseName, Peers: buildURLs("hub")}))
		time.Sleep(time.Hour)
		lagging.requireGenerations("order", 3)
		tablet.requireUploadState("order", uploads.StateUploaded)
	})
}
