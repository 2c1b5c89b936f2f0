// Package editgraph is the reference for every checker of revisions: ancestry, leaves and the winner in an
// unpruned edit graph. It imports no product code, and knows nothing of dots, version vectors or pruning.
// A checker supplies its own vertex type, with whatever else it knows about a write.
package editgraph

import (
	"math"
	"slices"
)

// Revision is a vertex of the graph. The zero value is no revision, and is the parent of a root.
type Revision[R any] interface {
	comparable
	GetID() string
	GetParent() R
	// GetGeneration returns one more than the parent's generation.
	GetGeneration() int
}

// DescendsFrom reports whether ancestor is revision or one of its ancestors.
func DescendsFrom[R Revision[R]](revision, ancestor R) bool {
	var none R
	for revision != none && revision.GetGeneration() > ancestor.GetGeneration() {
		revision = revision.GetParent()
	}
	return revision == ancestor
}

// HasPath reports whether ids are those of revision and its nearest ancestors, in that order.
func HasPath[R Revision[R]](revision R, ids []string) bool {
	var none R
	for _, id := range ids {
		if revision == none || revision.GetID() != id {
			return false
		}
		revision = revision.GetParent()
	}
	return true
}

// Frontier is a set of revisions that stands for them and all their ancestors. It is immutable.
type Frontier[R Revision[R]] []R

// FindCovering returns revision if f holds it, or else a descendant from f, or else the zero value.
func (f Frontier[R]) FindCovering(revision R) (covering R) {
	if slices.Contains(f, revision) {
		return revision
	}
	if index := slices.IndexFunc(f, func(r R) bool { return DescendsFrom(r, revision) }); index >= 0 {
		return f[index]
	}
	return covering
}

// Covers reports whether f holds revision or a descendant of it.
func (f Frontier[R]) Covers(revision R) bool {
	var none R
	return f.FindCovering(revision) != none
}

// ListUncovered returns the elements of required that f does not cover.
func (f Frontier[R]) ListUncovered(required Frontier[R]) Frontier[R] {
	covered := f.collectAncestors(required.findMinimumGeneration())
	for _, revision := range f {
		covered[revision] = true
	}
	return slices.DeleteFunc(slices.Clone(required), func(r R) bool { return covered[r] })
}

// Union returns the smallest frontier that covers f and other, in their order. The union of any revisions
// with the empty frontier is the leaves of a replica that holds them.
func (f Frontier[R]) Union(other Frontier[R]) (union Frontier[R]) {
	all := slices.Concat(f, other)
	covered := all.collectAncestors(all.findMinimumGeneration())
	for _, revision := range all {
		if !covered[revision] {
			union, covered[revision] = append(union, revision), true
		}
	}
	return union
}

// Intersect returns the frontier of the revisions that both f and other cover.
func (f Frontier[R]) Intersect(other Frontier[R]) Frontier[R] {
	var none R
	var common Frontier[R]
	covered := other.collectAncestors(0)
	for _, revision := range other {
		covered[revision] = true
	}
	for _, revision := range f {
		for revision != none && !covered[revision] {
			revision = revision.GetParent()
		}
		if revision != none {
			common = append(common, revision)
		}
	}
	return common.Union(nil)
}

// collectAncestors returns the proper ancestors of the elements of f, down to minimumGeneration.
func (f Frontier[R]) collectAncestors(minimumGeneration int) map[R]bool {
	var none R
	ancestors := map[R]bool{}
	for _, revision := range f {
		for r := revision.GetParent(); r != none && !ancestors[r] && r.GetGeneration() >= minimumGeneration; r = r.GetParent() {
			ancestors[r] = true
		}
	}
	return ancestors
}

func (f Frontier[R]) findMinimumGeneration() int {
	generation := math.MaxInt
	for _, revision := range f {
		generation = min(generation, revision.GetGeneration())
	}
	return generation
}
