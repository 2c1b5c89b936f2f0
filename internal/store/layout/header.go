package layout

import (
	"slices"

	"github.com/portmere/coppice/internal/revtree"
)

// BuildHeader returns the header of a non-empty state, without a sequence. history is that of the document's earlier header.
func BuildHeader(state *revtree.State, history []string) Header {
	winner := state.Winner()
	h := Header{
		Digest: state.Digest(), RoutingDigest: state.RoutingDigest(), LeafCount: uint64(state.LeafCount()),
		Winner:   revtree.AppendRevisionID(make([]byte, 0, 24), winner.ID),
		Channels: EncodeChannelList(ExtendHistory(history, state), state.CurrentChannels()),
	}
	h.LocalityKey = h.Channels.ComputeLocalityKey()
	if winner.Deleted {
		h.Flags |= FlagDeleted
	}
	if state.IsConflicted() {
		h.Flags |= FlagConflicted
	}
	if state.HasAmbiguousWinner() {
		h.Flags |= FlagAmbiguousWinner
	}
	if state.IsWide() {
		h.Flags |= FlagWide | FlagAttachments
	} else if len(winner.Attachments) > 0 || h.LeafCount > 1 && slices.ContainsFunc(state.Leaves(), hasAttachments) {
		h.Flags |= FlagAttachments
	}
	return h
}

// ExtendHistory adds the channels that were assigned to state, and those that it requests.
func ExtendHistory(history []string, state *revtree.State) []string {
	return revtree.UnionChannels(revtree.UnionChannels(state.Routing().History, state.CurrentChannels()), history)
}

func hasAttachments(leaf *revtree.Leaf) bool { return len(leaf.Attachments) > 0 }
