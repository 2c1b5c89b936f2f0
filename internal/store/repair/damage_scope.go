package repair

import (
	"maps"
	"slices"

	"github.com/zeebo/xxh3"
)

// maxDamagedIDCount bounds a DamageScope, which is stored with the settings.
const maxDamagedIDCount = 10_000

// A DamageScope lists the only documents that rebuilds may have lost or reverted. A nil scope includes every id.
type DamageScope struct {
	IDHashes []uint64 `json:"id_hashes"` // sorted
}

// Contains reports whether the document id may be damaged.
func (s *DamageScope) Contains(id string) bool {
	if s == nil {
		return true
	}
	_, found := slices.BinarySearch(s.IDHashes, xxh3.HashString(id))
	return found
}

// DamagedIDs collects the hashes of a DamageScope, and stops growing above maxDamagedIDCount.
type DamagedIDs map[uint64]struct{}

// Add includes the document id.
func (ids DamagedIDs) Add(id string) {
	if len(ids) <= maxDamagedIDCount {
		ids[xxh3.HashString(id)] = struct{}{}
	}
}

func (ids DamagedIDs) mayContain(id string) bool {
	_, found := ids[xxh3.HashString(id)]
	return found || len(ids) > maxDamagedIDCount
}

// Extend returns the union of s and ids.
func (s *DamageScope) Extend(ids DamagedIDs) *DamageScope {
	if s == nil || len(s.IDHashes)+len(ids) > maxDamagedIDCount {
		return nil
	}
	hashes := slices.AppendSeq(slices.Clone(s.IDHashes), maps.Keys(ids))
	slices.Sort(hashes)
	return &DamageScope{slices.Compact(hashes)}
}
