package revtree

import (
	"encoding/binary"
	"slices"
)

// The functions in this file serve an encoding that omits what its receiver can derive.

// DecodeDots decodes the output of AppendVersionVector, and reuses the capacity of buffer.
func DecodeDots(buffer []Dot, encoded []byte) (VersionVector, error) {
	d := newDecoder(encoded)
	dots := d.readDots(buffer[:0])
	return dots, d.checkEnd()
}

// AbridgeCounter returns a code for the counter of dot, which is small if ExpandCounter can derive its checksum.
func AbridgeCounter(documentID string, dot Dot) (code uint64) {
	if classifyCounter(documentID, dot) == counterOriginal {
		return dot.Ordinal() << 1
	}
	return dot.Counter<<1 | 1
}

// ExpandCounter is the inverse of AbridgeCounter.
func ExpandCounter(documentID string, writer WriterID, code uint64) Dot {
	if code&1 != 0 {
		return Dot{writer, code >> 1}
	}
	ordinal := code>>1 + minCheckedCounter>>counterChecksumBits
	return Dot{writer, ordinal<<counterChecksumBits | computeCounterChecksum(documentID, writer, ordinal)}
}

// GetNewestAncestors returns the first count hashes of l.Ancestors.
func (l *EncodedLeaf) GetNewestAncestors(count int) []byte {
	return l.getPath().ancestors.takeNewest(count).data
}

// GetAncestor returns the id of generation on the valid path of l, which may be l.ID, or else the zero id.
func (l *EncodedLeaf) GetAncestor(generation uint64) RevisionID {
	switch p := l.getPath(); {
	case generation == l.ID.generation:
		return l.ID
	case generation > l.ID.generation || generation < p.getRootGeneration():
		return RevisionID{}
	default:
		return newDecodedRevisionID(generation, p.getEncodedAncestor(generation))
	}
}

// DecodeParent returns the first of l.Ancestors, which may be malformed, or else the zero id.
func (l *EncodedLeaf) DecodeParent() RevisionID {
	d := newDecoder(l.Ancestors)
	if len(l.Ancestors) == 0 || l.ID.generation < 2 || d.readEncodedHash() == nil || d.HasFailed {
		return RevisionID{}
	}
	return newDecodedRevisionID(l.ID.generation-1, d.getBytesSince(l.Ancestors))
}

// IsDeleted reports whether l is a tombstone.
func (l *EncodedLeaf) IsDeleted() bool { return l.Flags&flagDeleted != 0 }

// HasAttachments reports whether l.Fields lists any.
func (l *EncodedLeaf) HasAttachments() bool { return l.Flags&flagHasAttachments != 0 }

// AppendAncestor appends id in the form of EncodedLeaf.Ancestors.
func AppendAncestor(ancestors []byte, id RevisionID) []byte { return id.appendEncodedHash(ancestors) }

// PackAncestors appends the hashes of valid ancestors without their tags. It returns false if one is opaque.
func PackAncestors(dst, ancestors []byte) (_ []byte, isPacked bool) {
	for ; len(ancestors) > 0; ancestors = ancestors[1+binaryHashLength:] {
		if ancestors[0] != 0 {
			return nil, false
		}
		dst = append(dst, ancestors[1:1+binaryHashLength]...)
	}
	return dst, true
}

// UnpackAncestors is the inverse of PackAncestors.
func UnpackAncestors(dst, packed []byte) []byte {
	for hash := range slices.Chunk(packed, binaryHashLength) {
		dst = append(append(dst, 0), hash...)
	}
	return dst
}

// ListsAncestor reports whether id is among l.Ancestors, which may be malformed.
func (l *EncodedLeaf) ListsAncestor(id RevisionID) bool {
	if id.generation >= l.ID.generation {
		return false
	}
	remaining := l.Ancestors
	for generation := l.ID.generation - 1; generation > id.generation && len(remaining) > 0; generation-- {
		remaining = remaining[min(getEncodedHashLength(remaining[0]), len(remaining)):]
	}
	var buffer [1 + MaxHashLength]byte
	return len(remaining) > 0 && isSameHash(id.generation, remaining[:min(getEncodedHashLength(remaining[0]), len(remaining))], id.appendEncodedHash(buffer[:0]))
}

// FindForkGeneration returns the generation of the newest ancestor of l that the path of other includes, or 0.
// Only l.Ancestors may be malformed.
func (l *EncodedLeaf) FindForkGeneration(other *EncodedLeaf) uint64 {
	return l.getPath().findForkGeneration(other.getPath())
}

// AppendTransfer appends s as the transfer of a whole state.
func (s *EncodedState) AppendTransfer(dst []byte) []byte {
	return s.AppendTo(append(dst, transferWhole))
}

// AppendConditionalTransfer is AppendTransfer for paths that suffice only for a receiver with the
// digest expected. MergeTransfer returns ErrStaleHaveSet for any other state but s itself.
func (s *EncodedState) AppendConditionalTransfer(dst []byte, expected Digest) []byte {
	return s.AppendTransfer(binary.LittleEndian.AppendUint64(append(dst, transferConditional), uint64(expected)))
}
