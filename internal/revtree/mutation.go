package revtree

import (
	"container/heap"
	"slices"
)

// This file holds the only functions that modify a State. They keep the digest,
// the counts and the index consistent, and leave the merge rules to merge.go.

// branchHeap orders branches by CompareLeaves, with the winner at index 0.
type branchHeap []*branch

func (h *branchHeap) Len() int { return len(*h) }

func (h *branchHeap) Less(i, j int) bool { return CompareLeaves(&(*h)[i].Leaf, &(*h)[j].Leaf) < 0 }

func (h *branchHeap) Swap(i, j int) {
	branches := *h
	branches[i], branches[j] = branches[j], branches[i]
	branches[i].heapIndex, branches[j].heapIndex = i, j
}

func (h *branchHeap) Push(value any) {
	b := value.(*branch)
	b.heapIndex = len(*h)
	*h = append(*h, b)
}

func (h *branchHeap) Pop() any {
	last := len(*h) - 1
	b := (*h)[last]
	(*h)[last] = nil
	*h = (*h)[:last]
	return b
}

// newState takes ownership of its arguments.
func newState(branches []branch, versionVector VersionVector, channelHistory []string) *State {
	s := &State{branches: make(branchHeap, 0, len(branches)), versionVector: versionVector, channelHistory: channelHistory}
	for _, entry := range versionVector {
		s.elementSum += computeVersionVectorKey(entry)
	}
	for index := range branches {
		s.addBranch(&branches[index])
	}
	s.buildIndexIfWide()
	return s
}

func (s *State) buildIndexIfWide() {
	if s.index == nil && s.exceedsNarrowLimits() {
		s.index = newWideIndex(s)
	}
}

func (s *State) addBranch(b *branch) {
	b.key, b.outcome = computeLeafKey(b.ID, b.Dots), outcomeUndecided
	if s.index != nil {
		s.index.recordUndo(undoRecord{elementSum: s.elementSum, leaf: b.ID})
		b.changeNumber, b.isUnflushed = s.index.changeNumber, true
		s.index.addBranch(b)
	}
	heap.Push(&s.branches, b)
	s.elementSum += b.key
	s.metadataBytes += b.measureMetadata()
	s.generationSum += capGeneration(b.ID)
	s.maxGeneration = max(s.maxGeneration, b.ID.generation)
	if !b.Deleted {
		s.liveLeafCount++
		s.liveLeafSum += b.ID.Fingerprint()
	}
	if b.ID.IsOpaque() {
		s.opaqueLeafCount++
	}
	if b.ID.isTextHash() {
		s.textLeafCount++
	}
}

func (s *State) removeBranch(b *branch) {
	if s.index != nil {
		header := &Leaf{ID: b.ID, Deleted: b.Deleted, Dots: b.Dots, Channels: b.Channels}
		s.index.recordUndo(undoRecord{elementSum: s.elementSum, leaf: b.ID, leafKey: b.key, header: header})
		s.index.removeBranch(b)
	}
	heap.Remove(&s.branches, b.heapIndex)
	s.elementSum -= b.key
	s.metadataBytes -= b.measureMetadata()
	s.generationSum -= capGeneration(b.ID)
	if !b.Deleted {
		s.liveLeafCount--
		s.liveLeafSum -= b.ID.Fingerprint()
	}
	if b.ID.IsOpaque() {
		s.opaqueLeafCount--
	}
	if b.ID.isTextHash() {
		s.textLeafCount--
	}
}

func (s *State) setDots(b *branch, dots []Dot) {
	s.removeBranch(b)
	b.Dots = dots
	s.addBranch(b)
}

// setContent gives b the body of the equivalent leaf exact, and its attachments if only one of both has any.
func (s *State) setContent(b *branch, exact *Leaf) {
	s.removeBranch(b)
	if b.Body = exact.Body; IsStrippedTombstone(&b.Leaf, exact) {
		b.Attachments = exact.Attachments
	}
	s.addBranch(b)
}

// setTerminal replaces the content of a leaf of MaxGeneration.
func (s *State) setTerminal(b *branch, dots []Dot) {
	s.removeBranch(b)
	b.Leaf = newTerminalLeaf(b.ID)
	b.Dots = dots
	s.addBranch(b)
}

func (s *State) setAncestors(b *branch, ancestors ancestorList) {
	if s.index != nil {
		s.index.removeBranch(b)
		defer s.index.addBranch(b)
	}
	b.ancestors = ancestors
}

// raiseVersionVector sets the version vector to its pointwise maximum with entries.
func (s *State) raiseVersionVector(entries VersionVector) {
	var newEntries VersionVector
	for _, entry := range entries {
		previous := Dot{Writer: entry.Writer}
		index, found := s.versionVector.findWriter(entry.Writer)
		if found {
			previous = s.versionVector[index]
		}
		if previous.Counter >= entry.Counter {
			continue
		}
		if s.index != nil {
			s.index.recordUndo(undoRecord{elementSum: s.elementSum, entry: previous})
			s.index.replaceVersionVectorEntry(previous, entry)
		}
		s.elementSum += computeVersionVectorKey(entry)
		if found {
			s.elementSum -= computeVersionVectorKey(previous)
			s.versionVector[index] = entry
		} else {
			newEntries = append(newEntries, entry)
		}
	}
	if len(newEntries) == 1 {
		index, _ := s.versionVector.findWriter(newEntries[0].Writer)
		s.versionVector = slices.Insert(s.versionVector, index, newEntries[0])
	} else if len(newEntries) > 1 {
		s.versionVector = s.versionVector.Union(newEntries)
	}
}

// issueDot advances the counter of options.Writer.
func (s *State) issueDot(options *Options, kind counterKind) []Dot {
	previous := Dot{options.Writer, s.versionVector.Counter(options.Writer)}
	dots := []Dot{{options.Writer, computeNextCounter(options.DocumentID, previous, kind)}}
	s.raiseVersionVector(dots)
	return dots
}
