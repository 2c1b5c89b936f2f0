package revtree

import (
	"maps"
	"slices"
)

// ExtendChannelHistory adds the sorted channels to the history of s.
func (s *State) ExtendChannelHistory(channels []string) {
	s.channelHistory = UnionChannels(s.channelHistory, channels)
}

// Routing holds the channel history and the reserved entries of a document, for an export of one of its leaves.
type Routing struct {
	// ChannelNumbers has each channel of the history, with its entry in the register or 0.
	ChannelNumbers        map[string]uint64 `json:"history"`
	NoChannelNumber       uint64            `json:"no_channel,omitzero"`
	ForcedNumber          uint64            `json:"forced,omitzero"`
	HubMoveNumber         uint64            `json:"hub_move,omitzero"`
	DeleteConflictCounter uint64            `json:"delete_conflict,omitzero"`
	// Rank is that of the assignment, if it is below its number.
	Rank *uint64 `json:"rank,omitzero"`
	// UnseenGeneration and UnconfirmedChannels are those of the State, and Unrouted is set on the tombstone of an open UnroutedDeletion.
	UnseenGeneration    uint64            `json:"unseen,omitzero"`
	UnconfirmedChannels []string          `json:"unconfirmed,omitempty"`
	Unrouted            *UnroutedDeletion `json:"unrouted,omitzero"`
	// LeafChannels are those of the exported leaf. Others show that an edit of the export has moved the document.
	LeafChannels []string `json:"leaf,omitempty"`
	// Ancestry is nil for most leaves of a wide document; see ExportAncestry.
	Ancestry *Ancestry `json:"ancestry,omitzero"`
}

// ExportRouting returns the routing of s for leaf, without the channels that isIncluded refuses.
func (s *State) ExportRouting(leaf *Leaf, isIncluded func(channel string) bool) *Routing {
	routing := &Routing{
		ChannelNumbers: map[string]uint64{}, LeafChannels: leaf.Channels, DeleteConflictCounter: s.DeleteConflictCounter(),
		NoChannelNumber: s.versionVector.GetChannelNumber(entryNoChannel), ForcedNumber: s.versionVector.GetChannelNumber(entryForced),
		HubMoveNumber: s.versionVector.GetHubMoveNumber(), UnseenGeneration: s.GetUnseenGeneration(),
		UnconfirmedChannels: slices.DeleteFunc(s.ListUnconfirmedChannels(), func(channel string) bool { return !isIncluded(channel) }),
	}
	if deletion := s.versionVector.ReadUnroutedDeletion(); deletion.Number > 0 && s.isUnroutedTombstone(leaf.ID) {
		routing.Unrouted = &deletion
	}
	if assignment := s.Assignment(); s.versionVector.GetRank(assignment) < assignment.Number {
		routing.Rank = new(s.versionVector.GetRank(assignment))
	}
	for _, channel := range s.channelHistory {
		if isIncluded(channel) {
			routing.ChannelNumbers[channel] = s.versionVector.GetChannelNumber(channel)
		}
	}
	return routing
}

// ListHistory returns the sorted channel history.
func (r *Routing) ListHistory() []string { return slices.Sorted(maps.Keys(r.ChannelNumbers)) }

// MergeRouting merges routing into s, as the merge of its document's state would.
func (s *State) MergeRouting(routing *Routing) {
	exported := State{channelHistory: routing.ListHistory()}
	entries := map[string]uint64{
		entryNoChannel: routing.NoChannelNumber, entryForced: routing.ForcedNumber,
		entryHubMove: routing.HubMoveNumber, entryDeleteConflict: routing.DeleteConflictCounter, entryUnseenGeneration: routing.UnseenGeneration,
	}
	if deletion := routing.Unrouted; deletion != nil {
		entries[entryUnroutedDeletion], entries[formatForkRankName(deletion.Number)] = deletion.Number, deletion.ForkRank
	}
	maps.Copy(entries, routing.ChannelNumbers)
	s.ExtendChannelHistory(exported.channelHistory)
	for _, name := range slices.Sorted(maps.Keys(entries)) {
		if entries[name] > 0 {
			s.raiseReservedNumber(name, entries[name])
			exported.raiseReservedNumber(name, entries[name])
		}
	}
	s.MarkUnconfirmedChannels(slices.DeleteFunc(slices.Clone(routing.UnconfirmedChannels), func(channel string) bool {
		_, isInHistory := routing.ChannelNumbers[channel]
		return !isInHistory
	}))
	if routing.Rank != nil {
		s.RecordRank(exported.Assignment(), *routing.Rank)
	}
}

// IncludesRouting reports whether routing adds nothing to the state s of documentID and a leaf with the sorted leafChannels.
func (s *State) IncludesRouting(documentID string, routing *Routing, leafChannels []string) bool {
	var exported State
	exported.MergeRouting(routing)
	if ancestry := routing.Ancestry; ancestry != nil && ancestry.IsPruned && ancestry.DocumentID == documentID {
		if entries, err := ancestry.DecodeWriterEntries(); err != nil || !s.versionVector.Dominates(entries) {
			return false
		}
	}
	addedChannels := SubtractChannels(exported.channelHistory, UnionChannels(s.channelHistory, leafChannels))
	return len(addedChannels) == 0 && s.versionVector.Dominates(exported.versionVector)
}
