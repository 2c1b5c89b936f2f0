package node_test

import (
	"slices"
	"testing"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

// addCrewTablet adds a tablet that may read and write only the channel "crew".
func (f *fleet) addCrewTablet(upstream string, isManual bool) *member {
	f.t.Helper()
	f.mutex.Lock()
	f.grants["crew"] = store.Access{Name: "tablet", Read: []string{"crew"}, Write: []string{"crew"}}
	f.mutex.Unlock()
	return f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs(upstream), Channels: []string{"crew"}, Token: "crew", Manual: isManual})
}

func (m *member) deleteWinner(id string) {
	m.fleet.t.Helper()
	results, err := m.getHandle().Write([]store.Edit{{ID: id, Parent: m.listLeaves(id)[0], Deleted: true}})
	require.NoError(m.fleet.t, err)
	require.NoError(m.fleet.t, results[0].Err)
}

func (m *member) requireHistory(id string, expected ...string) {
	m.fleet.t.Helper()
	require.NoError(m.fleet.t, m.getHandle().View(id, func(d *store.Document) error {
		if actual := d.State.Routing().History; !slices.Equal(actual, expected) {
			m.fleet.t.Errorf("%s has the channel history %q of %q, expected %q", m.name, actual, id, expected)
		}
		return nil
	}))
}

func TestSupersededUngrantedChannelBlocksNothingAndGrantsNothing(t *testing.T) {
	for _, upstream := range []string{"hub", "depot"} {
		runFleetTest(t, func(t *testing.T, f *fleet) {
			hub := f.add("hub", node.RoleHub, node.Link{})
			f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub"), Channels: []string{"crew"}})
			hub.edit("corrected", "crew")
			hub.edit("deleted", "crew")
			waitUntilQuiescent()
			tablet := f.addCrewTablet(upstream, true)
			tablet.sync()
			generations := map[string]uint64{"corrected": 3, "deleted": 3, "new-corrected": 2, "new-deleted": 2}
			for id := range generations {
				tablet.edit(id, "typo")
			}
			_, err := tablet.Sync(t.Context(), databaseName, nil)
			require.ErrorIs(t, err, node.ErrIncomplete)

			for _, prefix := range []string{"", "new-"} {
				tablet.edit(prefix+"corrected", "crew")
				tablet.deleteWinner(prefix + "deleted")
			}
			tablet.sync()
			waitUntilQuiescent()
			tablet.sync()
			stranger := hub.getDatabase().WithAccess(store.Access{Name: "stranger", Read: []string{"typo"}, Write: []string{"typo"}})
			for id, generation := range generations {
				for _, m := range []*member{hub, tablet} {
					m.requireGenerations(id, generation)
					m.requireHistory(id, "crew")
				}
				results, err := stranger.Write([]store.Edit{{ID: id, Parent: hub.listLeaves(id)[0], Deleted: true}})
				require.NoError(t, err)
				require.ErrorIs(t, results[0].Err, store.ErrForbidden)
			}
			if status := tablet.getStatus(); !status.CaughtUp {
				t.Fatalf("status %+v, expected it to be caught up", status)
			}
		})
	}
}

func TestDeletionOfAMistypedDocumentUploadsWithAWriteOnlyGrant(t *testing.T) {
	runFleetTest(t, func(_ *testing.T, f *fleet) {
		f.grants["crew"] = store.Access{Name: "tablet", Read: []string{"crew"}, Write: []string{"reports"}}
		hub := f.add("hub", node.RoleHub, node.Link{})
		tablet := f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs("hub"), Channels: []string{"crew"}, Token: "crew", Manual: true})
		tablet.edit("report", "typo")
		tablet.deleteWinner("report")
		tablet.sync()
		hub.requireHistory("report", "reports")
	})
}

func TestEditThatADepotCannotForwardReachesTheHub(t *testing.T) {
	for _, isManual := range []bool{false, true} {
		runFleetTest(t, func(t *testing.T, f *fleet) {
			crew := []string{"crew"}
			hub := f.add("hub", node.RoleHub, node.Link{})
			depot := f.addSubscriber("depot", node.RoleDepot, "hub", []string{"crew", "other"}, []string{"other"})
			f.setGrant("tablet", crew, crew)
			waitUntilQuiescent()
			tablet := f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs("depot", "hub"), Channels: crew, Token: "tablet", Manual: isManual})
			tablet.edit("order", "crew")
			if isManual {
				_, _ = tablet.Sync(t.Context(), databaseName, nil) // The hub's refusal may arrive before or after its end.
				waitUntilQuiescent()
				tablet.sync()
			}
			waitUntilQuiescent()
			hub.requireGenerations("order", 1)
			depot.requireBacklog(0, 0)
			tablet.requireBacklog(0, 0)
		})
	}
}
