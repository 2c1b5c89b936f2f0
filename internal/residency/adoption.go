package residency

import (
	"slices"

	"github.com/portmere/coppice/internal/revtree"
)

// A stock peer does not tell the channels of superseded revisions. A sender that shows the id of such a revision has
// held it, and so its channels join the history.

// RecordUnseenRevisions follows the addition of leaf by a stock peer. The state had its ancestors up to sharedGeneration.
func RecordUnseenRevisions(state *revtree.State, leaf *revtree.Leaf, sharedGeneration uint64) {
	switch generation := leaf.ID.Generation(); {
	case generation <= sharedGeneration+1:
	case leaf.Deleted && len(state.ChannelHistory()) == 0:
		state.RaiseUnseenGeneration(generation)
	default:
		state.RaiseUnseenGeneration(generation - 1)
		if sharedGeneration > 0 && state.LiveLeafCount() == 0 && len(leaf.Channels) == 0 {
			state.RaiseLastSeenGeneration(readRegister(state.VersionVector(), state.ChannelHistory()).rank/serverIncrement, sharedGeneration)
		}
	}
}

// lacksAllChannels reports whether state is a deleted document whose live revisions no node has seen.
func lacksAllChannels(state *revtree.State) bool {
	return state.LeafCount() > 0 && state.LiveLeafCount() == 0 && len(state.ChannelHistory()) == 0 &&
		(state.GetUnseenGeneration() >= state.MaxGeneration() || !hasSupersededEdit(state))
}

// SharesUnseenRevision reports whether the newest revision that a sender shares with state may have had channels outside its
// history. generation is that of this revision, or 0.
func SharesUnseenRevision(state *revtree.State, generation uint64) bool {
	return generation > 0 && (generation <= state.GetUnseenGeneration() || lacksAllChannels(state))
}

// AdoptChannels makes channels confirmed members of the history, and reports whether that changed state. They become
// current only in a deleted document whose channels are all adopted, until it has a live leaf, or by followUnseenMove.
// sharedGeneration is that of the newest unseen revision that their holder has.
func AdoptChannels(state *revtree.State, channels []string, sharedGeneration uint64) bool {
	s, previousDigest := takeSnapshot(state), state.Digest()
	added := revtree.SubtractChannels(channels, s.history)
	if len(channels) == 0 || len(s.history)+len(added) > revtree.MaxChannelHistory {
		return false
	}
	openMigratedDeletion(state)
	state.ConfirmChannels(channels)
	if len(added) > 0 {
		state.ExtendChannelHistory(added)
		state.Assign(revtree.Assignment{Number: revtree.UnassignedNumber, Channels: added})
	}
	switch deletion := state.VersionVector().ReadUnroutedDeletion(); {
	case s.stored.Number > 0 && len(state.ListUnconfirmedChannels()) < len(s.unconfirmedChannels):
		assign(state, s.currentChannels, kindRestatement, &s.stored) // An attestation of its number proves the confirmation.
	case deletion.Number == 0 || deletion.ForkRank > 0:
		s.keepCurrentChannels(state)
	}
	if len(added) > 0 {
		s.followUnseenMove(state, added, sharedGeneration)
	}
	return state.Digest() != previousDigest
}

// AdoptHolder is AdoptChannels for a holder that may have had any of channels, which is not empty. The history stays as it is.
func AdoptHolder(state *revtree.State, name string, channels []string, sharedGeneration uint64) bool {
	if state.HasHolder(name, channels[0]) {
		return false
	}
	s := takeSnapshot(state)
	openMigratedDeletion(state)
	state.RecordHolder(name, channels)
	s.followUnseenMove(state, nil, sharedGeneration)
	return true
}

func openMigratedDeletion(state *revtree.State) {
	if lacksAllChannels(state) {
		state.RaiseUnseenGeneration(state.MaxGeneration())
		state.OpenUnroutedDeletion(listTombstones(state.Leaves()))
	}
}

// followUnseenMove handles channels that the document had between its last seen revision and its deletion.
// They receive the tombstone, and an edit that forks after that revision routes the document.
func (s *snapshot) followUnseenMove(state *revtree.State, channels []string, sharedGeneration uint64) {
	seenGeneration := state.GetLastSeenGeneration(s.stored.rank / serverIncrement)
	tombstones := slices.DeleteFunc(listTombstones(state.Leaves()), func(id revtree.RevisionID) bool { return id.Generation() != state.GetUnseenGeneration()+1 })
	if seenGeneration == 0 || sharedGeneration <= seenGeneration || len(tombstones) == 0 || s.liveLeafCount > 0 && !state.HasDeleteConflict() {
		return
	}
	state.OpenUnroutedDeletion(tombstones)
	if deletion := state.VersionVector().ReadUnroutedDeletion(); deletion.Number > 0 {
		deletion.ForkRank = seenGeneration + 1
		state.RaiseForkRank(deletion)
	}
	if s.liveLeafCount == 0 && len(channels) > 0 {
		recordMove(state, revtree.UnionChannels(s.currentChannels, channels), kindDeviceMove)
	}
}

// WithholdUnconfirmedChannels follows Finish on a server. A new channel that isGranted refuses becomes unconfirmed.
// Such a channel is not current until a mutation for which mayConfirm accepts it would make it so.
func (w *Write) WithholdUnconfirmedChannels(state *revtree.State, isHub bool, isGranted, mayConfirm func(channel string) bool) {
	w.withholdChannels(state, isHub, isGranted, mayConfirm, func() []string { return w.currentChannels })
}

// WithholdUnconfirmedChannels is that of Write. A sender confirms only its own current channels, and none that the merge derives from the leaves that it carries.
func (m *Merge) WithholdUnconfirmedChannels(state *revtree.State, isHub bool, isGranted, mayConfirm func(channel string) bool) {
	isConfirmed := func(channel string) bool {
		return mayConfirm(channel) && slices.Contains(m.transfer.CurrentChannels(), channel)
	}
	m.withholdChannels(state, isHub, isGranted, isConfirmed, func() []string {
		// A depot that kept its own channels against its upstream would be overruled without end.
		received := m.transfer.CurrentChannels()
		if m.isUpstream {
			return received
		}
		if confirmed := revtree.SubtractChannels(received, state.ListUnconfirmedChannels()); len(confirmed) > 0 && !m.keepsCurrentChannels {
			return confirmed
		}
		return m.currentChannels
	})
}

// withholdChannels calls selectFallback if every current channel is unconfirmed.
func (s *snapshot) withholdChannels(state *revtree.State, isHub bool, isGranted, mayConfirm func(channel string) bool, selectFallback func() []string) {
	if s.leafCount == 0 {
		return
	}
	state.MarkUnconfirmedChannels(slices.DeleteFunc(s.listNewChannels(state), isGranted))
	if len(state.ListUnconfirmedChannels()) == 0 {
		return
	}
	if isHub { // Another node's mark does not outweigh what a hub has seen.
		state.ConfirmChannels(revtree.SubtractChannels(s.history, s.unconfirmedChannels))
	}
	current := state.CurrentChannels()
	if state.LiveLeafCount() > 0 {
		state.ConfirmChannels(slices.DeleteFunc(slices.Clone(current), func(channel string) bool { return !mayConfirm(channel) }))
	}
	remaining := revtree.SubtractChannels(current, state.ListUnconfirmedChannels())
	if len(remaining) == 0 && len(current) > 0 {
		if remaining = selectFallback(); isHub && state.LiveLeafCount() > 0 {
			state.ConfirmChannels(remaining) // A substitute channel that stays current must permit writes.
		}
	}
	if !slices.Equal(remaining, current) {
		previous := readRegister(state.VersionVector(), state.ChannelHistory())
		assign(state, remaining, kindRestatement, &previous)
	}
}
