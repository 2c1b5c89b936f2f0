package store

import (
	"cmp"
	"encoding/binary"
	"time"

	"github.com/portmere/coppice/internal/binread"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/layout"
)

// A refetchRequest says whether a document must be requested by id. The zero value is no marker.
type refetchRequest struct {
	// isPending requests the document from every upstream.
	isPending bool
	// isDisputed tells that a subscriber has removed the document, which an upstream's state must therefore
	// enter into the feed again. It requires isPending.
	isDisputed bool
	// announced is the union of the version vectors of the removals that were received. Only a state that
	// covers it clears isPending, so a stale upstream cannot. Without isPending, it is that of the last confirmed removal.
	announced revtree.VersionVector
	// retainedAt, in Unix seconds, is set while a single hub has confirmed the hidden state.
	retainedAt int64
	// hubEpochID, with retainedAt, is Database.GetHubEpochID as of that confirmation.
	hubEpochID uint64
	// discarded covers the states that this node has discarded, which its clients may still hold. It requests nothing.
	discarded revtree.VersionVector
	// dropped is the evicted version, confirmed by two hubs, of the eviction marker that the state has replaced.
	dropped revtree.VersionVector
}

func (m *refetchRequest) exists() bool {
	return m.isPending || m.retainedAt != 0 || len(m.discarded) > 0
}

// Flags of an encoded marker. Format 1 stored only the version vector, which decodes as a pending marker.
const (
	markerNotPending = 1 << iota
	markerRevived    // format 2 only: the document has replaced an eviction marker, and epochs follow
	markerDiscarded
	markerDisputed
	markerDropped
	markerHubEpoch
)

// encode returns nil for the zero marker.
func (m *refetchRequest) encode() []byte {
	if !m.exists() {
		return nil
	}
	var flags uint64
	if !m.isPending {
		flags |= markerNotPending
	}
	if m.isDisputed {
		flags |= markerDisputed
	}
	if len(m.discarded) > 0 {
		flags |= markerDiscarded
	}
	if len(m.dropped) > 0 {
		flags |= markerDropped
	}
	if m.retainedAt != 0 && m.hubEpochID != 0 {
		flags |= markerHubEpoch
	}
	value := binary.AppendUvarint(binary.AppendUvarint(revtree.AppendVersionVector(nil, m.announced), flags), uint64(m.retainedAt))
	if len(m.discarded) > 0 {
		value = revtree.AppendVersionVector(value, m.discarded)
	}
	if len(m.dropped) > 0 {
		value = revtree.AppendVersionVector(value, m.dropped)
	}
	if flags&markerHubEpoch != 0 {
		value = binary.AppendUvarint(value, m.hubEpochID)
	}
	return value
}

// decodeRefetchRequest returns a pending marker for a damaged value.
func decodeRefetchRequest(value []byte) refetchRequest {
	announced, rest, err := revtree.DecodeVersionVector(value)
	if err != nil {
		return refetchRequest{isPending: true}
	}
	d := binread.Decoder{Data: rest}
	flags := d.ReadUvarint()
	m := refetchRequest{isPending: flags&markerNotPending == 0 || flags&markerRevived != 0, announced: announced, retainedAt: int64(d.ReadUvarint())}
	m.isDisputed = flags&markerDisputed != 0
	if flags&markerDiscarded != 0 {
		if m.discarded, d.Data, err = revtree.DecodeVersionVector(d.Data); err != nil {
			return refetchRequest{isPending: true}
		}
	}
	if flags&markerDropped != 0 {
		if m.dropped, d.Data, err = revtree.DecodeVersionVector(d.Data); err != nil {
			return refetchRequest{isPending: true}
		}
	}
	if flags&markerHubEpoch != 0 {
		m.hubEpochID = d.ReadUvarint()
	}
	return m
}

type refetchAction uint8

const (
	refetchKeep refetchAction = iota
	refetchMark
	refetchClear // unless the document is outside the subscription
	refetchRetain
	refetchDispute
	refetchEndDispute
)

// A refetchUpdate is what a transaction has learned about the marker of one document.
type refetchUpdate struct {
	action    refetchAction
	announced revtree.VersionVector
	discarded revtree.VersionVector
	dropped   revtree.VersionVector
	// hubEpochID belongs to refetchRetain.
	hubEpochID uint64
	// lacksBlob keeps the marker pending after refetchClear.
	lacksBlob bool
}

func (c *change) markForRefetch(announced revtree.VersionVector) {
	c.refetch.action, c.refetch.announced = refetchMark, c.refetch.announced.Union(announced)
}

// affectsMarker lets most commits skip computeMarker. It requires c.next.
func (c *change) affectsMarker(subscription layout.ChannelSet) bool {
	return c.refetch.action != refetchKeep || c.isModified && c.isOutside(subscription)
}

// computeMarker returns the marker that replaces m when c commits. It requires c.next.
func (c *change) computeMarker(m refetchRequest, subscription layout.ChannelSet) refetchRequest {
	update := &c.refetch
	switch isOutside := c.isOutside(subscription); {
	case update.action == refetchRetain:
		m.isPending, m.announced, m.retainedAt = false, update.announced, cmp.Or(m.retainedAt, time.Now().Unix())
		m.hubEpochID = update.hubEpochID
	case update.action == refetchDispute:
		m.isPending, m.isDisputed = true, true
	case update.action == refetchMark, isOutside && (c.isModified || update.action == refetchClear):
		m.isPending, m.announced, m.dropped = true, m.announced.Union(update.announced), m.dropped.Union(update.dropped)
		if c.isModified {
			m.retainedAt = 0
		}
	case update.action == refetchClear:
		m.isPending, m.announced, m.dropped, m.retainedAt = update.lacksBlob, nil, nil, 0
	}
	m.isDisputed = m.isDisputed && m.isPending && !c.isModified
	if len(update.discarded) > 0 {
		m.discarded = m.discarded.Union(update.discarded)
	}
	return m
}

func (c *change) isOutside(subscription layout.ChannelSet) bool {
	return c.next.IsOutside(subscription) && !IsPendingRecordID(c.id)
}
