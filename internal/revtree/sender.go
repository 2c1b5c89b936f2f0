package revtree

import (
	"iter"
	"slices"

	"github.com/portmere/coppice/internal/routing"
)

// This file describes the sender of a transfer. Its functions require State.CompleteTransfer.

// Leaves yields the sender's leaves, which may lack their bodies. Before State.CompleteTransfer, it yields those that t carries.
func (t *Transfer) Leaves() iter.Seq[*Leaf] {
	return func(yield func(*Leaf) bool) {
		for index := range t.branches {
			if !yield(&t.branches[index].Leaf) {
				return
			}
		}
		slices.Values(t.sharedLeaves)(yield)
	}
}

// HasLeavesOf reports whether the sender of t has exactly the leaves of s.
func (t *Transfer) HasLeavesOf(s *State) bool {
	if len(t.branches)+len(t.sharedLeaves) != s.LeafCount() {
		return false
	}
	for leaf := range t.Leaves() {
		if s.findBranch(leaf.ID) == nil {
			return false
		}
	}
	return true
}

// HasAncestor reports whether id is on a path that t carries, so that a merge removes a leaf with that id.
func (t *Transfer) HasAncestor(id RevisionID) bool {
	for index := range t.branches {
		if t.branches[index].getPath().hasAncestor(id) {
			return true
		}
	}
	return false
}

// HasEveryEdit reports whether isSeen holds for each live leaf of s or, if it has none, for each leaf.
func (s *State) HasEveryEdit(isSeen func(*Leaf) bool) bool {
	return !slices.ContainsFunc(s.branches, func(b *branch) bool { return (!b.Deleted || s.liveLeafCount == 0) && !isSeen(&b.Leaf) })
}

// SumLeaves is routing.SumLeaves for the leaves of s.
func (s *State) SumLeaves() routing.Revision {
	return routing.SumLeaves(func(yield func(routing.Revision) bool) {
		for leaf := range s.AllLeaves() {
			if !yield(leaf.ID.RoutingRevision()) {
				return
			}
		}
	})
}
