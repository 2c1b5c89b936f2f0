package routing

import (
	"crypto/sha256"
	"slices"
)

// InferDeletions is the model of what package store computes on a stored tree. It returns the marks for the new tombstones of a stock device: one is a deletion if its parent is on the path
// of each of liveLeaves. The caller waits until every leaf that the device offered in its _revs_diff has arrived, so that the
// split into requests does not matter. liveLeaves are the offered revisions that are live or superseded here or,
// if the offer is unknown, the live leaves after the merge.
func InferDeletions(tombstones, liveLeaves []Leaf) []Deletion {
	var deletions []Deletion
	for _, tombstone := range tombstones {
		var parent Revision
		if len(tombstone.Ancestors) > 0 {
			parent = tombstone.Ancestors[0]
		}
		if !slices.ContainsFunc(liveLeaves, func(leaf Leaf) bool { return !leaf.hasOnPath(parent) }) {
			deletions = append(deletions, Deletion{Revision: tombstone.Revision})
		}
	}
	return joinDeletions(deletions, nil)
}

// CreationKey identifies the first creation of s by its channels and author, for the key of a pending record in the model.
// It is zero if s has no assignment.
func (s State) CreationKey() (key [16]byte) {
	if s.IsAssigned() {
		digest := sha256.Sum256(appendChannels(appendText(nil, s.Assignments[0].Author), s.Assignments[0].Channels, nil))
		copy(key[:], digest[:])
	}
	return key
}
