package revtree

import "slices"

// Releases up to 0.2.0 change channels without writing the register. The marks of this file tell such a move to
// a new channel from a stale leaf in a former one.

// MarkFormerChannels follows the assignment with number. It marks each channel of the history that has no entry, and at
// least one channel. One that has neither entry nor mark has then been added later, by a node that does not maintain the register.
func (s *State) MarkFormerChannels(number uint64) {
	former := slices.DeleteFunc(slices.Clone(s.channelHistory), func(channel string) bool { return s.versionVector.GetChannelNumber(channel) > 0 })
	if len(former) == 0 {
		former = s.channelHistory[:min(len(s.channelHistory), 1)]
	}
	for _, channel := range former {
		s.raiseReservedNumber(entryFormerPrefix+channel, number)
	}
}

// MarkUnrecordedChannels marks as former each channel that would otherwise count as added since the assignment.
func (s *State) MarkUnrecordedChannels() {
	number := s.Assignment().Number
	for _, channel := range s.versionVector.listUnrecordedChannels(s.channelHistory, number) {
		s.raiseReservedNumber(entryFormerPrefix+channel, number)
	}
}

// listChannelsWithoutEntry returns the channels with neither an entry nor a mark, and whether the assignment with number has marks.
// Those of release 0.3.0 have none.
func (s VersionVector) listChannelsWithoutEntry(channelHistory []string, number uint64) (channels []string, isMarked bool) {
	for _, channel := range channelHistory {
		mark := s.getReservedNumber(entryFormerPrefix + channel)
		if isMarked = isMarked || mark == number; mark == 0 && s.GetChannelNumber(channel) == 0 {
			channels = append(channels, channel)
		}
	}
	return channels, isMarked
}

// listUnrecordedChannels returns the channels that are known to have been added after the assignment with number, and have no entry.
func (s VersionVector) listUnrecordedChannels(channelHistory []string, number uint64) []string {
	if number == 0 {
		return nil
	}
	if channels, isMarked := s.listChannelsWithoutEntry(channelHistory, number); isMarked {
		return channels
	}
	return nil
}

// routeUnrecordedMove returns the current channel set if a live leaf, or the deleted document, has moved to one of unrecorded, and otherwise nil.
func (s *State) routeUnrecordedMove(assignment Assignment, unrecorded []string) (channels []string) {
	if len(unrecorded) == 0 || s.liveLeafCount == 0 {
		return unrecorded
	}
	for _, b := range s.branches {
		if !b.Deleted && len(SubtractChannels(b.Channels, unrecorded)) < len(b.Channels) {
			channels = UnionChannels(channels, b.Channels)
		}
	}
	if len(channels) == 0 {
		return nil
	}
	assigned, _ := s.ListLeafChannelsWithin(assignment.Channels)
	return UnionChannels(assigned, channels)
}

// ListPossibleChannels returns nil unless an assignment of release 0.3.0 may have been followed by an unrecorded move. It then
// returns the channels of both. The channels without an entry are those of the creation, unless a live leaf has only a part of them.
func (s *State) ListPossibleChannels() []string {
	assignment := s.Assignment()
	channels, isMarked := s.versionVector.listChannelsWithoutEntry(s.channelHistory, assignment.Number)
	hasAllChannels := func(b *branch) bool { return !b.Deleted && len(SubtractChannels(channels, b.Channels)) == 0 }
	if assignment.Number == 0 || isMarked || s.liveLeafCount == 0 || s.IsRoutedByWinner() || slices.ContainsFunc(s.branches, hasAllChannels) {
		return nil
	}
	if possible := s.routeUnrecordedMove(assignment, channels); len(possible) > 0 {
		return UnionChannels(possible, s.CurrentChannels())
	}
	return nil
}

// HasUnrecordedMove reports whether a leaf has moved to a new channel since the assignment, without an entry.
func (s *State) HasUnrecordedMove() bool {
	assignment := s.Assignment()
	return len(s.routeUnrecordedMove(assignment, s.versionVector.listUnrecordedChannels(s.channelHistory, assignment.Number))) > 0
}

// HasUnrecordedMove is State.HasUnrecordedMove for the sender. It requires State.CompleteTransfer.
func (t *Transfer) HasUnrecordedMove() bool {
	return len(t.VersionVector().listUnrecordedChannels(t.channelHistory, t.Assignment().Number)) > 0 && t.buildSenderState().HasUnrecordedMove()
}

// entryAssigningRevision holds the generation of the latest revision that a write has assigned channels with, followed
// by assigningHashBits of a hash of its id and the rank of that assignment.
const (
	entryAssigningRevision = auxiliaryPrefix + "assigning"
	assigningHashBits      = 12
)

func encodeAssigningRevision(id RevisionID, rank uint64) uint64 {
	return id.generation<<assigningHashBits | hashDot(Dot{Counter: rank}, id.Fingerprint())%(1<<assigningHashBits)
}

// RecordAssigningRevision records that the revision id has the channels of the assignment with rank, and its parent has not.
func (s *State) RecordAssigningRevision(id RevisionID, rank uint64) {
	if id.generation < MaxAssignmentNumber>>assigningHashBits {
		s.raiseReservedNumber(entryAssigningRevision, encodeAssigningRevision(id, rank))
	}
}

// FindAssigningGeneration returns the generation of the assigning revision of rank if it is id or a retained ancestor, and otherwise 0.
func (s *State) FindAssigningGeneration(id RevisionID, rank uint64) uint64 {
	recorded := s.versionVector.getReservedNumber(entryAssigningRevision)
	if recorded == 0 || !slices.ContainsFunc(s.Path(id), func(id RevisionID) bool { return encodeAssigningRevision(id, rank) == recorded }) {
		return 0
	}
	return recorded >> assigningHashBits
}
