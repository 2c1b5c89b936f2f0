package delta

import (
	"bytes"
	"math"
	"slices"

	"github.com/portmere/coppice/internal/revtree"
)

// pendingSequence stands for the sequence that the next state will get.
const pendingSequence = math.MaxUint64

// A Stamper holds scratch space. The zero value is ready.
type Stamper struct {
	// FindsDerivedIDs hashes the body of each new leaf, so that its entries can omit the id.
	FindsDerivedIDs bool

	previous, next stampedState
	differ         differ
}

// AppendStamps appends the stamps of nextState, which replaces previous and will get a higher
// sequence. It appends nothing unless both states are narrow. nextState may alias dst.
func (s *Stamper) AppendStamps(dst []byte, previous *Document, nextState []byte) []byte {
	old, next := &s.previous, &s.next
	if old.load(previous) != nil || next.parse(nextState) != nil {
		return dst
	}
	next.fieldsStamp = selectStamp(bytes.Equal(old.Fields, next.Fields), old.fieldsStamp)
	oldIndex := 0
	for index, entry := range next.versionVector {
		for oldIndex < len(old.versionVector)-1 && old.versionVector[oldIndex].Writer < entry.Writer {
			oldIndex++
		}
		next.versionVectorStamps[index] = pendingSequence
		if oldIndex < len(old.versionVector) && old.versionVector[oldIndex] == entry {
			next.versionVectorStamps[index] = old.versionVectorStamps[oldIndex]
		}
	}
	for index := range next.Leaves {
		s.stampLeaf(&next.Leaves[index], &next.leafStamps[index])
	}
	next.shift, next.floor = old.shift, old.floor
	return next.appendStamps(dst, previous.Sequence+old.shift)
}

func selectStamp(isUnchanged bool, previous uint64) uint64 {
	if isUnchanged {
		return previous
	}
	return pendingSequence
}

func (s *Stamper) stampLeaf(leaf *revtree.EncodedLeaf, stamps *leafStamps) {
	sourceIndex, forkGeneration := s.selectSource(leaf)
	source, inherited := &s.previous.Leaves[sourceIndex], &s.previous.leafStamps[sourceIndex]
	hasSameFields := bytes.Equal(leaf.Fields, source.Fields)
	stamps.fields = selectStamp(hasSameFields, inherited.fields)
	stamps.header = selectStamp(leaf.ID == source.ID && leaf.Flags == source.Flags && hasSameFields &&
		bytes.Equal(leaf.Dots, source.Dots) && bytes.Equal(leaf.Body, source.Body), inherited.header)
	stamps.hasDerivedID = leaf.ID == source.ID && inherited.hasDerivedID
	if s.FindsDerivedIDs && leaf.ID != source.ID {
		stamps.hasDerivedID = deriveID(leaf, leaf.Body) == leaf.ID
	}
	stamps.runs = spliceRuns(stamps.runs[:0], inherited.runs, s.differ.findMatches(source.Body, leaf.Body), pendingSequence)
	stamps.marks = stamps.marks[:0]
	for _, m := range inherited.marks {
		m.generation = min(m.generation, forkGeneration)
		if m.generation > 0 {
			stamps.marks = append(stamps.marks, m)
		}
	}
	if leaf.ID != source.ID || len(stamps.marks) == 0 {
		stamps.marks = limitMarks(append(stamps.marks, mark{pendingSequence, leaf.ID.Generation()}), leaf)
	}
}

// selectSource returns the index of the previous leaf from which leaf inherits its stamps, and the
// generation of their newest common revision, or 0.
func (s *Stamper) selectSource(leaf *revtree.EncodedLeaf) (sourceIndex int, forkGeneration uint64) {
	if index := findLeaf(s.previous.Leaves, leaf.ID); index >= 0 {
		return index, leaf.ID.Generation()
	}
	const emptyBodyLength = len("{}")
	maxRank := -1
	for index := range s.previous.Leaves {
		candidate, rank := &s.previous.Leaves[index], 0
		generation := leaf.FindForkGeneration(candidate)
		switch {
		case generation == candidate.ID.Generation():
			return index, generation
		case len(candidate.Body) <= emptyBodyLength:
		case findLeaf(s.next.Leaves, candidate.ID) < 0:
			rank = 2 // The paths may not show that leaf replaces it.
		default:
			rank = 1
		}
		if rank > maxRank {
			sourceIndex, forkGeneration, maxRank = index, generation, rank
		}
	}
	return sourceIndex, forkGeneration
}

func findLeaf(leaves []revtree.EncodedLeaf, id revtree.RevisionID) int {
	for index := range leaves {
		if leaves[index].ID == id {
			return index
		}
	}
	return -1
}

// limitMarks drops the mark whose loss lengthens a path by the smallest factor.
func limitMarks(marks []mark, leaf *revtree.EncodedLeaf) []mark {
	if len(marks) <= maxMarkCount {
		return marks
	}
	countAncestors := func(index int) float64 {
		if index < 0 {
			return float64(leaf.AncestorCount)
		}
		return float64(min(leaf.ID.Generation()-marks[index].generation, uint64(leaf.AncestorCount)))
	}
	droppedIndex, minFactor := 0, math.Inf(1)
	for index := range len(marks) - 1 {
		if factor := (countAncestors(index-1) + 1) / (countAncestors(index) + 1); factor < minFactor {
			droppedIndex, minFactor = index, factor
		}
	}
	return slices.Delete(marks, droppedIndex, droppedIndex+1)
}

// countNewAncestors returns how many ancestors of leaf reach the revision that a receiver at base holds, and whether the last is that revision.
func (l *leafStamps) countNewAncestors(leaf *revtree.EncodedLeaf, base uint64) (count int, endsAtHeld bool) {
	for _, m := range slices.Backward(l.marks) {
		if distance := leaf.ID.Generation() - m.generation; m.sequence <= base && distance <= uint64(leaf.AncestorCount) {
			return int(distance), true
		} else if m.sequence <= base {
			break
		}
	}
	return leaf.AncestorCount, false
}
