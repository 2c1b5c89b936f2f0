package revtree

import (
	"slices"

	"github.com/zeebo/xxh3"
)

// The assignment register and the delete conflict counter are version vector entries under reserved writer
// ids, which no leaf has as a dot. So they merge by maximum, are part of the digest, and pass through
// nodes that do not interpret them. Each channel's entry is the number of its latest assignment.
// Package residency decides when they change; see journal/residency.md.
const (
	// MaxAssignmentNumber bounds Assignment.Number. Every release accepts such a counter without a checksum.
	MaxAssignmentNumber = minCheckedCounter - 1
	// UnassignedNumber is the entry of a channel that a leaf has named without being assigned it. Every assignment has a higher one.
	UnassignedNumber = 1

	// These names are not valid UTF-8, and so are no channels.
	entryNoChannel      = "\xffnone"
	entryForced         = "\xffforced"
	entryDeleteConflict = "\xffdelete"
	entryHubMove        = "\xffhub"

	// entryFormerPrefix precedes a channel that had no entry at an assignment, whose number is the counter.
	entryFormerPrefix = "\xffformer/"

	// rankWriterPrefix is the high half of the writer id of each entry that holds a rank.
	rankWriterPrefix = 0x72616e6b
)

// Assignment is the value of the register. The highest Number wins a merge, and equal ones unite.
type Assignment struct {
	// Number is 0 if the document was never reassigned.
	Number   uint64
	Channels []string // sorted; a subset of the channel history
	// IsForced makes Channels the current channel set whatever the leaves name.
	IsForced bool
}

// findReservedEntry returns the entry for name, whose Counter may be 0. It skips a writer id whose
// counter a defective device has inflated.
func (s VersionVector) findReservedEntry(name string) Dot {
	const firstSeed = 0x6173736967
	for seed := uint64(firstSeed); ; seed++ {
		writer := WriterID(xxh3.HashStringSeed(name, seed))
		if counter := s.Counter(writer); counter <= MaxAssignmentNumber {
			return Dot{writer, counter}
		}
	}
}

// ReadAssignment returns the register of s, as far as it concerns the channels in channelHistory.
func (s VersionVector) ReadAssignment(channelHistory []string) Assignment {
	assignment := Assignment{Number: s.findReservedEntry(entryNoChannel).Counter}
	for _, channel := range channelHistory {
		switch number := s.findReservedEntry(channel).Counter; {
		case number < max(assignment.Number, UnassignedNumber+1):
		case number > assignment.Number:
			assignment.Number, assignment.Channels = number, []string{channel}
		default:
			assignment.Channels = append(assignment.Channels, channel)
		}
	}
	assignment.IsForced = assignment.Number > 0 && s.findReservedEntry(entryForced).Counter == assignment.Number
	return assignment
}

// GetChannelNumber returns the number of the latest assignment of channel. It is 0 if the register has no entry for it.
func (s VersionVector) GetChannelNumber(channel string) uint64 {
	return s.findReservedEntry(channel).Counter
}

// IncludesAssignment reports whether s has merged assignment, or a later one of the same channels.
func (s VersionVector) IncludesAssignment(assignment Assignment) bool {
	if len(assignment.Channels) == 0 {
		return s.GetChannelNumber(entryNoChannel) >= assignment.Number
	}
	return !slices.ContainsFunc(assignment.Channels, func(channel string) bool { return s.GetChannelNumber(channel) < assignment.Number })
}

// GetHubMoveNumber returns the number of the latest reassignment that was written on a hub, or 0.
func (s VersionVector) GetHubMoveNumber() uint64 { return s.findReservedEntry(entryHubMove).Counter }

// RaiseHubMoveNumber sets VersionVector.GetHubMoveNumber to number, unless it is higher.
func (s *State) RaiseHubMoveNumber(number uint64) { s.raiseReservedEntry(entryHubMove, number) }

func computeRankWriter(assignment Assignment) WriterID {
	hash := assignment.Number
	for _, channel := range assignment.Channels {
		hash = xxh3.HashStringSeed(channel, hash)
	}
	return WriterID(rankWriterPrefix<<32 | uint64(uint32(hash)))
}

// GetRank returns what State.RecordRank has stored for assignment, or else its number.
func (s VersionVector) GetRank(assignment Assignment) uint64 {
	if counter := s.Counter(computeRankWriter(assignment)); counter > 0 && counter <= assignment.Number {
		return counter - 1
	}
	return assignment.Number
}

// RecordRank stores the rank of assignment, if that is below its number.
func (s *State) RecordRank(assignment Assignment, rank uint64) {
	if rank < assignment.Number {
		s.raiseVersionVector(VersionVector{{computeRankWriter(assignment), rank + 1}})
		s.buildIndexIfWide()
	}
}

// Assignment returns the value of the register.
func (s *State) Assignment() Assignment { return s.versionVector.ReadAssignment(s.channelHistory) }

// Assignment returns the sender's register, as far as VersionVector has it.
func (t *Transfer) Assignment() Assignment { return t.VersionVector().ReadAssignment(t.channelHistory) }

func (s *State) raiseReservedEntry(name string, counter uint64) {
	s.raiseVersionVector(VersionVector{{s.versionVector.findReservedEntry(name).Writer, min(counter, MaxAssignmentNumber)}})
	s.buildIndexIfWide()
}

// Assign merges assignment into the register.
func (s *State) Assign(assignment Assignment) {
	for _, channel := range assignment.Channels {
		s.raiseReservedEntry(channel, assignment.Number)
	}
	if len(assignment.Channels) == 0 {
		s.raiseReservedEntry(entryNoChannel, assignment.Number)
	}
	if assignment.IsForced {
		s.raiseReservedEntry(entryForced, assignment.Number)
	}
}

// DeleteConflictCounter is odd from the merge of a deletion with a concurrent edit until its resolution.
func (s *State) DeleteConflictCounter() uint64 {
	return s.versionVector.findReservedEntry(entryDeleteConflict).Counter
}

// RaiseDeleteConflictCounter sets DeleteConflictCounter to counter, unless it is higher.
func (s *State) RaiseDeleteConflictCounter(counter uint64) {
	s.raiseReservedEntry(entryDeleteConflict, counter)
}

// HasDeleteConflict reports whether a live leaf is concurrent with a deletion of the document, and no write has resolved that.
func (s *State) HasDeleteConflict() bool {
	return s.liveLeafCount > 0 && s.DeleteConflictCounter()%2 == 1
}

// HasDeleteConflict is State.HasDeleteConflict for a sender with a live leaf.
func (t *Transfer) HasDeleteConflict() bool {
	return t.VersionVector().findReservedEntry(entryDeleteConflict).Counter%2 == 1
}

// IsConflicted reports whether the document has several live leaves or a delete conflict.
func (s *State) IsConflicted() bool { return s.liveLeafCount > 1 || s.HasDeleteConflict() }

// IsRoutedByWinner reports whether the current channel set is the winner's channels, whatever is assigned.
func (s *State) IsRoutedByWinner() bool {
	isSoleWinner := s.liveLeafCount == 1 && !s.HasDeleteConflict() ||
		s.liveLeafCount == 0 && len(s.branches) == 1 && len(s.branches[0].Channels) > 0
	return isSoleWinner && (s.versionVector.findReservedEntry(entryForced).Counter == 0 || !s.Assignment().IsForced)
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

// ListWriterEntries returns a copy of the version vector without the reserved entries.
func (s *State) ListWriterEntries() VersionVector {
	return s.versionVector.listWriterEntries(s.channelHistory)
}

// ListWriterEntries is State.ListWriterEntries for the sender.
func (t *Transfer) ListWriterEntries() VersionVector {
	return t.VersionVector().listWriterEntries(t.channelHistory)
}

func (s VersionVector) listWriterEntries(channelHistory []string) VersionVector {
	isReserved := make(map[Dot]bool)
	for _, name := range slices.Concat(channelHistory, []string{entryNoChannel, entryForced, entryDeleteConflict, entryHubMove}) {
		isReserved[s.findReservedEntry(name)] = true
	}
	for _, channel := range channelHistory {
		isReserved[s.findReservedEntry(entryFormerPrefix+channel)] = true
	}
	return slices.DeleteFunc(slices.Clone(s), func(entry Dot) bool {
		return isReserved[entry] || entry.Writer>>32 == rankWriterPrefix && entry.Counter <= MaxAssignmentNumber
	})
}
