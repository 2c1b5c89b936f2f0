package revtree

import (
	"encoding/binary"
	"slices"
)

// A basis tells a sender what the receiver holds. It is empty, or a kind byte and:
//
//	basisLeaves: summary, leaf count, leaf ids in descending order
//	basisSketch: element sum, sketch
//	basisStaged: summary, then another basis that is not basisStaged
const (
	basisLeaves = 1 + iota
	basisSketch
	basisStaged
)

// basis is a decoded basis.
type basis struct {
	summary Summary
	leafIDs []RevisionID // descending

	sketch     []byte // nil unless basisSketch
	elementSum uint64

	staged Summary
}

// AppendBasis appends the basis of s. For a wide state it is a sketch of constant
// size, except between an ErrStaleBasis and the next whole transfer that s merges.
func AppendBasis(dst []byte, s *State) []byte {
	if len(s.branches) == 0 {
		return dst
	}
	if s.exceedsNarrowLimits() && !s.needsLeafBasis {
		return s.index.sketch.appendEncoding(binary.LittleEndian.AppendUint64(append(dst, basisSketch), s.elementSum))
	}
	return AppendLeafBasis(dst, s)
}

// AppendLeafBasis appends a basis that lists the summary and every leaf of s, even if s is wide.
func AppendLeafBasis(dst []byte, s *State) []byte {
	dst = binary.AppendUvarint(AppendSummary(append(dst, basisLeaves), s.summary), uint64(len(s.branches)))
	for _, b := range s.getSortedBranches() {
		dst = AppendRevisionID(dst, b.ID)
	}
	return dst
}

// AppendStagedBasis appends a basis that describes what encodedBasis describes,
// and also asks the sender to omit the bodies of the leaves that staged covers.
func AppendStagedBasis(dst, encodedBasis []byte, staged Summary) []byte {
	return append(AppendSummary(append(dst, basisStaged), staged), encodedBasis...)
}

// DecodeBasisSummary returns the receiver's summary, or nil for an empty basis or a sketch.
func DecodeBasisSummary(encodedBasis []byte) (Summary, error) {
	decoded, err := decodeBasis(encodedBasis, nil, nil)
	return decoded.summary, err
}

// ContainsBasisLeaves reports whether encodedBasis lists leaves, and each is a leaf or a retained ancestor in s.
func (s *State) ContainsBasisLeaves(encodedBasis []byte) bool {
	decoded, err := decodeBasis(encodedBasis, nil, nil)
	return err == nil && len(decoded.leafIDs) > 0 && !slices.ContainsFunc(decoded.leafIDs, func(id RevisionID) bool { return !s.Contains(id) })
}

// IsSuperseded reports whether the receiver that sent encodedBasis has seen every edit of the
// whole state in transfer, and has only one leaf, which is newer. A merge would change no leaf.
func IsSuperseded(documentID string, transfer, encodedBasis []byte) bool {
	receiver, err := decodeBasis(encodedBasis, nil, nil)
	if err != nil || len(receiver.leafIDs) != 1 {
		return false
	}
	t, err := DecodeTransfer(transfer)
	verifier := counterVerifier{documentID, capGeneration(receiver.leafIDs[0])}
	return err == nil && t.kind == transferWhole && len(t.branches) > 0 && t.branches[0].ID.generation < receiver.leafIDs[0].generation &&
		verifier.provesAll(receiver.summary, t.summary)
}

// decodeBasis appends to the two empty buffers, so a small basis needs no allocation.
func decodeBasis(data []byte, summaryBuffer Summary, leafIDBuffer []RevisionID) (basis, error) {
	var decoded basis
	d := decoder{data: data}
	if len(data) > 0 && data[0] == basisStaged {
		d.readByte()
		decoded.staged = d.readDots(nil)
	}
	if len(d.data) == 0 {
		return decoded, d.err
	}
	switch d.readByte() {
	case basisLeaves:
		decoded.summary = d.readDots(summaryBuffer)
		count := d.readCount("leaf", MergeLimitFactor*MaxLeaves, 3)
		decoded.leafIDs = slices.Grow(leafIDBuffer, count)[:count]
		for index := range count {
			id := d.readRevisionID()
			if index > 0 && decoded.leafIDs[index-1].Compare(id) <= 0 {
				d.reportInvalid("basis leaves are not in descending order")
				break
			}
			decoded.leafIDs[index] = id
		}
	case basisSketch:
		decoded.elementSum = d.readUint64()
		decoded.sketch = d.readBytes(sketchCellCount * sketchCellBytes)
	default:
		d.reportInvalid("unknown basis kind")
	}
	return decoded, d.checkEnd()
}

func (b *basis) holdsLeaf(id RevisionID) bool {
	_, found := slices.BinarySearchFunc(b.leafIDs, id, func(held, id RevisionID) int { return id.Compare(held) })
	return found
}

// selectPayload returns the part of a leaf that the receiver needs. The path stops
// at the oldest receiver leaf on it, since the receiver holds the rest. omitsPath applies if there is none.
func (b *basis) selectPayload(p path, dots []Dot, omitsPath bool) (ancestors ancestorList, needsBody bool) {
	if b.holdsLeaf(p.tip) {
		// The receiver compares the contents of a revision that entered the fleet twice.
		return ancestorList{}, !b.summary.Dominates(dots) && !b.staged.CoversAny(dots)
	}
	// Without a higher generation the receiver has no descendant, whatever its summary says.
	isCovered := len(b.leafIDs) > 0 && b.leafIDs[0].generation > p.tip.generation && b.summary.CoversAny(dots)
	if !isCovered && !omitsPath {
		ancestors = p.ancestors
	}
	if len(b.leafIDs) > 0 && b.leafIDs[0].generation >= p.getRootGeneration() {
		minGeneration, offset := b.leafIDs[len(b.leafIDs)-1].generation, 0
		for generation, encodedHash := range p.iterateAncestors() {
			if generation < minGeneration {
				break
			}
			offset += len(encodedHash)
			if generation <= b.leafIDs[0].generation && b.holdsLeaf(newDecodedRevisionID(generation, encodedHash)) {
				ancestors = ancestorList{p.ancestors.data[:offset], int(p.tip.generation - generation)}
			}
		}
	}
	return ancestors, !isCovered && !b.staged.CoversAny(dots)
}
