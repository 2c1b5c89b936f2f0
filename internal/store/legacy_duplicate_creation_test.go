package store

import (
	"testing"

	"github.com/portmere/coppice/test/require"
)

// pushMigratedMove pushes the state of tablet, as one of 0.4.0 with numbers as its register, through each of depots to hub.
// The tablet holds "crew" and "spare", and the depots also "secret".
func pushMigratedMove(t *testing.T, tablet *fixture, numbers map[string]uint64, hub *fixture, depots ...*fixture) {
	t.Helper()
	channels := []string{"crew", "spare"}
	client := depots[0].db.WithAccess(Access{Name: "tablet", Read: channels, Write: channels})
	require.NoError(t, pushAlteredState(t, tablet, client, buildLegacyAlteration(numbers)))
	for index, upstream := range append(depots[1:], hub) {
		access := Access{Name: "depot", Read: []string{"crew", "secret", "spare"}, WriteAll: true}
		require.NoError(t, copyDocument(t, depots[index].Handle, upstream.db.WithAccess(access), "a", false).Err)
	}
}

func TestMigratedMoveOfADepotsCreationDoesNotMoveTheHubsCreation(t *testing.T) {
	hub, depot, tablet := newHub(t), newDepot(t), newFixture(t)
	hub.put("a", "confidential", "secret")
	depot.put("a", "created again", "crew")
	copyDocument(t, depot.Handle, tablet.Handle, "a", true)
	tablet.put("a", "moved", "spare")
	tablet.put("a", "moved back", "crew")
	pushMigratedMove(t, tablet, map[string]uint64{"spare": 2, "crew": 4}, hub, depot)
	hub.requireAssignment(0, "secret")
}

// The tablet's document started in "spare". Its move applies to the hub's only if that is in the same channel.
func TestMigratedMoveToADepotsCreationFollowsOnlyAChannelOfItsAuthor(t *testing.T) {
	for hubChannel, expectedChannel := range map[string]string{"secret": "secret", "spare": "crew"} {
		t.Run(hubChannel, func(t *testing.T) {
			hub, depot, tablet := newHub(t), newDepot(t), newFixture(t)
			hub.put("a", "created on the hub", hubChannel)
			depot.put("a", "created on the depot", "crew")
			tablet.put("a", "created on the tablet", "spare")
			tablet.put("a", "moved", "crew")
			pushMigratedMove(t, tablet, map[string]uint64{"crew": 2}, hub, depot)
			hub.requireCurrentChannels("a", expectedChannel)
		})
	}
}

func TestMigratedMoveThroughALaggingDepotDoesNotUndoAMoveToAnotherCrew(t *testing.T) {
	for name, depotCount := range map[string]int{"one depot": 1, "chained depots": 2} {
		t.Run(name, func(t *testing.T) {
			hub, depots, tablet, dispatcher := newHub(t), []*fixture{newDepot(t), newDepot(t)}, newFixture(t), newFixture(t)
			hub.put("a", "1", "crew")
			for _, client := range []*fixture{depots[0], depots[1], tablet, dispatcher} {
				copyDocument(t, hub.Handle, client.Handle, "a", true)
			}
			dispatcher.put("a", "confidential", "secret")
			require.NoError(t, copyDocument(t, dispatcher.Handle, hub.Handle, "a", false).Err)
			tablet.put("a", "moved", "spare")
			tablet.put("a", "moved back", "crew")
			pushMigratedMove(t, tablet, map[string]uint64{"spare": 2, "crew": 4}, hub, depots[:depotCount]...)
			hub.requireAssignment(1, "secret")
		})
	}
}
