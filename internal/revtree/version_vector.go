package revtree

import (
	"cmp"
	"encoding/binary"
	"slices"
)

// WriterID identifies one sequence of edits. A node draws a new one whenever it
// might have lost a counter that it issued.
type WriterID uint64

// Dot names one edit of a document. The counters of a writer increase, but are not consecutive.
type Dot struct {
	Writer  WriterID
	Counter uint64
}

// VersionVector holds the highest counter seen of each writer, sorted by Writer.
type VersionVector []Dot

func (s VersionVector) findWriter(writer WriterID) (index int, found bool) {
	return slices.BinarySearchFunc(s, writer, func(entry Dot, writer WriterID) int {
		return cmp.Compare(entry.Writer, writer)
	})
}

// Counter returns the highest counter seen of writer, or 0.
func (s VersionVector) Counter(writer WriterID) uint64 {
	if index, found := s.findWriter(writer); found {
		return s[index].Counter
	}
	return 0
}

// Covers reports whether s includes the edit named by dot.
func (s VersionVector) Covers(dot Dot) bool { return s.Counter(dot.Writer) >= dot.Counter }

// CoversAny reports whether s covers a leaf with these dots.
func (s VersionVector) CoversAny(dots []Dot) bool { return slices.ContainsFunc(dots, s.Covers) }

// Dominates reports whether s includes every edit that other includes.
func (s VersionVector) Dominates(other VersionVector) bool {
	for _, entry := range other {
		if !s.Covers(entry) {
			return false
		}
	}
	return true
}

// Union returns the pointwise maximum of s and other in a new slice.
func (s VersionVector) Union(other VersionVector) VersionVector {
	return mergeDots(s, other, func(left, right uint64) uint64 { return max(left, right) })
}

// mergeDots merges two lists sorted by Writer. selectCounter resolves a writer present in both.
func mergeDots(left, right []Dot, selectCounter func(left, right uint64) uint64) []Dot {
	merged := make([]Dot, 0, max(len(left), len(right)))
	for len(left) > 0 && len(right) > 0 {
		switch {
		case left[0].Writer < right[0].Writer:
			merged, left = append(merged, left[0]), left[1:]
		case left[0].Writer > right[0].Writer:
			merged, right = append(merged, right[0]), right[1:]
		default:
			merged = append(merged, Dot{left[0].Writer, selectCounter(left[0].Counter, right[0].Counter)})
			left, right = left[1:], right[1:]
		}
	}
	return append(append(merged, left...), right...)
}

// AppendVersionVector appends the binary encoding of s.
func AppendVersionVector(dst []byte, s VersionVector) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(s)))
	for _, entry := range s {
		dst = binary.LittleEndian.AppendUint64(dst, uint64(entry.Writer))
		dst = binary.AppendUvarint(dst, entry.Counter)
	}
	return dst
}

// DecodeVersionVector decodes the output of AppendVersionVector from the start of data.
func DecodeVersionVector(data []byte) (s VersionVector, rest []byte, err error) {
	d := newDecoder(data)
	s = d.readDots(nil)
	return s, d.Data, d.getError()
}
