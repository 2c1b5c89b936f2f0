package store

import (
	"testing"

	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

func TestDepotWithAnotherCreationAcceptsARoamingEdit(t *testing.T) {
	knownbug.ExpectFailure(t, 89, "is outside the granted channels")
	depot, tablet := newServerFixture(t, ProfileDepot), newFixture(t)
	require.NoError(t, depot.db.SetSubscription([]string{"crew"}))
	depot.put("a", "second creation", "crew")
	tablet.put("a", "edit of the real order", "other")
	require.NoError(t, copyDocument(t, tablet.Handle, depot.db.WithAccess(buildCrewAccess("other")), "a", false).Err)
}

// The hub may refuse the forwarded creation, and would then refuse every state that has merged it.
func TestDepotJoinsNoClientsDocumentWithAForwardedCreation(t *testing.T) {
	depot, roaming, tablet := newServerFixture(t, ProfileDepot), newFixture(t), newFixture(t)
	require.NoError(t, depot.db.SetSubscription([]string{"crew"}))
	roaming.put("a", "second creation", "other")
	require.NoError(t, copyDocument(t, roaming.Handle, depot.db.WithAccess(buildCrewAccess("other")), "a", false).Err)
	tablet.put("a", "edit of the real order", "crew")
	require.ErrorIs(t, copyDocument(t, tablet.Handle, depot.db.WithAccess(Access{Name: "tablet", ReadAll: true, WriteAll: true, Tier: TierDevice}), "a", false).Err, ErrForbidden)
}
