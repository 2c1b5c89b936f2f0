package node_test

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/edit"
	"github.com/portmere/coppice/internal/fieldmerge"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

const (
	historyPolicy = `{"history_days":45}`
	mergePolicy   = `{"history_days":45,"auto_merge":true}`
)

func setPolicy(t *testing.T, text string, members ...*member) {
	t.Helper()
	policy, err := fieldmerge.ParsePolicy([]byte(text))
	require.NoError(t, err)
	for _, m := range members {
		require.NoError(t, m.Store().SetPolicy(databaseName, policy))
	}
}

// readWinner returns the members of the winner of id, and the number of live leaves.
func (m *member) readWinner(id string) (members map[string]any, liveCount int) {
	m.fleet.t.Helper()
	require.NoError(m.fleet.t, m.getHandle().View(id, func(d *store.Document) error {
		winner, err := d.LoadLeaf(d.State.Winner())
		if liveCount = d.State.LiveLeafCount(); err != nil {
			return err
		}
		return json.Unmarshal(winner.Body, &members)
	}))
	return members, liveCount
}

// setMember changes one member of the winner in the name of m, or creates the document in the channel "crew".
func (m *member) setMember(id, name string, value any) {
	m.fleet.t.Helper()
	members, written := map[string]any{"channels": []string{"crew"}}, store.Edit{ID: id, Channels: []string{"crew"}}
	// One view gives both the parent and its members, because a sync may change the winner between two.
	err := m.getHandle().View(id, func(d *store.Document) error {
		winner, err := d.LoadLeaf(d.State.Winner())
		if err != nil {
			return err
		}
		members, written.Parent = nil, winner.ID
		return json.Unmarshal(winner.Body, &members)
	})
	if !errors.Is(err, store.ErrNotFound) {
		require.NoError(m.fleet.t, err)
	}
	members[name] = value
	written.Body, _ = json.Marshal(members, json.Deterministic(true))
	access := store.FullAccess
	access.Name = "user@" + m.name
	results, err := m.getDatabase().WithAccess(access).Write([]store.Edit{written})
	require.NoError(m.fleet.t, err)
	if errors.Is(results[0].Err, store.ErrConflict) { // A sync or a merge has replaced the winner.
		m.setMember(id, name, value)
	} else {
		require.NoError(m.fleet.t, results[0].Err)
	}
}

func (m *member) requireOrder(id string, expectedLiveCount int, expected string) {
	m.fleet.t.Helper()
	members, liveCount := m.readWinner(id)
	delete(members, "channels")
	if actual := fmt.Sprint(members); liveCount != expectedLiveCount || actual != expected {
		m.fleet.t.Fatalf("%s has %d live leaves of %q with the winner %s, expected %d and %s", m.name, liveCount, id, actual, expectedLiveCount, expected)
	}
}

// describeDiff lists the path and the author of each change on either side of the first conflict.
func (m *member) describeDiff(id string) (descriptions []string) {
	m.fleet.t.Helper()
	diff, err := edit.GetDiff(m.getHandle(), id, false)
	require.NoError(m.fleet.t, err)
	descriptions = []string{diff.Rows[0].State}
	for _, change := range diff.Rows[0].Changes {
		for _, side := range []*edit.DiffSide{change.Winner, change.Loser} {
			if side != nil && side.Author != "" {
				descriptions = append(descriptions, change.Path+" by "+side.Author)
			}
		}
	}
	return descriptions
}

func (m *member) countAuthors(id string) string {
	m.fleet.t.Helper()
	page, err := edit.ListHistory(m.getHandle(), id, revtree.RevisionID{}, 10_000)
	require.NoError(m.fleet.t, err)
	counts := map[string]int{}
	for _, row := range page.Rows {
		if row.Author != "" {
			counts[row.Author]++
		}
	}
	return fmt.Sprint(counts)
}

func requireEqualText(t *testing.T, actual any, expected string) {
	t.Helper()
	if text := fmt.Sprint(actual); text != expected {
		t.Fatalf("got %s, expected %s", text, expected)
	}
}

// A historyFleet has two hubs and a depot with one policy, and a tablet that holds the document "order".
type historyFleet struct {
	*fleet
	hub1, hub2, depot, tablet *member
}

func newHistoryFleet(t *testing.T, policy, tabletUpstream string) historyFleet {
	f := historyFleet{fleet: newFleet(t)}
	f.grants["crew"] = store.Access{Name: "tablet-1", Read: []string{"crew"}, Write: []string{"crew"}}
	f.hub1 = f.add("hub1", node.RoleHub, node.Link{Peers: buildURLs("hub2")})
	f.hub2 = f.add("hub2", node.RoleHub, node.Link{Peers: buildURLs("hub1")})
	f.depot = f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub1"), Channels: []string{"crew"}})
	f.tablet = f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs(tabletUpstream), Channels: []string{"crew"}, Manual: true, Token: "crew"})
	waitUntilQuiescent()
	setPolicy(t, policy, f.hub1, f.hub2, f.depot)
	f.depot.setMember("order", "due", 0)
	waitUntilQuiescent()
	f.tablet.sync()
	return f
}

func (f historyFleet) listServers() []*member { return []*member{f.hub1, f.hub2, f.depot} }

// diverge makes the depot change due and the tablet result, each more often than revs_limit.
func (f historyFleet) diverge() {
	for index := range 30 {
		f.depot.setMember("order", "due", index+1)
	}
	for index := range 15 {
		f.tablet.setMember("order", "result", index+1)
	}
	waitUntilQuiescent()
}

func TestHubsNameTheAuthorsOfAConflictAcrossPrunedHistory(t *testing.T) {
	for _, upstream := range []string{"depot", "hub2"} {
		bubbletest.Run(t, func(t *testing.T) {
			f := newHistoryFleet(t, historyPolicy, upstream)
			f.diverge()
			f.tablet.sync()
			waitUntilQuiescent()
			for _, hub := range []*member{f.hub1, f.hub2} {
				hub.requireOrder("order", 2, "map[due:30]")
				requireEqualText(t, hub.describeDiff("order"), "[mergeable /due by user@depot /result by tablet-1]")
				requireEqualText(t, hub.countAuthors("order"), "map[tablet-1:15 user@depot:31]")
			}
			requireEqualText(t, f.tablet.countAuthors("order"), "map[]")
		})
	}
}

func TestTabletHasTheMergeWhenItsOnlySessionEnds(t *testing.T) {
	for _, upstream := range []string{"depot", "hub2"} {
		bubbletest.Run(t, func(t *testing.T) {
			f := newHistoryFleet(t, mergePolicy, upstream)
			f.diverge()
			dialCount := 0
			f.wrapConnection = func(conn net.Conn) net.Conn { dialCount++; return conn }
			f.tablet.sync()
			f.tablet.requireOrder("order", 1, "map[due:30 result:15]")
			requireEqualText(t, dialCount, "1")
			waitUntilQuiescent()
			for _, server := range f.listServers() {
				requireEqualText(t, server.listLeaves("order"), fmt.Sprint(f.tablet.listLeaves("order")))
			}
		})
	}
}

func TestTabletOfThePreviousReleaseSyncsAgainForTheMerge(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newHistoryFleet(t, mergePolicy, "depot")
		f.tuning.DisabledCapabilities = protocol.CapabilityVersion6
		old := f.addTablet("old", "crew", "hub2")
		old.sync()
		old.setMember("order", "result", 1)
		f.hub2.setMember("order", "due", 1)
		old.sync()
		old.requireOrder("order", 1, "map[due:1 result:1]")
	})
}

func TestMemberConflictStaysUntilARuleDecidesIt(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newHistoryFleet(t, mergePolicy, "depot")
		f.diverge()
		f.tablet.setMember("order", "due", 99)
		f.tablet.sync()
		waitUntilQuiescent()
		f.hub2.requireOrder("order", 2, "map[due:30]")
		requireEqualText(t, f.hub2.describeDiff("order"), "[member_conflict /due by user@depot /due by tablet-1 /result by tablet-1]")
		setPolicy(t, `{"history_days":45,"auto_merge":true,"rules":[{"path":"/due","merge":"max"}]}`, f.listServers()...)
		waitUntilQuiescent()
		f.tablet.sync()
		f.tablet.requireOrder("order", 1, "map[due:99 result:15]")
	})
}

func TestConcurrentEditorsEndWithOneLeafAndNoFurtherRevision(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newHistoryFleet(t, mergePolicy, "depot")
		expected := map[string]any{"due": 0}
		for round := range 40 {
			f.hub2.SetOnline(round%8 < 4)
			for _, server := range f.listServers() {
				name := fmt.Sprintf("%s-%d", server.name, round)
				server.setMember("order", name, round)
				expected[name] = round
			}
			time.Sleep(1500 * time.Millisecond)
		}
		f.hub2.SetOnline(true)
		waitUntilQuiescent()
		leaves := f.hub1.listLeaves("order")
		waitUntilQuiescent()
		for _, server := range f.listServers() {
			server.requireOrder("order", 1, fmt.Sprint(expected))
			if !slices.Equal(server.listLeaves("order"), leaves) {
				t.Errorf("%s has the leaves %v, expected %v", server.name, server.listLeaves("order"), leaves)
			}
		}
		t.Logf("%d tombstones", len(leaves)-1)
	})
}

func TestReplacedHubReceivesTheHistoryOfItsPeer(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newHistoryFleet(t, historyPolicy, "hub2")
		f.diverge()
		f.tablet.sync()
		waitUntilQuiescent()
		f.hub2.stop()
		replacement := f.add("hub2", node.RoleHub, node.Link{Peers: buildURLs("hub1")})
		setPolicy(t, historyPolicy, replacement)
		waitUntilQuiescent()
		requireEqualText(t, replacement.describeDiff("order"), "[mergeable /due by user@depot /result by tablet-1]")
	})
}

func TestHistoryExpiresWithoutARequest(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		hub := newFleet(t).add("hub", node.RoleHub, node.Link{})
		setPolicy(t, `{"history_days":1}`, hub)
		hub.setMember("order", "due", 0)
		time.Sleep(23 * time.Hour)
		hub.setMember("order", "due", 1)
		requireEqualText(t, hub.countAuthors("order"), "map[user@hub:2]")
		time.Sleep(2 * time.Hour)
		requireEqualText(t, hub.countAuthors("order"), "map[user@hub:1]")
	})
}

func TestHistoryCrossesShortConnections(t *testing.T) {
	runResumeTest(t, func(f *resumeFixture) {
		setPolicy(t, historyPolicy, f.hub)
		f.tablet.sync()
		for index := range 1000 {
			f.tablet.setMember("order", "result", index)
		}
		f.useSlowLink(connectionBudgetBytes)
		f.tablet.sync()
		requireEqualText(t, strings.Count(f.hub.countAuthors("order"), ":1000]"), "1")
	})
}

func TestOnDemandDepotMergesAPhotoThatItHasNotDownloaded(t *testing.T) {
	runWithTwoHubs(t, func(t *testing.T, f *fleet, hub1, _ *member) {
		depot := f.addOnDemandDepot(true, "")
		setPolicy(t, historyPolicy, hub1)
		setPolicy(t, mergePolicy, depot)
		hub1.setMember("order", "due", 0)
		waitUntilQuiescent()
		depot.SetOnline(false)
		depot.setMember("order", "result", 1)
		depot.setMember("order", "result", 2)
		photo := hub1.attachPhoto("order")
		waitUntilQuiescent()
		depot.SetOnline(true)
		waitUntilQuiescent()
		for _, m := range []*member{depot, hub1} {
			_, liveCount := m.readWinner("order")
			requireEqualText(t, liveCount, "1")
			require.NoError(t, m.fetchPhoto("order", photo))
		}
	})
}

func TestForeignDepotForwardsTheRecordsOfADocumentThatItHasDropped(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newHistoryFleet(t, mergePolicy, "depot")
		f.grants["other"] = store.Access{Name: "tablet-2", Read: []string{"other"}, Write: []string{"other"}}
		_, err := f.hub1.getHandle().Write([]store.Edit{{ID: "order", Parent: f.hub1.listLeaves("order")[0], Body: []byte(`{"channels":["other"]}`), Channels: []string{"other"}}})
		require.NoError(t, err)
		link := node.Link{Upstreams: buildURLs("hub1"), Channels: []string{"other"}, Manual: true, Token: "other"}
		visitor := f.add("visitor", node.RoleTablet, link)
		waitUntilQuiescent()
		visitor.sync()
		_, err = visitor.getHandle().Write([]store.Edit{{ID: "order", Parent: visitor.listLeaves("order")[0], Body: []byte(`{"channels":["other"],"due":1}`), Channels: []string{"other"}}})
		require.NoError(t, err)
		visitor.setUpstream("depot")
		_, err = visitor.Sync(t.Context(), databaseName, nil)
		require.ErrorIs(t, err, replicate.ErrIncomplete) // It only uploads there.
		waitUntilQuiescent()
		requireEqualText(t, f.hub1.countAuthors("order"), "map[tablet-2:1 user@depot:1]")
	})
}

// The hubs would refuse the merge of a depot whose user may not write.
func TestDepotWithoutATokenLeavesMergesToTheHubs(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newHistoryFleet(t, mergePolicy, "depot")
		authenticator, err := auth.New(auth.Options{Store: f.depot.Store(), AdminUser: "admin", AdminPassword: "test-password"})
		require.NoError(t, err)
		defer authenticator.Close()
		f.depot.SetAuthenticator(authenticator)
		f.depot.SetOnline(false)
		f.diverge()
		f.tablet.sync()
		waitUntilQuiescent()
		f.depot.requireOrder("order", 2, "map[due:30]")
		f.depot.SetOnline(true)
		waitUntilQuiescent()
		f.depot.requireOrder("order", 1, "map[due:30 result:15]")
	})
}

func TestNodeWithTheRoleOfAHubSyncsWithADepotsCredential(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFleet(t)
		f.grants["depot"] = store.Access{Name: "depot", Read: crewChannels, WriteAll: true, Tier: store.TierDepot}
		hub := f.add("hub", node.RoleHub, node.Link{})
		client := f.add("depot", node.RoleHub, node.Link{Upstreams: buildURLs("hub"), Token: "depot", Manual: true})
		setPolicy(t, historyPolicy, hub, client)
		hub.edit("order", "crew")
		client.sync()
		client.requireGenerations("order", 1)
	})
}
