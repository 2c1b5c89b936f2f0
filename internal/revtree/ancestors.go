package revtree

import (
	"math/bits"
	"sync"
)

const (
	// maxStaleHints is the number of linear scans after which rebuilding the index is cheaper.
	maxStaleHints = 64
	// slotMask selects the slot of a hint. It exceeds the most leaves that a state can have.
	slotMask = 1<<20 - 1
)

// ancestorIndex finds a descendant of an id. It is built on first use, by a
// reader or a writer, and discarded when it is three quarters full. Hints are never
// deleted: an id without one is certainly not an ancestor, and a hint is verified before use.
type ancestorIndex struct {
	mutex sync.Mutex // serializes readers; a mutation excludes them
	// hints is an open-addressing table, or nil if it is not built. An entry is 0, or the high bits
	// of a fingerprint and an index into slots. A Go map took several times longer to fill.
	hints         []uint64
	hintCount     int
	slots         []*branch
	freeSlots     []int32
	ancestorCount int // over all paths, built or not
	staleHints    int
}

func (a *ancestorIndex) addBranch(b *branch) {
	a.ancestorCount += b.ancestors.count
	if 4*(a.hintCount+b.ancestors.count) >= 3*len(a.hints) {
		a.hints, a.slots = nil, nil
	} else {
		a.insertHints(b)
	}
}

func (a *ancestorIndex) removeBranch(b *branch) {
	a.ancestorCount -= b.ancestors.count
	if a.hints != nil {
		a.slots[b.slot] = nil
		a.freeSlots = append(a.freeSlots, b.slot)
	}
}

// findHint returns the entry of fingerprint, or the empty entry where it belongs, and its high bits.
func (a *ancestorIndex) findHint(fingerprint uint64) (hint *uint64, tag uint64) {
	tag = fingerprint&^slotMask | (slotMask + 1)
	for position, _ := bits.Mul64(tag, uint64(len(a.hints))); ; position++ {
		if position == uint64(len(a.hints)) {
			position = 0
		}
		if hint = &a.hints[position]; *hint == 0 || *hint&^slotMask == tag {
			return hint, tag
		}
	}
}

func (a *ancestorIndex) insertHints(b *branch) {
	if last := len(a.freeSlots) - 1; last >= 0 {
		b.slot, a.freeSlots = a.freeSlots[last], a.freeSlots[:last]
		a.slots[b.slot] = b
	} else {
		b.slot, a.slots = int32(len(a.slots)), append(a.slots, b)
	}
	for generation, encodedHash := range b.getPath().iterateAncestors() {
		hint, tag := a.findHint(computeFingerprint(generation, encodedHash))
		if *hint == 0 {
			a.hintCount++
		}
		*hint = tag | uint64(b.slot)
	}
}

func (a *ancestorIndex) findDescendant(branches []*branch, id RevisionID) *branch {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.hints == nil || a.staleHints > maxStaleHints {
		a.hints = make([]uint64, 2*a.ancestorCount+1024)
		a.hintCount, a.slots, a.freeSlots, a.staleHints = 0, nil, nil, 0
		for _, b := range branches {
			a.insertHints(b)
		}
	}
	hint, _ := a.findHint(id.Fingerprint())
	if *hint == 0 {
		return nil
	}
	if b := a.slots[*hint&slotMask]; b != nil && b.getPath().hasAncestor(id) {
		return b
	}
	a.staleHints++
	return scanForDescendant(branches, id)
}
