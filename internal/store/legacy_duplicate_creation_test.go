package store

import (
	"testing"

	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

// The tablet of 0.4.0 may not read the hub's creation. It moves the depot's creation of that id to another channel and back.
func TestMigratedMoveOfADepotsCreationDoesNotMoveTheHubsCreation(t *testing.T) {
	knownbug.ExpectFailure(t, 1441, "expected [secret]")
	hub, depot, tablet := newHub(t), newDepot(t), newFixture(t)
	channels := []string{"crew", "spare"}
	hub.put("a", "confidential", "secret")
	depot.put("a", "created again", "crew")
	copyDocument(t, depot.Handle, tablet.Handle, "a", true)
	tablet.put("a", "moved", "spare")
	tablet.put("a", "moved back", "crew")
	client := depot.db.WithAccess(Access{Name: "tablet", Read: channels, Write: channels})
	require.NoError(t, pushAlteredState(t, tablet, client, buildLegacyAlteration(map[string]uint64{"spare": 2, "crew": 4})))
	copyDocument(t, depot.Handle, hub.db.WithAccess(Access{Name: "depot", Read: append(channels, "secret"), WriteAll: true}), "a", false)
	hub.requireCurrentChannels("a", "secret")
}
