package shard

import "slices"

// AwaitsFormerHub reports whether the shards may lack documents of the former hub called name.
func (m *Map) AwaitsFormerHub(name string) bool { return slices.Contains(m.FormerHubs, name) }

// CompleteConversion records that the shards hold every document of the former hub called name.
func (m *Map) CompleteConversion(name string) *Map {
	changed := m.clone()
	changed.filterFormerHubs(func(other string) bool { return other != name })
	return changed
}

// filterFormerHubs changes m in place.
func (m *Map) filterFormerHubs(isKept func(name string) bool) {
	names := m.FormerHubs
	m.FormerHubs = nil
	for _, name := range slices.Sorted(slices.Values(names)) {
		if isKept(name) {
			m.FormerHubs = append(m.FormerHubs, name)
		}
	}
}
