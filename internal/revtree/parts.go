package revtree

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// A wide state is stored as a head, one part per leaf, one per body and one per
// summary entry, so that a change writes only the parts that it affects.

// PartWriter receives the parts of a wide state. Arguments are valid only during the call.
type PartWriter interface {
	// Reserve announces about byteCount bytes of leaves and bodies, with their keys.
	Reserve(byteCount int)
	SetLeaf(id RevisionID, encoded []byte)
	SetBody(id RevisionID, body []byte)
	// DeleteLeaf deletes a leaf and its body, which may never have been set.
	DeleteLeaf(id RevisionID)
	SetSummaryEntry(entry Dot)
}

// FlushParts writes the parts of the wide state s that changed since it was
// assembled or last flushed, and appends its head to dst. It then releases the
// written bodies, and s no longer aliases the input of any mutation.
func (s *State) FlushParts(dst []byte, writer PartWriter) []byte {
	w := s.index
	var leafIDs []RevisionID
	if w.dirtyLeaves == nil {
		leafIDs = slices.Collect(maps.Keys(w.branchesByID))
		for _, entry := range s.summary {
			writer.SetSummaryEntry(entry)
		}
	} else {
		leafIDs = slices.Collect(maps.Keys(w.dirtyLeaves))
		for _, writerID := range slices.Sorted(maps.Keys(w.dirtyWriters)) {
			writer.SetSummaryEntry(Dot{writerID, s.summary.Counter(writerID)})
		}
	}
	slices.SortFunc(leafIDs, RevisionID.Compare)
	writer.Reserve(w.estimatePartBytes(leafIDs))
	var encoded []byte
	for _, id := range leafIDs {
		b := w.branchesByID[id]
		if b == nil {
			writer.DeleteLeaf(id)
			continue
		}
		encoded = appendLeafPayload(appendLeafHeader(encoded[:0], &b.Leaf, 0), b.ancestors, nil)
		writer.SetLeaf(id, encoded)
		if b.Body != nil {
			writer.SetBody(id, b.Body)
		}
		b.Body, b.ancestors.data = nil, bytes.Clone(b.ancestors.data)
	}
	w.markAllStored()
	return appendChannels(dst, s.channelHistory)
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
	summary  Summary
}

// AddLeaf adds a part that PartWriter.SetLeaf received.
func (a *Assembler) AddLeaf(encoded []byte) error {
	var b branch
	d := decoder{data: bytes.Clone(encoded)}
	d.readBranch(&b, standaloneLeafFlags, nil)
	a.branches = append(a.branches, b)
	return d.checkEnd()
}

// AddSummaryEntry adds a part that PartWriter.SetSummaryEntry received.
func (a *Assembler) AddSummaryEntry(entry Dot) { a.summary = append(a.summary, entry) }

// BuildState returns the wide state with this head, without bodies. The caller
// compares its digest with the stored one to detect a missing or extra part.
func (a *Assembler) BuildState(head []byte) (*State, error) {
	d := decoder{data: head}
	channelHistory := d.readChannels(MergeLimitFactor * MaxChannelHistory)
	if err := d.checkEnd(); err != nil {
		return nil, fmt.Errorf("head of a wide state: %w", err)
	}
	slices.SortFunc(a.summary, func(left, right Dot) int { return cmp.Compare(left.Writer, right.Writer) })
	s := newState(a.branches, a.summary, channelHistory)
	if s.index == nil {
		s.index = newWideIndex(s)
	}
	s.index.markAllStored()
	return s, nil
}

// EstimateMemoryBytes approximates the heap that a flushed wide state retains.
func (s *State) EstimateMemoryBytes() int {
	const stateBytes, leafBytes, summaryEntryBytes, hintBytes, undoRecordBytes = 4096, 512, 64, 8, 72
	return stateBytes + leafBytes*len(s.branches) + summaryEntryBytes*len(s.summary) + s.index.pathBytes +
		hintBytes*len(s.index.ancestors.hints) + undoRecordBytes*cap(s.index.undoLog)
}
