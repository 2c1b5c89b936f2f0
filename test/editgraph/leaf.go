package editgraph

import (
	"cmp"
	"encoding/hex"
	"strconv"
	"strings"
)

// Leaf is what decides the winner.
type Leaf struct {
	ID        string // generation-hash
	IsDeleted bool
}

// String abbreviates the id and marks a tombstone with †.
func (l Leaf) String() string {
	text := l.ID[:min(len(l.ID), strings.IndexByte(l.ID, '-')+7)]
	if l.IsDeleted {
		text += "†"
	}
	return text
}

// CompareWinners sorts the winner first, in CouchDB's order: live before deleted, then highest generation,
// then highest hash.
func CompareWinners(first, second Leaf) int {
	if first.IsDeleted != second.IsDeleted {
		if second.IsDeleted {
			return -1
		}
		return 1
	}
	if order := cmp.Compare(ParseGeneration(second.ID), ParseGeneration(first.ID)); order != 0 {
		return order
	}
	return strings.Compare(decodeHash(second.ID), decodeHash(first.ID))
}

// ParseGeneration returns the number before the hyphen in id, or zero if there is none.
func ParseGeneration(id string) uint64 {
	text, _, _ := strings.Cut(id, "-")
	generation, _ := strconv.ParseUint(text, 10, 64)
	return generation
}

// decodeHash returns the bytes that CouchDB compares: 16 for 32 hexadecimal digits, and otherwise the text.
func decodeHash(id string) string {
	_, hash, _ := strings.Cut(id, "-")
	if decoded, err := hex.DecodeString(hash); err == nil && len(decoded) == 16 {
		return string(decoded)
	}
	return hash
}
