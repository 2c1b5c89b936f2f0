package routing

import "slices"

// State is the routing state of one document. Its zero value is that of an absent document. It is immutable.
type State struct {
	// History has every channel that was ever assigned, even by a move that was overruled.
	History []string
	// Assignments is empty, or starts with a creation. It is sorted by number, then final before provisional, then by
	// time. It has no other move at or below the number of its highest final assignment. Normalize establishes this.
	Assignments []Assignment
	// Deletions is sorted by revision.
	Deletions []Deletion
	// Requests are the creation and the moves that this node has written and no server has answered, oldest first.
	// They travel only in a push, and are outside Digest and Join.
	Requests []Assignment
}

// Normalize returns s with its invariants established, for a state that a migration or an import has assembled.
func Normalize(s State) State {
	for _, assignment := range s.Assignments {
		s.History = uniteChannels(s.History, assignment.Channels)
	}
	s.Assignments = normalizeAssignments(slices.Clone(s.Assignments))
	s.Deletions = joinDeletions(s.Deletions, nil)
	return s
}

// Join returns the union of two states, without requests. The caller merges the trees, and then calls PruneDeletions.
func Join(left, right State) State {
	return State{
		History:     uniteChannels(left.History, right.History),
		Assignments: normalizeAssignments(slices.Concat(left.Assignments, right.Assignments)),
		Deletions:   joinDeletions(left.Deletions, right.Deletions),
	}
}

func (s State) addAssignment(assignment Assignment) State {
	return Join(s, State{History: assignment.Channels, Assignments: []Assignment{assignment}})
}

// IsAssigned reports whether a server has issued a creation of the document.
func (s State) IsAssigned() bool { return len(s.Assignments) > 0 }

// getBase returns the highest final assignment, or else the first creation, or else the zero value.
func (s State) getBase() (base Assignment) {
	for index := range s.Assignments {
		if assignment := &s.Assignments[index]; index == 0 || assignment.IsFinal && assignment.Number > base.Number {
			base = *assignment
		}
	}
	return base
}

// visitChain calls visit with the base, and with each provisional move that follows it.
func (s State) visitChain(visit func(Assignment)) {
	current := s.getBase()
	visit(current)
	for _, assignment := range s.Assignments {
		if assignment.isBasedOn(current) {
			current = assignment
			visit(current)
		}
	}
}

// Current returns the assignment that holds, or the zero value if s has none.
func (s State) Current() (current Assignment) {
	s.visitChain(func(assignment Assignment) { current = assignment })
	return current
}

// listActiveRequests returns the requests of s unless they are dormant.
func (s State) listActiveRequests() []Assignment {
	if len(s.Requests) > 0 && s.IsAssigned() && len(selectRequests(s.Requests, s.Current())) == 0 {
		return nil
	}
	return s.Requests
}

// getLatest returns the last request unless it is dormant, or else the current assignment.
func (s State) getLatest() Assignment {
	s.Requests = s.listActiveRequests()
	return s.getLastClaim()
}

// getLastClaim returns the last request, or else the current assignment.
func (s State) getLastClaim() Assignment {
	if len(s.Requests) > 0 {
		return s.Requests[len(s.Requests)-1]
	}
	return s.Current()
}

// Channels returns the current channels. A node with unanswered requests assumes that they will hold, unless they are dormant.
func (s State) Channels() []string { return s.getLatest().Channels }

func (s State) hasEqualAssignments(other State) bool {
	return slices.CompareFunc(s.Assignments, other.Assignments, compareRanks) == 0
}

// OmitsAssignmentsOf reports whether s is assigned, has fewer assignments than other, and adds none to it.
func (s State) OmitsAssignmentsOf(other State) bool {
	return s.IsAssigned() && len(s.Assignments) < len(other.Assignments) && Join(s, other).hasEqualAssignments(other)
}

// IsAhead reports whether the assignments of s would change the current number or channels of other.
func (s State) IsAhead(other State) bool {
	if !s.IsAssigned() || s.hasEqualAssignments(other) {
		return false
	}
	joined, current := Join(s, other).Current(), other.Current()
	return !other.IsAssigned() || joined.Number != current.Number || !slices.Equal(joined.Channels, current.Channels)
}

// Covers reports whether other adds no deletion mark and no history to s, and is not ahead of it. The caller checks that
// the tree of s covers that of other. isTombstone reports whether a revision is a deleted leaf in the tree of s.
func (s State) Covers(other State, isTombstone func(Revision) bool) bool {
	return isSubset(other.History, s.History) && !other.IsAhead(s) &&
		slices.Equal(joinDeletions(s.Deletions, other.PruneDeletions(isTombstone).Deletions), s.Deletions)
}
