package revtree

import (
	"bytes"
	"encoding/binary"
	"iter"

	"github.com/portmere/coppice/internal/routing"
)

// A State carries the routing state of its document, so that both are stored and sent together.
// No merge or edit changes it: the store computes it with package routing, and calls SetRouting.

// routingMarker precedes an encoded routing state. It is an overlong varint, with which no channel history starts.
const routingMarker = "\x80\x00"

// carriedRouting is a routing state with its digest.
type carriedRouting struct {
	routing       routing.State
	routingDigest Digest
}

func newCarriedRouting(state routing.State) carriedRouting {
	return carriedRouting{state, Digest(state.Digest())}
}

// Routing returns the routing state.
func (c *carriedRouting) Routing() routing.State { return c.routing }

// RoutingDigest returns what the routing state adds to the digest of the tree.
func (c *carriedRouting) RoutingDigest() Digest { return c.routingDigest }

// HasRouting is false for the empty state, and for a state or a transfer that release 0.4.0 or an earlier one has encoded.
func (c *carriedRouting) HasRouting() bool {
	return c.routing.IsAssigned() || len(c.routing.Requests) > 0
}

// SetRouting replaces the routing state of the sender.
func (t *Transfer) SetRouting(state routing.State) { t.carriedRouting = newCarriedRouting(state) }

// SetRouting replaces the routing state, without the deletion marks of revisions that are not tombstones of s.
// It follows each change of the tree, and reports whether the routing state has changed.
func (s *State) SetRouting(state routing.State) (isChanged bool) {
	if len(state.Deletions) > 0 && !s.OmitsTombstones() {
		state = state.PruneDeletions(BuildTombstoneLookup(s.AllLeaves()))
	}
	var previous, next [128]byte
	if bytes.Equal(routing.AppendState(previous[:0], s.routing, s.channelHistory), routing.AppendState(next[:0], state, s.channelHistory)) {
		return false
	}
	s.carriedRouting = newCarriedRouting(state)
	return true
}

// AddRoutingDot raises the writer's counter without a revision, for a move that this node issues for another's leaf.
// A version vector then covers s only if its node has admitted that move, which a removal relies on.
func (s *State) AddRoutingDot(options Options) {
	s.issueDot(&options, counterReissued)
	s.buildIndexIfWide()
}

// RoutingRevision returns the identity of id in package routing.
func (id RevisionID) RoutingRevision() routing.Revision {
	return routing.Revision{Generation: id.generation, Fingerprint: id.Fingerprint()}
}

// BuildTombstoneLookup returns a function that reports whether a revision is a tombstone among leaves. Its first call reads them.
func BuildTombstoneLookup(leaves iter.Seq[*Leaf]) func(routing.Revision) bool {
	var isTombstone map[routing.Revision]bool
	return func(revision routing.Revision) bool {
		if isTombstone == nil {
			isTombstone = make(map[routing.Revision]bool)
			for leaf := range leaves {
				if leaf.Deleted {
					isTombstone[leaf.ID.RoutingRevision()] = true
				}
			}
		}
		return isTombstone[revision]
	}
}

// CurrentChannels returns the sorted channels whose subscribers hold and read the document.
func (s *State) CurrentChannels() []string {
	if s.IsCopiedDeletion() {
		return s.routing.History
	}
	return s.routing.Channels()
}

// IsCopiedDeletion reports whether s has only tombstones without channels, one of which has created the document.
// See routing.State.IsCopiedWithoutChannels.
func (s *State) IsCopiedDeletion() bool {
	if s.liveLeafCount > 0 || !s.routing.IsCopiedWithoutChannels() {
		return false
	}
	created, hasCreation := s.routing.Current().Revision, false
	for _, b := range s.branches {
		if len(b.Channels) > 0 {
			return false
		}
		hasCreation = hasCreation || b.ID.RoutingRevision() == created
	}
	return hasCreation
}

// Conflicts returns the conflict flags that do not follow from the number of live leaves.
func (s *State) Conflicts() routing.Conflicts {
	if s.liveLeafCount == 0 || !s.HasRouting() {
		return routing.Conflicts{}
	}
	return s.routing.DeriveConflicts(func(yield func([]string) bool) {
		for _, b := range s.branches {
			if !b.Deleted && !yield(b.Channels) {
				return
			}
		}
	})
}

// HasDeleteConflict reports whether a live leaf is concurrent with a deletion of the document, and no write has resolved that.
func (s *State) HasDeleteConflict() bool { return s.Conflicts().HasDeleteConflict }

// IsConflicted reports whether the document has several live leaves, a delete conflict or a channel conflict.
func (s *State) IsConflicted() bool {
	return s.liveLeafCount > 1 || s.Conflicts() != routing.Conflicts{}
}

// appendFields appends the routing state, if s has one, and the channel history.
func (s *State) appendFields(dst []byte) []byte {
	if s.HasRouting() {
		var buffer [128]byte
		encoded := routing.AppendState(buffer[:0], s.routing, s.channelHistory)
		dst = append(binary.AppendUvarint(append(dst, routingMarker...), uint64(len(encoded))), encoded...)
	}
	return appendChannels(dst, s.channelHistory)
}

// readEncodedRouting returns nil if the fields have no routing state.
func (d *decoder) readEncodedRouting() []byte {
	if !bytes.HasPrefix(d.Data, []byte(routingMarker)) {
		return nil
	}
	d.ReadBytes(uint64(len(routingMarker)))
	return d.ReadField()
}

// readFields reads the output of appendFields.
func (d *decoder) readFields() (carried carriedRouting, channelHistory []string) {
	encoded := d.readEncodedRouting()
	channelHistory = d.readChannels(MergeLimitFactor * MaxChannelHistory)
	if encoded != nil && !d.HasFailed {
		state, rest, err := routing.DecodeState(encoded, channelHistory)
		if carried = newCarriedRouting(state); err != nil || len(rest) > 0 || !carried.HasRouting() {
			d.reportInvalid("malformed routing state")
		}
	}
	return carried, channelHistory
}

// OmitRouting removes the routing state from s.Fields, which gives the encoding of release 0.4.0.
func (s *EncodedState) OmitRouting() {
	d := newDecoder(s.Fields)
	d.readEncodedRouting()
	s.Fields = s.Fields[len(s.Fields)-len(d.Data) : len(s.Fields) : len(s.Fields)]
}
