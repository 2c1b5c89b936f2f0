package replicate

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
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
	s.awaitsPull = s.isClient && s.local.Receives && !s.local.Peer && !hasPosition(s.cursors) && s.local.DocumentCount > 0
}

// canOffer keeps few pages ahead of the documents until the first acknowledgement, so that a
// slow link that drops often spends its time on documents.
func (s *sender) canOffer() bool {
	if !s.scanNeeded || s.awaitsPull || s.sentPageCount-s.acknowledgement.PageCount >= pageWindow || len(s.unansweredPages) >= pageWindow {
		return false
	}
	return s.acknowledgement.PageCount > 0 || len(s.unansweredPages) == 0 && (len(s.requests) == 0 || s.repliedSinceOffer)
}

func (s *sender) offerPage(ctx context.Context) error {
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
	// Documents of one partition are adjacent on disk and share a codebook.
	slices.SortFunc(page.Entries, func(a, b store.Entry) int {
		return cmp.Or(cmp.Compare(a.Partition, b.Partition), cmp.Compare(a.Sequence, b.Sequence))
	})
	entries := page.Entries[:0]
	message.Offers = make([]protocol.Offer, 0, len(page.Entries))
	for i := range page.Entries {
		if digest, offered := s.selectDigest(&page.Entries[i]); offered {
			message.Offers = append(message.Offers, protocol.Offer{ID: page.Entries[i].ID, Digest: digest})
			entries = append(entries, page.Entries[i])
		}
	}
	if page.Complete {
		s.filter, s.knownDigests = nil, nil
	}
	if len(entries) == 0 && page.Complete && s.local.Continuous && s.acknowledgement.Settled && s.acknowledgement.PageCount == s.sentPageCount {
		if s.delayedPage = message; s.delayTimer == nil {
			s.delayTimer = time.After(emptyPageDelay)
		}
		return nil
	}
	if count := s.engine.tuning.PageOffers / 4; s.sentPageCount == 0 && !s.isClient && count > 0 && len(entries) > 2*count {
		// On a slow link, the documents of a short first page travel while the rest is compared and
		// requested. The entries are not in feed order, so only the second page moves the position.
		if err := s.sendPage(&protocol.Offers{Offers: message.Offers[:count], Horizon: message.Horizon}, entries[:count]); err != nil {
			return err
		}
		message.Offers, entries = message.Offers[count:], entries[count:]
	}
	return s.sendPage(message, entries)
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
	if len(entries) > 0 || !message.Complete {
		s.lastOfferingPage = s.sentPageCount
		s.updateProgress(func(p *Progress) { p.Push.Settled = false })
	}
	s.offeredThrough.Store(max(s.offeredThrough.Load(), message.Through))
	return s.connection.writeMessage(message)
}

func (s *sender) sendDelayedPage() error { return s.sendPage(s.delayedPage, nil) }
