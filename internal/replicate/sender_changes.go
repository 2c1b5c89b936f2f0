package replicate

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/delta"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
)

// defaultAbridgedEntries is the size of a scan from which the bytes of paths and IDs matter. A smaller one
// keeps them, which spares the receiver a lookup of all its IDs, and a gap in its history.
const defaultAbridgedEntries = 32

// selectLevel spends the time of the denser compression on deltas, which mostly cross slow links. It is
// bounded by the number of entries, and is not spent on the few bytes of a live update.
func (s *sender) selectLevel(b *changesBuilder) protocol.Level {
	const minDenseBytes, baseDenseBytes, denseBytesPerEntry = 2 << 10, 128 << 10, 768
	if s.isDeltaPage(b.page) && b.plainBytes >= minDenseBytes && b.plainBytes <= baseDenseBytes+denseBytesPerEntry*b.entryCount {
		return protocol.LevelDense
	}
	return protocol.LevelFast
}

func (s *sender) isDeltaPage(page *outgoingPage) bool { return page.base > 0 && !s.local.Peer }

// pushedPage keeps the entries of a page that has references, until it is acknowledged.
type pushedPage struct {
	number, firstEntryNumber uint64
	entries                  []pageEntry
}

// changesBuilder cuts the leading entries of an outgoingPage into segments.
type changesBuilder struct {
	page    *outgoingPage
	encoder *delta.Encoder
	data    *protocol.Buffer
	// getSegmentLimit returns the size, before compression, at which the segment with index ends.
	getSegmentLimit func(index int) int

	segments []*protocol.Changes
	// sent has the documents of each segment, and encoded the entries of all blocks.
	sent    [][]SentDocument
	encoded []pageEntry
	// entryCount and plainBytes measure the finished segments and the next one.
	entryCount, plainBytes int

	nextOffers []protocol.Offer
	nextSent   []SentDocument
	offerBytes int
}

// addEntry takes the next entry of the page, which the encoder holds if isEncoded.
func (b *changesBuilder) addEntry(isEncoded bool) {
	const digestBytes = 8
	if entry := &b.page.entries[b.entryCount]; isEncoded {
		b.encoded = append(b.encoded, *entry)
	} else {
		b.nextOffers, b.offerBytes = append(b.nextOffers, protocol.Offer{ID: entry.ID, Digest: entry.digest}), b.offerBytes+len(entry.ID)+2*digestBytes
	}
	b.entryCount++
	if b.encoder.IsFull() || b.encoder.Len()+b.offerBytes >= b.getSegmentLimit(len(b.segments)) {
		b.finishSegment()
	}
}

func (b *changesBuilder) finishSegment() {
	b.plainBytes += b.encoder.Len() + b.offerBytes
	block, rest := b.encoder.Finish(), b.page.entries[b.entryCount:]
	for _, part := range []*[]byte{&block.Structure, &block.Text, &block.Verbatim} {
		*part = extendBuffer(b.data, append(b.data.Data, *part...))
	}
	b.segments = append(b.segments, &protocol.Changes{
		Block: block, Offers: b.nextOffers, Through: b.page.computeThrough(rest), HighWatermark: b.page.highWatermark, RemainingCount: uint64(len(rest)),
		IsResent: b.page.isResent, HasMoreConflicts: b.page.conflicts != nil && len(rest) > 0 && rest[0].isConflict,
	})
	b.sent, b.nextOffers, b.nextSent, b.offerBytes = append(b.sent, b.nextSent), nil, nil, 0
}

// finishBatch completes the first and the last segment, and removes the batch's entries from the page.
func (b *changesBuilder) finishBatch() {
	if len(b.segments) == 0 || b.encoder.Len()+b.offerBytes > 0 {
		b.finishSegment()
	}
	page, last := b.page, b.segments[len(b.segments)-1]
	page.entries = page.entries[b.entryCount:]
	b.segments[0].Conflicts = page.conflicts
	if page.conflicts != nil {
		page.conflicts = idHashes{}
	}
	// The answer to a Resend ends only once.
	last.EndsPage = len(page.entries) == 0 || !page.isResent
	if len(page.entries) == 0 {
		last.Complete, last.SkippedSum, last.Hints = page.isComplete, page.skippedSum, page.hints
	}
}

// selectPushedPage returns the page whose entries are pushed next, or nil.
func (s *sender) selectPushedPage() *outgoingPage {
	switch {
	case len(s.resentPages) > 0:
		return s.resentPages[0]
	case s.unsentPage != nil && s.unsentPage.isPushed && s.isPageWindowOpen():
		return s.unsentPage
	}
	return nil
}

// queueChanges encodes the leading entries of page, as one page of the protocol.
func (s *sender) queueChanges(ctx context.Context, page *outgoingPage) error {
	b := &changesBuilder{page: page, encoder: s.engine.getDeltaEncoder(), data: s.engine.framer.GetBuffer(), getSegmentLimit: s.computeSegmentBytes}
	defer s.engine.framer.PutBuffer(b.data)
	options := store.DeltaOptions{Base: page.base, Scope: s.getScope(), OmitsPaths: s.push.OmitsPaths && page.isAbridged, MaxEntryBytes: s.computeInlineBytes()}
	if s.firstCompletePage > 0 {
		// A peer that is caught up must hear at once that it no longer is, so a large state is offered.
		options.MaxEntryBytes = min(options.MaxEntryBytes, firstSegmentBytes)
	}
	if s.push.AcceptsReferences && page.base > 0 && page.isAbridged {
		options.PeerDocumentCount = s.peer.DocumentCount
	}
	err := s.schedule(ctx, func() error {
		if err := s.readChanges(b, options); err != nil {
			return err
		}
		b.finishBatch()
		s.engine.deltaEncoders.Put(b.encoder)
		messages := make([]protocol.Message, len(b.segments))
		for i, segment := range b.segments {
			segment.RemainingCount += uint64(s.unscannedCount)
			s.hashRemovals(segment)
			messages[i] = segment
		}
		s.sentDocumentCount.Add(int64(len(b.encoded)))
		return s.queueSegments(messages, b.sent, s.selectLevel(b))
	})
	// As in queueReplies, nothing that was read after a cancellation may be sent.
	if err = cmp.Or(err, context.Cause(ctx)); err != nil {
		return err
	}
	if options.OmitsPaths && len(b.encoded) > 0 {
		s.countEvent(EventOmittedPaths)
	}
	if page.isResent {
		if len(page.entries) == 0 {
			s.resentPages = slices.Delete(s.resentPages, 0, 1)
		}
		return nil
	}
	last := b.segments[len(b.segments)-1]
	if len(last.Hints) > 0 {
		s.hintTime = time.Now()
	}
	s.recordPage(b.entryCount, last.Through, last.Complete)
	if options.PeerDocumentCount > 0 {
		s.pushedPages = append(s.pushedPages, pushedPage{s.sentPageCount, s.pushedEntryCount, b.encoded})
	}
	s.pushedEntryCount += uint64(len(b.encoded))
	return nil
}

// readChanges adds entries to b until it has a batch, and at least one if the page has any.
func (s *sender) readChanges(b *changesBuilder, options store.DeltaOptions) error {
	entries := b.page.entries[:min(len(b.page.entries), s.engine.tuning.PageOffers)]
	requests, indexes := make([]store.DeltaRequest, 0, len(entries)), make([]int, 0, len(entries))
	for index := range entries {
		if entry := &entries[index]; entry.isPushed {
			request := store.DeltaRequest{ID: entry.ID, LocalityKey: entry.LocalityKey, Sequence: entry.Sequence, IsConflict: entry.isConflict}
			if s.isClient && s.pullStage.Load() >= conflictsMerged && s.conflicts.contains(entry.ID) {
				request.OmitAfter = s.edits.highWatermark
			}
			requests, indexes = append(requests, request), append(indexes, index)
		}
	}
	batchBytes := s.computeBatchBytes()
	if s.isDeltaPage(b.page) && !s.isResumed {
		// The compressor learns within a batch, so a usual catch-up should be one.
		batchBytes = s.engine.tuning.FrameBytes * bulkFrameFactor
	}
	// addOffers takes the entries before end that are only offered, and tells whether the batch has room for more.
	addOffers := func(end int) bool {
		for b.entryCount < end && b.plainBytes < batchBytes {
			b.addEntry(false)
		}
		return b.plainBytes < batchBytes
	}
	indexes = append(indexes, len(entries))
	if !addOffers(indexes[0]) || len(requests) == 0 {
		return nil
	}
	return s.options.Handle.ReadDeltas(b.encoder, requests, options, func(index int, transfer store.Transfer, isEncoded bool) bool {
		if isEncoded {
			b.nextSent = s.appendSentDocument(b.nextSent, requests[index].ID, &transfer, transfer.IsDelta)
		}
		b.addEntry(isEncoded)
		return addOffers(indexes[index+1])
	})
}

func (s *sender) handleResend(m *protocol.Resend) error {
	if len(s.resentPages) >= resendWindow {
		return errWindow
	}
	page := &outgoingPage{isPushed: true, isResent: true}
	for _, number := range m.EntryNumbers {
		index := slices.IndexFunc(s.pushedPages, func(p pushedPage) bool { return number-p.firstEntryNumber < uint64(len(p.entries)) })
		if index < 0 {
			return fmt.Errorf("%w: entry %d is out of order, or in no unacknowledged page with references", protocol.ErrMalformed, number)
		}
		pushed := &s.pushedPages[index]
		rest := pushed.entries[number-pushed.firstEntryNumber:]
		// Each entry is resent at most once, which bounds resentPages.
		page.entries, pushed.entries, pushed.firstEntryNumber = append(page.entries, rest[0]), rest[1:], number+1
	}
	if len(page.entries) == 0 {
		return newUnexpectedError(m)
	}
	s.resentPages = append(s.resentPages, page)
	s.countEvent(EventResend)
	return nil
}
