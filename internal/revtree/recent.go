package revtree

import (
	"cmp"
	"maps"
	"slices"
)

// A receiver that was away differs from a wide state by more elements than its sketch can list, but
// nearly all of them are the sender's most recent ones. Each element has the number of the merge that
// last changed it on this node. Numbers are local, and a wrong one only makes the search fail.

// recentKeyStep is the number of elements between two attempts to list a difference.
const recentKeyStep = 8

// listKeysByRecency returns the keys of all elements, the most recently changed first.
func (w *wideIndex) listKeysByRecency() []uint64 {
	type rankedKey struct{ key, changeNumber, generation uint64 }
	ranked := make([]rankedKey, 0, len(w.elements))
	for key, e := range w.elements {
		if e.branch != nil {
			ranked = append(ranked, rankedKey{key, e.branch.changeNumber, e.branch.ID.generation})
		} else {
			ranked = append(ranked, rankedKey{key, e.changeNumber, 0})
		}
	}
	slices.SortFunc(ranked, func(left, right rankedKey) int {
		return cmp.Or(cmp.Compare(right.changeNumber, left.changeNumber), cmp.Compare(right.generation, left.generation), cmp.Compare(left.key, right.key))
	})
	keys := make([]uint64, len(ranked))
	for index := range ranked {
		keys[index] = ranked[index].key
	}
	return keys
}

// listDifference is sketch.listDifference for any number of recent elements: it removes them from a
// copy of the sketch until the rest of the difference can be listed.
func (w *wideIndex) listDifference(encodedSketch []byte) (keys []uint64, ok bool) {
	if keys, ok = w.sketch.listDifference(encodedSketch); ok {
		return keys, true
	}
	older, recentKeys := w.sketch, w.listKeysByRecency()
	for index, key := range recentKeys {
		older.toggleKey(key)
		if index%recentKeyStep != recentKeyStep-1 {
			continue
		}
		if keys, ok = older.listDifference(encodedSketch); ok {
			return computeSymmetricDifference(keys, recentKeys[:index+1]), true
		}
	}
	return nil, false
}

func computeSymmetricDifference(left, right []uint64) []uint64 {
	keys := make(map[uint64]bool, len(left)+len(right))
	for _, key := range slices.Concat(left, right) {
		keys[key] = !keys[key]
	}
	maps.DeleteFunc(keys, func(_ uint64, isOdd bool) bool { return !isOdd })
	return slices.Collect(maps.Keys(keys))
}
