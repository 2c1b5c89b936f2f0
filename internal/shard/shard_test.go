package shard

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func buildHubs(regions ...string) (hubs []Hub) {
	for index, region := range regions {
		hubs = append(hubs, Hub{Name: fmt.Sprint("hub-", index), URL: fmt.Sprint("url-", index), Region: region})
	}
	return hubs
}

// Stored documents depend on these values.
func TestIndexesNeverChange(t *testing.T) {
	for id, expected := range map[string]int{"order-1": 11, "order-2": 8, "_pending/00": 2, "_design/a": 0, "_local/a": 0} {
		if index := ComputeIndex(id, 12); index != expected {
			t.Errorf("ComputeIndex(%q, 12) = %d, expected %d", id, index, expected)
		}
	}
}

func TestSequentialIDsSpreadEvenly(t *testing.T) {
	var counts [12]int
	for index := range 120_000 {
		counts[ComputeIndex(fmt.Sprint("order-", index), len(counts))]++
	}
	if slices.Min(counts[:]) < 9500 || slices.Max(counts[:]) > 10_500 {
		t.Errorf("the shards have %v ids, expected 10000 each within 5%%", counts)
	}
}

func TestEachShardHasAReplicaInEachRegion(t *testing.T) {
	m, err := NewMap(Layout{"orders", 3}, buildHubs("east", "east", "west", "west"))
	if err != nil {
		t.Fatal(err)
	}
	for index, expected := range [][]string{{"url-2", "url-0"}, {"url-3", "url-1"}, {"url-2", "url-0"}} {
		if urls := ListURLs(m.ListReplicas(Shard{index, 3}, "west"), ""); !slices.Equal(urls, expected) {
			t.Errorf("shard %d has the replicas %v, expected %v", index, urls, expected)
		}
	}
	if held, expected := m.ListHeldShards("hub-2"), []Shard{{0, 3}, {2, 3}}; !slices.Equal(held, expected) {
		t.Errorf("hub-2 holds %v, expected %v", held, expected)
	}
}

func TestOnlyCanonicalNamesAreShards(t *testing.T) {
	m, err := NewMap(Layout{"orders", 12}, buildHubs("east", "west"))
	if err != nil {
		t.Fatal(err)
	}
	if name, s := m.ParseDatabaseName("orders$7"); name != "orders" || s != (Shard{7, 12}) {
		t.Errorf("orders$7 is %v of %q, expected shard 7 of orders", s, name)
	}
	for _, name := range []string{"orders", "7", "orders$", "orders$07", "orders$+7", "orders$-1", "orders$12", "other$7"} {
		if parsed, s := m.ParseDatabaseName(name); parsed != name || !s.IsWhole() {
			t.Errorf("%q is %v of %q, expected an unsharded database", name, s, parsed)
		}
	}
	if name, s := (Layout{}).ParseDatabaseName("orders$7"); name != "orders$7" || !s.IsWhole() {
		t.Errorf("without a map, orders$7 is %v of %q, expected an unsharded database", s, name)
	}
}

func TestInvalidMapsAreRefused(t *testing.T) {
	for _, c := range []struct {
		shardCount int
		hubs       []Hub
		expected   string
	}{
		{2, buildHubs("east", "east"), "expected two regions"},
		{2, buildHubs("east", "west", "north"), "expected two regions"},
		{2, buildHubs("east", ""), "needs a name, a URL and a region"},
		{2, slices.Concat(buildHubs("east"), buildHubs("west")), "of another hub"},
		{0, buildHubs("east", "west"), "the shard count is 0"},
		{MaxCount + 1, buildHubs("east", "west"), "the shard count is 257"},
	} {
		if _, err := NewMap(Layout{"orders", c.shardCount}, c.hubs); err == nil || !strings.Contains(err.Error(), c.expected) {
			t.Errorf("NewMap(%d, %v) returned %v, expected %q", c.shardCount, c.hubs, err, c.expected)
		}
	}
}
