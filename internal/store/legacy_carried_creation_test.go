package store

import (
	"testing"

	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

// Both tablets are of 0.4.0. The carrier holds only the channel to which the author has handed the document over.
func TestHandedOverDocumentOfAnOldCarrierIsNoOtherCreation(t *testing.T) {
	knownbug.ExpectFailure(t, 1882, "another document was created with the same id")
	hub, depot, author, carrier := newHub(t), newDepot(t), newFixture(t), newFixture(t)
	authorAccess := Access{Name: "author", Read: []string{"crew"}, Write: []string{"billing", "crew"}}
	carrierAccess := Access{Name: "carrier", Read: []string{"billing"}, Write: []string{"billing"}}
	depotAccess := Access{Name: "depot", Read: []string{"billing", "crew"}, WriteAll: true}
	alter := buildLegacyAlteration(map[string]uint64{"billing": 2})
	author.put("a", "created", "crew")
	author.put("a", "handed over", "billing")
	require.NoError(t, pushAlteredState(t, author, depot.db.WithAccess(authorAccess), alter))
	copyDocument(t, depot.Handle, carrier.Handle, "a", true)
	require.NoError(t, pushAlteredState(t, carrier, hub.db.WithAccess(carrierAccess), alter))
	depot.put("a", "edited", "billing")
	require.NoError(t, copyDocument(t, depot.Handle, hub.db.WithAccess(depotAccess), "a", false).Err)
	requireEqual(t, "pending records", len(hub.listRecordIDs()), 0)
}
