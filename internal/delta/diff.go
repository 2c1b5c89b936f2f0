package delta

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
)

const (
	// minCopyBytes is the length from which a copy inside a body is cheaper than its text.
	minCopyBytes = 24
	// A differ indexes windows of windowBytes, every minStrideBytes or further apart, and so finds
	// matches of windowBytes plus the stride.
	windowBytes, minStrideBytes = 16, 8
	maxWindowCount              = 1 << 16
	maxMatchCount               = maxRunCount / 2
)

// A match is a range of the new body that equals a range of the old one.
type match struct{ oldStart, newStart, length int }

func (m match) getOldEnd() int { return m.oldStart + m.length }
func (m match) getNewEnd() int { return m.newStart + m.length }

// A differ holds the scratch space of a diff, which takes time linear in the length of the bodies.
type differ struct {
	// windows maps the hash of a window to its offset in the indexed part of the old body. An unused slot is 0.
	windows             []int32
	candidates, matches []match
}

// findMatches returns disjoint matches that ascend in both bodies, valid until the next call.
// The first is the common prefix and the last is the common suffix; either may be empty.
func (d *differ) findMatches(oldBody, newBody []byte) []match {
	prefixLength := countCommonPrefix(oldBody, newBody)
	suffixLength := countCommonSuffix(oldBody[prefixLength:], newBody[prefixLength:])
	suffix := match{len(oldBody) - suffixLength, len(newBody) - suffixLength, suffixLength}
	d.matches = append(d.matches[:0], match{length: prefixLength}, suffix)
	if min(suffix.oldStart, suffix.newStart)-prefixLength < minCopyBytes {
		return d.matches
	}
	d.collectCandidates(oldBody[:suffix.oldStart], newBody[:suffix.newStart], prefixLength)
	// Repeated structure yields short matches in any order. The longest ones decide the alignment.
	slices.SortFunc(d.candidates, func(a, b match) int { return cmp.Or(b.length-a.length, a.newStart-b.newStart) })
	for _, candidate := range d.candidates[:min(len(d.candidates), maxMatchCount)] {
		d.insertMatch(oldBody, newBody, candidate)
	}
	return d.matches
}

type window struct{ low, high uint64 }

func loadWindow(data []byte, offset int) window {
	data = data[offset : offset+windowBytes : offset+windowBytes]
	return window{binary.LittleEndian.Uint64(data), binary.LittleEndian.Uint64(data[8:])}
}

func (w window) equals(other window) bool { return (w.low^other.low)|(w.high^other.high) == 0 }

func (w window) computeSlot(shift uint) uint64 {
	return (w.low*0x9e3779b97f4a7c15 + w.high*0xc2b2ae3d27d4eb4f) >> (shift % 64)
}

// collectCandidates covers newBody[start:] greedily with matches anywhere in oldBody[start:].
func (d *differ) collectCandidates(oldBody, newBody []byte, start int) {
	oldBody, newBody = oldBody[start:], newBody[start:]
	shift := d.indexWindows(oldBody)
	d.candidates = d.candidates[:0]
	for last := (match{}); ; {
		oldOffset, newOffset := d.findWindow(oldBody, newBody, last, shift)
		if newOffset < 0 {
			return
		}
		before := countCommonSuffix(oldBody[:oldOffset], newBody[last.getNewEnd():newOffset])
		last = match{oldOffset - before, newOffset - before, before + countCommonPrefix(oldBody[oldOffset:], newBody[newOffset:])}
		d.candidates = append(d.candidates, match{start + last.oldStart, start + last.newStart, last.length})
	}
}

// indexWindows fills d.windows, and returns the shift of their slots.
func (d *differ) indexWindows(body []byte) (shift uint) {
	stride := max(minStrideBytes, len(body)/maxWindowCount)
	slotBits := bits.Len(uint(len(body)/stride)) + 1
	windows, shift := slices.Grow(d.windows[:0], 1<<slotBits)[:1<<slotBits], uint(64-slotBits)
	clear(windows)
	for offset := len(body) - windowBytes; offset >= 0; offset -= stride {
		windows[loadWindow(body, offset).computeSlot(shift)] = int32(offset)
	}
	d.windows = windows
	return shift
}

// findWindow returns the first window of newBody after last that oldBody has too, or a negative newOffset.
// An unused slot is compared like any other, because a branch on it would often be mispredicted.
func (d *differ) findWindow(oldBody, newBody []byte, last match, shift uint) (oldOffset, newOffset int) {
	windows, distance := d.windows, last.oldStart-last.newStart
	for newOffset = last.getNewEnd(); newOffset+windowBytes <= len(newBody); newOffset++ {
		sought := loadWindow(newBody, newOffset)
		// Most edits replace a value with one of the same length.
		if oldOffset = newOffset + distance; oldOffset+windowBytes <= len(oldBody) && loadWindow(oldBody, oldOffset).equals(sought) {
			return oldOffset, newOffset
		}
		if oldOffset = int(windows[sought.computeSlot(shift)]); loadWindow(oldBody, oldOffset).equals(sought) {
			return oldOffset, newOffset
		}
	}
	return 0, -1
}

// insertMatch adds the part of candidate that fits between the matches so far, extended as far as the bodies agree.
func (d *differ) insertMatch(oldBody, newBody []byte, candidate match) {
	index, _ := slices.BinarySearchFunc(d.matches[1:], candidate.newStart+candidate.length/2, func(m match, offset int) int { return m.newStart - offset })
	previous, next, shift := d.matches[index], d.matches[index+1], candidate.oldStart-candidate.newStart
	low, high := max(previous.getNewEnd(), previous.getOldEnd()-shift), min(next.newStart, next.oldStart-shift)
	start := max(low, candidate.newStart)
	if start >= min(high, candidate.getNewEnd()) {
		return
	}
	end := start + countCommonPrefix(oldBody[start+shift:high+shift], newBody[start:high])
	start -= countCommonSuffix(oldBody[low+shift:start+shift], newBody[low:start])
	if end-start >= minCopyBytes {
		d.matches = slices.Insert(d.matches, index+1, match{start + shift, start, end - start})
	}
}

func countCommonPrefix(left, right []byte) (count int) {
	length := min(len(left), len(right))
	for ; count+8 <= length; count += 8 {
		if difference := binary.LittleEndian.Uint64(left[count:]) ^ binary.LittleEndian.Uint64(right[count:]); difference != 0 {
			return count + bits.TrailingZeros64(difference)/8
		}
	}
	for count < length && left[count] == right[count] {
		count++
	}
	return count
}

func countCommonSuffix(left, right []byte) (count int) {
	length := min(len(left), len(right))
	for ; count+8 <= length; count += 8 {
		if difference := binary.LittleEndian.Uint64(left[len(left)-count-8:]) ^ binary.LittleEndian.Uint64(right[len(right)-count-8:]); difference != 0 {
			return count + bits.LeadingZeros64(difference)/8
		}
	}
	for count < length && left[len(left)-1-count] == right[len(right)-1-count] {
		count++
	}
	return count
}
