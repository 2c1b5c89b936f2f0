package revtree

import "slices"

// ExtendChannelHistory adds the sorted channels to the history of s.
func (s *State) ExtendChannelHistory(channels []string) {
	s.channelHistory = UnionChannels(s.channelHistory, channels)
}

// SharesRevision reports whether s contains a revision on a path that t carries.
func (t *Transfer) SharesRevision(s *State) bool {
	for index := range t.branches {
		p := t.branches[index].getPath()
		if slices.ContainsFunc(p.appendAncestorIDs([]RevisionID{p.tip}), s.Contains) {
			return true
		}
	}
	return false
}
