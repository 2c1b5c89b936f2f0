package node_test

import (
	"fmt"
	"testing"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

// addAttestingMembers adds a hub, a depot and a manual tablet of upstream. The hub and the tablet sign attestations.
func (f *fleet) addAttestingMembers(upstream string) (hub, depot, tablet *member) {
	f.attestationKeys = map[string]node.AttestationKeys{"hub": hubKeys{}, "depot": hubKeys{}, "tablet": hubKeys{}}
	f.grants["token"] = store.Access{Name: "tablet", Tier: store.TierDevice, Read: []string{"crew"}, Write: []string{"crew", "other"}}
	hub = f.add("hub", node.RoleHub, node.Link{})
	depot = f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub"), Channels: []string{"crew"}})
	hub.edit("order", "crew")
	waitUntilQuiescent()
	tablet = f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs(upstream), Channels: []string{"crew"}, Token: "token", Manual: true})
	tablet.sync()
	return hub, depot, tablet
}

func TestFullTabletMergesADeletionThatFollowsAnAttestation(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		hub, _, tablet := f.addAttestingMembers("hub")
		hub.edit("moved", "other")
		hub.edit("moved", "crew")
		hub.deleteWinner("order")
		tablet.reportFreeBytes(1 << 20)
		_, err := tablet.Sync(t.Context(), databaseName, nil)
		require.ErrorIs(t, err, node.ErrIncomplete)
		tablet.requireGenerations("order", 2)
	})
}

// The reserve must remain for revocations, whatever a client sends.
func TestFullDepotStoresNoAttestationOfAClient(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		hub, depot, tablet := f.addAttestingMembers("depot")
		var ids []string
		for index := range 3 {
			ids = append(ids, fmt.Sprint("moved-", index))
			tablet.edit(ids[index], "crew")
		}
		require.NoError(t, tablet.SetLink(node.Link{Database: databaseName, Upstreams: buildURLs("depot"), Channels: []string{"crew"}, Token: "token"}))
		waitUntilQuiescent()
		depot.reportFreeBytes(1 << 20)
		for _, id := range ids {
			tablet.edit(id, "other")
		}
		waitUntilQuiescent()
		if signed, err := depot.getDatabase().ReadAttestations(ids); err != nil || len(signed) > 0 {
			t.Fatalf("ReadAttestations returned %d attestations and the error %v, expected none", len(signed), err)
		}

		depot.reportFreeBytes(60 << 20)
		waitUntilQuiescent()
		for _, id := range ids {
			hub.requireGenerations(id, 2)
		}
	})
}
