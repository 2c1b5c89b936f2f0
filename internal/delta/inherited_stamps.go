package delta

import (
	"bytes"
	"slices"
)

// A server that gets a whole state has seen none of its earlier revisions, although its tablets may hold them. So it
// inherits the sender's stamps, as ranks: 1 for what the oldest mark covers, 2 for the next mark, and so on.
// In such a state every local sequence is stamped as itself plus inheritedShift, which exceeds every rank.
// A rank is no position in a feed, so only Options.HeldGeneration selects one as the base.
const (
	inheritedShift = 2 * maxLeafCount * maxMarkCount
	// inheritedMarker starts the stamps of such a state. Others start with their reference, which is never 0.
	inheritedMarker = "\x00"
	// maxInheritedBytes exceeds the stamps of any narrow state.
	maxInheritedBytes = maxLeafCount*maxRunCount*16 + 4096
)

func isInherited(stamps []byte) bool { return bytes.HasPrefix(stamps, []byte(inheritedMarker)) }

// GetInheritedStamps returns the stamps that a receiver stores with the state of e, or nil. They alias the Block.
func (e *Entry) GetInheritedStamps() []byte { return e.inheritedStamps }

// appendInheritedStamps appends the stamps that a receiver of s stores. It modifies s.
func (s *stampedState) appendInheritedStamps(dst []byte) []byte {
	var bases []uint64
	for index := range s.leafStamps {
		for _, m := range s.leafStamps[index].marks {
			bases = append(bases, m.sequence)
		}
	}
	slices.Sort(bases)
	bases = slices.Compact(bases)
	computeRank := func(stamp uint64) uint64 {
		index, _ := slices.BinarySearch(bases, stamp)
		return uint64(index) + 1
	}
	s.shift, s.floor, s.fieldsStamp = inheritedShift, pendingSequence, computeRank(s.fieldsStamp)
	for index, stamp := range s.versionVectorStamps {
		s.versionVectorStamps[index] = computeRank(stamp)
	}
	for index := range s.leafStamps {
		l := &s.leafStamps[index]
		l.header, l.fields = computeRank(l.header), computeRank(l.fields)
		for markIndex := range l.marks {
			l.marks[markIndex].sequence = computeRank(l.marks[markIndex].sequence)
		}
		joined := l.runs[:0]
		for _, r := range l.runs {
			joined = appendRun(joined, run{r.length, computeRank(r.stamp), computeRank(r.cut)})
		}
		l.runs = joined
	}
	return s.appendStamps(dst, uint64(len(bases))+1)
}

// findHeldStamp returns the base of a receiver whose winner has generation, or 0 if that precedes every mark.
// It returns false if no leaf can descend from that winner.
func (s *stampedState) findHeldStamp(generation uint64) (base uint64, hasDescendant bool) {
	for index := range s.Leaves {
		if s.Leaves[index].ID.Generation() < generation {
			continue
		}
		// The marks of a branch after its fork repeat one generation, and only the first of them is certain.
		var held mark
		for _, m := range s.leafStamps[index].marks {
			if held.generation < m.generation && m.generation <= generation {
				held = m
			}
		}
		if !hasDescendant || held.sequence < base {
			base, hasDescendant = held.sequence, true
		}
	}
	return base, hasDescendant
}
