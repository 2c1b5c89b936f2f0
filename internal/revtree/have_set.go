package revtree

import (
	"encoding/binary"
	"slices"
)

// A have set tells a sender what the receiver holds. It is empty, or a kind byte and:
//
//	haveSetLeaves: version vector, leaf count, leaf ids in descending order
//	haveSetSketch: element sum, sketch
//	haveSetStaged: version vector, then another have set that is not haveSetStaged
//	haveSetFingerprints, haveSetFingerprintRequest: see fingerprint_exchange.go; only at the start
const (
	haveSetLeaves = 1 + iota
	haveSetSketch
	haveSetStaged
	haveSetFingerprints
	haveSetFingerprintRequest
)

// haveSet is a decoded have set.
type haveSet struct {
	versionVector VersionVector
	leafIDs       []RevisionID // descending

	sketch     []byte // nil unless haveSetSketch
	elementSum uint64

	staged VersionVector
}

// AppendHaveSet appends the have set of s. For a wide state it is a sketch of constant
// size, except between an ErrStaleHaveSet and the next whole transfer that s merges.
func AppendHaveSet(dst []byte, s *State) []byte {
	if len(s.branches) == 0 {
		return dst
	}
	if s.exceedsNarrowLimits() && !s.needsLeafHaveSet {
		return s.index.sketch.appendEncoding(binary.LittleEndian.AppendUint64(append(dst, haveSetSketch), s.elementSum))
	}
	return AppendLeafHaveSet(dst, s)
}

// AppendLeafHaveSet appends a have set that lists the version vector and every leaf of s, even if s is wide.
func AppendLeafHaveSet(dst []byte, s *State) []byte {
	dst = binary.AppendUvarint(AppendVersionVector(append(dst, haveSetLeaves), s.versionVector), uint64(len(s.branches)))
	for _, b := range s.getSortedBranches() {
		dst = AppendRevisionID(dst, b.ID)
	}
	return dst
}

// ExtendLeafHaveSet returns encodedHaveSet with added in its version vector, or nil unless it is a result of AppendLeafHaveSet.
func ExtendLeafHaveSet(encodedHaveSet []byte, added VersionVector) []byte {
	if len(encodedHaveSet) == 0 || encodedHaveSet[0] != haveSetLeaves {
		return nil
	}
	versionVector, leaves, err := DecodeVersionVector(encodedHaveSet[1:])
	if err != nil {
		return nil
	}
	return append(AppendVersionVector([]byte{haveSetLeaves}, versionVector.Union(added)), leaves...)
}

// AppendStagedHaveSet appends a have set that describes what encodedHaveSet describes,
// and also asks the sender to omit the bodies of the leaves that staged covers.
func AppendStagedHaveSet(dst, encodedHaveSet []byte, staged VersionVector) []byte {
	return append(AppendVersionVector(append(dst, haveSetStaged), staged), encodedHaveSet...)
}

// AppendPathHaveSet appends a have set that requests every whole path, and none of the bodies that the version vector of s covers.
func AppendPathHaveSet(dst []byte, s *State) []byte {
	return AppendStagedHaveSet(dst, AppendVersionVectorHaveSet(nil, s.versionVector), s.versionVector)
}

// AppendVersionVectorHaveSet appends a have set without leaves.
func AppendVersionVectorHaveSet(dst []byte, versionVector VersionVector) []byte {
	return binary.AppendUvarint(AppendVersionVector(append(dst, haveSetLeaves), versionVector), 0)
}

// HasShortPath reports whether a leaf has fewer ancestors than its generation and revsLimit allow, or an abbreviated one.
func (s *State) HasShortPath(revsLimit int) bool {
	maxAncestors := (&Options{RevsLimit: revsLimit}).getMaxAncestors()
	return slices.ContainsFunc(s.branches, func(b *branch) bool { return b.getPath().canGrow(maxAncestors) || b.ancestors.hasAbbreviation() })
}

// IsSketch reports whether encodedHaveSet is a sketch, which shows neither leaves nor a version vector.
func IsSketch(encodedHaveSet []byte) bool {
	decoded, err := decodeHaveSet(encodedHaveSet, nil, nil)
	return err == nil && decoded.sketch != nil
}

// DecodeHaveSetVersionVector returns the receiver's version vector, or nil for an empty have set or a sketch.
func DecodeHaveSetVersionVector(encodedHaveSet []byte) (VersionVector, error) {
	decoded, err := decodeHaveSet(encodedHaveSet, nil, nil)
	return decoded.versionVector, err
}

// DecodeHaveSetLeaves returns the receiver's leaves, or nil for an empty have set or a sketch.
func DecodeHaveSetLeaves(encodedHaveSet []byte) ([]RevisionID, error) {
	decoded, err := decodeHaveSet(encodedHaveSet, nil, nil)
	return decoded.leafIDs, err
}

// IsSuperseded reports whether the receiver that sent encodedHaveSet has seen every edit of the
// whole state in transfer, and has only one leaf, which is newer. A merge would change no leaf.
func IsSuperseded(documentID string, transfer, encodedHaveSet []byte) bool {
	receiver, err := decodeHaveSet(encodedHaveSet, nil, nil)
	if err != nil || len(receiver.leafIDs) != 1 {
		return false
	}
	t, err := DecodeTransfer(transfer)
	verifier := counterVerifier{documentID, capGeneration(receiver.leafIDs[0])}
	return err == nil && t.kind == transferWhole && len(t.branches) > 0 && t.branches[0].ID.generation < receiver.leafIDs[0].generation &&
		verifier.provesAll(receiver.versionVector, t.versionVector)
}

// decodeHaveSet appends to the two empty buffers, so a small have set needs no allocation.
func decodeHaveSet(data []byte, versionVectorBuffer VersionVector, leafIDBuffer []RevisionID) (haveSet, error) {
	var decoded haveSet
	d := newDecoder(data)
	d.readFingerprintRequest()
	if len(d.Data) > 0 && d.Data[0] == haveSetStaged {
		d.ReadUint8()
		decoded.staged = d.readDots(nil)
	}
	if len(d.Data) == 0 {
		return decoded, d.getError()
	}
	switch d.ReadUint8() {
	case haveSetLeaves:
		decoded.versionVector = d.readDots(versionVectorBuffer)
		count := d.readCount("leaf", MergeLimitFactor*MaxLeaves, 3)
		decoded.leafIDs = slices.Grow(leafIDBuffer, count)[:count]
		for index := range count {
			id := d.readRevisionID()
			if index > 0 && decoded.leafIDs[index-1].Compare(id) <= 0 {
				d.reportInvalid("have set leaves are not in descending order")
				break
			}
			decoded.leafIDs[index] = id
		}
	case haveSetSketch:
		decoded.elementSum = d.ReadUint64()
		decoded.sketch = d.ReadBytes(sketchCellCount * sketchCellBytes)
	default:
		d.reportInvalid("unknown have set kind")
	}
	return decoded, d.checkEnd()
}

func (b *haveSet) holdsLeaf(id RevisionID) bool {
	_, found := slices.BinarySearchFunc(b.leafIDs, id, func(held, id RevisionID) int { return id.Compare(held) })
	return found
}

// selectPayload returns the part of a leaf that the receiver needs. The path stops
// at the oldest receiver leaf on it, since the receiver holds the rest.
func (b *haveSet) selectPayload(p path, dots []Dot) (ancestors ancestorList, needsBody bool) {
	if b.holdsLeaf(p.tip) {
		// The receiver compares the contents of a revision that entered the fleet twice.
		return ancestorList{}, !b.versionVector.Dominates(dots) && !b.staged.CoversAny(dots)
	}
	// Without a higher generation the receiver has no descendant, whatever its version vector says.
	isCovered := len(b.leafIDs) > 0 && b.leafIDs[0].generation > p.tip.generation && b.versionVector.CoversAny(dots)
	if !isCovered {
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
