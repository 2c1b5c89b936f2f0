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

// pagePusher encodes pushed pages, and resends the entries whose references the peer could not resolve.
type pagePusher struct {
	*session
	pages            *pageQueue
	feed             *feedScanner
	encoder          *documentEncoder
	pushedPages      []pushedPage
	pushedEntryCount uint64
	resentPages      []*outgoingPage
}

// selectLevel spends the time of the denser compression on deltas, which mostly cross slow links. It is
// bounded by the number of entries, and is not spent on the few bytes of a live update.
func (p *pagePusher) selectLevel(b *changesBuilder) protocol.Level {
	const minDenseBytes, baseDenseBytes, denseBytesPerEntry = 2 << 10, 128 << 10, 768
	if p.isDeltaPage(b.page) && b.plainBytes >= minDenseBytes && b.plainBytes <= baseDenseBytes+denseBytesPerEntry*b.entryCount {
		return protocol.LevelDense
	}
	return protocol.LevelFast
}

func (p *pagePusher) isDeltaPage(page *outgoingPage) bool { return page.base > 0 && !p.local.Peer }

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
func (p *pagePusher) selectPushedPage() *outgoingPage {
	switch {
	case len(p.resentPages) > 0:
		return p.resentPages[0]
	case p.pages.unsentPage != nil && p.pages.unsentPage.isPushed && p.pages.isPageWindowOpen():
		return p.pages.unsentPage
	}
	return nil
}

// queueChanges encodes the leading entries of page, as one page of the protocol.
func (p *pagePusher) queueChanges(ctx context.Context, page *outgoingPage) error {
	b := &changesBuilder{page: page, encoder: p.engine.getDeltaEncoder(), data: p.engine.framer.GetBuffer(), getSegmentLimit: p.encoder.computeSegmentBytes}
	defer p.engine.framer.PutBuffer(b.data)
	options := store.DeltaOptions{Base: page.base, Scope: p.getScope(), OmitsPaths: p.feed.push.OmitsPaths && page.isAbridged, MaxEntryBytes: p.computeInlineBytes()}
	if p.pages.firstCompletePage > 0 {
		// A peer that is caught up must hear at once that it no longer is, so a large state is offered.
		options.MaxEntryBytes = min(options.MaxEntryBytes, firstSegmentBytes)
	}
	if p.feed.push.AcceptsReferences && page.base > 0 && page.isAbridged {
		options.PeerDocumentCount = p.peer.DocumentCount
	}
	err := p.schedule(ctx, func() error {
		if err := p.readChanges(b, options); err != nil {
			return err
		}
		b.finishBatch()
		p.engine.deltaEncoders.Put(b.encoder)
		messages := make([]protocol.Message, len(b.segments))
		for i, segment := range b.segments {
			segment.RemainingCount += uint64(p.pages.unscannedCount)
			p.hashRemovals(segment)
			messages[i] = segment
		}
		p.sentDocumentCount.Add(int64(len(b.encoded)))
		return p.encoder.queueSegments(messages, b.sent, p.selectLevel(b))
	})
	// As in queueReplies, nothing that was read after a cancellation may be sent.
	if err = cmp.Or(err, context.Cause(ctx)); err != nil {
		return err
	}
	if options.OmitsPaths && len(b.encoded) > 0 {
		p.countEvent(EventOmittedPaths)
	}
	if page.isResent {
		if len(page.entries) == 0 {
			p.resentPages = slices.Delete(p.resentPages, 0, 1)
		}
		return nil
	}
	last := b.segments[len(b.segments)-1]
	if len(last.Hints) > 0 {
		p.feed.hintTime = time.Now()
	}
	p.pages.recordPage(b.entryCount, last.Through, last.Complete)
	if options.PeerDocumentCount > 0 {
		p.pushedPages = append(p.pushedPages, pushedPage{p.pages.sentPageCount, p.pushedEntryCount, b.encoded})
	}
	p.pushedEntryCount += uint64(len(b.encoded))
	return nil
}

// readChanges adds entries to b until it has a batch, and at least one if the page has any.
func (p *pagePusher) readChanges(b *changesBuilder, options store.DeltaOptions) error {
	entries := b.page.entries[:min(len(b.page.entries), p.engine.tuning.PageOffers)]
	requests, indexes := make([]store.DeltaRequest, 0, len(entries)), make([]int, 0, len(entries))
	for index := range entries {
		if entry := &entries[index]; entry.isPushed {
			request := store.DeltaRequest{ID: entry.ID, LocalityKey: entry.LocalityKey, Sequence: entry.Sequence, IsConflict: entry.isConflict}
			if p.isClient && p.pullStage.Load() >= conflictsMerged && p.conflicts.contains(entry.ID) {
				request.OmitAfter = p.edits.highWatermark
			}
			requests, indexes = append(requests, request), append(indexes, index)
		}
	}
	batchBytes := p.computeBatchBytes()
	if p.isDeltaPage(b.page) && !p.isResumed {
		// The compressor learns within a batch, so a usual catch-up should be one.
		batchBytes = p.engine.tuning.FrameBytes * bulkFrameFactor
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
	return p.options.Handle.ReadDeltas(b.encoder, requests, options, func(index int, transfer store.Transfer, isEncoded bool) bool {
		if isEncoded {
			b.nextSent = p.appendSentDocument(b.nextSent, requests[index].ID, &transfer, transfer.IsDelta)
		}
		b.addEntry(isEncoded)
		return addOffers(indexes[index+1])
	})
}

func (p *pagePusher) handleResend(m *protocol.Resend) error {
	if len(p.resentPages) >= resendWindow {
		return errWindow
	}
	page := &outgoingPage{isPushed: true, isResent: true}
	for _, number := range m.EntryNumbers {
		index := slices.IndexFunc(p.pushedPages, func(p pushedPage) bool { return number-p.firstEntryNumber < uint64(len(p.entries)) })
		if index < 0 {
			return fmt.Errorf("%w: entry %d is out of order, or in no unacknowledged page with references", protocol.ErrMalformed, number)
		}
		pushed := &p.pushedPages[index]
		rest := pushed.entries[number-pushed.firstEntryNumber:]
		// Each entry is resent at most once, which bounds resentPages.
		page.entries, pushed.entries, pushed.firstEntryNumber = append(page.entries, rest[0]), rest[1:], number+1
	}
	if len(page.entries) == 0 {
		return newUnexpectedError(m)
	}
	p.resentPages = append(p.resentPages, page)
	p.countEvent(EventResend)
	return nil
}

// releasePages forgets the entries of the first acknowledgedCount pages.
func (p *pagePusher) releasePages(acknowledgedCount uint64) {
	p.pushedPages = slices.DeleteFunc(p.pushedPages, func(page pushedPage) bool { return page.number <= acknowledgedCount })
}
