package routing

import "slices"

// Release 0.4.0 recorded neither a document's creation nor the source of a move. Package legacy derives migrated
// assignments from what it did record. They differ from others in these rules:
//   - A move follows any assignment with a lower number, and keeps its number when it is issued.
//   - A creation need not have the document's first channels, so it is compared by the histories.
//   - Within a number, a migrated assignment yields to one that is not.
//   - A state with no other assignments has the digest 0, as a record of format 4 has. The digest of the tree covers what it was derived from.

// IsDerived reports whether a is migrated, and no server has issued it.
func (a Assignment) IsDerived() bool { return a.IsMigrated && a.Time == 0 }

func (s State) isMigrated() bool {
	return s.IsAssigned() && !slices.ContainsFunc(s.Assignments, func(assignment Assignment) bool { return !assignment.IsMigrated })
}

// isSameMigratedCreation compares two creations, of the states with firstHistory and secondHistory, if one is migrated.
// A client chooses the history of a creation that a server issues for it, so that creation must show a channel that its author reads.
func isSameMigratedCreation(first, second Assignment, firstHistory, secondHistory []string) bool {
	switch {
	case !first.IsMigrated && !second.IsMigrated:
		return false
	case first.IsDerived() || second.IsDerived() || first.Author == second.Author:
		return len(firstHistory) == 0 || len(secondHistory) == 0 || sharesChannel(firstHistory, secondHistory)
	default:
		return first.IsReadByAuthor && second.IsReadByAuthor && sharesChannel(first.Channels, secondHistory) && sharesChannel(second.Channels, firstHistory)
	}
}

func sharesChannel(left, right []string) bool {
	return slices.ContainsFunc(left, func(channel string) bool { return hasChannel(right, channel) })
}

// NewRecoveredState returns the state of a document whose assignments are lost. It has only a derived creation with channels.
func NewRecoveredState(history, channels []string) State {
	return Normalize(State{History: history, Assignments: []Assignment{{Channels: channels, IsMigrated: true}}})
}
