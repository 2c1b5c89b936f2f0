package revtree

import (
	"iter"
	"slices"
)

// The guards keep a leaf that a version vector covers although the state of that version vector holds no descendant
// of it. The leaf gets a new dot, which no wrong version vector covers, so that every other node accepts it.

// iterateCovered yields the incoming and the local leaves whose outcome is outcomeCovered.
func (m *merger) iterateCovered() iter.Seq[*branch] {
	return func(yield func(*branch) bool) {
		for index := range m.incoming {
			if b := &m.incoming[index]; b.outcome == outcomeCovered && !yield(b) {
				return
			}
		}
		for _, b := range m.decided {
			if b.outcome == outcomeCovered && !yield(b) {
				return
			}
		}
	}
}

// reissueCovered keeps each covered leaf that has no possible descendant, or whose dot was reused.
func (m *merger) reissueCovered() {
	coveredCount, maxCovered := 0, uint64(0)
	for b := range m.iterateCovered() {
		coveredCount, maxCovered = coveredCount+1, max(maxCovered, b.ID.generation)
	}
	if coveredCount == 0 {
		return
	}
	var dotUseCounts map[Dot]int
	if coveredCount > 1 {
		dotUseCounts = make(map[Dot]int, coveredCount)
		for b := range m.iterateCovered() {
			for _, dot := range b.Dots {
				dotUseCounts[dot]++
			}
		}
	}
	isReused := func(dot Dot) bool { return dotUseCounts[dot] > 1 }
	maxGeneration, maxRootGeneration := m.measureSurvivors(maxCovered)
	for b := range m.iterateCovered() {
		// Paths differ between nodes, so they save a leaf only once. Otherwise one node could keep
		// reissuing a leaf that another keeps dropping.
		isRefutedByPaths := b.ID.generation >= maxRootGeneration && !slices.ContainsFunc(b.Dots, m.isReissuedDot)
		if (b.ID.generation >= maxGeneration || isRefutedByPaths || slices.ContainsFunc(b.Dots, isReused)) && m.state.findDescendant(b.ID) == nil {
			b.outcome = outcomeReissued
		}
	}
}

// measureSurvivors returns the highest generation of the leaves that remain, and of the oldest ids
// on their paths. It may stop once both exceed maxCovered.
func (m *merger) measureSurvivors(maxCovered uint64) (maxGeneration, maxRootGeneration uint64) {
	for index := range m.incoming {
		if b := &m.incoming[index]; b.isAdded() {
			p := b.getPath()
			// A transfer omits the ancestors of a leaf that the receiver holds.
			if predecessor := m.state.findBranch(p.getRoot()); predecessor != nil {
				p = predecessor.getPath()
			}
			maxGeneration, maxRootGeneration = max(maxGeneration, b.ID.generation), max(maxRootGeneration, m.state.findRootGeneration(p, b.Deleted))
		}
	}
	for _, b := range m.state.branches {
		if maxRootGeneration > maxCovered {
			break
		}
		if !b.isRemoved() {
			maxGeneration, maxRootGeneration = max(maxGeneration, b.ID.generation), max(maxRootGeneration, m.state.findRootGeneration(b.getPath(), b.Deleted))
		}
	}
	return maxGeneration, maxRootGeneration
}

// findRootGeneration continues the path of a tombstone along the winner's, to which it may have left its older ids.
func (s *State) findRootGeneration(p path, isTombstone bool) uint64 {
	if isTombstone && len(s.branches) > 0 {
		if trunk := s.branches[0].getPath(); trunk.hasAncestor(p.getRoot()) {
			return trunk.getRootGeneration()
		}
	}
	return p.getRootGeneration()
}

func (m *merger) isReissuedDot(dot Dot) bool {
	return classifyCounter(m.options.DocumentID, dot) == counterReissued
}

// mergeSharedDots returns the dots of a leaf that both sides hold, once the version vectors are joined.
// It keeps only those of the highest rank, so that a dot which a guard has replaced does not return.
func (m *merger) mergeSharedDots(held, received []Dot) []Dot {
	computeRank := func(dot Dot) int {
		switch {
		case !m.verifier.provesDot(m.state.versionVector.Counter(dot.Writer), dot):
			return 0
		case m.isReissuedDot(dot):
			return 2
		default:
			return 1
		}
	}
	maxRank := 0
	for _, dot := range slices.Concat(held, received) {
		maxRank = max(maxRank, computeRank(dot))
	}
	isOutranked := func(dot Dot) bool { return computeRank(dot) < maxRank }
	return unionLeafDots(slices.DeleteFunc(slices.Clone(held), isOutranked), slices.DeleteFunc(slices.Clone(received), isOutranked))
}

// unionLeafDots keeps the lower counter of a writer: covering it is implied by covering the higher.
func unionLeafDots(left, right []Dot) []Dot {
	return mergeDots(left, right, func(left, right uint64) uint64 { return min(left, right) })
}

// ReissueUnproven applies the guards to a version vector that arrived without its leaves, as that of a removal
// does. Afterwards remote dominates the version vector of s only if it proves every leaf.
func (s *State) ReissueUnproven(remote VersionVector, options Options) (result Result) {
	verifier := counterVerifier{options.DocumentID, minCheckedCounter}
	result.WriterReused = remote.Counter(options.Writer) > s.versionVector.Counter(options.Writer)
	if result.WriterReused && options.ReplaceWriter != nil {
		options.Writer = options.ReplaceWriter()
	}
	for _, b := range slices.Clone(s.getSortedBranches()) {
		if remote.CoversAny(b.Dots) && !verifier.provesAny(remote, b.Dots) {
			s.setDots(b, s.issueDot(&options, counterReissued))
			result.Changed = true
			result.ReissuedLeaves++
		}
	}
	s.buildIndexIfWide()
	return result
}
