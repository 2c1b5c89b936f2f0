package revtree

import (
	"slices"
	"strconv"
	"strings"
)

// The assignment register and the delete conflict counter are reserved numbers. Each channel's is the number of its latest assignment.
// Package residency decides when they change; see journal/residency.md.
const (
	// UnassignedNumber is the entry of a channel that a leaf has named without being assigned it. Every assignment has a higher one.
	UnassignedNumber = 1

	// These names are not valid UTF-8, and so are no channels.
	entryNoChannel      = "\xffnone"
	entryForced         = "\xffforced"
	entryDeleteConflict = "\xffdelete"
	entryHubMove        = "\xffhub"

	// entryFormerPrefix precedes a channel that had no entry at an assignment, whose number is the counter.
	entryFormerPrefix = "\xffformer/"
)

// Assignment is the value of the register. The highest Number wins a merge, and equal ones unite.
type Assignment struct {
	// Number is 0 if the document was never reassigned.
	Number   uint64
	Channels []string // sorted; a subset of the channel history
	// IsForced makes Channels the current channel set whatever the leaves name.
	IsForced bool
}

// ReadAssignment returns the register of s, as far as it concerns the channels in channelHistory.
func (s VersionVector) ReadAssignment(channelHistory []string) Assignment {
	assignment := Assignment{Number: s.getReservedNumber(entryNoChannel)}
	for _, channel := range channelHistory {
		switch number := s.getReservedNumber(channel); {
		case number < max(assignment.Number, UnassignedNumber+1):
		case number > assignment.Number:
			assignment.Number, assignment.Channels = number, []string{channel}
		default:
			assignment.Channels = append(assignment.Channels, channel)
		}
	}
	assignment.IsForced = assignment.Number > 0 && s.getReservedNumber(entryForced) == assignment.Number
	return assignment
}

// GetChannelNumber returns the number of the latest assignment of channel. It is 0 if the register has no entry for it.
func (s VersionVector) GetChannelNumber(channel string) uint64 {
	return s.getReservedNumber(channel)
}

// IncludesAssignment reports whether s has merged assignment, or a later one of the same channels.
func (s VersionVector) IncludesAssignment(assignment Assignment) bool {
	if len(assignment.Channels) == 0 {
		return s.GetChannelNumber(entryNoChannel) >= assignment.Number
	}
	return !slices.ContainsFunc(assignment.Channels, func(channel string) bool { return s.GetChannelNumber(channel) < assignment.Number })
}

// GetHubMoveNumber returns the number of the latest reassignment that was written on a hub, or 0.
func (s VersionVector) GetHubMoveNumber() uint64 { return s.getReservedNumber(entryHubMove) }

// RaiseHubMoveNumber sets VersionVector.GetHubMoveNumber to number, unless it is higher.
func (s *State) RaiseHubMoveNumber(number uint64) { s.raiseReservedNumber(entryHubMove, number) }

func formatRankName(assignment Assignment) string {
	return auxiliaryPrefix + "rank/" + strconv.FormatUint(assignment.Number, 10) + "/" + strings.Join(assignment.Channels, "\xff")
}

// GetRank returns what State.RecordRank has stored for assignment, or else its number.
func (s VersionVector) GetRank(assignment Assignment) uint64 {
	if counter := s.getReservedNumber(formatRankName(assignment)); counter > 0 && counter <= assignment.Number {
		return counter - 1
	}
	return assignment.Number
}

// RecordRank stores the rank of assignment, if that is below its number.
func (s *State) RecordRank(assignment Assignment, rank uint64) {
	if rank < assignment.Number {
		s.raiseReservedNumber(formatRankName(assignment), rank+1)
	}
}

// Assignment returns the value of the register.
func (s *State) Assignment() Assignment { return s.versionVector.ReadAssignment(s.channelHistory) }

// Assignment returns the sender's register, as far as VersionVector has it.
func (t *Transfer) Assignment() Assignment { return t.VersionVector().ReadAssignment(t.channelHistory) }

// Assign merges assignment into the register.
func (s *State) Assign(assignment Assignment) {
	for _, channel := range assignment.Channels {
		s.raiseReservedNumber(channel, assignment.Number)
	}
	if len(assignment.Channels) == 0 {
		s.raiseReservedNumber(entryNoChannel, assignment.Number)
	}
	if assignment.IsForced {
		s.raiseReservedNumber(entryForced, assignment.Number)
	}
}

// DeleteConflictCounter is odd from the merge of a deletion with a concurrent edit until its resolution.
func (s *State) DeleteConflictCounter() uint64 {
	return s.versionVector.getReservedNumber(entryDeleteConflict)
}

// RaiseDeleteConflictCounter sets DeleteConflictCounter to counter, unless it is higher.
func (s *State) RaiseDeleteConflictCounter(counter uint64) {
	s.raiseReservedNumber(entryDeleteConflict, counter)
}

// HasDeleteConflict reports whether a live leaf is concurrent with a deletion of the document, and no write has resolved that.
func (s *State) HasDeleteConflict() bool {
	return s.liveLeafCount > 0 && s.DeleteConflictCounter()%2 == 1
}

// HasDeleteConflict is State.HasDeleteConflict for a sender with a live leaf.
func (t *Transfer) HasDeleteConflict() bool {
	return t.VersionVector().getReservedNumber(entryDeleteConflict)%2 == 1
}

// IsConflicted reports whether the document has several live leaves or a delete conflict.
func (s *State) IsConflicted() bool { return s.liveLeafCount > 1 || s.HasDeleteConflict() }

// IsRoutedByWinner reports whether the current channel set is the winner's channels, whatever is assigned.
func (s *State) IsRoutedByWinner() bool {
	isSoleWinner := s.liveLeafCount == 1 && !s.HasDeleteConflict() ||
		s.liveLeafCount == 0 && len(s.branches) == 1 && len(s.branches[0].Channels) > 0
	return isSoleWinner && (s.versionVector.getReservedNumber(entryForced) == 0 || !s.Assignment().IsForced)
}

// CurrentChannels returns the sorted channels whose subscribers hold and read the document. Without a
// conflict they are the winner's, and otherwise the assigned ones that still have a live leaf. It is LeafChannels
// if the register is empty, or if a node that does not maintain it has moved all live leaves elsewhere.
// Such a node's move to a new channel joins the assigned channels that still have a live leaf.
func (s *State) CurrentChannels() []string {
	if s.IsRoutedByWinner() {
		return s.Winner().Channels
	}
	assignment, leafChannels := s.Assignment(), s.LeafChannels()
	dependsOnLeaves := s.liveLeafCount > 0 && !assignment.IsForced && !s.HasDeleteConflict()
	if assignment.Number == 0 {
		return s.omitSubstituteChannels(leafChannels)
	}
	if channels := s.routeUnrecordedMove(assignment, s.versionVector.listUnrecordedChannels(s.channelHistory, assignment.Number)); len(channels) > 0 {
		return channels
	}
	if !dependsOnLeaves || len(SubtractChannels(assignment.Channels, leafChannels)) == 0 {
		return assignment.Channels
	}
	if channels, hasLeaf := s.ListLeafChannelsWithin(assignment.Channels); hasLeaf {
		return channels
	}
	return leafChannels
}

// omitSubstituteChannels applies Transfer.AddSubstituteChannel to the channels of a document without an assignment.
func (s *State) omitSubstituteChannels(channels []string) []string {
	if s.liveLeafCount > 0 || len(channels) < 2 {
		return channels
	}
	isSubstitute := func(channel string) bool { return s.versionVector.GetChannelNumber(channel) == UnassignedNumber }
	if others := slices.DeleteFunc(slices.Clone(channels), isSubstitute); len(others) > 0 {
		return others
	}
	return channels
}

// ListLeafChannelsWithin returns the channels of the live leaves that have no channel outside the sorted list allowed.
func (s *State) ListLeafChannelsWithin(allowed []string) (channels []string, hasLeaf bool) {
	for _, b := range s.branches {
		if !b.Deleted && len(SubtractChannels(b.Channels, allowed)) == 0 {
			channels, hasLeaf = UnionChannels(channels, b.Channels), true
		}
	}
	return channels, hasLeaf
}
