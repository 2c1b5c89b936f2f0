package residency

import (
	"slices"

	"github.com/portmere/coppice/internal/revtree"
)

// AdoptChannels routes to channels a deleted document whose live revisions no node has seen, and
// reports whether that changed state. Adopted channels are unassigned, which admits those of a further holder.
func AdoptChannels(state *revtree.State, channels []string) bool {
	history, versionVector := state.ChannelHistory(), state.VersionVector()
	added := revtree.SubtractChannels(channels, history)
	if state.LeafCount() == 0 || state.LiveLeafCount() > 0 || state.Assignment().Number > 0 ||
		len(added) == 0 || len(history)+len(added) > revtree.MaxChannelHistory || len(history) == 0 && hasSupersededEdit(state) ||
		slices.ContainsFunc(history, func(channel string) bool { return versionVector.GetChannelNumber(channel) != revtree.UnassignedNumber }) {
		return false
	}
	state.ExtendChannelHistory(added)
	state.Assign(revtree.Assignment{Number: revtree.UnassignedNumber, Channels: added})
	return true
}
