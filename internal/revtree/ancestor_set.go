package revtree

import "math"

// ancestorSet holds ids in the form in which paths store them.
type ancestorSet struct {
	members                      map[encodedAncestor]bool
	minGeneration, maxGeneration uint64
}

type encodedAncestor struct {
	generation  uint64
	encodedHash string
}

func newAncestorSet() *ancestorSet {
	return &ancestorSet{members: make(map[encodedAncestor]bool), minGeneration: math.MaxUint64}
}

func (a *ancestorSet) add(id RevisionID) {
	a.members[encodedAncestor{id.generation, string(id.appendEncodedHash(nil))}] = true
	a.members[encodedAncestor{id.generation, string(appendAbbreviation(nil, id.Fingerprint()))}] = true
	a.minGeneration, a.maxGeneration = min(a.minGeneration, id.generation), max(a.maxGeneration, id.generation)
}

// intersects reports whether a retained ancestor of p is in the set.
func (a *ancestorSet) intersects(p path) bool {
	if p.getRootGeneration() > a.maxGeneration {
		return false
	}
	for generation, encodedHash := range p.iterateAncestors() {
		if generation < a.minGeneration {
			break
		}
		if generation <= a.maxGeneration && a.members[encodedAncestor{generation, string(encodedHash)}] {
			return true
		}
	}
	return false
}
