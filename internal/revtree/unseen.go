package revtree

import (
	"slices"
	"strconv"
)

// Some documents have revisions whose channels no upgraded node has seen: a stock peer sends only leaves, and release 0.2.0
// records no move. The reserved numbers of this file say what is unknown. Package residency decides when they change.
const (
	entryUnseenGeneration = auxiliaryPrefix + "unseen"
	// entrySeenPrefix precedes the number of server moves before a tombstone whose parent is unseen.
	entrySeenPrefix = auxiliaryPrefix + "seen/"
	// entryHolderPrefix precedes the parameters of HasHolder, and entryHolderChannelPrefix that of HasHolderChannel.
	entryHolderPrefix        = auxiliaryPrefix + "holder/"
	entryHolderChannelPrefix = auxiliaryPrefix + "holder-channel/"
	maxHolderChannels        = 8
	firstHolderChannel       = 2
	// entryReadOnlyPrefix precedes a channel of RecordReadOnlyChannels. By itself it stands for all.
	entryReadOnlyPrefix = auxiliaryPrefix + "read-only/"
	maxReadOnlyChannels = 16

	// entryHasUnconfirmed is 1 if a channel has an entry under entryConfirmationPrefix.
	entryHasUnconfirmed     = auxiliaryPrefix + "unconfirmed"
	entryConfirmationPrefix = auxiliaryPrefix + "confirmation/"
	channelUnconfirmed      = 1
	channelConfirmed        = 2

	// entryUnroutedDeletion is odd while the last channels before the tombstones under entryUnroutedPrefix are open.
	entryUnroutedDeletion = auxiliaryPrefix + "unrouted"
	entryUnroutedPrefix   = auxiliaryPrefix + "unrouted/"
	// entryForkRankPrefix precedes a value of entryUnroutedDeletion.
	entryForkRankPrefix = auxiliaryPrefix + "fork/"
)

// GetUnseenGeneration returns the highest generation that may have had channels outside the history, or 0.
func (s *State) GetUnseenGeneration() uint64 {
	return s.versionVector.getReservedNumber(entryUnseenGeneration)
}

// RaiseUnseenGeneration sets GetUnseenGeneration to generation, unless it is higher.
func (s *State) RaiseUnseenGeneration(generation uint64) {
	s.raiseReservedNumber(entryUnseenGeneration, generation)
}

// GetLastSeenGeneration returns the last generation with known channels before a tombstone whose parent is unseen. It is 0
// unless such a tombstone has deleted the document after serverMoveCount moves of a server.
func (s *State) GetLastSeenGeneration(serverMoveCount uint64) uint64 {
	return s.versionVector.getReservedNumber(entrySeenPrefix + strconv.FormatUint(serverMoveCount, 10))
}

// RaiseLastSeenGeneration sets GetLastSeenGeneration to generation, unless it is higher.
func (s *State) RaiseLastSeenGeneration(serverMoveCount, generation uint64) {
	s.raiseReservedNumber(entrySeenPrefix+strconv.FormatUint(serverMoveCount, 10), generation)
}

// RecordHolder records that the credential name has held an unseen revision, possibly in one of channels, which is not empty.
func (s *State) RecordHolder(name string, channels []string) {
	s.raiseReservedNumber(formatHolderName(name, channels[0]), 1)
	s.raiseReservedNumber(entryHolderChannelPrefix+channels[0], firstHolderChannel)
	for _, channel := range channels[:min(len(channels), maxHolderChannels)] {
		s.raiseReservedNumber(entryHolderChannelPrefix+channel, 1)
	}
}

// HasHolderChannel reports whether channel was among the first maxHolderChannels of a RecordHolder.
func (s *State) HasHolderChannel(channel string) bool {
	return s.versionVector.getReservedNumber(entryHolderChannelPrefix+channel) > 0
}

// IsFirstHolderChannel reports whether channel was the first one of a RecordHolder.
func (s *State) IsFirstHolderChannel(channel string) bool {
	return s.versionVector.getReservedNumber(entryHolderChannelPrefix+channel) == firstHolderChannel
}

// RecordReadOnlyChannels records that the sender of a revision reads channels, or with readsAll every channel, without their write grant.
func (s *State) RecordReadOnlyChannels(channels []string, readsAll bool) {
	if readsAll || len(channels) > maxReadOnlyChannels {
		channels = []string{""}
	}
	for _, channel := range channels {
		s.raiseReservedNumber(entryReadOnlyPrefix+channel, 1)
	}
}

// HasReadOnlyChannel reports whether State.RecordReadOnlyChannels has recorded one of channels.
func (s VersionVector) HasReadOnlyChannel(channels []string) bool {
	return slices.ContainsFunc(channels, func(channel string) bool {
		return s.getReservedNumber(entryReadOnlyPrefix)+s.getReservedNumber(entryReadOnlyPrefix+channel) > 0
	})
}

// HasHolder reports whether RecordHolder was called with name, and with channel as the first one.
func (s *State) HasHolder(name, channel string) bool {
	return s.versionVector.getReservedNumber(formatHolderName(name, channel)) > 0
}

func formatHolderName(name, channel string) string {
	return entryHolderPrefix + name + "\xff" + channel
}

// FindSharedGeneration returns the generation of the first of revisions that s contains, or 0.
func (s *State) FindSharedGeneration(revisions []RevisionID) uint64 {
	if index := slices.IndexFunc(revisions, s.Contains); index >= 0 {
		return revisions[index].generation
	}
	return 0
}

// ListPaths returns the revisions of each leaf that t carries, newest first.
func (t *Transfer) ListPaths() (paths [][]RevisionID) {
	for index := range t.branches {
		p := t.branches[index].getPath()
		paths = append(paths, p.appendAncestorIDs([]RevisionID{p.tip}))
	}
	return paths
}

// ListUnconfirmedChannels returns the channels that are in the history only because a credential without their grant has named them.
func (s *State) ListUnconfirmedChannels() []string {
	return s.versionVector.selectByConfirmation(s.channelHistory, channelUnconfirmed)
}

// ListUnconfirmedChannels is that of the sender's State.
func (t *Transfer) ListUnconfirmedChannels() []string {
	return t.VersionVector().selectByConfirmation(t.ChannelHistory(), channelUnconfirmed)
}

// ListConfirmedChannels returns those of channels for which the sender has called State.ConfirmChannels.
func (t *Transfer) ListConfirmedChannels(channels []string) []string {
	return t.VersionVector().selectByConfirmation(channels, channelConfirmed)
}

func (s VersionVector) selectByConfirmation(channels []string, confirmation uint64) []string {
	if s.getReservedNumber(entryHasUnconfirmed) == 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(channels), func(channel string) bool {
		return min(s.getReservedNumber(entryConfirmationPrefix+channel), channelConfirmed) != confirmation
	})
}

// MarkUnconfirmedChannels adds channels to ListUnconfirmedChannels, unless they were confirmed before.
func (s *State) MarkUnconfirmedChannels(channels []string) {
	for _, channel := range channels {
		s.raiseReservedNumber(entryHasUnconfirmed, 1)
		s.raiseReservedNumber(entryConfirmationPrefix+channel, channelUnconfirmed)
	}
}

// ConfirmChannels removes channels from ListUnconfirmedChannels for good.
func (s *State) ConfirmChannels(channels []string) {
	for _, channel := range channels {
		if s.versionVector.getReservedNumber(entryConfirmationPrefix+channel) == channelUnconfirmed {
			s.raiseReservedNumber(entryConfirmationPrefix+channel, channelConfirmed)
		}
	}
}

// An UnroutedDeletion describes a deletion before which the document's last channels are unknown.
type UnroutedDeletion struct {
	// Number is 0 if there is none. It identifies the deletion otherwise.
	Number uint64 `json:"number"`
	// ForkRank is 0 until a live leaf routes the document, and then exceeds by one the generation at which that leaf forks from the tombstone's path.
	ForkRank uint64 `json:"fork_rank,omitzero"`
}

func formatForkRankName(number uint64) string {
	return entryForkRankPrefix + strconv.FormatUint(number, 10)
}

// ReadUnroutedDeletion returns the open UnroutedDeletion of s.
func (s VersionVector) ReadUnroutedDeletion() UnroutedDeletion {
	number := s.getReservedNumber(entryUnroutedDeletion)
	if number%2 == 0 || number == MaxAssignmentNumber {
		return UnroutedDeletion{}
	}
	return UnroutedDeletion{number, s.getReservedNumber(formatForkRankName(number))}
}

// OpenUnroutedDeletion starts an UnroutedDeletion for tombstones, unless each has had one.
func (s *State) OpenUnroutedDeletion(tombstones []RevisionID) {
	if slices.ContainsFunc(tombstones, func(id RevisionID) bool { return !s.isUnroutedTombstone(id) }) {
		s.raiseReservedNumber(entryUnroutedDeletion, (s.versionVector.getReservedNumber(entryUnroutedDeletion)+1)|1)
	}
	for _, id := range tombstones {
		s.MarkUnroutedTombstone(id)
	}
}

// MarkUnroutedTombstone makes id a tombstone of the UnroutedDeletion.
func (s *State) MarkUnroutedTombstone(id RevisionID) {
	s.raiseReservedNumber(entryUnroutedPrefix+id.String(), 1)
}

// CloseUnroutedDeletion ends the open UnroutedDeletion, if there is one.
func (s *State) CloseUnroutedDeletion() {
	if number := s.versionVector.ReadUnroutedDeletion().Number; number > 0 {
		s.raiseReservedNumber(entryUnroutedDeletion, number+1)
	}
}

// RaiseForkRank merges deletion.ForkRank into s.
func (s *State) RaiseForkRank(deletion UnroutedDeletion) {
	s.raiseReservedNumber(formatForkRankName(deletion.Number), deletion.ForkRank)
}

func (s *State) isUnroutedTombstone(id RevisionID) bool {
	return s.versionVector.getReservedNumber(entryUnroutedPrefix+id.String()) > 0
}

// A Fork describes the live leaves that leave the path of an UnroutedDeletion last.
type Fork struct {
	// Rank is UnroutedDeletion.ForkRank for those leaves. It is 0 without a live leaf, or if the tombstone has been extended.
	Rank     uint64
	Channels []string
	// IsAtParent is set if they extend the tombstone's parent, and IsUnseen if no channel of the tombstone's path is known.
	IsAtParent, IsUnseen bool
}

// FindLatestFork costs O(live leaves). wasPruned, which may be nil, finds a fork below the tombstone's retained path.
func (s *State) FindLatestFork(wasPruned func(RevisionID) bool) (latest Fork) {
	var tombstone *branch
	for _, b := range s.branches {
		if b.Deleted && (tombstone == nil || b.ID.Compare(tombstone.ID) > 0) && s.isUnroutedTombstone(b.ID) {
			tombstone = b
		}
	}
	for _, b := range s.branches {
		if tombstone == nil || b.Deleted {
			continue
		}
		p, trunk := b.getPath(), tombstone.getPath()
		generation := trunk.findForkGeneration(p)
		if generation == 0 && wasPruned != nil && p.getRootGeneration() < trunk.getRootGeneration() && wasPruned(p.getRoot()) {
			generation = max(p.getRootGeneration(), p.findPrunedForkGeneration(trunk.getRootGeneration(), wasPruned))
		}
		if rank := generation + 1; rank > latest.Rank {
			latest = Fork{rank, b.Channels, rank > 1 && rank == tombstone.ID.generation, tombstone.ID.generation <= s.GetUnseenGeneration()}
		} else if rank == latest.Rank {
			latest.Channels = UnionChannels(latest.Channels, b.Channels)
		}
	}
	return latest
}
