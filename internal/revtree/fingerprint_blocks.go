package revtree

import (
	"encoding/binary"
	"maps"
	"slices"
)

// BlockGenerations is the number of consecutive generations whose fingerprints form a block.
const BlockGenerations = 64

// FingerprintBlocks has the little-endian fingerprints of each block of generations, by its first generation.
type FingerprintBlocks map[uint64][]byte

// Add appends fingerprint to the block of generation.
func (f FingerprintBlocks) Add(generation, fingerprint uint64) {
	first := generation - generation%BlockGenerations
	f[first] = binary.LittleEndian.AppendUint64(f[first], fingerprint)
}

// Visit calls visit with the first generation of each block and each of its fingerprints, in a defined order.
func (f FingerprintBlocks) Visit(visit func(generation, fingerprint uint64)) {
	for _, generation := range slices.Sorted(maps.Keys(f)) {
		for encoded := range slices.Chunk(f[generation], 8) {
			visit(generation, binary.LittleEndian.Uint64(encoded))
		}
	}
}

// MaxGeneration returns the last generation of the highest block, or 0.
func (f FingerprintBlocks) MaxGeneration() (maxGeneration uint64) {
	for generation := range f {
		maxGeneration = max(maxGeneration, generation|(BlockGenerations-1))
	}
	return maxGeneration
}

// Truncate deletes the lowest blocks beyond maxBytes, and returns the last generation of those, or 0.
func (f FingerprintBlocks) Truncate(maxBytes int) (maxDeletedGeneration uint64) {
	for _, generation := range slices.Backward(slices.Sorted(maps.Keys(f))) {
		if maxBytes -= len(f[generation]); maxBytes < 0 {
			maxDeletedGeneration = max(maxDeletedGeneration, generation|(BlockGenerations-1))
			delete(f, generation)
		}
	}
	return maxDeletedGeneration
}

// addAncestors adds the ancestors of b, oldest first.
func (f FingerprintBlocks) addAncestors(b *branch) {
	(&Options{OnPrune: f.Add}).reportPruned(b.getPath(), b.ID.generation)
}

// listDistinct returns the fingerprints of the blocks from minGeneration on, without repetitions, and the block of each.
func (f FingerprintBlocks) listDistinct(minGeneration uint64) (generations, fingerprints []uint64) {
	isListed := make(map[uint64]bool)
	f.Visit(func(generation, fingerprint uint64) {
		if len(generations) > 0 && generations[len(generations)-1] != generation {
			clear(isListed)
		}
		if generation >= minGeneration && !isListed[fingerprint] {
			generations, fingerprints, isListed[fingerprint] = append(generations, generation), append(fingerprints, fingerprint), true
		}
	})
	return generations, fingerprints
}

func (f FingerprintBlocks) appendEncoding(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(f)))
	for _, generation := range slices.Sorted(maps.Keys(f)) {
		dst = append(binary.AppendUvarint(binary.AppendUvarint(dst, generation), uint64(len(f[generation])/8)), f[generation]...)
	}
	return dst
}

func (d *decoder) readFingerprintBlocks() FingerprintBlocks {
	blocks, remainingCount := FingerprintBlocks{}, maxTransferFingerprints
	for range d.readCount("fingerprint block", maxTransferFingerprints, 2) {
		generation, count := d.ReadUvarint(), d.readCount("fingerprint", remainingCount, 8)
		blocks[generation], remainingCount = d.ReadBytes(8*uint64(count)), remainingCount-count
	}
	return blocks
}
