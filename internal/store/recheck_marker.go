package store

import (
	"cmp"
	"encoding/binary"
	"time"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/layout"
)

// A recheckMarker says whether a document must be requested by id. The zero value is no marker.
type recheckMarker struct {
	// isPending requests the document from every upstream.
	isPending bool
	// announced is the union of the summaries of the removals that were received. Only a state that
	// covers it clears isPending, so a stale upstream cannot.
	announced revtree.Summary
	// retainedAt, in Unix seconds, is set while a single hub has confirmed the hidden state.
	retainedAt int64
	// discarded covers the states that this node has discarded, which its clients may still hold. It requests nothing.
	discarded revtree.Summary
}

func (m *recheckMarker) exists() bool {
	return m.isPending || m.retainedAt != 0 || len(m.discarded) > 0
}

func (m *recheckMarker) isDue() bool { return m.isPending || hasRetentionExpired(m.retainedAt) }

// Flags of an encoded marker. Format 1 stored only the summary, which decodes as a pending marker.
const (
	markerNotPending = 1 << iota
	markerRevived    // format 2 only: the document has replaced a stub, and epochs follow
	markerDiscarded
)

// encode returns nil for the zero marker.
func (m *recheckMarker) encode() []byte {
	if !m.exists() {
		return nil
	}
	var flags uint64
	if !m.isPending {
		flags |= markerNotPending
	}
	if len(m.discarded) > 0 {
		flags |= markerDiscarded
	}
	value := binary.AppendUvarint(binary.AppendUvarint(revtree.AppendSummary(nil, m.announced), flags), uint64(m.retainedAt))
	if len(m.discarded) > 0 {
		value = revtree.AppendSummary(value, m.discarded)
	}
	return value
}

// decodeRecheckMarker returns a pending marker for a damaged value.
func decodeRecheckMarker(value []byte) recheckMarker {
	announced, rest, err := revtree.DecodeSummary(value)
	if err != nil {
		return recheckMarker{isPending: true}
	}
	d := layout.Decoder{Data: rest}
	flags := d.ReadUvarint()
	m := recheckMarker{isPending: flags&markerNotPending == 0 || flags&markerRevived != 0, announced: announced, retainedAt: int64(d.ReadUvarint())}
	if flags&markerDiscarded != 0 {
		if m.discarded, _, err = revtree.DecodeSummary(d.Data); err != nil {
			return recheckMarker{isPending: true}
		}
	}
	return m
}

type recheckAction uint8

const (
	recheckKeep recheckAction = iota
	recheckMark
	recheckClear // unless the document is outside the subscription
	recheckRetain
)

// A recheckUpdate is what a transaction has learned about the marker of one document.
type recheckUpdate struct {
	action    recheckAction
	announced revtree.Summary
	discarded revtree.Summary
}

func (c *change) markForRecheck(announced revtree.Summary) {
	c.recheck.action, c.recheck.announced = recheckMark, c.recheck.announced.Union(announced)
}

// affectsMarker lets most commits skip computeMarker. It requires c.next.
func (c *change) affectsMarker(subscription layout.ChannelSet) bool {
	return c.recheck.action != recheckKeep || c.isModified && c.next.IsOutside(subscription)
}

// computeMarker returns the marker that replaces m when c commits. It requires c.next.
func (c *change) computeMarker(m recheckMarker, subscription layout.ChannelSet) recheckMarker {
	update := &c.recheck
	switch isOutside := c.next.IsOutside(subscription); {
	case update.action == recheckRetain:
		m.isPending, m.announced, m.retainedAt = false, m.announced.Union(update.announced), cmp.Or(m.retainedAt, time.Now().Unix())
	case update.action == recheckMark, isOutside && (c.isModified || update.action == recheckClear):
		m.isPending, m.announced = true, m.announced.Union(update.announced)
		if c.isModified {
			m.retainedAt = 0
		}
	case update.action == recheckClear:
		m.isPending, m.announced, m.retainedAt = false, nil, 0
	}
	if len(update.discarded) > 0 {
		m.discarded = m.discarded.Union(update.discarded)
	}
	return m
}
