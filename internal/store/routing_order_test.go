package store

import (
	"testing"
	"time"

	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

// A client replaces its assignments with those of a state that covers its own, and a feed sends no state twice.
func TestHubsStateDoesNotCoverItsLaterAssignments(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		first, second, tablet := newHub(t), newHub(t), newFixture(t)
		tablet.put("a", "created", "crew")
		for _, hub := range []*fixture{first, second} {
			require.NoError(t, copyDocument(t, tablet.Handle, hub.Handle, "a", false).Err)
			time.Sleep(time.Second)
		}
		outdated := readTransfer(t, second.Handle, TransferRequest{ID: "a"}, nil)
		require.NoError(t, copyDocument(t, first.Handle, second.Handle, "a", false).Err)
		require.NoError(t, copyDocument(t, second.Handle, tablet.Handle, "a", true).Err)

		require.NoError(t, mergeIncoming(t, tablet.Handle, Incoming{ID: "a", Transfer: outdated.Data}, true).Err)
		requireEqual(t, "digest", tablet.getPointer("a").Digest, second.getPointer("a").Digest)
	})
}

func TestHubSendsItsStateAgainToAClientWithAnIncompleteCopy(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		hub, peer, depot, tablet := newHub(t), newHub(t), newDepot(t), newFixture(t)
		hub.put("a", "first creation", "crew")
		require.NoError(t, copyDocument(t, hub.Handle, depot.Handle, "a", true).Err)
		time.Sleep(time.Second)
		peer.put("a", "second creation", "other")
		require.NoError(t, copyDocument(t, peer.Handle, hub.Handle, "a", false).Err)
		require.NoError(t, copyDocument(t, hub.Handle, tablet.Handle, "a", true).Err)
		// The depot takes the tablet's leaves without the second creation, and its copy replaces the tablet's.
		require.NoError(t, copyDocument(t, tablet.Handle, depot.Handle, "a", false).Err)
		require.NoError(t, copyDocument(t, depot.Handle, tablet.Handle, "a", true).Err)
		pulled := hub.getPointer("a")
		requireEqual(t, "the digests differ", tablet.getPointer("a").Digest != pulled.Digest, true)

		client := hub.db.WithAccess(buildCrewAccess("crew"))
		require.NoError(t, copyDocument(t, tablet.Handle, client, "a", false).Err)
		requireEqual(t, "the hub's feed lists the document again", hub.getPointer("a").Sequence > pulled.Sequence, true)
		require.NoError(t, copyDocument(t, client, tablet.Handle, "a", true).Err)
		require.NoError(t, copyDocument(t, depot.Handle, tablet.Handle, "a", true).Err)
		requireEqual(t, "digest", tablet.getPointer("a").Digest, hub.getPointer("a").Digest)
		for _, sender := range []*fixture{tablet, depot} {
			requireEqual(t, "Changed", copyDocument(t, sender.Handle, client, "a", false).Changed, false)
		}
	})
}

func TestTabletCarriesAMoveThatFollowsItsOwnUnansweredCreation(t *testing.T) {
	author, mover := newFixture(t), newFixture(t)
	author.put("a", "created", "crew")
	require.NoError(t, copyDocument(t, author.Handle, mover.Handle, "a", false).Err)
	author.put("a", "edited", "crew")
	mover.put("a", "moved", "other")
	require.NoError(t, copyDocument(t, mover.Handle, author.Handle, "a", false).Err)
	author.requireCurrentChannels("a", "other")
}
