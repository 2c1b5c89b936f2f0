package routing

import (
	"iter"
	"slices"
)

// The author of the current assignment may correct it without a read grant, until another sender changes the leaves.
// It can learn the ids of later revisions and overwrite them, so the servers record which leaves it has left itself.
// A record that is missing or out of date only turns a correction into a listed conflict. See journal/bug-421-handover-taken-back.md.

// SumLeaves returns the value of Assignment.AuthorLeaves for leaves. Its generation rises with each edit.
func SumLeaves(leaves iter.Seq[Revision]) (sum Revision) {
	for leaf := range leaves {
		sum = Revision{sum.Generation + leaf.Generation, sum.Fingerprint + leaf.Fingerprint}
	}
	return sum
}

func (a Assignment) hasAuthorLeaves() bool { return a.AuthorLeaves.Generation > 0 }

// HasOnlyAuthorEdits reports whether no sender but the author of a has changed the leaves with the sum leafSum.
func (a Assignment) HasOnlyAuthorEdits(leafSum Revision) bool {
	if a.hasAuthorLeaves() {
		return leafSum == a.AuthorLeaves
	}
	return leafSum == a.Revision || a.Revision.Generation == 0 && leafSum.Generation <= 1
}

func (a *Assignment) adoptAuthorLeaves(other Assignment) {
	if compareRevisions(other.AuthorLeaves, a.AuthorLeaves) > 0 {
		a.AuthorLeaves = other.AuthorLeaves
	}
}

// IsNonReadingAuthor reports whether a, or the client for which it forwards, needs the author's rights to correct assignment.
func (a Access) IsNonReadingAuthor(assignment Assignment) bool {
	return assignment.Author != "" && GetClientName(assignment.Author) == GetClientName(a.Name) && !a.mayReadAny(assignment.Channels)
}

// RecordAuthorLeaves returns s, the result of a push by the author of its current assignment, with leafSum as that author's leaves.
// It returns s unchanged if previous has that assignment too, and another sender had left the leaves with previousLeafSum.
func (s State) RecordAuthorLeaves(leafSum Revision, previous State, previousLeafSum Revision) State {
	current, former := s.Current(), previous.Current()
	// A hub may repeat an assignment under a higher number.
	isRepeated := previous.IsAssigned() && current.Revision == former.Revision && slices.Equal(current.Channels, former.Channels)
	if isRepeated && !former.HasOnlyAuthorEdits(previousLeafSum) || current.HasOnlyAuthorEdits(leafSum) {
		return s
	}
	current.AuthorLeaves = leafSum
	requests := s.Requests
	s = s.addAssignment(current)
	s.Requests = requests
	return s
}

// mayCorrect reports whether the sender may replace current as its author. A move that this push has brought needs no
// Push.HasEveryEdit: no stored edit follows it, and the sender could have moved the document to the later channels directly.
func (a *admitter) mayCorrect(current Assignment) bool {
	return a.sender.isAuthor(current) && (a.push.HasEveryEdit || current.Number > a.stored.Current().Number)
}

// overruleCorrections returns s with IsOverruled set on each correction.
func (s State) overruleCorrections() State {
	if slices.ContainsFunc(s.Assignments, func(move Assignment) bool { return move.IsCorrection }) {
		s.Assignments = slices.Clone(s.Assignments)
		for index := range s.Assignments {
			s.Assignments[index].IsOverruled = s.Assignments[index].IsCorrection
		}
	}
	return s
}

// adoptHolderAuthorLeaves lets a depot pass on its record. As a holder, it could move the document to the author anyway.
func (a *admitter) adoptHolderAuthorLeaves() {
	current, pushed := a.merged.Current(), a.push.State.Current()
	if pushed.hasAuthorLeaves() && pushed.Author == current.Author && compareEffects(pushed, current) == 0 && a.sender.IsHolder(current.Channels) {
		current.adoptAuthorLeaves(pushed)
		a.merged = a.merged.addAssignment(current)
	}
}
