package replicate

import (
	"slices"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
)

// checkpointer moves the checkpoint of a pull, and counts what the session has merged.
type checkpointer struct {
	*session
	// checkpoint is nil until load has run.
	*checkpoint
	// writer is nil on a client.
	writer  *checkpointWriter
	cursors []store.Cursor
	// hint is nil unless the pull started from one that is not verified yet.
	hint *unverifiedHint
	// peerHints belongs to the latest page that reached the end of the feed.
	peerHints []protocol.Source
	// upstreamSamples is nil until recordSample has run.
	upstreamSamples *upstreamSamples
	// recordsDigests tells that session.peerDigests is being filled.
	recordsDigests bool
	// withheldPosition, unless 0, is where the checkpoint moves once the backlog is no longer full.
	withheldPosition uint64

	// position describes the last page that is merged together with all before it.
	position protocol.Acknowledgement
	// feedComplete tells that the page at position reached the end of the peer's feed.
	feedComplete, feedAcknowledged bool
	// initialPosition is nil until the first such page of the session.
	initialPosition *initialPosition
	// firstFeedEnd is the position of that page.
	firstFeedEnd uint64
	// isReportStale tells that a document was merged or deferred since the last acknowledgement.
	isReportStale bool
	doneCount     uint64
}

// finishPull passes peerDigests to the sender.
func (c *checkpointer) finishPull() {
	c.recordsDigests = false
	c.raisePullStage(feedPulled)
}

// convertDocument returns false if the reply has nothing to merge.
func (c *checkpointer) convertDocument(document *protocol.Document) (store.Incoming, bool) {
	if isWithheld := document.Kind == protocol.KindAbsent || document.Kind == protocol.KindRemoval; isWithheld && c.isClient && c.deferred[document.ID].code != "" {
		// The document leaves the checkpoint unmerged. It may be in a channel that the server sends again later.
		c.restrictPositions(c.cursors)
	}
	if document.Kind == protocol.KindRemoval {
		// The change may follow the scan. If a restore undoes it, the checkpoint must not stay past the state that it replaced.
		c.highWatermark = max(c.highWatermark, document.Sequence)
		return store.Incoming{ID: document.ID, Removal: c.decodeRemoval(document)}, c.local.Subscribed || document.Discarded && followsDiscards(c.local)
	}
	return store.Incoming{ID: document.ID, Transfer: document.Data, UnuploadedBlobs: document.UnuploadedBlobs}, document.Kind == protocol.KindTransfer
}

func (c *checkpointer) countChanges(results []store.MergeResult) {
	c.hasNewContent = c.hasNewContent || len(results) > 0
	for i := range results {
		if results[i].Changed || results[i].Dropped {
			c.position.ChangedCount++
			c.isReportStale = true
		}
		if results[i].HasSupersededLeaf || c.isOutsideSubscription(results[i].ConflictChannels) || c.isOutsideSubscription(results[i].PreviousChannels) {
			c.position.HasSupersededLeaf, c.isReportStale = true, true
		}
	}
	if c.position.ChangedCount > 0 {
		c.hasAdvanced.Store(true)
	}
}

// isOutsideSubscription tells that channels is not nil, and that the peer hides a document with them after its next pull.
func (s *session) isOutsideSubscription(channels []string) bool {
	return channels != nil && s.servesSubscriber() && s.local.SentChannels != nil &&
		!slices.ContainsFunc(channels, func(channel string) bool { return includesChannel(s.local.SentChannels, channel) })
}

// isBacklogFull tells that too many documents are in transfer. Every session gets a window of pages
// unasked, so the checkpoint must not pass them, or each interruption would add to the backlog.
func (c *checkpointer) isBacklogFull() bool {
	return len(c.delivery.pending) > c.engine.tuning.QueuedDownloads
}

// movePosition takes the high watermark of the scan that covered through, even if through is inside its page.
func (c *checkpointer) movePosition(through, highWatermark uint64) {
	if c.hint == nil {
		c.highWatermark = max(c.highWatermark, highWatermark)
	}
	c.withheldPosition = max(c.withheldPosition, through)
	c.releasePosition()
}

// releasePosition moves the checkpoint to withheldPosition, unless the backlog is full.
func (c *checkpointer) releasePosition() {
	if c.isBacklogFull() {
		return
	}
	through := c.withheldPosition
	c.withheldPosition = 0
	if c.hint != nil {
		c.moveHint(through)
		return
	}
	advanceCursors(c.cursors, through)
	c.isChanged = c.setPositions(c.cursors) || c.isChanged
}

// load selects the checkpoint, and returns the request for pushed pages if the peer can serve one.
func (c *checkpointer) load() (push *protocol.PushRequest, err error) {
	if c.checkpoint, push, err = c.selectCheckpoint(); err != nil {
		return nil, err
	}
	c.cursors = buildCursors(c.peer.SentChannels, c.indexPositions())
	for _, cursor := range c.cursors {
		// A channel that is new to the session has not reached the stored end of the feed.
		c.delivery.feedEnd = min(c.delivery.feedEnd, cursor.After)
	}
	return push, nil
}

func (c *checkpointer) isLoaded() bool { return c.checkpoint != nil }

// save also updates the stored list of sources.
func (c *checkpointer) save(isFinal bool) error {
	if err := c.writer.beginWrite(); err != nil {
		return err
	}
	c.recordSources()
	if err := c.saveCheckpoint(c.checkpoint, isFinal); err != nil {
		return err
	}
	c.recordTranslation()
	c.recordSample()
	return nil
}

// completePage follows the merge of page and of all pages before it.
func (c *checkpointer) completePage(page *protocol.Offers) {
	c.movePosition(page.Through, page.HighWatermark)
	c.position.PageCount++
	c.position.Through, c.feedComplete = page.Through, page.Complete
	if page.Complete {
		c.delivery.feedEnd = page.Through
		if c.initialPosition == nil {
			c.initialPosition, c.firstFeedEnd = c.selectInitialPosition(page.Through), page.Through
		}
	}
}
