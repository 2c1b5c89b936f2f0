package revtree

import (
	"encoding/binary"
	"fmt"
	"iter"
	"slices"

	"github.com/zeebo/xxh3"
)

// A delete conflict does not name its tombstones. A reserved entry records the others, which end resolved
// conflicts, so that any merge can tell when the deletions have been superseded.

// HashTombstones returns an order-independent hash of the tombstones among leaves, with their dots. It is 0 without any.
func HashTombstones(leaves iter.Seq[*Leaf]) (sum uint64) {
	var encodedDot [16]byte
	for leaf := range leaves {
		if !leaf.Deleted {
			continue
		}
		for _, dot := range leaf.Dots {
			binary.BigEndian.PutUint64(encodedDot[:], uint64(dot.Writer))
			binary.BigEndian.PutUint64(encodedDot[8:], dot.Counter)
			sum += xxh3.HashSeed(encodedDot[:], leaf.ID.Fingerprint())
		}
	}
	return sum
}

// RecordResolvedTombstones records that the tombstones with hash have not opened the delete conflict of s.
// It does nothing if hash is 0, or if s has no other tombstone.
func (s *State) RecordResolvedTombstones(hash uint64) {
	if hash != 0 && hash != HashTombstones(slices.Values(s.Leaves())) {
		s.raiseReservedNumber(s.formatResolvedName(hash), 1)
	}
}

// HasOnlyResolvedTombstones reports whether the tombstones of s are those of a RecordResolvedTombstones in its present delete conflict.
func (s *State) HasOnlyResolvedTombstones() bool {
	return s.versionVector.getReservedNumber(s.formatResolvedName(HashTombstones(slices.Values(s.Leaves())))) > 0
}

func (s *State) formatResolvedName(hash uint64) string {
	return fmt.Sprint(auxiliaryPrefix, "resolved/", s.DeleteConflictCounter(), "/", hash)
}
