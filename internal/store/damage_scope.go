package store

import (
	"maps"
	"slices"

	"github.com/zeebo/xxh3"
)

// maxDamagedIDCount bounds a damageScope, which is stored with the settings.
const maxDamagedIDCount = 10_000

// A damageScope lists the only documents that rebuilds may have lost or reverted. A nil scope includes every id.
type damageScope struct {
	IDHashes []uint64 `json:"id_hashes"` // sorted
}

func (s *damageScope) contains(id string) bool {
	if s == nil {
		return true
	}
	_, found := slices.BinarySearch(s.IDHashes, xxh3.HashString(id))
	return found
}

// damagedIDs collects the hashes of a damageScope, and stops growing above maxDamagedIDCount.
type damagedIDs map[uint64]struct{}

func (ids damagedIDs) add(id string) {
	if len(ids) <= maxDamagedIDCount {
		ids[xxh3.HashString(id)] = struct{}{}
	}
}

func (ids damagedIDs) mayContain(id string) bool {
	_, found := ids[xxh3.HashString(id)]
	return found || len(ids) > maxDamagedIDCount
}

// extend returns the union of s and ids.
func (s *damageScope) extend(ids damagedIDs) *damageScope {
	if s == nil || len(s.IDHashes)+len(ids) > maxDamagedIDCount {
		return nil
	}
	hashes := slices.AppendSeq(slices.Clone(s.IDHashes), maps.Keys(ids))
	slices.Sort(hashes)
	return &damageScope{slices.Compact(hashes)}
}
