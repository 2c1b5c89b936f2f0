package revtree

import (
	"fmt"
	"maps"
	"slices"

	"github.com/portmere/coppice/internal/routing"
)

// ExtendChannelHistory adds the sorted channels to the history of s.
func (s *State) ExtendChannelHistory(channels []string) {
	s.channelHistory = UnionChannels(s.channelHistory, channels)
}

// Routing holds the routing of a document, for an export of one of its leaves. Only exports of release 0.4.0 have register numbers.
type Routing struct {
	// State is the result of routing.AppendState without a dictionary.
	State []byte `json:"state,omitempty"`
	// ChannelNumbers has each channel of the history, with its entry in the register or 0.
	ChannelNumbers        map[string]uint64 `json:"history,omitempty"`
	NoChannelNumber       uint64            `json:"no_channel,omitzero"`
	ForcedNumber          uint64            `json:"forced,omitzero"`
	HubMoveNumber         uint64            `json:"hub_move,omitzero"`
	DeleteConflictCounter uint64            `json:"delete_conflict,omitzero"`
	// Rank is that of the assignment, if it is below its number.
	Rank *uint64 `json:"rank,omitzero"`
	// UnseenGeneration and UnconfirmedChannels and Unrouted are accepted, and have no effect.
	UnseenGeneration    uint64            `json:"unseen,omitzero"`
	UnconfirmedChannels []string          `json:"unconfirmed,omitempty"`
	Unrouted            map[string]uint64 `json:"unrouted,omitzero"`
	// LeafChannels are those of the exported leaf. Others show that an edit of the export has moved the document.
	LeafChannels []string `json:"leaf,omitempty"`
	// Ancestry is nil for most leaves of a wide document; see ExportAncestry.
	Ancestry *Ancestry `json:"ancestry,omitzero"`
}

// ExportRouting returns the routing of s for leaf, without the channels that isIncluded refuses.
func (s *State) ExportRouting(leaf *Leaf, isIncluded func(channel string) bool) *Routing {
	return encodeRouting(s.routing.RestrictHistory(isIncluded), leaf)
}

// ExportRequests is ExportRouting for a document that a server has refused, whose assignments and version vector must not reach one.
// ancestry may be nil.
func (s *State) ExportRequests(leaf *Leaf, ancestry *Ancestry) *Routing {
	exported := encodeRouting(s.routing.OmitAssignments(), leaf)
	if ancestry != nil && len(ancestry.Fingerprints) > 0 {
		exported.Ancestry = ancestry.omitWriters()
	}
	return exported
}

func encodeRouting(state routing.State, leaf *Leaf) *Routing {
	return &Routing{State: routing.AppendState(nil, state.SelectForLeaf(leaf.ID.RoutingRevision()), nil), LeafChannels: leaf.Channels}
}

// DecodeState decodes r.State.
func (r *Routing) DecodeState() (routing.State, error) {
	state, rest, err := routing.DecodeState(r.State, nil)
	if err != nil || len(rest) > 0 {
		return routing.State{}, fmt.Errorf("%w: _revisions.routing.state is malformed; it must be as it was exported", ErrInvalidRevision)
	}
	return state, nil
}

// ListHistory returns the sorted channel history.
func (r *Routing) ListHistory() []string { return slices.Sorted(maps.Keys(r.ChannelNumbers)) }
