package routing

import (
	"crypto/sha256"
	"slices"
	"sort"
)

func (s State) listCreations() []Assignment {
	return s.Assignments[:sort.Search(len(s.Assignments), func(index int) bool { return s.Assignments[index].Number > 0 })]
}

// CreationKey identifies the first creation of s by its channels and author, for the key of a pending record.
// It is zero if s has no assignment.
func (s State) CreationKey() (key [16]byte) {
	if s.IsAssigned() {
		digest := sha256.Sum256(appendChannels(appendText(nil, s.Assignments[0].Author), s.Assignments[0].Channels, nil))
		copy(key[:], digest[:])
	}
	return key
}

// HaveDistinctCreations reports whether left and right are two documents that only share their id, and so must not merge.
// Two creations are the same if their channels are equal, and their authors are equal or both read the document.
func HaveDistinctCreations(left, right State) bool {
	for _, first := range left.listCreations() {
		for _, second := range right.listCreations() {
			if (first.Author == second.Author || first.IsReadByAuthor && second.IsReadByAuthor) && slices.Equal(first.Channels, second.Channels) {
				return false
			}
			if isSameMigratedCreation(first, second, left.History, right.History) {
				return false
			}
		}
	}
	return left.IsAssigned() && right.IsAssigned()
}
