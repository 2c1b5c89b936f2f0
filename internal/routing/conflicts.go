package routing

import (
	"cmp"
	"iter"
	"slices"
)

// A Deletion marks a tombstone that left its author no live leaf.
type Deletion struct {
	Revision Revision
	// IsOverridden is set once a resolution or a re-creation has seen the tombstone.
	IsOverridden bool
	// IsPresumed, with IsOverridden, tells that a node has only presumed the tombstone to end a stock peer's false conflict.
	// The peer may have relayed a deletion instead, so any other mark of the tombstone prevails.
	IsPresumed bool
}

func joinDeletions(left, right []Deletion) []Deletion {
	joined := slices.Concat(left, right)
	slices.SortFunc(joined, func(left, right Deletion) int {
		return cmp.Or(compareRevisions(left.Revision, right.Revision), compareTrueFirst(right.IsPresumed, left.IsPresumed), compareTrueFirst(left.IsOverridden, right.IsOverridden))
	})
	return slices.CompactFunc(joined, func(left, right Deletion) bool { return left.Revision == right.Revision })
}

// PruneDeletions returns s with only the marks of the revisions that are deleted leaves. Callers apply it after each change of the tree.
func (s State) PruneDeletions(isTombstone func(Revision) bool) State {
	isStale := func(deletion Deletion) bool { return !isTombstone(deletion.Revision) }
	if slices.ContainsFunc(s.Deletions, isStale) {
		s.Deletions = slices.DeleteFunc(slices.Clone(s.Deletions), isStale)
	}
	return s
}

// overrideDeletions marks the deletions for which isSeen returns true, or all if it is nil.
func (s State) overrideDeletions(isSeen func(Revision) bool) State {
	s.Deletions = slices.Clone(s.Deletions)
	for index, deletion := range s.Deletions {
		s.Deletions[index].IsOverridden = deletion.IsOverridden || isSeen == nil || isSeen(deletion.Revision)
	}
	return s
}

func (s State) hasOpenDeletion() bool {
	return slices.ContainsFunc(s.Deletions, func(deletion Deletion) bool { return !deletion.IsOverridden })
}

// mayHaveDeleted reports whether an open deletion may be revision or descend from it.
func (s State) mayHaveDeleted(revision Revision) bool {
	return slices.ContainsFunc(s.Deletions, func(deletion Deletion) bool {
		return !deletion.IsOverridden && (deletion.Revision == revision || deletion.Revision.Generation > revision.Generation)
	})
}

// Conflicts holds the conflict flags that do not follow from the number of live leaves.
type Conflicts struct {
	// HasDeleteConflict is set for a live leaf beside a deletion that is not overridden.
	HasDeleteConflict bool
	// HasChannelConflict is set if there are live leaves, and none names exactly the current channels.
	HasChannelConflict bool
}

// DeriveConflicts returns the flags of a document. liveLeafChannels yields the channels of each live leaf.
func (s State) DeriveConflicts(liveLeafChannels iter.Seq[[]string]) (conflicts Conflicts) {
	current := s.Channels()
	hasOpenDeletion := s.hasOpenDeletion()
	for channels := range liveLeafChannels {
		conflicts = Conflicts{HasDeleteConflict: hasOpenDeletion, HasChannelConflict: !slices.Equal(channels, current)}
		if !conflicts.HasChannelConflict {
			break
		}
	}
	return conflicts
}
