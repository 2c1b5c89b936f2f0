package revtree

import "slices"

// OmitSupersededChannels removes from the history of t the channels for which shouldOmit returns
// true, unless a leaf of t has them.
func (t *Transfer) OmitSupersededChannels(shouldOmit func(channel string) bool) {
	isCurrent := make(map[string]bool)
	for leaf := range t.Leaves() {
		for _, channel := range leaf.Channels {
			isCurrent[channel] = true
		}
	}
	t.channelHistory = slices.DeleteFunc(slices.Clone(t.channelHistory), func(channel string) bool {
		return !isCurrent[channel] && shouldOmit(channel)
	})
}

// AddSubstituteChannel adds channel to the history of t as unconfirmed and never assigned. It routes the deleted document only while that has no other.
func (t *Transfer) AddSubstituteChannel(channel string) {
	t.channelHistory = UnionChannels(t.channelHistory, []string{channel})
	marked := State{versionVector: slices.Clone(t.versionVector)}
	marked.Assign(Assignment{Number: UnassignedNumber, Channels: []string{channel}})
	marked.MarkUnconfirmedChannels([]string{channel})
	t.versionVector = marked.versionVector
}

// HasContent reports whether a leaf of t has an attachment or a member, or lacks its body.
func (t *Transfer) HasContent() bool {
	for leaf := range t.Leaves() {
		if string(leaf.Body) != "{}" || len(leaf.Attachments) > 0 {
			return true
		}
	}
	return false
}

// HasLiveLeaf reports whether Leaves yields a leaf that is not a tombstone.
func (t *Transfer) HasLiveLeaf() bool {
	for leaf := range t.Leaves() {
		if !leaf.Deleted {
			return true
		}
	}
	return false
}

// AdoptChannelHistory replaces the history of s with the shorter one of transfer, if the two states
// differ in nothing else, and reports whether it did. The sender has then merged every edit of s,
// and has omitted the other channels.
func (s *State) AdoptChannelHistory(transfer *Transfer) bool {
	history := transfer.channelHistory
	if len(history) >= len(s.channelHistory) || !transfer.DiffersOnlyInHistory(s) ||
		slices.ContainsFunc(s.branches, func(b *branch) bool { return len(SubtractChannels(b.Channels, history)) > 0 }) {
		return false
	}
	s.channelHistory = SubtractChannels(s.channelHistory, SubtractChannels(s.channelHistory, history))
	return true
}

// DiffersOnlyInHistory reports whether the sender's state is s with another channel history.
func (t *Transfer) DiffersOnlyInHistory(s *State) bool {
	return !slices.Equal(t.channelHistory, s.channelHistory) && computeDigest(s.elementSum, t.channelHistory) == t.Digest()
}
