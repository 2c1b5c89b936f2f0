package revtree

import (
	"slices"

	"github.com/zeebo/xxh3"
)

// A counter is an ordinal followed by a checksum of the document id, the writer id and that ordinal.
// Counters therefore order as their ordinals do, and one that its writer did not issue for this
// document is recognizable. Release d3e9d77 issues bare ordinals, which are below minCheckedCounter.
// See journal/defective-devices.md.
const (
	counterChecksumBits = 16
	counterChecksumMask = 1<<counterChecksumBits - 1
	minCheckedCounter   = 1 << 24
	// maxValidCounter leaves room for invalidateCounter below maxCounter.
	maxValidCounter = maxCounter / 2
)

type counterKind uint8

const (
	counterUnchecked counterKind = iota
	counterOriginal              // issued with the revision
	counterReissued              // issued by a guard; its checksum is complemented
	counterInvalid
)

func computeCounterChecksum(documentID string, writer WriterID, ordinal uint64) uint64 {
	return hashDot(Dot{writer, ordinal}, xxh3.HashString(documentID)) & counterChecksumMask
}

// computeNextCounter returns the counter that follows previous, whose Counter may be 0.
func computeNextCounter(documentID string, previous Dot, kind counterKind) uint64 {
	ordinal := max(previous.Counter, minCheckedCounter)>>counterChecksumBits + 1
	checksum := computeCounterChecksum(documentID, previous.Writer, ordinal)
	if kind == counterReissued {
		checksum ^= counterChecksumMask
	}
	return ordinal<<counterChecksumBits | checksum
}

func classifyCounter(documentID string, dot Dot) counterKind {
	if dot.Counter < minCheckedCounter {
		return counterUnchecked
	}
	if dot.Counter > maxValidCounter {
		return counterInvalid
	}
	switch dot.Counter&counterChecksumMask ^ computeCounterChecksum(documentID, dot.Writer, dot.Counter>>counterChecksumBits) {
	case 0:
		return counterOriginal
	case counterChecksumMask:
		return counterReissued
	default:
		return counterInvalid
	}
}

// invalidateCounter returns the lowest counterInvalid from entry.Counter on. It covers what entry covers, and proves no earlier dot.
func invalidateCounter(documentID string, entry Dot) uint64 {
	entry.Counter = max(entry.Counter, minCheckedCounter)
	for classifyCounter(documentID, entry) != counterInvalid {
		entry.Counter++
	}
	return entry.Counter
}

// Ordinal returns the number of dots that the writer had issued for the document, d included.
func (d Dot) Ordinal() uint64 {
	if d.Counter < minCheckedCounter {
		return d.Counter
	}
	return (d.Counter - minCheckedCounter) >> counterChecksumBits
}

// A counterVerifier decides whether a version vector entry is evidence that its state has seen a dot.
type counterVerifier struct {
	documentID string
	// maxUnchecked bounds a counter without a checksum: a writer has made no more edits than the
	// tree has revisions, which is at most the sum of the leaves' generations.
	maxUnchecked uint64
}

// provesDot reports whether counter, a version vector's entry for dot.Writer, is dot or credibly follows it.
func (v counterVerifier) provesDot(counter uint64, dot Dot) bool {
	switch {
	case counter <= dot.Counter:
		return counter == dot.Counter
	case dot.Counter < minCheckedCounter:
		return counter <= min(v.maxUnchecked, minCheckedCounter-1)
	default:
		return classifyCounter(v.documentID, dot) != counterInvalid && classifyCounter(v.documentID, Dot{dot.Writer, counter}) != counterInvalid
	}
}

func (v counterVerifier) isImplausible(entry Dot) bool {
	// A revision gets a second dot of one writer only from a guard, or if it returns after it was pruned.
	const dotsPerRevision, extraDotCount = 2, 64
	return entry.Counter >= minCheckedCounter && entry.Ordinal() > dotsPerRevision*v.maxUnchecked+extraDotCount
}

// invalidateImplausible returns versionVector, or a copy in which each counter that claims far more dots than the tree
// has revisions is invalid. A checksum accepts one wrong counter in 32,768; the raised one proves nothing on any node that merges it.
func (v counterVerifier) invalidateImplausible(versionVector VersionVector) VersionVector {
	// A sum that capGeneration may have limited is no upper bound.
	if v.maxUnchecked >= minCheckedCounter || !slices.ContainsFunc(versionVector, v.isImplausible) {
		return versionVector
	}
	versionVector = slices.Clone(versionVector)
	for index, entry := range versionVector {
		if v.isImplausible(entry) {
			versionVector[index].Counter = invalidateCounter(v.documentID, entry)
		}
	}
	return versionVector
}

// InvalidateUnproven returns a copy of other in which each counter that s does not prove is invalid.
func (s VersionVector) InvalidateUnproven(documentID string, other VersionVector) VersionVector {
	other = slices.Clone(other)
	for index, entry := range other {
		if !s.Proves(documentID, VersionVector{entry}) {
			other[index].Counter = invalidateCounter(documentID, entry)
		}
	}
	return other
}

// Proves is Dominates for a decision that discards or acknowledges the edits of other without merging
// them: a counter with a wrong checksum includes no earlier one.
func (s VersionVector) Proves(documentID string, other VersionVector) bool {
	return counterVerifier{documentID, minCheckedCounter}.provesAll(s, other)
}

// provesAll reports whether versionVector proves each of dots.
func (v counterVerifier) provesAll(versionVector VersionVector, dots []Dot) bool {
	return !slices.ContainsFunc(dots, func(dot Dot) bool { return !v.provesDot(versionVector.Counter(dot.Writer), dot) })
}

// provesAny reports whether versionVector proves a leaf with these dots.
func (v counterVerifier) provesAny(versionVector VersionVector, dots []Dot) bool {
	for _, dot := range dots {
		if v.provesDot(versionVector.Counter(dot.Writer), dot) {
			return true
		}
	}
	return false
}

// capGeneration returns the contribution of leaf id to counterVerifier.maxUnchecked, whose sum cannot overflow.
func capGeneration(id RevisionID) uint64 { return min(id.generation, minCheckedCounter) }
