package replicate

import "github.com/portmere/coppice/internal/protocol"

// canOffer keeps few pages ahead of the documents until the first acknowledgement, so that a
// slow link that drops often spends its time on documents.
func (s *sender) canOffer() bool {
	switch {
	case !s.isPageWindowOpen() || len(s.unansweredPages) >= pageWindow:
		return false
	case s.isResumed:
		return s.sentPageCount-s.acknowledgement.PageCount < resumedControlCount
	}
	return s.unsentPage != nil || s.acknowledgement.PageCount > 0 || len(s.unansweredPages) == 0 && (len(s.requests) == 0 || s.repliedSinceOffer)
}

// sendOffers offers the leading entries of unsentPage.
func (s *sender) sendOffers() error {
	page, count := s.unsentPage, s.computePageLength()
	entries := page.entries[:count]
	page.entries = page.entries[count:]
	message := &protocol.Offers{
		Offers: make([]protocol.Offer, count), Through: page.computeThrough(page.entries), HighWatermark: page.highWatermark,
		Complete: page.isComplete && len(page.entries) == 0,
	}
	for i := range entries {
		message.Offers[i] = protocol.Offer{ID: entries[i].ID, Digest: entries[i].digest}
	}
	if s.canResume() {
		message.RemainingCount = uint64(len(page.entries) + s.unscannedCount)
		for i := 0; i < count && s.isResumed; i++ {
			message.Sequences = append(message.Sequences, entries[i].Sequence)
		}
	}
	s.unansweredPages, s.repliedSinceOffer = append(s.unansweredPages, entries), false
	s.recordPage(count, message.Through, message.Complete)
	return s.connection.writeMessage(message)
}

func (s *sender) computePageLength() int {
	entries := s.unsentPage.entries
	if s.isResumed {
		const digestBytes = 8
		count := 0
		for limit := s.offeredBytes + computeControlBytes(s.offeredBytes); count < len(entries) && s.offeredBytes < limit; count++ {
			s.offeredBytes += len(entries[count].ID) + digestBytes
		}
		return count
	}
	// On a slow link, the documents of a short first page travel while the rest is compared and requested.
	if count := s.engine.tuning.PageOffers / 4; s.sentPageCount == 0 && !s.isClient && count > 0 && len(entries) > 2*count {
		return count
	}
	return len(entries)
}
