package replicate

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
)

const (
	// A session that is resumed or older than countDelay counts up to maxCountedPages of its feed in advance.
	countDelay      = 2 * time.Second
	maxCountedPages = 32
	// A page joins up to maxScanCount scans while it is empty, or while a server looks for conflicts among
	// fewer than maxConflictPages of entries.
	maxScanCount, maxConflictPages = 64, 3
)

// outgoingPage is the unsent rest of a scan, which may take several pages of the protocol.
type outgoingPage struct {
	entries []pageEntry
	// through is 0 if the entries are no contiguous part of the feed.
	through, highWatermark uint64
	isComplete             bool

	// The remaining fields are those of protocol.Changes, which carries the page if isPushed.
	isPushed, isResent, isAbridged bool
	base, skippedSum               uint64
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
}

// computeThrough returns the position that the page has reached while rest is unsent.
func (p *outgoingPage) computeThrough(rest []pageEntry) uint64 {
	through := p.through
	for i := range rest {
		through = min(through, rest[i].Sequence-1)
	}
	return through
}

func (s *sender) handleSubscribe(m *protocol.Subscribe) error {
	if m.Push != nil && !s.hasCapability(protocol.CapabilityChanges) {
		return newUnexpectedError(m)
	}
	positions := s.decodeSubscribeCursors(m.Cursors)
	s.push = m.Push
	if s.push != nil {
		slices.Sort(s.push.Edits)
		if s.push.Hint > 0 {
			positions = nil
		}
	}
	s.cursors = buildCursors(s.local.SentChannels, positions)
	for _, epoch := range s.peer.Epochs {
		s.peerOrigins = append(s.peerOrigins, s.options.Handle.Access().DeriveOrigin(epoch.ID))
	}
	s.feedHandle = s.options.Handle
	if omitsPastRemovals(s.peer, s.cursors) {
		s.feedHandle = s.feedHandle.WithoutPastRemovals(s.peer.GetCurrentEpochID())
	}
	if s.local.Continuous {
		s.watcher = s.database.Watch(s.local.SentChannels)
	}
	s.scanNeeded, s.peerBuckets = true, m.Buckets
	s.isPushing = s.push != nil && (hasPosition(s.cursors) && (!s.hasHint || s.isResumed) || s.push.Hint > 0 || s.peer.DocumentCount == 0)
	s.feedStage = s.computeFeedStage()
	return nil
}

func (s *sender) isPageWindowOpen() bool {
	return s.sentPageCount-s.acknowledgement.PageCount < pageWindow
}

// hasUnsentPage includes queued segments, which a page of offers must not overtake.
func (s *sender) hasUnsentPage() bool {
	return s.unsentPage != nil || s.push != nil && len(s.queuedFrames) > 0
}

func (s *sender) canScan() bool {
	return s.scanNeeded && s.feedStage == 0 && !s.hasUnsentPage() && s.isPageWindowOpen() && (s.isPushing || s.canOffer())
}

// scanFeed sets unsentPage, unless the page is empty and can be delayed.
func (s *sender) scanFeed(ctx context.Context) error {
	if len(s.peerBuckets) > 0 {
		if err := s.connection.flush(); err != nil {
			return err
		}
		filter, err := s.buildBucketFilter(ctx, s.local.SentChannels, s.peerBuckets)
		if err != nil {
			return err
		}
		s.filter, s.peerBuckets = filter, nil
	}
	page := &outgoingPage{isPushed: s.isPushing, hints: s.listDueHints()}
	for scanCount, hasMore := 1, true; hasMore; scanCount++ {
		if err := s.extendPage(ctx, page); err != nil {
			return err
		}
		seeksConflicts := s.isPushing && !s.isResumed && s.sentPageCount == 0 && len(s.push.Edits) > 0
		hasMore = !page.isComplete && scanCount < maxScanCount &&
			(len(page.entries) == 0 || seeksConflicts && len(page.entries) < maxConflictPages*s.engine.tuning.PageOffers)
	}
	s.scanNeeded, s.scanTime = !page.isComplete, time.Now()
	s.sortEntries(page)
	s.unscannedCount = max(0, s.unscannedCount-len(page.entries))
	if s.push != nil {
		page.base, page.isAbridged = s.push.Base, len(page.entries) >= s.engine.tuning.AbridgedEntries
		if page.base == 0 && s.peer.DocumentCount > 0 && !s.local.Peer {
			page.base = s.options.UploadedSequence // as in isLackedByPeer
		}
	}
	if page.isComplete {
		s.finishFeed(page)
	}
	if len(page.entries) == 0 && page.isComplete && s.local.Continuous && s.acknowledgement.Settled && s.acknowledgement.PageCount == s.sentPageCount && s.firstCompletePage > 0 {
		s.delayedPage = page
		if s.delayTimer == nil {
			s.delayTimer = time.After(emptyPageDelay)
		}
		return nil
	}
	s.unsentPage, s.delayedPage, s.delayTimer = page, nil, nil
	return s.countUnscannedOffers(ctx)
}

// extendPage adds the result of one scan to page.
func (s *sender) extendPage(ctx context.Context, page *outgoingPage) error {
	scanned, err := s.scanPage(ctx, s.feedHandle, s.cursors)
	if err != nil {
		return err
	}
	if !s.hasCapability(protocol.CapabilityCouchDBWinner) {
		isChanged, err := s.database.DisambiguateWinners(scanned.Entries)
		if err != nil {
			return err
		}
		scanned.Complete = scanned.Complete && !isChanged
	}
	page.through, page.highWatermark, page.isComplete = scanned.Through, scanned.HighWatermark, scanned.Complete
	if s.filter != nil {
		page.highWatermark = max(page.highWatermark, s.filter.highWatermark)
	}
	for i := range scanned.Entries {
		entry := &scanned.Entries[i]
		s.skipped.remove(entry.ID)
		if s.isSkipped(entry) {
			if isReconcilable(entry) {
				s.skipped.add(entry, !scanned.Complete)
			}
		} else if digest, isOffered := s.selectDigest(entry); isOffered {
			isPushed := page.isPushed && digest != 0 && s.isLackedByPeer(entry)
			isConflict := isPushed && idHashes(s.push.Edits).contains(entry.ID)
			page.entries = append(page.entries, pageEntry{Entry: *entry, digest: digest, isPushed: isPushed, isConflict: isConflict})
		}
	}
	return nil
}

// sortEntries keeps the order of the feed in a resumed session, in which every segment must move the checkpoint.
func (s *sender) sortEntries(page *outgoingPage) {
	if s.isResumed {
		return
	}
	// Documents of one locality key are adjacent on disk.
	slices.SortFunc(page.entries, func(a, b pageEntry) int {
		switch {
		case a.isConflict == b.isConflict:
			return cmp.Or(cmp.Compare(a.LocalityKey, b.LocalityKey), cmp.Compare(a.Sequence, b.Sequence))
		case a.isConflict:
			return -1
		}
		return 1
	})
	for i := 0; i < min(len(page.entries), protocol.MaxEdits) && page.entries[i].isConflict && s.sentPageCount == 0; i++ {
		page.conflicts = append(page.conflicts, hashID(page.entries[i].ID))
	}
	slices.Sort(page.conflicts)
}

// finishFeed follows the scan that made page complete. The peer then lacks only later changes.
func (s *sender) finishFeed(page *outgoingPage) {
	s.filter, s.knownDigests, s.unscannedCount = nil, nil, 0
	if s.push == nil {
		return
	}
	page.skippedSum, s.skipped = s.skipped.sum, skippedStates{}
	s.push.Base, s.push.Hint, s.push.Edits, s.isPushing = page.through, 0, nil, true
}

// isSkipped tells that the peer's hint covers entry. The peer cannot vouch for a document that it has edited.
func (s *sender) isSkipped(entry *store.Entry) bool {
	return s.push != nil && entry.Sequence <= s.push.Hint && !idHashes(s.push.Edits).contains(entry.ID)
}

// selectDigest decides whether the peer needs to hear of an entry.
func (s *sender) selectDigest(entry *store.Entry) (digest uint64, isOffered bool) {
	digest = uint64(entry.Digest)
	switch {
	case s.peer.Subscribed && (entry.Departed || entry.Dropped):
		return 0, true
	case entry.Dropped:
		return 0, false
	case s.peer.Subscribed, s.push != nil && s.push.Hint > 0:
		// The peer may have dropped a state that it sent, so its own states are offered too.
	case entry.Origin == s.peerOrigins[len(s.peerOrigins)-1], s.knownDigests[entry.ID] == digest:
		return 0, false
	}
	return digest, s.filter == nil || !s.filter.isHeld(entry)
}

// isLackedByPeer guesses whether the state of entry is worth sending unasked.
func (s *sender) isLackedByPeer(entry *store.Entry) bool {
	switch {
	case entry.Sequence <= s.push.Hint, slices.Contains(s.peerOrigins, entry.Origin):
		return false
	case !s.options.Linked || s.local.Peer || s.peer.DocumentCount == 0:
		return true
	}
	// What another upstream has acknowledged or sent has probably reached this one.
	return entry.Sequence > s.options.UploadedSequence && (entry.Origin == 0 || s.local.Role != tabletRole)
}

func (s *sender) addKnownDigests(digests map[string]uint64) {
	if s.knownDigests == nil {
		s.knownDigests = make(map[string]uint64, len(digests))
	}
	for id, digest := range maps.All(digests) {
		if s.knownDigests[id] == 0 {
			s.knownDigests[id] = digest
		}
	}
}

// countUnscannedOffers gives the peer's progress a total. A short session is spared the second scan.
func (s *sender) countUnscannedOffers(ctx context.Context) error {
	if s.unscannedCount > 0 || !s.scanNeeded || !s.isResumed && time.Since(s.startTime) < countDelay || s.local.Peer {
		return nil
	}
	cursors := slices.Clone(s.cursors)
	for range maxCountedPages {
		page, err := s.scanPage(ctx, s.feedHandle, cursors)
		for i := range page.Entries {
			if _, isOffered := s.selectDigest(&page.Entries[i]); isOffered && !s.isSkipped(&page.Entries[i]) {
				s.unscannedCount++
			}
		}
		if err != nil || page.Complete {
			return err
		}
	}
	return nil
}

// scanPage reads the next page of the feed and advances cursors past it.
func (s *session) scanPage(ctx context.Context, handle *store.Handle, cursors []store.Cursor) (page store.Page, err error) {
	if len(cursors) == 0 {
		return store.Page{Complete: true}, nil
	}
	// A scan would wait for the fsync of merges in progress, which a later scan covers.
	if end := s.database.DurableSequence(); !slices.ContainsFunc(cursors, func(cursor store.Cursor) bool { return cursor.After < end }) {
		return store.Page{Through: end, HighWatermark: end, Complete: true}, nil
	}
	err = s.schedule(ctx, func() error {
		page, err = handle.Scan(store.ScanOptions{Cursors: cursors, Limit: s.engine.tuning.PageOffers, SyncOnly: true})
		return err
	})
	s.scannedEntryCount.Add(int64(len(page.Entries)))
	advanceCursors(cursors, page.Through)
	return page, err
}

// recordPage counts a page of entryCount entries that is written or queued, and releases unsentPage after its last.
func (s *sender) recordPage(entryCount int, through uint64, isComplete bool) {
	if len(s.unsentPage.entries) == 0 {
		s.unsentPage = nil
	}
	s.sentPageCount++
	if isComplete {
		s.firstCompletePage = cmp.Or(s.firstCompletePage, s.sentPageCount)
		s.deliveries.recordFeedEnd(&s.deliveries.push, through, s.scanTime)
	}
	if entryCount > 0 || !isComplete {
		s.lastOfferingPage = s.sentPageCount
		s.updateProgress(func(p *Progress) { p.Push.Settled = false })
	}
	s.offeredThrough.Store(max(s.offeredThrough.Load(), through))
}
