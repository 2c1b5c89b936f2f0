package shard

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/portmere/coppice/test/require"
)

func buildMap(t *testing.T, shardCount int, regions ...string) *Map {
	m, err := NewMap(Layout{"orders", shardCount}, buildHubs(regions...))
	require.NoError(t, err)
	return m
}

// completeMoves also returns the number of moves.
func completeMoves(m *Map) (_ *Map, moveCount int) {
	for _, s := range m.ListShards() {
		for _, slot := range m.Slots[s.Index] {
			if slot.Next != "" {
				m, moveCount = m.MarkReady(s, slot.Next).CompleteMove(s, slot.Next), moveCount+1
			}
		}
	}
	return m, moveCount
}

func TestSourceServesUntilItCompletesTheMove(t *testing.T) {
	s := Shard{0, 2}
	m, err := buildMap(t, 2, "east", "west", "east").Move(0, "hub-0", "hub-2")
	require.NoError(t, err)
	cancelled, err := m.Move(0, "hub-2", "hub-0")
	require.NoError(t, err)
	lost, err := m.RetireHub("hub-0", HubRemoved)
	require.NoError(t, err)
	for name, c := range map[string]struct {
		m        *Map
		expected string
	}{
		"started":         {m, "active joining"},
		"ready":           {m.MarkReady(s, "hub-2"), "active joining"},
		"complete":        {m.CompleteMove(s, "hub-2"), "leaving active"},
		"cancelled":       {cancelled.CompleteMove(s, "hub-2"), "active leaving"},
		"lost, and ready": {lost.MarkReady(s, "hub-2"), "leaving active"},
	} {
		if actual := fmt.Sprint(c.m.GetReplicaState(s, "hub-0"), " ", c.m.GetReplicaState(s, "hub-2")); actual != c.expected {
			t.Errorf("%s: the source and the target are %s, expected %s", name, actual, c.expected)
		}
	}
}

func TestHandoverOutranksConcurrentChanges(t *testing.T) {
	s := Shard{0, 2}
	initial := buildMap(t, 2, "east", "west", "east")
	for _, names := range [][2]string{{"hub-0", "hub-2"}, {"hub-2", "hub-0"}} {
		source, target := names[0], names[1]
		started, err := initial.Move(0, source, target)
		require.NoError(t, err)
		changed := started.MarkReady(s, target)
		completed := changed.CompleteMove(s, target)
		for changeCount := 1; changeCount <= 3; changeCount++ { // Cancel the move, restart it, and cancel it again.
			changed, err = changed.Move(0, names[changeCount%2], names[1-changeCount%2])
			require.NoError(t, err)
			if state := changed.Merge(completed).GetReplicaState(s, target); state != ReplicaActive {
				t.Errorf("after %d concurrent changes, the replica on %s is %s, expected active", changeCount, target, state)
			}
		}
		initial = completed
	}
}

func TestRebalanceMovesTheFewestShards(t *testing.T) {
	m, err := buildMap(t, 12, "east", "west", "east").AddHub(Hub{Name: "new", URL: "new", Region: "east"})
	require.NoError(t, err)
	m, moveCount := completeMoves(m.Rebalance())
	if moveCount != 4 || len(m.ListHeldShards("hub-0")) != 4 || len(m.ListHeldShards("new")) != 4 {
		t.Errorf("%d moves gave %v, expected 4 moves and 4 shards on each hub of east", moveCount, m.Slots)
	}
	m, err = m.RetireHub("hub-0", HubDraining)
	require.NoError(t, err)
	if m, moveCount = completeMoves(m.Rebalance()); moveCount != 4 || len(m.ListHeldShards("new")) != 6 {
		t.Errorf("%d moves gave %v, expected 4 moves and 6 shards on each active hub of east", moveCount, m.Slots)
	}
}

func TestInvalidChangesAreRefused(t *testing.T) {
	m, err := buildMap(t, 3, "east", "west", "east", "east", "east").RetireHub("hub-3", HubDraining)
	require.NoError(t, err)
	m, err = m.RetireHub("hub-4", HubRemoved)
	require.NoError(t, err)
	getError := func(_ *Map, err error) error { return err }
	for name, err := range map[string]error{
		"no such shard":       getError(m.Move(3, "hub-0", "hub-2")),
		"another region":      getError(m.Move(0, "hub-0", "hub-1")),
		"a wrong source":      getError(m.Move(0, "hub-3", "hub-2")),
		"a draining target":   getError(m.Move(0, "hub-0", "hub-3")),
		"a removed target":    getError(m.Move(0, "hub-0", "hub-4")),
		"a region's last hub": getError(m.RetireHub("hub-1", HubDraining)),
		"a third region":      getError(m.AddHub(Hub{Name: "new", URL: "new", Region: "north"})),
		"a removed name":      getError(m.AddHub(Hub{Name: "hub-4", URL: "url-4", Region: "east"})),
		"a URL in use":        getError(m.AddHub(Hub{Name: "new", URL: "url-0", Region: "east"})),
	} {
		if !errors.Is(err, ErrInvalidChange) {
			t.Errorf("%s: the error is %v, expected ErrInvalidChange", name, err)
		}
	}
}

func changeAtRandom(random *rand.Rand, m *Map) *Map {
	s, hub := Shard{random.IntN(m.Count), m.Count}, m.Hubs[random.IntN(len(m.Hubs))]
	changed, err := m, error(nil)
	switch random.IntN(6) {
	case 0:
		changed, err = m.Move(s.Index, m.GetSlot(s, hub.Name).Hub, hub.Name)
	case 1:
		changed = m.MarkReady(s, m.GetSlot(s, hub.Name).Next)
	case 2:
		changed = m.CompleteMove(s, m.GetSlot(s, hub.Name).Next)
	case 3:
		name := fmt.Sprint("hub-", random.IntN(8))
		changed, err = m.AddHub(Hub{Name: name, URL: name, Region: hub.Region})
	case 4:
		changed, err = m.RetireHub(hub.Name, []HubState{HubDraining, HubRemoved}[random.IntN(2)])
	case 5:
		changed = m.Rebalance()
	}
	if err != nil {
		return m
	}
	return changed
}

func TestConcurrentMapsMergeInAnyOrder(t *testing.T) {
	for seed := range uint64(500) {
		random, base := rand.New(rand.NewPCG(seed, 0)), buildMap(t, 4, "east", "west", "east", "west")
		versions := slices.Repeat([]*Map{base}, 3)
		for range 30 {
			index := random.IntN(len(versions))
			versions[index] = changeAtRandom(random, versions[index])
		}
		a, b, c := versions[0], versions[1], versions[2]
		merged := a.Merge(b).Merge(c)
		require.NoError(t, merged.Validate())
		if !reflect.DeepEqual(merged, c.Merge(b.Merge(a))) || !reflect.DeepEqual(merged, a.Merge(c.Merge(b))) || !reflect.DeepEqual(a, a.Merge(a).Merge(base)) {
			t.Fatalf("seed %d: the merge of %+v, %+v and %+v depends on its order", seed, a, b, c)
		}
	}
}
