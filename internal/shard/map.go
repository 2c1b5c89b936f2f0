package shard

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// HubState tells whether a hub may receive replicas.
type HubState string

// The states of a hub. A removed hub keeps its entry, so that a merge cannot revive it.
const (
	HubActive   HubState = ""
	HubDraining HubState = "draining"
	HubRemoved  HubState = "removed"
)

// A Hub is a server that holds replicas of shards.
type Hub struct {
	Name string `json:"name"`
	URL  string `json:"url"`
	// Region is the hub's failure domain.
	Region string   `json:"region"`
	State  HubState `json:"state,omitzero"`
	// Version counts the changes of State.
	Version uint64 `json:"version,omitzero"`
}

// A Slot places the replica of one shard in one region.
type Slot struct {
	// Hub serves the shard.
	Hub string `json:"hub"`
	// Next is the target of a move. It sets IsNextReady once it has caught up, and Hub then hands the shard over.
	Next        string `json:"next,omitzero"`
	IsNextReady bool   `json:"next_ready,omitzero"`
	// Version increases with each change of the slot.
	Version uint64 `json:"version,omitzero"`
}

// GetTarget returns the hub that serves the slot once its move has ended.
func (s Slot) GetTarget() string { return cmp.Or(s.Next, s.Hub) }

// A Map assigns each shard of one database to a hub in each of two regions. It is immutable, and its JSON form is stored.
//
// The map needs no consensus. Whatever map a hub holds, it deletes a replica only after two other hubs have acknowledged all
// of it, so a stale or overruled map costs a transfer and loses nothing.
type Map struct {
	Layout
	// Hubs is ordered by name.
	Hubs []Hub `json:"hubs"`
	// Slots is indexed by shard, and then by region.
	Slots []map[string]Slot `json:"slots"`
	// FormerHubs names the hubs of a converted fleet whose documents the shards may still lack. Changes only remove names.
	FormerHubs []string `json:"former_hubs,omitzero"`
}

// NewMap assigns the shards round-robin to the hubs of each region, in the order of hubs.
func NewMap(layout Layout, hubs []Hub) (*Map, error) {
	if err := layout.Validate(); err != nil {
		return nil, err
	}
	m, namesByRegion := &Map{Layout: layout, Hubs: slices.SortedFunc(slices.Values(hubs), compareNames)}, map[string][]string{}
	for _, hub := range hubs {
		namesByRegion[hub.Region] = append(namesByRegion[hub.Region], hub.Name)
	}
	for index := range layout.Count {
		m.Slots = append(m.Slots, map[string]Slot{})
		for region, names := range namesByRegion {
			m.Slots[index][region] = Slot{Hub: names[index%len(names)]}
		}
	}
	for index, hub := range hubs {
		if err := checkNewHub(hub, hubs[:index]); err != nil {
			return nil, err
		}
	}
	if err := m.Validate(); err != nil {
		return nil, err
	}
	return m, nil
}

func compareNames(a, b Hub) int { return strings.Compare(a.Name, b.Name) }

func checkNewHub(hub Hub, others []Hub) error {
	if hub.Name == "" || hub.URL == "" || hub.Region == "" {
		return fmt.Errorf("hub %q needs a name, a URL and a region", hub.Name)
	}
	if slices.ContainsFunc(others, func(other Hub) bool {
		return other.Name == hub.Name || other.URL == hub.URL && other.State != HubRemoved
	}) {
		return fmt.Errorf("hub %q has the name or the URL of another hub", hub.Name)
	}
	return nil
}

// Validate checks what the other methods assume.
func (m *Map) Validate() error {
	if err := m.Layout.Validate(); err != nil {
		return err
	} else if len(m.Slots) != m.Count {
		return fmt.Errorf("the map places %d shards, expected %d", len(m.Slots), m.Count)
	}
	regions := m.ListRegions()
	if len(regions) != 2 {
		return fmt.Errorf("the hubs are in the regions %q, expected two regions", regions)
	}
	for index, slots := range m.Slots {
		for _, region := range regions {
			_, hasHub := m.FindHub(slots[region].Hub)
			if _, hasTarget := m.FindHub(slots[region].GetTarget()); !hasHub || !hasTarget {
				return fmt.Errorf("shard %d has %+v in region %q, expected hubs of the map", index, slots[region], region)
			}
		}
	}
	return nil
}

func (m *Map) clone() *Map {
	cloned := &Map{Layout: m.Layout, Hubs: slices.Clone(m.Hubs), FormerHubs: m.FormerHubs}
	for _, slots := range m.Slots {
		cloned.Slots = append(cloned.Slots, maps.Clone(slots))
	}
	return cloned
}

// Merge combines two concurrent valid maps. Each hub and each slot gets its later version. It is commutative,
// associative and idempotent. Of maps with different layouts or regions, it returns one.
func (m *Map) Merge(other *Map) *Map {
	if order := cmp.Or(strings.Compare(m.Database, other.Database), m.Count-other.Count, slices.Compare(m.ListRegions(), other.ListRegions())); order < 0 {
		return m
	} else if order > 0 {
		return other
	}
	merged := m.clone()
	merged.Hubs = slices.SortedFunc(slices.Values(slices.Concat(m.Hubs, other.Hubs)), func(a, b Hub) int {
		return cmp.Or(compareNames(a, b), compareBooleans(b.State == HubRemoved, a.State == HubRemoved), cmp.Compare(b.Version, a.Version),
			cmp.Compare(b.State, a.State), strings.Compare(a.URL, b.URL), strings.Compare(a.Region, b.Region))
	})
	merged.Hubs = slices.CompactFunc(merged.Hubs, func(a, b Hub) bool { return a.Name == b.Name })
	merged.filterFormerHubs(other.AwaitsFormerHub)
	for index, slots := range other.Slots {
		for region, slot := range slots {
			merged.Slots[index][region] = slices.MaxFunc([]Slot{slot, m.Slots[index][region]}, func(a, b Slot) int {
				return cmp.Or(cmp.Compare(a.Version, b.Version), strings.Compare(a.Hub, b.Hub), strings.Compare(a.Next, b.Next), compareBooleans(a.IsNextReady, b.IsNextReady))
			})
		}
	}
	return merged
}

func compareBooleans(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}

// ReplaceURLs returns m with the URL that overrides gives each hub that it names.
func (m *Map) ReplaceURLs(overrides []Hub) *Map {
	replaced := m.clone()
	for _, override := range overrides {
		if index := m.findHubIndex(override.Name); index >= 0 {
			replaced.Hubs[index].URL = override.URL
		}
	}
	return replaced
}

// ListRegions returns the two regions in order.
func (m *Map) ListRegions() []string { return slices.Sorted(maps.Keys(m.Slots[0])) }

// HasRegion reports whether region is one of the two regions.
func (m *Map) HasRegion(region string) bool { return m.Slots[0][region].Hub != "" }

func (m *Map) findHubIndex(name string) int {
	return slices.IndexFunc(m.Hubs, func(hub Hub) bool { return hub.Name == name })
}

// FindHub returns the hub called name, also if it was removed.
func (m *Map) FindHub(name string) (_ Hub, isFound bool) {
	if index := m.findHubIndex(name); index >= 0 {
		return m.Hubs[index], true
	}
	return Hub{}, false
}

// ListHubs returns the hubs that were not removed, those of preferredRegion first.
func (m *Map) ListHubs(preferredRegion string) []Hub {
	return sortByRegion(slices.DeleteFunc(slices.Clone(m.Hubs), func(hub Hub) bool { return hub.State == HubRemoved }), preferredRegion)
}

// ListReplicas returns the two hubs that serve s, that of preferredRegion first.
func (m *Map) ListReplicas(s Shard, preferredRegion string) (hubs []Hub) {
	for _, region := range m.ListRegions() {
		hub, _ := m.FindHub(m.Slots[s.Index][region].Hub)
		hubs = append(hubs, hub)
	}
	return sortByRegion(hubs, preferredRegion)
}

// ListHeldShards returns the shards that the hub called hubName serves.
func (m *Map) ListHeldShards(hubName string) []Shard {
	return slices.DeleteFunc(m.ListShards(), func(s Shard) bool { return m.GetReplicaState(s, hubName) != ReplicaActive })
}

// sortByRegion sorts hubs in place.
func sortByRegion(hubs []Hub, preferredRegion string) []Hub {
	slices.SortStableFunc(hubs, func(a, b Hub) int { return compareBooleans(b.Region == preferredRegion, a.Region == preferredRegion) })
	return hubs
}

// ListURLs returns the URLs of hubs, except that of the hub called omittedName.
func ListURLs(hubs []Hub, omittedName string) (urls []string) {
	for _, hub := range hubs {
		if hub.Name != omittedName {
			urls = append(urls, hub.URL)
		}
	}
	return urls
}
