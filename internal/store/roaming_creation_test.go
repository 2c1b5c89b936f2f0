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
