package revtree

import (
	"fmt"
	"iter"
	"slices"
)

// ancestorList holds the encoded hashes of a revision's ancestors, parent first.
// Generations are implicit. The bytes are immutable, so lists share them.
type ancestorList struct {
	data  []byte
	count int
}

// newAncestorList encodes path[1:], after checking that path descends one generation at a time from id.
func newAncestorList(id RevisionID, path []RevisionID) (ancestorList, error) {
	if len(path) > MaxPathLength {
		return ancestorList{}, fmt.Errorf("%w: path length %d is above %d", ErrLimitExceeded, len(path), MaxPathLength)
	}
	if id.IsZero() || len(path) == 0 || path[0] != id {
		return ancestorList{}, fmt.Errorf("%w: path does not start with revision %q", ErrInvalidRevision, id)
	}
	data := make([]byte, 0, (len(path)-1)*(1+binaryHashLength))
	for index, ancestor := range path[1:] {
		if ancestor.IsZero() || ancestor.generation+1 != path[index].generation {
			return ancestorList{}, fmt.Errorf("%w: %q cannot be the parent of %q", ErrInvalidRevision, ancestor, path[index])
		}
		data = ancestor.appendEncodedHash(data)
	}
	return ancestorList{data, len(path) - 1}, nil
}

// getOffset returns the byte offset of the ancestor at index, which is at most count.
func (a ancestorList) getOffset(index int) (offset int) {
	for range index {
		offset += getEncodedHashLength(a.data[offset])
	}
	return offset
}

// takeNewest returns at most count ancestors, from the parent.
func (a ancestorList) takeNewest(count int) ancestorList {
	if count >= a.count {
		return a
	}
	return ancestorList{a.data[:a.getOffset(count)], count}
}

// limitBytes returns the newest ancestors that fit in maxBytes, or fewer if their lengths vary.
func (a ancestorList) limitBytes(maxBytes int) ancestorList {
	for len(a.data) > maxBytes {
		a = a.takeNewest(int(int64(a.count) * int64(maxBytes) / int64(len(a.data))))
	}
	return a
}

// skipNewest returns the ancestors after the first count.
func (a ancestorList) skipNewest(count int) ancestorList {
	if count >= a.count {
		return ancestorList{}
	}
	return ancestorList{a.data[a.getOffset(count):], a.count - count}
}

// path is a revision and its retained ancestors.
type path struct {
	tip       RevisionID
	ancestors ancestorList
}

func (p path) getRootGeneration() uint64 { return p.tip.generation - uint64(p.ancestors.count) }

// getEncodedAncestor requires generation to be in [root generation, tip generation).
func (p path) getEncodedAncestor(generation uint64) []byte {
	data := p.ancestors.data[p.ancestors.getOffset(int(p.tip.generation-generation-1)):]
	return data[:getEncodedHashLength(data[0])]
}

// getRoot returns the oldest retained id, which may be the tip.
func (p path) getRoot() RevisionID {
	if p.ancestors.count == 0 {
		return p.tip
	}
	generation := p.getRootGeneration()
	return newDecodedRevisionID(generation, p.getEncodedAncestor(generation))
}

// getParent returns the zero id if p retains no ancestor.
func (p path) getParent() RevisionID {
	if p.ancestors.count == 0 {
		return RevisionID{}
	}
	return path{p.tip, p.ancestors.takeNewest(1)}.getRoot()
}

func (p path) hasAncestor(id RevisionID) bool {
	if id.generation >= p.tip.generation || id.generation < p.getRootGeneration() {
		return false
	}
	var buffer [1 + MaxHashLength]byte
	return isSameHash(id.generation, p.getEncodedAncestor(id.generation), id.appendEncodedHash(buffer[:0]))
}

// iterateAncestors yields each ancestor's generation and encoded hash, parent first.
func (p path) iterateAncestors() iter.Seq2[uint64, []byte] {
	return func(yield func(uint64, []byte) bool) {
		generation := p.tip.generation
		for data := p.ancestors.data; len(data) > 0; {
			length := min(getEncodedHashLength(data[0]), len(data))
			generation--
			if !yield(generation, data[:length]) {
				return
			}
			data = data[length:]
		}
	}
}

func (p path) appendAncestorIDs(ids []RevisionID) []RevisionID {
	p.ancestors = p.ancestors.takeWhole()
	for generation, encodedHash := range p.iterateAncestors() {
		ids = append(ids, newDecodedRevisionID(generation, encodedHash))
	}
	return ids
}

// iterateFingerprints yields the generation and fingerprint of the tip and each ancestor.
func (p path) iterateFingerprints() iter.Seq2[uint64, uint64] {
	return func(yield func(uint64, uint64) bool) {
		if !yield(p.tip.generation, p.tip.Fingerprint()) {
			return
		}
		for generation, encodedHash := range p.iterateAncestors() {
			if !yield(generation, computeFingerprint(generation, encodedHash)) {
				return
			}
		}
	}
}

// canGrow reports whether p has a pruned ancestor and room for it.
func (p path) canGrow(maxAncestors int) bool {
	return p.ancestors.count < maxAncestors && p.getRootGeneration() > 1
}

// joinAncestors returns the ancestors of p followed by those that source has
// below the root of p, up to maxAncestors. It requires canGrow, and that source
// contains the root of p.
func (p path) joinAncestors(source path, maxAncestors int) ancestorList {
	older := source.ancestors.skipNewest(int(source.tip.generation - p.getRootGeneration()))
	older = older.takeNewest(maxAncestors - p.ancestors.count)
	if older.count == 0 {
		return p.ancestors
	}
	return ancestorList{slices.Concat(p.ancestors.data, older.data), p.ancestors.count + older.count}
}
