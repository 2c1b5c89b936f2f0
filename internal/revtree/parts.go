package revtree

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
)

// A wide state is stored as a head, one part per leaf, one per body and one per
// version vector entry, so that a change writes only the parts that it affects. The part of a leaf or
// version vector entry ends with its change number, and the head with the sum of the version vector's keys,
// except in releases up to 0.2.0. Since 0.6.0, LiveLeafHash follows that sum, and a lineage may follow a leaf's change number.

// PartWriter receives the parts of a wide state. Arguments are valid only during the call.
type PartWriter interface {
	// Reserve announces about byteCount bytes of leaves and bodies, with their keys.
	Reserve(byteCount int)
	SetLeaf(id RevisionID, encoded []byte)
	SetBody(id RevisionID, body []byte)
	// DeleteLeaf deletes a leaf and its body, which may never have been set.
	DeleteLeaf(id RevisionID)
	SetVersionVectorEntry(writer WriterID, encoded []byte)
}

// FlushParts writes the parts of the wide state s that changed since it was
// assembled or last flushed, and appends its head to dst. It then releases the
// written bodies, and s no longer aliases the input of any mutation.
func (s *State) FlushParts(dst []byte, writer PartWriter) []byte {
	w := s.index
	var leafIDs []RevisionID
	var encoded []byte
	setVersionVectorEntry := func(entry Dot) {
		encoded = binary.AppendUvarint(binary.AppendUvarint(encoded[:0], entry.Counter), w.elements[computeVersionVectorKey(entry)].changeNumber)
		writer.SetVersionVectorEntry(entry.Writer, encoded)
	}
	if w.dirtyLeaves == nil {
		leafIDs = slices.Collect(maps.Keys(w.branchesByID))
		for _, entry := range s.versionVector {
			setVersionVectorEntry(entry)
		}
	} else {
		leafIDs = slices.Collect(maps.Keys(w.dirtyLeaves))
		for _, writerID := range slices.Sorted(maps.Keys(w.dirtyWriters)) {
			setVersionVectorEntry(Dot{writerID, s.versionVector.Counter(writerID)})
		}
	}
	slices.SortFunc(leafIDs, RevisionID.Compare)
	writer.Reserve(w.estimatePartBytes(leafIDs))
	for _, id := range leafIDs {
		b := w.branchesByID[id]
		if b == nil {
			writer.DeleteLeaf(id)
			continue
		}
		encoded = appendLeafPayload(appendLeafHeader(encoded[:0], &b.Leaf, 0), b.ancestors, nil)
		encoded = binary.AppendUvarint(encoded, b.changeNumber)
		if b.lineage != 0 {
			encoded = binary.LittleEndian.AppendUint64(encoded, b.lineage)
		}
		writer.SetLeaf(id, encoded)
		if b.Body != nil {
			writer.SetBody(id, b.Body)
		}
		b.Body, b.ancestors.data, b.isUnflushed = nil, bytes.Clone(b.ancestors.data), false
	}
	w.markAllStored()
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(s.appendFields(dst), w.versionVectorSum), s.LiveLeafHash())
}

func (w *wideIndex) estimatePartBytes(leafIDs []RevisionID) (byteCount int) {
	const typicalKeyAndHeaderBytes = 256
	for _, id := range leafIDs {
		if b := w.branchesByID[id]; b != nil {
			byteCount += len(b.ancestors.data) + len(b.Body)
		}
	}
	return byteCount + typicalKeyAndHeaderBytes*len(leafIDs)
}

func (w *wideIndex) markAllStored() {
	w.dirtyLeaves, w.dirtyWriters = make(map[RevisionID]struct{}), make(map[WriterID]struct{})
}

// Assembler rebuilds a state from its stored parts, given in any order. It copies its input.
type Assembler struct {
	branches []branch
	entries  []storedEntry
}

type storedEntry struct {
	Dot
	changeNumber uint64
}

// AddLeaf adds a part that PartWriter.SetLeaf received.
func (a *Assembler) AddLeaf(encoded []byte) error {
	var b branch
	d := newDecoder(bytes.Clone(encoded))
	d.readBranch(&b, standaloneLeafFlags, nil)
	if b.changeNumber = d.readChangeNumber(); len(d.Data) > 0 {
		b.lineage = d.ReadUint64()
	}
	err := d.checkEnd()
	if err == nil {
		a.branches = append(a.branches, b)
	}
	return err
}

// AddVersionVectorEntry adds a part that PartWriter.SetVersionVectorEntry received.
func (a *Assembler) AddVersionVectorEntry(writer WriterID, encoded []byte) error {
	d := newDecoder(encoded)
	entry := storedEntry{Dot{writer, d.ReadUvarint()}, d.readChangeNumber()}
	err := d.checkEnd()
	if err == nil {
		a.entries = append(a.entries, entry)
	}
	return err
}

func (d *decoder) readChangeNumber() uint64 {
	if len(d.Data) == 0 {
		return 0
	}
	return d.ReadUvarint()
}

// BuildState returns the wide state with this head, without bodies. The caller
// compares its digest with the stored one to detect a missing or extra part.
func (a *Assembler) BuildState(head []byte) (*State, error) {
	decoded, err := decodeHead(head)
	if err != nil {
		return nil, fmt.Errorf("head of a wide state: %w", err)
	}
	return a.buildState(decoded), nil
}

// BuildWinnerState returns a state that omits its losing tombstones, from the version vector and the only
// live leaf, which must have the highest id. digest and leafCount are those of the whole state.
// It returns nil if a has other parts, or if head does not confirm the version vector.
//
// The state supports reads of its winner and version vector, an Edit of the winner that keeps it live, and FlushParts.
func (a *Assembler) BuildWinnerState(head []byte, digest Digest, leafCount int) *State {
	decoded, err := decodeHead(head)
	// The digest 1 has two element sums.
	if err != nil || len(a.branches) != 1 || a.branches[0].Deleted || digest <= 1 {
		return nil
	}
	s := a.buildState(decoded)
	if s.index.versionVectorSum != decoded.versionVectorSum {
		return nil
	}
	s.elementSum += uint64(digest - s.Digest())
	s.omittedLeafCount = leafCount - 1
	return s
}

// OmitsTombstones reports whether s came from BuildWinnerState, and lacks a leaf.
func (s *State) OmitsTombstones() bool { return s.omittedLeafCount > 0 }

// wideHead is the decoded head of a wide state.
type wideHead struct {
	carriedRouting
	channelHistory   []string
	versionVectorSum uint64
	liveLeafHash     uint64
}

func decodeHead(encoded []byte) (head wideHead, err error) {
	d := newDecoder(encoded)
	head.carriedRouting, head.channelHistory = d.readFields()
	if len(d.Data) > 0 {
		head.versionVectorSum = d.ReadUint64()
	}
	if len(d.Data) > 0 {
		head.liveLeafHash = d.ReadUint64()
		d.Data = nil // See SplitHead.
	}
	return head, d.checkEnd()
}

func (a *Assembler) buildState(head wideHead) *State {
	slices.SortFunc(a.entries, func(left, right storedEntry) int { return cmp.Compare(left.Writer, right.Writer) })
	versionVector := make(VersionVector, len(a.entries))
	for index, entry := range a.entries {
		versionVector[index] = entry.Dot
	}
	s := newState(a.branches, versionVector, head.channelHistory)
	s.carriedRouting = head.carriedRouting
	if s.index == nil {
		s.index = newWideIndex(s)
	}
	for _, entry := range a.entries {
		if entry.changeNumber > 0 {
			s.index.elements[computeVersionVectorKey(entry.Dot)] = element{writer: entry.Writer, changeNumber: entry.changeNumber}
			s.index.changeNumber = max(s.index.changeNumber, entry.changeNumber)
		}
	}
	for _, b := range s.branches {
		s.index.changeNumber = max(s.index.changeNumber, b.changeNumber)
	}
	s.index.markAllStored()
	return s
}

// EstimateMemoryBytes approximates the heap that a flushed wide state retains.
func (s *State) EstimateMemoryBytes() int {
	const stateBytes, leafBytes, versionVectorEntryBytes, hintBytes, undoRecordBytes = 4096, 512, 64, 8, 72
	return stateBytes + leafBytes*len(s.branches) + versionVectorEntryBytes*len(s.versionVector) + s.index.pathBytes +
		hintBytes*len(s.index.ancestors.hints) + undoRecordBytes*cap(s.index.undoLog)
}
