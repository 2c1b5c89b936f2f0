package revtree

// HasLeavesOf reports whether the sender of t has exactly the leaves of s. It requires State.CompleteTransfer.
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
