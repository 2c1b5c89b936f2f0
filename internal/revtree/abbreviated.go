package revtree

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// A tablet receives the older ancestors of a leaf as their fingerprints, and keeps those in the path. Such an abbreviated
// ancestor stands for the id with that fingerprint, as a pruned one does. It is never a leaf, and it leaves the node only as
// a fingerprint: a path that is sent or shown ends before it. See journal/abbreviated-ancestors.md.

// An abbreviated ancestor is encoded as an opaque hash: its length, a byte that is not UTF-8, and the fingerprint.
const (
	abbreviationPrefix = "\x09\xfe"
	// AbbreviationBytes is the size of one fingerprint in the output of AbbreviateAncestors.
	AbbreviationBytes = 8
)

func isAbbreviation(encodedHash []byte) bool {
	return len(encodedHash) >= len(abbreviationPrefix) && string(encodedHash[:len(abbreviationPrefix)]) == abbreviationPrefix
}

func appendAbbreviation(dst []byte, fingerprint uint64) []byte {
	return binary.LittleEndian.AppendUint64(append(dst, abbreviationPrefix...), fingerprint)
}

func (id RevisionID) isAbbreviated() bool {
	return len(id.text) == 1+AbbreviationBytes && id.text[0] == abbreviationPrefix[1]
}

// isSameRevision is equality for ids that may be abbreviated.
func isSameRevision(left, right RevisionID) bool {
	return left == right || left.generation == right.generation && left.isAbbreviated() != right.isAbbreviated() && left.Fingerprint() == right.Fingerprint()
}

// isSameHash is isSameRevision for the encoded hashes of one generation.
func isSameHash(generation uint64, left, right []byte) bool {
	return bytes.Equal(left, right) || isAbbreviation(left) != isAbbreviation(right) && computeFingerprint(generation, left) == computeFingerprint(generation, right)
}

// takeWhole returns the ancestors before the first abbreviated one.
func (a ancestorList) takeWhole() ancestorList {
	for count, offset := 0, 0; count < a.count; count, offset = count+1, offset+getEncodedHashLength(a.data[offset]) {
		if isAbbreviation(a.data[offset:]) {
			return ancestorList{a.data[:offset], count}
		}
	}
	return a
}

func (a ancestorList) hasAbbreviation() bool { return a.takeWhole().count < a.count }

// expandAbbreviations returns the ancestors of p with the whole id for each abbreviated one that source has whole.
func (p path) expandAbbreviations(source path) (_ ancestorList, isChanged bool) {
	source.ancestors = source.ancestors.takeWhole()
	older, data := source.ancestors, make([]byte, 0, len(p.ancestors.data))
	if source.tip.generation > p.tip.generation {
		older = older.skipNewest(int(min(source.tip.generation-p.tip.generation, uint64(older.count))))
	}
	for generation, encodedHash := range p.iterateAncestors() {
		var whole []byte
		if generation == source.tip.generation {
			whole = source.tip.appendEncodedHash(nil)
		} else if generation < source.tip.generation && older.count > 0 {
			whole, older = older.takeNewest(1).data, older.skipNewest(1)
		}
		if whole != nil && isAbbreviation(encodedHash) && isSameHash(generation, encodedHash, whole) {
			encodedHash, isChanged = whole, true
		}
		data = append(data, encodedHash...)
	}
	return ancestorList{data, p.ancestors.count}, isChanged
}

// expandLocalPaths gives the leaves that stay the whole ids of the incoming paths. In a wide state, a path serves only its own leaf.
func (m *merger) expandLocalPaths() {
	for index := range m.incoming {
		source, locals := m.incoming[index].getPath(), m.state.branches
		if source.ancestors.count < 2 || source.ancestors.hasAbbreviation() {
			continue
		}
		if len(locals) > maxNarrowLeaves {
			locals = []*branch{m.state.findBranch(source.tip)}
		}
		for _, local := range locals {
			if local == nil || local.isRemoved() || !local.ancestors.hasAbbreviation() {
				continue
			}
			if ancestors, isChanged := local.getPath().expandAbbreviations(source); isChanged {
				m.state.setAncestors(local, ancestors)
				m.result.PathsExtended = true
			}
		}
	}
}

// abbreviate returns the ancestors of p with all but the parent abbreviated.
func (p path) abbreviate() ancestorList {
	data := make([]byte, 0, len(p.ancestors.data))
	for generation, encodedHash := range p.iterateAncestors() {
		if len(data) == 0 {
			data = append(data, encodedHash...)
		} else {
			data = appendAbbreviation(data, computeFingerprint(generation, encodedHash))
		}
	}
	return ancestorList{data, p.ancestors.count}
}

// OmitAbbreviatedAncestors ends the valid path of l before its first abbreviated ancestor.
func (l *EncodedLeaf) OmitAbbreviatedAncestors() {
	whole := l.getPath().ancestors.takeWhole()
	l.Ancestors, l.AncestorCount = whole.data, whole.count
}

// AbbreviateAncestors appends the fingerprints of the ancestors of l from index start up to end. The parent has index 0.
func (l *EncodedLeaf) AbbreviateAncestors(dst []byte, start, end int) []byte {
	tip := RevisionID{generation: l.ID.generation - uint64(start)}
	for generation, encodedHash := range (path{tip, l.getPath().ancestors.takeNewest(end).skipNewest(start)}).iterateAncestors() {
		dst = binary.LittleEndian.AppendUint64(dst, computeFingerprint(generation, encodedHash))
	}
	return dst
}

// AppendAbbreviatedAncestors appends the output of AbbreviateAncestors in the form of EncodedLeaf.Ancestors.
func AppendAbbreviatedAncestors(ancestors, fingerprints []byte) []byte {
	for fingerprint := range slices.Chunk(fingerprints, AbbreviationBytes) {
		ancestors = append(append(ancestors, abbreviationPrefix...), fingerprint...)
	}
	return ancestors
}

// AddOmittedAncestors adds the ancestors that Path omits to blocks.
func (s *State) AddOmittedAncestors(blocks FingerprintBlocks) {
	for _, b := range s.getSortedBranches() {
		(&Options{OnPrune: blocks.Add}).reportPruned(b.getPath(), b.ID.generation-uint64(b.ancestors.takeWhole().count))
	}
}
