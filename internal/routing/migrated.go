package routing

import "slices"

// Release 0.4.0 recorded neither a document's creation nor the source of a move. Package legacy derives migrated
// assignments from what it did record. They differ from others in these rules:
//   - A move follows any assignment with a lower number, and keeps its number when it is issued, within MaxMigratedStep.
//     Once a depot has issued it, it follows only an assignment that its author holds: see selectMigratedSource.
//   - A creation need not have the document's first channels, so it is compared by the histories.
//   - Within a number, a migrated assignment yields to one that is not.
//   - A state with no other assignments has the digest 0, as a record of format 4 has. The digest of the tree covers what it was derived from.

// MaxMigratedStep bounds how far the migrated moves of one push raise the number, unless the sender has the assign grant.
// The requests of one push raise it as far, so a device gains no rank by marking a move as migrated.
const MaxMigratedStep = MaxAssignments

// salvagedTime is the Time of an assignment that was derived from a damaged document. It ranks after that of every intact one.
const salvagedTime = MaxNumber

// IsDerived reports whether a is migrated, and no server has issued it.
func (a Assignment) IsDerived() bool { return a.IsMigrated && a.Time == 0 || a.IsSalvaged() }

// IsSalvaged reports whether a was derived from a damaged document, so that its channels are only an estimate.
func (a Assignment) IsSalvaged() bool { return a.IsMigrated && a.Time == salvagedTime }

// mayReplaceChannels reports whether the migrated move a may follow an assignment of channels.
// A move without an Author is derived, and so judged by its sender's grants, or its author has full access.
func (a Assignment) mayReplaceChannels(channels []string) bool {
	return a.Author == "" || sharesChannel(a.Source, channels) || len(a.Source)+len(channels) == 0
}

// selectMigratedSource returns the Source with which a depot issues the migrated move request after current: the channels of the
// document that its author holds. The next server checks only the depot's grants, which may include other channels.
func (a *admitter) selectMigratedSource(request, current Assignment) []string {
	if len(current.Channels) == 0 {
		return nil
	}
	candidates := request.Source
	if request.Author == "" {
		candidates = uniteChannels(a.merged.History, a.push.State.History)
	}
	held := slices.DeleteFunc(slices.Clone(candidates), func(channel string) bool { return !a.sender.IsHolder([]string{channel}) })
	if sharesChannel(held, current.Channels) {
		return held
	}
	return uniteChannels(held, current.Channels) // The sender corrects current, or reads one of its channels and writes another.
}

// MarkSalvaged returns the derived state s with assignments that yield to any intact ones of their numbers.
func (s State) MarkSalvaged() State {
	s.Assignments = slices.Clone(s.Assignments)
	for index := range s.Assignments {
		s.Assignments[index].Time = salvagedTime
	}
	return Normalize(s)
}

func (s State) isMigrated() bool {
	return s.IsAssigned() && !slices.ContainsFunc(s.Assignments, func(assignment Assignment) bool { return !assignment.IsMigrated })
}

// isSameMigratedCreation compares two creations, of the states left and right, if one is migrated.
// A client chooses the history of a creation that a server issues for it, so that creation must show a channel that its author reads.
func isSameMigratedCreation(first, second Assignment, left, right State) bool {
	firstHistory, secondHistory := left.History, right.History
	switch {
	case !first.IsMigrated && !second.IsMigrated:
		return false
	case !first.IsMigrated && right.isUnmoved() || !second.IsMigrated && left.isUnmoved():
		// The migrated creation has the current channels, and no number would let them outrank the other's.
		if first.IsMigrated && !first.mayBeCopyOf(second, firstHistory, secondHistory) ||
			second.IsMigrated && !second.mayBeCopyOf(first, secondHistory, firstHistory) {
			return false
		}
	}
	switch {
	case first.IsDerived() || second.IsDerived() || first.Author == second.Author:
		return len(firstHistory) == 0 || len(secondHistory) == 0 || sharesChannel(firstHistory, secondHistory)
	default:
		return first.IsReadByAuthor && second.IsReadByAuthor && sharesChannel(first.Channels, secondHistory) && sharesChannel(second.Channels, firstHistory)
	}
}

// mayBeCopyOf reports whether the document of other, with otherHistory, has had the channels of the migrated creation a.
// A state that was recovered from a damaged record has the channels after its lost moves, or only its history.
func (a Assignment) mayBeCopyOf(other Assignment, history, otherHistory []string) bool {
	return sharesChannel(a.Channels, otherHistory) || len(a.Channels) == 0 && (len(history) > 0 || len(other.Channels) == 0)
}

func (s State) isUnmoved() bool { return len(s.listCreations()) == len(s.Assignments) }

func sharesChannel(left, right []string) bool {
	return slices.ContainsFunc(left, func(channel string) bool { return hasChannel(right, channel) })
}

// NewRecoveredState returns the state of a document whose assignments are lost. It has only a derived creation with channels.
func NewRecoveredState(history, channels []string) State {
	return Normalize(State{History: history, Assignments: []Assignment{{Channels: channels, IsMigrated: true}}})
}
