package revtree

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// An element is a leaf with its dots, or a version vector entry. Its key is a 64-bit
// hash. The digest adds the keys, so one change updates it in constant time.

// leafIDMask selects the bits of a leaf key that depend on the id alone. They let
// a sender recognize a leaf of which it knows only the key.
const leafIDMask = 0xffffffff_00000000

func computeLeafKey(id RevisionID, dots []Dot) uint64 {
	fingerprint := id.Fingerprint()
	dotHash := fingerprint
	for _, dot := range dots {
		dotHash = hashDot(dot, dotHash)
	}
	return fingerprint&leafIDMask | dotHash&^leafIDMask
}

func computeVersionVectorKey(entry Dot) uint64 { return hashDot(entry, 0) }

func hashDot(dot Dot, seed uint64) uint64 {
	var buffer [16]byte
	binary.LittleEndian.PutUint64(buffer[:], uint64(dot.Writer))
	binary.LittleEndian.PutUint64(buffer[8:], dot.Counter)
	return xxh3.HashSeed(buffer[:], seed)
}

func computeDigest(elementSum uint64, channelHistory []string) Digest {
	for _, channel := range channelHistory {
		elementSum += xxh3.HashString(channel)
	}
	return Digest(max(elementSum, 1))
}
