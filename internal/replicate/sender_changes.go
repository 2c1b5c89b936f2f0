package replicate

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
)

// defaultAbridgedEntries is the size of a scan from which the bytes of IDs matter. A smaller one
// keeps them, which spares the receiver a lookup of all its IDs.
const defaultAbridgedEntries = 32

// Up to maxUnscheduledEntries from memory are encoded without a scheduler slot, which would cost more to hand over.
const maxUnscheduledEntries = 8

// pagePusher encodes pushed pages, and resends the entries whose references the peer could not resolve.
type pagePusher struct {
	*session
	pages            *pageQueue
	feed             *feedScanner
	encoder          *documentEncoder
	pushedPages      []pushedPage
	pushedEntryCount uint64
	resentPages      []*outgoingPage
	// meanEntryBytes is that of the last batch, before compression.
	meanEntryBytes int
}

// selectLevel spends the time of the denser compression on deltas, which mostly cross slow links, as far as the
// number of entries bounds it, and on whatever waits for a slow link. It is not spent on a live update, which every subscriber repeats,
// or between the servers of a sharded fleet.
func (p *pagePusher) selectLevel(b *changesBuilder) protocol.Level {
	const minDenseBytes, baseDenseBytes, denseBytesPerEntry = 2 << 10, 128 << 10, 768
	hasSmallDeltas := p.isDeltaPage(b.page) && b.plainBytes <= baseDenseBytes+denseBytesPerEntry*(b.next-b.start)
	if b.plainBytes >= minDenseBytes && !b.page.isRecent && !p.syncsShard() && (hasSmallDeltas || p.leadsFirstSync(b.page) || p.hasSlowLink()) {
		return protocol.LevelDense
	}
	return protocol.LevelFast
}

// hasSlowLink tells that a tablet's first pass over the feed has run at a rate at which a quarter fewer
// bytes save several times the processor time that they cost. A wait for the scheduler does not count: it would make an overloaded server compress harder.
func (p *pagePusher) hasSlowLink() bool {
	const minDuration, maxBytesPerSecond = 250 * time.Millisecond, 500_000
	duration := p.measureActiveDuration(time.Now())
	return p.peer.Role == tabletRole && p.pages.firstCompletePage == 0 && duration >= minDuration &&
		float64(p.connection.bytesWritten.Load()) < maxBytesPerSecond*duration.Seconds()
}

// leadsFirstSync tells that the next batch has the newest documents of a first sync, and precedes any measurement of the link.
func (p *pagePusher) leadsFirstSync(page *outgoingPage) bool {
	return page.isFirstSync && p.pages.sentPageCount == 0
}

func (p *pagePusher) isDeltaPage(page *outgoingPage) bool { return page.hasBase() && !p.local.Peer }

// pushedPage keeps the entries of a page that has references, until it is acknowledged.
type pushedPage struct {
	number, firstEntryNumber uint64
	entries                  []*pageEntry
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
	options := p.buildDeltaOptions(page)
	encodeBatches := func(batches []*changesBuilder) ([]*changesBuilder, error) {
		for _, b := range batches {
			if err := p.encodeBatch(b, options); err != nil {
				return nil, err
			}
		}
		return batches, nil
	}
	var batches []*changesBuilder
	var err error
	if page.isRecent && len(page.entries) <= maxUnscheduledEntries {
		batches, err = encodeBatches(p.planBatches(page))
	} else {
		batches, err = scheduleParts(ctx, p.session, p.planBatches(page), 1, encodeBatches)
	}
	// As in queueReplies, nothing that was read after a cancellation may be sent.
	if err = cmp.Or(err, context.Cause(ctx)); err != nil {
		return err
	}
	// The positions in a batch assume that all earlier entries are sent.
	batches = batches[:1+slices.IndexFunc(batches, (*changesBuilder).isLast)]
	var encoded []*pageEntry
	for _, b := range batches {
		p.encoder.queueFrames(&p.encoder.pushedFrames, b.frames, len(b.segments))
		encoded = append(encoded, b.encoded...)
	}
	b := batches[len(batches)-1]
	page.entries, p.meanEntryBytes = page.entries[b.next:], b.plainBytes/max(1, b.next-b.start)
	if page.conflicts != nil {
		page.conflicts = idHashes{}
	}
	p.sentDocumentCount.Add(int64(len(encoded)))
	if len(batches) > 1 {
		p.countEvent(EventConcurrentBatches)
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
	p.pages.recordPage(b.next, last.Through, last.Complete)
	if options.PeerDocumentCount > 0 {
		p.pushedPages = append(p.pushedPages, pushedPage{p.pages.sentPageCount, p.pushedEntryCount, encoded})
	}
	p.pushedEntryCount += uint64(len(encoded))
	return nil
}

func (p *pagePusher) buildDeltaOptions(page *outgoingPage) store.DeltaOptions {
	options := store.DeltaOptions{Base: page.base, Scope: p.getScope(), MaxEntryBytes: p.computeInlineBytes(), OmitsUnuploaded: p.listsUnuploadedBlobs()}
	options.SendsStamps = p.isBetweenServers() && p.hasCapability(protocol.CapabilityVersion6)
	if options.AbbreviatesPaths = page.isAbridged && p.abbreviatesPaths(); options.AbbreviatesPaths {
		p.countEvent(EventAbbreviatedPaths)
	}
	if p.pages.firstCompletePage > 0 && !page.isResent {
		// A peer that is caught up must hear at once that it no longer is, so a large state is offered.
		options.MaxEntryBytes = min(options.MaxEntryBytes, firstSegmentBytes)
	}
	if p.feed.push.AcceptsReferences && page.hasBase() && page.isAbridged {
		options.PeerDocumentCount = p.peer.DocumentCount
	}
	return options
}

// planBatches divides the leading entries of page into batches that can be encoded concurrently.
func (p *pagePusher) planBatches(page *outgoingPage) (batches []*changesBuilder) {
	batchBytes, end := p.computePageBatchBytes(page), min(len(page.entries), p.engine.tuning.PageOffers)
	batchLength, batchCount := end, 1
	if p.meanEntryBytes*end > batchBytes && p.hasFastLink(batchBytes) && !page.isResent {
		batchLength = max(1, batchBytes/p.meanEntryBytes)
		batchCount = min((end+batchLength-1)/batchLength, p.computeBatchLimit())
		// A batch that reaches its limit wastes the later ones, so the limit allows for larger entries.
		batchBytes += batchBytes / 2
	}
	for index := range batchCount {
		start := index * batchLength
		batches = append(batches, &changesBuilder{
			page: page, start: start, next: start, end: min(end, start+batchLength), maxBytes: batchBytes, hasSuccessor: index < batchCount-1,
			getSegmentLimit: p.encoder.computeSegmentBytes, maxOfferedRemovals: p.computeMaxOfferedRemovals(),
		})
	}
	return batches
}

// computePageBatchBytes is computeBatchBytes for page. The compressor's tables serve one batch, so a usual catch-up of deltas should be one.
func (p *pagePusher) computePageBatchBytes(page *outgoingPage) int {
	const firstResumedBytes, resumedGrowthFactor = 128 << 10, 8
	switch maxBytes := p.engine.tuning.FrameBytes * bulkFrameFactor; {
	case p.leadsFirstSync(page), page.isFirstSync && p.hasSlowLink():
		return maxBytes
	case !p.isDeltaPage(page), p.isResumed && p.isClient: // The status of that client follows the acknowledgement of each batch.
		return p.computeBatchBytes()
	case p.isResumed:
		// The tables grow with the batch and precede its entries, so they must leave room in a short connection.
		return min(maxBytes, firstResumedBytes+resumedGrowthFactor*int(p.connection.bytesWritten.Load()))
	default:
		return maxBytes
	}
}

// computeBatchLimit gives a server long pages, because each costs it an fsync during which it starts no merge.
func (p *pagePusher) computeBatchLimit() int {
	const minBatchLimit, serverBatchLimit = 2, 8
	if p.peer.Role != tabletRole {
		return serverBatchLimit
	}
	return max(minBatchLimit, p.computePartLimit())
}

// hasFastLink tells that several batches of batchBytes would hardly delay the replies that wait for them.
func (p *pagePusher) hasFastLink(batchBytes int) bool {
	const maxBatchDuration = 100 * time.Millisecond
	return !p.isResumed && time.Duration(p.connection.bytesWritten.Load()/int64(batchBytes))*maxBatchDuration > time.Since(p.startTime)
}

// encodeBatch sets b.frames. It changes nothing outside b, and is safe for concurrent use.
func (p *pagePusher) encodeBatch(b *changesBuilder, options store.DeltaOptions) (err error) {
	b.encoder, b.encoded = p.engine.getDeltaEncoder(), make([]*pageEntry, 0, b.end-b.start)
	defer p.engine.deltaEncoders.Put(b.encoder)
	if err := p.readChanges(b, options); err != nil {
		return err
	}
	b.finishBatch()
	messages := make([]protocol.Message, len(b.segments))
	for i, segment := range b.segments {
		segment.RemainingCount += uint64(p.pages.unscannedCount)
		p.hashRemovals(segment)
		messages[i] = segment
	}
	b.frames, err = p.encodeSegments(messages, p.selectLevel(b), true)
	return err
}

// readChanges adds entries to b until it is full, and at least one if it may have any.
func (p *pagePusher) readChanges(b *changesBuilder, options store.DeltaOptions) error {
	entries := b.page.entries[:b.end]
	requests, indexes := make([]store.DeltaRequest, 0, b.end-b.start), make([]int, 0, b.end-b.start+1)
	for index := b.start; index < b.end; index++ {
		if entry := &entries[index]; entry.isPushed {
			request := store.DeltaRequest{ID: entry.ID, LocalityKey: entry.LocalityKey, Sequence: entry.Sequence, IsConflict: entry.isConflict}
			if p.isClient && p.pullStage.Load() >= conflictsMerged && p.conflicts.contains(entry.ID) {
				request.OmitAfter = p.edits.highWatermark
			}
			if !b.page.isResent {
				request.PeerHoldsLeaves, request.HeldGeneration = slices.Contains(p.feed.amendedOrigins, entry.Origin), entry.heldGeneration
			}
			requests, indexes = append(requests, request), append(indexes, index)
		}
	}
	// addOffers takes the entries before end that are only offered, and tells whether the batch has room for more.
	addOffers := func(end int) bool {
		for b.next < end && !b.isFull() {
			b.addEntry(false)
		}
		return !b.isFull()
	}
	indexes = append(indexes, len(entries))
	if !addOffers(indexes[0]) || len(requests) == 0 {
		return nil
	}
	return p.getPeerHandle().ReadDeltas(b.encoder, requests, options, func(index int, _ store.Transfer, isEncoded bool) bool {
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
		page.entries, pushed.entries, pushed.firstEntryNumber = append(page.entries, *rest[0]), rest[1:], number+1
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
