package store

import (
	"testing"

	"github.com/portmere/coppice/test/require"
)

// newCarrier returns a tablet that has pulled a depot's deletion of "a", and then the hub's concurrent edit.
func newCarrier(t *testing.T, hub *fixture) (depot, carrier *fixture) {
	depot = newSubscriber(t, hub, "crew")
	depot.deleteWinner("a")
	hub.put("a", "edited", "crew")
	carrier = newSubscriber(t, depot, "crew")
	require.NoError(t, copyDocument(t, hub.Handle, carrier.Handle, "a", true).Err)
	return depot, carrier
}

func TestCarriedDeletionConflictsWithAnEdit(t *testing.T) {
	runNarrowAndWide(t, func(t *testing.T, hub *fixture) {
		_, carrier := newCarrier(t, hub)
		pushDocument(t, carrier, hub, "crew")
		hub.requireDeleteConflict("a", true)
	})
}

// The hub deletes its own edit before the first deletion arrives, and so never opens the carrier's delete conflict.
func TestReadOnlyCarrierIsNotHeldByItsOwnDeleteConflict(t *testing.T) {
	runNarrowAndWide(t, func(t *testing.T, hub *fixture) {
		depot, carrier := newCarrier(t, hub)
		hub.put("a", "moved", "other")
		hub.deleteWinner("a")
		pushDocument(t, depot, hub, "crew")
		reader := hub.db.WithAccess(Access{Name: "reader", Read: []string{"crew"}})
		require.NoError(t, copyDocument(t, carrier.Handle, reader, "a", false).Err)
		requireEqual(t, "Dropped", sendRemoval(t, reader, carrier, true).Dropped, true)
	})
}
