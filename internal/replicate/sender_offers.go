package replicate

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
)

const (
	// A session that is resumed or older than countDelay counts up to maxCountedPages of its feed in advance.
	countDelay      = 2 * time.Second
	maxCountedPages = 32
)

func (s *sender) handleSubscribe(m *protocol.Subscribe) {
	positions := make(map[string]uint64, len(m.Cursors))
	for _, cursor := range m.Cursors {
		positions[cursor.Channel] = cursor.After
	}
	s.cursors = buildCursors(s.local.SentChannels, positions)
	if s.local.Continuous {
		s.watcher = s.database.Watch(s.local.SentChannels)
	}
	s.scanNeeded, s.peerBuckets = true, m.Buckets
	s.awaitsPull = s.isClient && s.local.Receives && !s.local.Peer && !hasPosition(s.cursors) && s.local.DocumentCount > 0 &&
		!s.isResumed && !s.hasUnsentEdits
	s.expectsRequests = hasPosition(s.cursors) || s.peer.DocumentCount == 0
}

// canOffer keeps few pages ahead of the documents until the first acknowledgement, so that a
// slow link that drops often spends its time on documents.
func (s *sender) canOffer() bool {
	unacknowledgedCount := s.sentPageCount - s.acknowledgement.PageCount
	if !s.scanNeeded && s.unsentPage == nil || s.awaitsPull || unacknowledgedCount >= pageWindow || len(s.unansweredPages) >= pageWindow {
		return false
	}
	if s.isResumed {
		return unacknowledgedCount < resumedControlCount
	}
	return s.unsentPage != nil || s.acknowledgement.PageCount > 0 || len(s.unansweredPages) == 0 && (len(s.requests) == 0 || s.repliedSinceOffer)
}

// offerPage sends the next page, if a scan yields one.
func (s *sender) offerPage(ctx context.Context) error {
	if s.unsentPage == nil {
		if err := s.scanOffers(ctx); err != nil || s.unsentPage == nil {
			return err
		}
	}
	message, count := s.unsentPage, s.computePageLength()
	entries := s.unsentEntries[:count]
	if s.unsentEntries = s.unsentEntries[count:]; len(s.unsentEntries) == 0 {
		s.unsentPage, s.unsentEntries = nil, nil
	} else {
		// Unless the entries are in feed order, only the last page of a scan moves the position.
		if message = (&protocol.Offers{Offers: message.Offers[:count], Horizon: message.Horizon}); s.isResumed {
			message.Through = entries[count-1].Sequence
		}
		s.unsentPage.Offers = s.unsentPage.Offers[count:]
	}
	if s.canResume() {
		message.RemainingCount = uint64(len(s.unsentEntries) + s.unscannedCount)
		for i := 0; i < count && s.isResumed; i++ {
			message.Sequences = append(message.Sequences, entries[i].Sequence)
		}
	}
	return s.sendPage(message, entries)
}

func (s *sender) computePageLength() int {
	if s.isResumed {
		const digestBytes = 8
		count := 0
		for limit := s.offeredBytes + computeControlBytes(s.offeredBytes); count < len(s.unsentEntries) && s.offeredBytes < limit; count++ {
			s.offeredBytes += len(s.unsentEntries[count].ID) + digestBytes
		}
		return count
	}
	// On a slow link, the documents of a short first page travel while the rest is compared and requested.
	if count := s.engine.tuning.PageOffers / 4; s.sentPageCount == 0 && !s.isClient && count > 0 && len(s.unsentEntries) > 2*count {
		return count
	}
	return len(s.unsentEntries)
}

// countUnscannedOffers gives the peer's progress a total. A short session is spared the second scan.
func (s *sender) countUnscannedOffers(ctx context.Context) error {
	if s.unscannedCount > 0 || !s.isResumed && time.Since(s.startTime) < countDelay || s.local.Peer {
		return nil
	}
	cursors := slices.Clone(s.cursors)
	for range maxCountedPages {
		page, err := s.scanPage(ctx, cursors)
		for i := range page.Entries {
			if _, isOffered := s.selectDigest(&page.Entries[i]); isOffered {
				s.unscannedCount++
			}
		}
		if err != nil || page.Complete {
			return err
		}
	}
	return nil
}

// scanOffers sets unsentPage, unless the page is empty and can be delayed.
func (s *sender) scanOffers(ctx context.Context) error {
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
	page, err := s.scanPage(ctx, s.cursors)
	if err != nil {
		return err
	}
	if !s.hasCapability(protocol.CapabilityCouchDBWinner) {
		isChanged, err := s.database.DisambiguateWinners(page.Entries)
		if err != nil {
			return err
		}
		page.Complete = page.Complete && !isChanged
	}
	s.scanNeeded, s.scanTime = !page.Complete, time.Now()
	message := &protocol.Offers{Through: page.Through, Horizon: page.Horizon, Complete: page.Complete}
	if s.filter != nil {
		message.Horizon = max(message.Horizon, s.filter.horizon)
	}
	if !s.isResumed {
		// Documents of one partition are adjacent on disk.
		slices.SortFunc(page.Entries, func(a, b store.Entry) int {
			return cmp.Or(cmp.Compare(a.Partition, b.Partition), cmp.Compare(a.Sequence, b.Sequence))
		})
	}
	entries := page.Entries[:0]
	message.Offers = make([]protocol.Offer, 0, len(page.Entries))
	for i := range page.Entries {
		if digest, offered := s.selectDigest(&page.Entries[i]); offered {
			message.Offers = append(message.Offers, protocol.Offer{ID: page.Entries[i].ID, Digest: digest})
			entries = append(entries, page.Entries[i])
		}
	}
	if s.unscannedCount = max(0, s.unscannedCount-len(entries)); page.Complete {
		s.filter, s.knownDigests, s.unscannedCount = nil, nil, 0
	}
	if len(entries) == 0 && page.Complete && s.local.Continuous && s.acknowledgement.Settled && s.acknowledgement.PageCount == s.sentPageCount {
		if s.delayedPage = message; s.delayTimer == nil {
			s.delayTimer = time.After(emptyPageDelay)
		}
		return nil
	}
	s.unsentPage, s.unsentEntries = message, entries
	return cmp.Or(s.sendLeadingDocuments(ctx), s.countUnscannedOffers(ctx))
}

// scanPage reads the next page of the feed and advances cursors past it.
func (s *session) scanPage(ctx context.Context, cursors []store.Cursor) (page store.Page, err error) {
	if len(cursors) == 0 {
		return store.Page{Complete: true}, nil
	}
	err = s.schedule(ctx, func() error {
		page, err = s.options.Handle.Scan(store.ScanOptions{Cursors: cursors, Limit: s.engine.tuning.PageOffers, SyncOnly: true})
		return err
	})
	s.scannedEntryCount.Add(int64(len(page.Entries)))
	advanceCursors(cursors, page.Through)
	return page, err
}

// selectDigest decides whether the peer needs to hear of an entry.
func (s *sender) selectDigest(entry *store.Entry) (digest uint64, offered bool) {
	digest = uint64(entry.Digest)
	switch {
	case s.peer.Subscribed && (entry.Departed || entry.Dropped):
		return 0, true
	case entry.Dropped:
		return 0, false
	case s.peer.Subscribed:
		// The peer may have dropped a state that it sent, so its own states are offered too.
	case entry.Origin == getCurrentEpoch(s.peer), s.knownDigests[entry.ID] == digest:
		return 0, false
	}
	return digest, s.filter == nil || !s.filter.isHeld(entry)
}

func (s *sender) sendPage(message *protocol.Offers, entries []store.Entry) error {
	s.delayedPage, s.delayTimer, s.repliedSinceOffer = nil, nil, false
	s.unansweredPages = append(s.unansweredPages, entries)
	if s.sentPageCount++; message.Complete && s.firstCompletePage == 0 {
		s.firstCompletePage = s.sentPageCount
	}
	if message.Complete {
		s.deliveries.recordFeedEnd(&s.deliveries.push, message.Through, s.scanTime)
	}
	if len(entries) > 0 || !message.Complete {
		s.lastOfferingPage = s.sentPageCount
		s.updateProgress(func(p *Progress) { p.Push.Settled = false })
	}
	s.offeredThrough.Store(max(s.offeredThrough.Load(), message.Through))
	return s.connection.writeMessage(message)
}

func (s *sender) sendDelayedPage() error { return s.sendPage(s.delayedPage, nil) }
