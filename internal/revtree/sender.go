package revtree

import (
	"iter"
	"slices"
)

// This file describes the sender of a transfer to the rules of package residency.

// Leaves yields the leaves that t carries, and after State.CompleteTransfer all of the sender's. They may lack their bodies.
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

// CurrentChannels is State.CurrentChannels for the sender. It requires State.CompleteTransfer, and costs O(leaves).
func (t *Transfer) CurrentChannels() []string { return t.buildSenderState().CurrentChannels() }

// buildSenderState returns a state without paths or an index, which only the routing functions may read.
func (t *Transfer) buildSenderState() *State {
	sender := &State{versionVector: t.VersionVector(), channelHistory: t.channelHistory}
	for leaf := range t.Leaves() {
		sender.addBranch(&branch{Leaf: *leaf})
	}
	return sender
}

// IsRelated reports whether s and the sender's state share a writer or a revision. Otherwise two
// nodes have created the same document id independently. It requires CompleteTransfer.
func (s *State) IsRelated(t *Transfer) bool {
	isShared := func(entry Dot) bool { return s.versionVector.Counter(entry.Writer) > 0 }
	isSharedWriter := func(entry Dot) bool { return entry.Counter > maxReservedCounter && isShared(entry) }
	// Only a writer of release 0.1.0 has counters as low as those of the reserved entries.
	return slices.ContainsFunc(t.VersionVector(), isSharedWriter) || s.SharesRevision(t) || slices.ContainsFunc(t.ListWriterEntries(), isShared)
}

// SharesRevision is the part of IsRelated that compares revision ids.
func (s *State) SharesRevision(t *Transfer) bool {
	if len(t.sharedLeaves) > 0 || t.hasPrunedLeafOf(s) {
		return true
	}
	for index := range t.branches {
		p := t.branches[index].getPath()
		if s.Contains(p.tip) || s.Contains(p.getRoot()) || s.Winner() != nil && p.hasAncestor(s.Winner().ID) {
			return true
		}
	}
	return false
}

// RelatedLeaves yields the leaves of t, except those whose paths prove that they share no first revision with s.
func (s *State) RelatedLeaves(t *Transfer) iter.Seq[*Leaf] {
	return func(yield func(*Leaf) bool) {
		// A losing tombstone keeps only its own branch, which starts on the path of another leaf.
		isPruned := func(b *branch) bool {
			return (!b.Deleted || b == s.branches[0]) && b.getPath().getRoot().Generation() > 1
		}
		hasPrunedPath := slices.ContainsFunc(s.branches, isPruned)
		for index := range t.branches {
			root := t.branches[index].getPath().getRoot()
			if (hasPrunedPath || root.Generation() > 1 || s.Contains(root)) && !yield(&t.branches[index].Leaf) {
				return
			}
		}
		slices.Values(t.sharedLeaves)(yield)
	}
}

// GetPath returns the leaf id and the ancestors that t carries, newest first. It returns nil if t does not carry that leaf.
func (t *Transfer) GetPath(id RevisionID) []RevisionID {
	if b := t.findBranch(id); b != nil {
		return b.getPath().appendAncestorIDs([]RevisionID{id})
	}
	return nil
}

func (t *Transfer) findBranch(id RevisionID) *branch {
	if index, found := slices.BinarySearchFunc(t.branches, id, func(b branch, id RevisionID) int { return id.Compare(b.ID) }); found {
		return &t.branches[index]
	}
	return nil
}

// FindRoot returns the oldest ancestor of the leaf id, of s or of t, that the paths of both retain.
func (s *State) FindRoot(t *Transfer, id RevisionID) RevisionID {
	if b := t.findBranch(id); b != nil {
		id = b.getPath().getRoot()
	}
	if holder := s.findHolder(id); holder != nil {
		return holder.getPath().getRoot()
	}
	return id
}
