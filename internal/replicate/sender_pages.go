package replicate

import (
	"cmp"
	"time"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
)

// pageQueue follows the pages of the feed from their scan to their acknowledgement.
type pageQueue struct {
	*session
	unsentPage *outgoingPage
	// delayedPage is empty, and becomes unsentPage on delayTimer.
	delayedPage *outgoingPage
	delayTimer  <-chan time.Time
	// releaseTime is when delayTimer last expired.
	releaseTime time.Time
	// unscannedCount estimates the offers that follow unsentPage.
	unscannedCount int
	offeredBytes   int

	unansweredPages   [][]pageEntry
	repliedSinceOffer bool
	sentPageCount     uint64
	lastOfferingPage  uint64 // the number of the last page that had offers
	firstCompletePage uint64 // the number of the first page that reached the end of the feed
	acknowledgement   protocol.Acknowledgement
	// isLastPageComplete tells that page number sentPageCount reached the end of the feed.
	isLastPageComplete bool
}

// isPeerSettled also considers an acknowledgement that the end of the session has overtaken.
func (q *pageQueue) isPeerSettled() bool {
	latest := cmp.Or(q.latestAcknowledgement.Load(), &q.acknowledgement)
	return latest.Settled && latest.PageCount == q.sentPageCount
}

// outgoingPage is the unsent rest of a scan, which may take several pages of the protocol.
type outgoingPage struct {
	entries []pageEntry
	// through is 0 if the entries are no contiguous part of the feed.
	through, highWatermark uint64
	isComplete             bool
	scanTime               time.Time
	// isRecent tells that the entries and their records came from memory.
	isRecent bool
	// isFirstSync tells that the receiver is an empty tablet.
	isFirstSync bool

	// The remaining fields are those of protocol.Changes, which carries the page if isPushed.
	isPushed, isResent, isAbridged bool
	base, skippedSum               uint64
	// usesManifest tells that each entry has its own base.
	usesManifest bool
	// conflicts is not nil if the entries that are whole come first.
	conflicts idHashes
	hints     []protocol.Source
}

type pageEntry struct {
	store.Entry
	// digest is what an offer of the entry says.
	digest uint64
	// isPushed tells that the peer probably lacks the state, and isConflict that it has edited the document.
	isPushed, isConflict bool
	// heldGeneration is as in delta.Options.
	heldGeneration uint64
}

// hasBase tells that the peer holds earlier states of the entries.
func (p *outgoingPage) hasBase() bool { return p.base > 0 || p.usesManifest }

// computeThrough returns the position that the page has reached while rest is unsent.
func (p *outgoingPage) computeThrough(rest []pageEntry) uint64 {
	through := p.through
	for i := range rest {
		through = min(through, rest[i].Sequence-1)
	}
	return through
}

func (q *pageQueue) isPageWindowOpen() bool {
	return q.sentPageCount-q.acknowledgement.PageCount < pageWindow
}

// mayDelayEmptyPage tells that the peer has acknowledged everything, or in the session of a shard will do so without a further page.
// There the commits of other shards would otherwise follow each unacknowledged page with another.
func (q *pageQueue) mayDelayEmptyPage() bool {
	willSettle := q.acknowledgement.PageCount == q.sentPageCount || q.syncsShard() && q.isLastPageComplete
	return q.local.Continuous && q.firstCompletePage > 0 && q.acknowledgement.Settled && willSettle
}

func (q *pageQueue) queuePage(page *outgoingPage) {
	if len(page.entries) > 0 || !page.isComplete || !q.mayDelayEmptyPage() {
		q.setUnsentPage(page)
		return
	}
	q.delayedPage = page
	if q.delayTimer == nil {
		delay := emptyPageDelay
		if q.options.SavesPower {
			delay = max(delay, time.Until(q.releaseTime.Add(savingEmptyPageInterval)))
		}
		q.delayTimer = time.After(delay)
	}
}

func (q *pageQueue) releaseDelayedPage() {
	q.releaseTime = time.Now()
	q.setUnsentPage(q.delayedPage)
}

func (q *pageQueue) setUnsentPage(page *outgoingPage) {
	q.unsentPage, q.delayedPage, q.delayTimer = page, nil, nil
}

// recordPage counts a page of entryCount entries that is written or queued, and releases unsentPage after its last.
func (q *pageQueue) recordPage(entryCount int, through uint64, isComplete bool) {
	page := q.unsentPage
	if len(page.entries) == 0 {
		q.unsentPage = nil
	}
	q.sentPageCount, q.isLastPageComplete = q.sentPageCount+1, isComplete
	q.acknowledgementTimer.Load().recordPage(q.sentPageCount, q.connection.bytesWritten.Load())
	if isComplete {
		q.firstCompletePage = cmp.Or(q.firstCompletePage, q.sentPageCount)
		q.deliveries.recordFeedEnd(&q.deliveries.push, through, page.scanTime)
	}
	if entryCount > 0 || !isComplete {
		q.lastOfferingPage = q.sentPageCount
		q.updateProgress(func(p *Progress) { p.Push.Settled = false })
	}
	q.offeredThrough.Store(max(q.offeredThrough.Load(), through))
}

// sendOffers offers the leading entries of unsentPage.
func (q *pageQueue) sendOffers() error {
	page, count := q.unsentPage, q.computePageLength()
	entries := page.entries[:count]
	page.entries = page.entries[count:]
	message := &protocol.Offers{
		Offers: make([]protocol.Offer, count), Through: page.computeThrough(page.entries), HighWatermark: page.highWatermark,
		Complete: page.isComplete && len(page.entries) == 0,
	}
	for i := range entries {
		message.Offers[i] = protocol.Offer{ID: entries[i].ID, Digest: entries[i].digest}
	}
	message.RemainingCount = uint64(len(page.entries) + q.unscannedCount)
	for i := 0; i < count && q.isResumed; i++ {
		message.Sequences = append(message.Sequences, entries[i].Sequence)
	}
	q.unansweredPages, q.repliedSinceOffer = append(q.unansweredPages, entries), false
	q.recordPage(count, message.Through, message.Complete)
	return q.connection.writeMessage(message)
}

func (q *pageQueue) computePageLength() int {
	entries := q.unsentPage.entries
	if q.isResumed {
		const digestBytes = 8
		count := 0
		for limit := q.offeredBytes + computeControlBytes(q.offeredBytes); count < len(entries) && q.offeredBytes < limit; count++ {
			q.offeredBytes += len(entries[count].ID) + digestBytes
		}
		return count
	}
	return len(entries)
}

// awaitsCatchUp tells that a client has not yet acknowledged the first end of the feed. Later changes must not
// precede that. They would delay the replies that complete the catch-up, and could name a state that a hint has skipped.
func (q *pageQueue) awaitsCatchUp() bool {
	return !q.isClient && !q.local.Peer && q.acknowledgement.PageCount < q.firstCompletePage
}
