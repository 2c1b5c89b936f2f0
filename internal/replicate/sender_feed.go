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
	// A session counts its feed in advance, maxCountedPages for each page that it sends.
	maxCountedPages = 32
	// A page joins up to maxScanCount scans while it is empty, or while a server looks for conflicts among
	// fewer than maxConflictPages of entries.
	maxScanCount, maxConflictPages = 64, 3
)

// feedScanner reads the local feed, and selects what the peer needs of it.
type feedScanner struct {
	*session
	pages *pageQueue

	// cursors is nil until the peer subscribes.
	cursors []store.Cursor
	handle  *store.Handle
	watcher *store.Follower
	// countCursors is where countUnscannedOffers continues, or nil if it has reached the end of the feed.
	countCursors []store.Cursor
	// scanNeeded tells that the feed may hold entries after cursors.
	scanNeeded bool
	// scanTimer, if not nil, sets scanNeeded when the scan limiter's delay after scanTime has passed.
	scanTimer <-chan time.Time
	scanTime  time.Time
	// endSequence is the last end of the feed that a scan has reached.
	endSequence uint64

	// peerBuckets is replaced by filter before the first page.
	peerBuckets []uint64
	filter      *bucketFilter
	// peerOrigins has the store.Entry.Origin of each epoch of the peer, and amendedOrigins its store.DeriveAmendedOrigin.
	peerOrigins, amendedOrigins []uint64
	// knownDigests holds states that the peer has, or that this session has pushed ahead of the feed.
	knownDigests map[string]uint64

	// push is nil if the peer takes only offers. isPushing tells that it lacks most of what the feed holds after cursors.
	push      *protocol.PushRequest
	isPushing bool
	skipped   skippedStates
	hintTime  time.Time
	// manifest, if not nil, replaces push.Hint until the first end of the feed. skipsStates tells that the session began with either.
	manifest    manifest
	skipsStates bool
	// busyTime is when announceBusyGateway last wrote.
	busyTime time.Time
}

func (f *feedScanner) handleSubscribe(m *protocol.Subscribe) {
	positions := f.decodeSubscribeCursors(m.Cursors)
	f.push = m.Push
	if f.push != nil {
		slices.Sort(f.push.Edits)
		if f.skipsStates = f.push.Hint > 0; f.skipsStates {
			positions, f.manifest = nil, m.Manifest
		}
	}
	f.cursors = buildCursors(f.local.SentChannels, positions)
	for _, epoch := range f.peer.Epochs {
		origin := f.options.Handle.Access().DeriveOrigin(epoch.ID)
		f.peerOrigins, f.amendedOrigins = append(f.peerOrigins, origin), append(f.amendedOrigins, store.DeriveAmendedOrigin(origin))
	}
	f.handle = f.options.Handle
	if omitsPastRemovals(f.peer, f.cursors) {
		f.handle = f.handle.WithoutPastRemovals(f.peer.GetCurrentEpochID())
	}
	if f.local.Continuous {
		f.watcher = f.handle.Follow(f.local.SentChannels, f.senderWake.Wake)
	}
	f.scanNeeded, f.peerBuckets = true, m.Buckets
	f.isPushing = f.push != nil && (hasPosition(f.cursors) && (!f.hasHint || f.isResumed) || f.push.Hint > 0 || f.peer.DocumentCount == 0)
}

// scanFeed queues the next page.
func (f *feedScanner) scanFeed(ctx context.Context) error {
	if err := f.announceBusyGateway(); err != nil {
		return err
	}
	if len(f.peerBuckets) > 0 {
		if err := f.connection.flush(); err != nil {
			return err
		}
		filter, err := f.buildBucketFilter(ctx, f.local.SentChannels, f.peerBuckets)
		if err != nil {
			return err
		}
		f.filter, f.peerBuckets = filter, nil
	}
	page := &outgoingPage{isPushed: f.isPushing, isFirstSync: f.startsFirstSync(), usesManifest: f.manifest != nil, hints: f.listDueHints()}
	minEntryCount := 1
	if page.isFirstSync {
		minEntryCount = maxFirstSyncPages * f.engine.tuning.PageOffers
	} else if f.isPushing && !f.isResumed && f.pages.sentPageCount == 0 && len(f.push.Edits) > 0 {
		minEntryCount = maxConflictPages * f.engine.tuning.PageOffers
	}
	for scanCount, hasMore := 1, true; hasMore; scanCount++ {
		if err := f.extendPage(ctx, page); err != nil {
			return err
		}
		hasMore = !page.isComplete && scanCount < maxScanCount && len(page.entries) < minEntryCount
	}
	f.scanNeeded, f.scanTime = !page.isComplete, time.Now()
	page.scanTime = f.scanTime
	f.sortEntries(page)
	if page.isFirstSync && page.isComplete {
		moveNewestForward(page.entries)
	}
	f.pages.unscannedCount = max(0, f.pages.unscannedCount-len(page.entries))
	if f.push != nil {
		page.base, page.isAbridged = f.push.Base, len(page.entries) >= f.engine.tuning.AbridgedEntries
		if page.base == 0 && f.peer.DocumentCount > 0 && !f.local.Peer {
			page.base = f.options.UploadedSequence // as in isLackedByPeer
		}
	}
	if page.isComplete {
		f.finishFeed(page)
	}
	f.pages.queuePage(page)
	return f.countUnscannedOffers(ctx)
}

// extendPage adds the result of one scan to page.
func (f *feedScanner) extendPage(ctx context.Context, page *outgoingPage) error {
	scanned, isRecent, err := f.readNextPage(ctx)
	if err == nil {
		scanned.Entries, err = f.filterEntries(ctx, scanned.Entries)
	}
	if err == nil {
		scanned.Entries, err = f.omitForeignDownloads(ctx, scanned.Entries)
	}
	if err != nil {
		return err
	}
	page.isRecent = isRecent && len(page.entries) == 0
	page.through, page.highWatermark, page.isComplete = scanned.Through, scanned.HighWatermark, scanned.Complete
	if f.filter != nil {
		page.highWatermark = max(page.highWatermark, f.filter.highWatermark)
	}
	page.entries = slices.Grow(page.entries, len(scanned.Entries))
	for i := range scanned.Entries {
		entry := &scanned.Entries[i]
		f.skipped.remove(entry.ID)
		if f.isSkipped(entry) {
			if isReconcilable(entry) {
				f.skipped.add(entry, !scanned.Complete)
			}
		} else if digest, isOffered := f.selectDigest(entry); isOffered {
			// Only a delta can omit the body of a leaf that has gained a dot.
			isAmended := f.push != nil && slices.Contains(f.amendedOrigins, entry.Origin)
			isPushed := (f.isPushing || isAmended) && digest != 0 && f.isLackedByPeer(entry)
			page.isPushed = page.isPushed || isPushed
			isConflict := isPushed && idHashes(f.push.Edits).contains(entry.ID)
			_, heldGeneration := f.manifest.findState(entry)
			page.entries = append(page.entries, pageEntry{Entry: *entry, digest: digest, isPushed: isPushed, isConflict: isConflict, heldGeneration: heldGeneration})
		}
	}
	return nil
}

// sortEntries keeps the order of the feed in a resumed session, in which every segment must move the checkpoint.
func (f *feedScanner) sortEntries(page *outgoingPage) {
	if f.isResumed {
		return
	}
	// The few conflicts move to the front, which leaves the rest of one channel sorted.
	end := len(moveToFront(page.entries, func(entry *pageEntry) bool { return entry.isConflict }))
	for _, entries := range [][]pageEntry{page.entries[:end], page.entries[end:]} {
		// Documents of one locality key are adjacent on disk.
		slices.SortFunc(entries, func(a, b pageEntry) int {
			return cmp.Or(cmp.Compare(a.LocalityKey, b.LocalityKey), cmp.Compare(a.Sequence, b.Sequence))
		})
	}
	for i := 0; i < min(len(page.entries), protocol.MaxEdits) && page.entries[i].isConflict && f.pages.sentPageCount == 0; i++ {
		page.conflicts = append(page.conflicts, hashID(page.entries[i].ID))
	}
	slices.Sort(page.conflicts)
}

// finishFeed follows the scan that made page complete. The peer then lacks only later changes.
func (f *feedScanner) finishFeed(page *outgoingPage) {
	f.filter, f.knownDigests, f.pages.unscannedCount, f.endSequence = nil, nil, 0, page.through
	if f.push == nil {
		return
	}
	page.skippedSum, f.skipped = f.skipped.sum, skippedStates{}
	f.push.Base, f.push.Hint, f.manifest, f.isPushing = page.through, 0, nil, true
}

// isSkipped tells that the peer's hint covers entry. The peer cannot vouch for a document that it has edited.
func (f *feedScanner) isSkipped(entry *store.Entry) bool {
	return f.push != nil && f.isCoveredByHint(entry) && !idHashes(f.push.Edits).contains(entry.ID)
}

func (f *feedScanner) isCoveredByHint(entry *store.Entry) bool {
	if f.manifest == nil {
		return entry.Sequence <= f.push.Hint
	}
	isHeld, _ := f.manifest.findState(entry)
	return isHeld
}

// selectDigest decides whether the peer needs to hear of an entry.
func (f *feedScanner) selectDigest(entry *store.Entry) (digest uint64, isOffered bool) {
	digest = uint64(entry.Digest)
	switch {
	case store.IsPendingRecordID(entry.ID):
		return digest, f.sendsPendingRecords() && entry.Origin != f.peerOrigins[len(f.peerOrigins)-1]
	case f.peer.Subscribed && (entry.Departed || entry.Dropped):
		return 0, true
	case entry.IsRemovedBySingleCopy && f.local.Subscribed && !slices.Contains(f.peerOrigins, entry.Origin):
		return 0, true
	case entry.Dropped:
		return 0, f.canReportDiscard() && f.database.HasDiscarded(entry.ID)
	case !f.isClient && followsDiscards(f.peer), f.push != nil && f.push.Hint > 0:
		// The peer may have dropped or discarded a state that it sent, so its own states are offered too.
	case entry.Origin == f.peerOrigins[len(f.peerOrigins)-1], f.knownDigests[entry.ID] == digest:
		return 0, false
	}
	return digest, f.filter == nil || !f.filter.isHeld(entry)
}

// isLackedByPeer guesses whether the state of entry is worth sending unasked.
func (f *feedScanner) isLackedByPeer(entry *store.Entry) bool {
	switch {
	case f.isCoveredByHint(entry), slices.Contains(f.peerOrigins, entry.Origin), f.servesGatewayStandbySync():
		return false
	case !f.options.Linked || f.local.Peer || f.peer.DocumentCount == 0:
		return true
	}
	// What another upstream has acknowledged or sent has probably reached this one.
	return entry.Sequence > f.options.UploadedSequence && (entry.Origin == 0 || f.local.Role != tabletRole)
}

func (f *feedScanner) addKnownDigests(digests map[string]uint64) {
	if f.knownDigests == nil {
		f.knownDigests = make(map[string]uint64, len(digests))
	}
	for id, digest := range maps.All(digests) {
		if f.knownDigests[id] == 0 {
			f.knownDigests[id] = digest
		}
	}
}

// countUnscannedOffers gives the peer's progress a total. A feed that fits into one page is spared the second scan.
func (f *feedScanner) countUnscannedOffers(ctx context.Context) error {
	if f.pages.unscannedCount > 0 && f.countCursors == nil || !f.scanNeeded || f.local.Peer || f.documentFilter != nil {
		return nil
	}
	if f.pages.unscannedCount == 0 {
		f.countCursors = slices.Clone(f.cursors)
	}
	for range maxCountedPages {
		page, err := f.scanPage(ctx, f.handle, f.countCursors)
		for i := range page.Entries {
			if _, isOffered := f.selectDigest(&page.Entries[i]); isOffered && !f.isSkipped(&page.Entries[i]) {
				f.pages.unscannedCount++
			}
		}
		if err != nil || page.Complete {
			f.countCursors = nil
			return err
		}
	}
	return nil
}

// readNextPage is scanPage for f.cursors. A session that keeps up with the feed needs neither a slot nor the engine.
func (f *feedScanner) readNextPage(ctx context.Context) (_ store.Page, isRecent bool, _ error) {
	if f.watcher != nil {
		if page, isTaken := f.watcher.TakePage(f.cursors, f.engine.tuning.PageOffers); isTaken {
			advanceCursors(f.cursors, page.Through)
			if len(page.Entries) > 0 {
				f.countEvent(EventRecentPage)
			}
			return page, true, nil
		}
	}
	page, err := f.scanPage(ctx, f.handle, f.cursors)
	return page, false, err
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

func (f *feedScanner) closeWatcher() {
	if f.watcher != nil {
		f.watcher.Close()
	}
}

func (f *feedScanner) getChanges() <-chan struct{} {
	if f.watcher == nil || f.scanTimer != nil {
		return nil
	}
	return f.watcher.C
}

func (f *feedScanner) requestScan() {
	scanTime := f.scanTime
	if f.syncsShard() {
		scanTime = alignScanTime(scanTime)
	}
	if delay := f.engine.scanLimiter.computeDelay(time.Now(), scanTime, f.engine.continuousCount.Load()); delay > 0 {
		f.scanTimer = time.After(delay)
	} else {
		f.scanNeeded = true
	}
}

// followMerges scans the automatic merges that the peer awaits, also in a one-shot session.
func (f *feedScanner) followMerges() {
	f.scanNeeded = f.scanNeeded || f.cursors != nil && f.endSequence < f.announcedSequence.Load()
}

// hasUrgentMerges tells that the catch-up needs a further page, which cannot name a state that a hint has skipped.
func (f *feedScanner) hasUrgentMerges() bool {
	return f.endSequence < f.announcedSequence.Load() && !f.skipsStates && f.isPushing
}

func (f *feedScanner) endScanDelay() { f.scanNeeded, f.scanTimer = true, nil }

// sendsPendingRecords is true on a link between hubs, and on one that leads toward them.
func (s *session) sendsPendingRecords() bool {
	if s.local.Role == "hub" {
		return s.peer.Role == "hub" && (s.options.Linked || !s.isClient && s.peer.ReplicaID != 0)
	}
	return s.options.Linked && s.peer.Role != tabletRole
}

// isForeignDepot tells that server is a depot which lacks a channel of the tablet client.
func isForeignDepot(client, server *protocol.Hello) bool {
	isForeign := func(channel string) bool { return !includesChannel(server.HeldChannels, channel) }
	return client.Role == tabletRole && server.Role == "depot" && slices.ContainsFunc(client.RequestedChannels, isForeign)
}

// omitForeignDownloads removes the states that a tablet has only downloaded, and that its depot does not hold by subscription.
// The depot could only forward each as a pending record, ahead of the tablet's edits and against their quota.
func (f *feedScanner) omitForeignDownloads(ctx context.Context, entries []store.Entry) (_ []store.Entry, err error) {
	if f.options.IsFromServer == nil || len(entries) == 0 || !isForeignDepot(f.local, f.peer) {
		return entries, nil
	}
	err = f.schedule(ctx, func() (err error) {
		entries, err = f.database.OmitDownloadsOutside(slices.Clone(entries), f.peer.HeldChannels, f.options.IsFromServer)
		return err
	})
	return entries, err
}
