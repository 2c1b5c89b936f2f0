package replicate

import (
	"context"
	"time"
)

// editPusher sends a client's offline edits ahead of its feed, as the pull admits them.
type editPusher struct {
	*session
	pages *pageQueue
	feed  *feedScanner
	// feedStage, unless 0, is the pullStage from which the feed is scanned. editStage is the last one that followPull has handled.
	feedStage, editStage pullStage
	// scanDeadline, once set, ends the wait for the pull's own fsync.
	scanDeadline time.Time
}

// selectStages follows the server's Subscribe. Offline edits move no checkpoint, so a resumed session
// waits only for a hint, and only a few in a row do.
func (p *editPusher) selectStages() {
	const maxWaitCount = 3
	waitCount := 0
	if p.server != nil {
		if p.isResumed && p.hasHint {
			waitCount = p.server.hintWaitCount + 1
		}
		p.server.hintWaitCount = waitCount
	}
	if waitCount > 1 {
		p.editStage = conflictsMerged // The previous session has pushed the same edits.
	}
	if !p.isResumed || waitCount > 0 && waitCount <= maxWaitCount {
		p.feedStage = p.computeFeedStage()
	}
}

// computeFeedStage returns the stage of the pull from which this client scans its feed. Until then it pushes only offline edits.
func (p *editPusher) computeFeedStage() pullStage {
	switch {
	case !p.isClient || !p.local.Receives || p.local.Peer || p.edits.isPartial:
		return 0
	case p.hasHint || !hasPosition(p.feed.cursors) && p.local.DocumentCount > 0:
		return feedPulled // The pull shows what the server holds.
	case len(p.edits.entries) > 0 && p.feed.push != nil:
		return conflictsMerged
	}
	return 0
}

// followPull queues the offline edits that the stage of the pull admits, and starts the feed once it may.
// There must be room for a page.
func (p *editPusher) followPull(ctx context.Context) error {
	stage := p.pullStage.Load()
	if p.feedStage == 0 {
		return nil
	}
	if stage >= conflictsMerged {
		p.startScanDelay()
		if time.Now().Before(p.scanDeadline) && !p.getProgress().Pull.Settled {
			return nil
		}
	}
	// A feed that is only offered would take a round trip more for the edits.
	if editStage := min(stage, conflictsMerged); editStage > p.editStage && (stage < p.feedStage || !p.feed.isPushing) {
		p.editStage = editStage
		if err := p.queueOfflineEdits(ctx, editStage); err != nil || p.pages.unsentPage != nil {
			return err
		}
	}
	if stage >= p.feedStage {
		if p.feedStage == feedPulled {
			p.feed.addKnownDigests(p.peerDigests)
		}
		p.feedStage = 0
	}
	return nil
}

// startScanDelay gives the pull the time of one fsync to finish. A scan needs the merged conflicts to be
// durable, and on a fast link the pull's checkpoint would wait for that fsync and then for its own.
func (p *editPusher) startScanDelay() {
	if p.scanDeadline.IsZero() {
		delay := p.database.EstimateFsyncDuration()
		p.scanDeadline = time.Now().Add(delay)
		time.AfterFunc(delay, p.senderWake.Wake)
	}
}

// queueOfflineEdits sets unsentPage if stage admits edits that are not sent yet.
func (p *editPusher) queueOfflineEdits(ctx context.Context, stage pullStage) error {
	edits := p.edits
	if stage == conflictsMerged && len(p.conflicts) > 0 {
		var err error
		if edits, err = p.listOfflineEdits(ctx); err != nil {
			return err
		}
	}
	page, digests := &outgoingPage{highWatermark: edits.highWatermark, isPushed: p.feed.push != nil}, make(map[string]uint64)
	if page.isPushed {
		page.base = max(p.feed.push.Base, p.options.UploadedSequence)
	}
	for _, entry := range edits.entries {
		if p.feed.knownDigests[entry.ID] != uint64(entry.Digest) && (stage >= conflictsMerged || !p.conflicts.contains(entry.ID)) {
			digests[entry.ID] = uint64(entry.Digest)
			page.entries = append(page.entries, pageEntry{Entry: entry, digest: uint64(entry.Digest), isPushed: true})
		}
	}
	if len(page.entries) > 0 {
		p.feed.addKnownDigests(digests)
		p.pages.unsentPage = page
	}
	return nil
}
