package replicate

import (
	"github.com/portmere/coppice/internal/delta"
	"github.com/portmere/coppice/internal/protocol"
)

// changesBuilder cuts entries of an outgoingPage into the segments of one batch. It does not modify the page.
type changesBuilder struct {
	page *outgoingPage
	// The batch has the entries of page in [start, next). It is full at end, or once plainBytes reaches maxBytes.
	start, next, end     int
	plainBytes, maxBytes int
	// hasSuccessor tells that another batch starts at end, in the same page of the protocol.
	hasSuccessor bool
	// getSegmentLimit returns the size, before compression, at which the segment with index ends.
	getSegmentLimit func(index int) int
	// Further removals than maxOfferedRemovals make a segment's removals hashes, which one long list encodes best.
	maxOfferedRemovals int

	// encoder owns the blocks of segments.
	encoder  *delta.Encoder
	segments []*protocol.Changes
	// encoded has the entries of all blocks.
	encoded []*pageEntry
	frames  []*protocol.Buffer

	nextOffers               []protocol.Offer
	offerBytes, removalCount int
}

// isLast tells whether the finished batch ends the page of the protocol.
func (b *changesBuilder) isLast() bool { return !b.hasSuccessor || b.next < b.end }

// isFull keeps the batch within protocol.MaxSegmentedBytes, with a margin for one more entry and the framing.
func (b *changesBuilder) isFull() bool {
	const marginBytes = 512 << 10
	return b.plainBytes >= b.maxBytes || b.plainBytes+b.encoder.Len()+b.offerBytes >= protocol.MaxSegmentedBytes-marginBytes
}

// addEntry takes the next entry of the page, which the encoder holds if isEncoded.
func (b *changesBuilder) addEntry(isEncoded bool) {
	if entry := &b.page.entries[b.next]; isEncoded {
		b.encoded = append(b.encoded, entry)
	} else {
		b.addOffer(entry)
	}
	b.next++
	if b.encoder.IsFull() || b.encoder.Len()+b.offerBytes >= b.getSegmentLimit(len(b.segments)) {
		b.finishSegment()
	}
}

func (b *changesBuilder) addOffer(entry *pageEntry) {
	const digestBytes = 8
	b.nextOffers = append(b.nextOffers, protocol.Offer{ID: entry.ID, Digest: entry.digest})
	if entry.digest == 0 {
		b.removalCount++
	}
	if entry.digest == 0 && b.removalCount > b.maxOfferedRemovals {
		b.offerBytes += removalHashBits / 8
	} else {
		b.offerBytes += len(entry.ID) + 2*digestBytes
	}
}

func (b *changesBuilder) finishSegment() {
	b.plainBytes += b.encoder.Len() + b.offerBytes
	rest := b.page.entries[b.next:]
	b.segments = append(b.segments, &protocol.Changes{
		Block: b.encoder.Finish(), Offers: b.nextOffers, Through: b.page.computeThrough(rest), HighWatermark: b.page.highWatermark, RemainingCount: uint64(len(rest)),
		IsResent: b.page.isResent, HasMoreConflicts: b.page.conflicts != nil && len(rest) > 0 && rest[0].isConflict,
	})
	b.nextOffers, b.offerBytes, b.removalCount = nil, 0, 0
}

// finishBatch completes the first and the last segment.
func (b *changesBuilder) finishBatch() {
	if len(b.segments) == 0 || b.encoder.Len()+b.offerBytes > 0 {
		b.finishSegment()
	}
	page, last, isAtEnd := b.page, b.segments[len(b.segments)-1], b.next == len(b.page.entries)
	if b.start == 0 {
		b.segments[0].Conflicts = page.conflicts
	}
	// The answer to a Resend ends only once.
	last.EndsPage = isAtEnd || b.isLast() && !page.isResent
	if isAtEnd {
		last.Complete, last.SkippedSum, last.Hints = page.isComplete, page.skippedSum, page.hints
	}
}
