package store

import (
	"testing"

	"github.com/portmere/coppice/test/require"
)

// newDepot returns an empty depot of the channels "crew" and "other".
func newDepot(t *testing.T) *fixture {
	depot := newServerFixture(t, ProfileDepot)
	require.NoError(t, depot.db.SetSubscription([]string{"crew", "other"}))
	return depot
}

// newClaimant returns a tablet that has created "a" in another channel, and moved it to "other".
func newClaimant(t *testing.T) *fixture {
	claimant := newFixture(t)
	claimant.put("a", "created again", "third")
	claimant.put("a", "moved", "other")
	return claimant
}

var depotAccess = Access{Name: "depot", Read: []string{"crew", "other"}, WriteAll: true, Tier: TierDepot}

func TestCreationThroughADepotReadsNothingOfTheHubsDocument(t *testing.T) {
	for name, isDeleted := range map[string]bool{"live": false, "deleted": true} {
		t.Run(name, func(t *testing.T) {
			runNarrowAndWide(t, func(t *testing.T, hub *fixture) {
				if isDeleted {
					hub.deleteWinner("a")
				}
				depot := newDepot(t)
				require.NoError(t, copyDocument(t, newClaimant(t).Handle, depot.Handle, "a", false).Err)
				require.NoError(t, copyDocument(t, hub.Handle, depot.Handle, "a", true).Err)
				depot.requireCurrentChannels("a", "crew")
				require.NoError(t, copyDocument(t, depot.Handle, hub.db.WithAccess(depotAccess), "a", false).Err)
				hub.requireCurrentChannels("a", "crew")
				hub.requireDeleteConflict("a", isDeleted)
			})
		})
	}
}

func TestDepotKeepsItsUpstreamsDocumentAgainstAMovedCreation(t *testing.T) {
	hub, depot := newServerFixture(t, ProfileServer), newDepot(t)
	hub.put("a", "1", "crew")
	copyDocument(t, hub.Handle, depot.Handle, "a", true)
	depot.put("a", "2", "crew")
	depot.reopen()
	require.NoError(t, copyDocument(t, newClaimant(t).Handle, depot.db.WithAccess(depotAccess), "a", false).Err)
	depot.requireCurrentChannels("a", "crew")
}

func TestDepotGivesItsOwnCreationUpForAMovedDocument(t *testing.T) {
	depot := newDepot(t)
	depot.put("a", "created again", "crew")
	depot.reopen()
	require.NoError(t, copyDocument(t, newClaimant(t).Handle, depot.db.WithAccess(depotAccess), "a", false).Err)
	depot.requireCurrentChannels("a", "other")
}
