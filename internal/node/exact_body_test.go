package node_test

import (
	"fmt"
	"testing"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

func TestExactNumberReplacesTheRoundedOneOnEveryNode(t *testing.T) {
	couchDBRevision, err := revtree.ParseRevisionID("1-0b3b9590efc4defc08ddb2791f368574")
	require.NoError(t, err)
	for origin, path := range map[string][]revtree.RevisionID{"native": nil, "CouchDB": {couchDBRevision}} {
		for _, tombstoneCount := range []int{0, 17} {
			t.Run(fmt.Sprint(origin, "/", tombstoneCount, " tombstones"), func(t *testing.T) { checkExactNumber(t, path, tombstoneCount) })
		}
	}
}

func checkExactNumber(t *testing.T, path []revtree.RevisionID, tombstoneCount int) {
	const exactBody, roundedBody = `{"channels":["crew"],"serial":1767945600123456789}`, `{"channels":["crew"],"serial":1767945600123456800}`
	runFleetTest(t, func(t *testing.T, f *fleet) {
		hub := f.add("hub", node.RoleHub, node.Link{})
		depot := f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub"), Manual: true})
		depot.sync()
		tablet := f.addTablet("tablet", "crew", "depot")
		writeBody := func(m *member, path []revtree.RevisionID, body string) {
			results, err := m.getHandle().Write([]store.Edit{{ID: "order", Channels: crewChannels, Path: path, Body: []byte(body)}})
			require.NoError(t, err)
			require.NoError(t, results[0].Err)
		}
		writeBody(hub, path, exactBody)
		writeBody(depot, hub.listLeaves("order"), roundedBody)
		if tombstoneCount > 0 {
			depot.addTombstones("order", tombstoneCount)
		}
		for _, m := range []*member{tablet, depot, depot, tablet} {
			m.sync()
		}
		for _, m := range []*member{hub, depot, tablet} {
			m.restartFrom(m.disk)
			require.NoError(t, m.getHandle().View("order", func(d *store.Document) error {
				leaf, err := d.LoadLeaf(d.State.Winner())
				if string(leaf.Body) != exactBody || d.State.LiveLeafCount() != 1 {
					t.Errorf("%s has %d live leaves and the body %s, expected one with %s", m.name, d.State.LiveLeafCount(), leaf.Body, exactBody)
				}
				return err
			}))
		}
	})
}
